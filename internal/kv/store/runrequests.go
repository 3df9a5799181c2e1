package store

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// Limits on the messages that runRequests keeps for reuse: about 1 MiB for orders.
const (
	maxSpareRequests  = 1024
	maxSpareMutations = 8
)

// runRequests holds the requests of the entries of a writeRun.
// It reuses the messages that it decodes, which are most of a follower's allocations.
type runRequests struct {
	all            []*protocol.WriteRequest
	decoded, spare []*protocol.WriteRequest
}

// add appends the request of the write at index in entry.
func (r *runRequests) add(entry *multiraft.Entry, index int) (err error) {
	var request *protocol.WriteRequest
	if entry.Proposals != nil {
		request = &entry.Proposals[index].Owner.(*write).request
	} else {
		if last := len(r.spare) - 1; last >= 0 {
			request, r.spare[last], r.spare = r.spare[last], nil, r.spare[:last]
		} else {
			request = &protocol.WriteRequest{}
		}
		r.decoded, err = append(r.decoded, request), request.UnmarshalVTUnsafe(entry.Writes[index])
		if err == nil {
			err = request.CheckKnown()
		}
	}
	r.all = append(r.all, request)
	return err
}

// resetRequest prepares request for reuse, and drops the references that ResetVT keeps to its payload.
func resetRequest(request *protocol.WriteRequest) {
	request.ResetVT()
	request.Key, request.RowChecks, request.RangeChecks = nil, nil, nil
}

// reset ends the run. It keeps no reference to a log entry.
func (r *runRequests) reset() {
	for _, request := range r.decoded {
		if len(r.spare) < maxSpareRequests && len(request.Mutations) <= maxSpareMutations {
			resetRequest(request)
			r.spare = append(r.spare, request)
		}
	}
	clear(r.all)
	clear(r.decoded)
	r.all, r.decoded = r.all[:0], r.decoded[:0]
}
