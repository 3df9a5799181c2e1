package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/multiraft"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/statemachine"
	"github.com/hotsplit/hotsplit/internal/transport"
)

// Bounds on requests in progress. A partition gets a small share of the store's,
// so that one hot seller leaves room, and short queues, for the others.
var (
	partitionLimit = admissionLimit{count: 1024, byteCount: 8 << 20}
	storeLimit     = admissionLimit{count: 16384, byteCount: 96 << 20}
)

type admissionLimit struct{ count, byteCount int64 }

// admission counts requests in progress.
type admission struct{ count, byteCount atomic.Int64 }

// acquire adds a request and reports whether the earlier ones left room for it.
// The caller must release it in either case.
func (a *admission) acquire(limit admissionLimit, byteCount int) bool {
	count, total := a.count.Add(1), a.byteCount.Add(int64(byteCount))
	return count <= limit.count && total-int64(byteCount) < limit.byteCount
}

func (a *admission) release(byteCount int) {
	a.count.Add(-1)
	a.byteCount.Add(-int64(byteCount))
}

// admit counts a request until release, and returns a failure if it is over a limit.
func (r *replica) admit(limit admissionLimit, byteCount int) *protocol.Failure {
	fitsPartition := r.admission.acquire(limit, byteCount)
	if r.store.admission.acquire(storeLimit, byteCount) && fitsPartition {
		return nil
	}
	return protocol.NewFailure(protocol.FailureCode_OVERLOADED, "partition %d on store %d has too many requests in progress", r.id, r.store.config.Identity.StoreId)
}

func (r *replica) release(byteCount int) {
	r.admission.release(byteCount)
	r.store.admission.release(byteCount)
}

// write is a WriteRequest in progress.
type write struct {
	store    *Store
	replica  *replica // Set once the request counts against admission.
	request  protocol.WriteRequest
	proposal multiraft.Proposal
	call     transport.Call
	local    chan *protocol.WriteResponse // Replaces call for a caller in this process.
}

// Write executes request like the network handler.
func (s *Store) Write(ctx context.Context, request *protocol.WriteRequest) *protocol.WriteResponse {
	payload, err := request.MarshalVT()
	if err != nil {
		return &protocol.WriteResponse{Failure: newInvalidFailure(err)}
	}
	w := &write{store: s, local: make(chan *protocol.WriteResponse, 1)}
	w.start(payload)
	select {
	case response := <-w.local:
		return response
	case <-ctx.Done():
		return &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_OUTCOME_UNKNOWN, "%v", ctx.Err())}
	}
}

func (s *Store) handleWrite(call transport.Call) {
	(&write{store: s, call: call}).start(call.Payload)
}

func (w *write) start(payload []byte) {
	if failure := w.propose(payload); failure != nil {
		w.finish(&protocol.WriteResponse{Failure: failure})
	}
}

func (w *write) propose(payload []byte) *protocol.Failure {
	s := w.store
	if len(payload) > protocol.MaxWriteRequestBytes {
		return protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST, "the write has %d bytes, above the limit of %d", len(payload), protocol.MaxWriteRequestBytes)
	}
	if err := w.request.UnmarshalVTUnsafe(payload); err != nil {
		return newInvalidFailure(err)
	}
	r, failure := s.findLeader(w.request.Key)
	if failure != nil {
		return failure
	}
	r.recordLoad(w.request.Key, true, len(payload))
	limit := partitionLimit
	if until := r.throttledUntil.Load(); until != 0 && int64(time.Since(s.start)) < until {
		percent := r.throttlePercent.Load()
		limit = admissionLimit{count: limit.count * percent / 100, byteCount: limit.byteCount * percent / 100}
	}
	w.replica, w.proposal = r, multiraft.Proposal{Write: payload, Owner: w}
	failure = r.admit(limit, len(payload))
	if s.diskFull.Load() && !statemachine.IsValidation(&w.request) {
		failure = protocol.NewFailure(protocol.FailureCode_DISK_FULL, "store %d has less than %d bytes of free disk space", s.config.Identity.StoreId, s.config.DiskReserveBytes)
	}
	if failure != nil && !statemachine.IsCleanup(&w.request) {
		return failure
	}
	if !r.group.Propose(&w.proposal) {
		return r.newRefusal(false)
	}
	return nil
}

// Refuse implements multiraft.ProposalOwner.
func (w *write) Refuse(wasProposed bool) {
	w.finish(&protocol.WriteResponse{Failure: w.replica.newRefusal(wasProposed)})
}

func (w *write) finish(response *protocol.WriteResponse) {
	if w.replica != nil {
		w.replica.release(len(w.proposal.Write))
	}
	w.store.metrics.writeCount.Add(1)
	if response.Failure != nil {
		// The state machine may keep the response for deduplication.
		response = response.CloneVT()
		w.store.completeFailure(response.Failure, w.request.Key)
	}
	if w.local != nil {
		w.local <- response
	} else {
		w.call.Reply(response)
	}
}
