package store

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// findRecords needs no leader: a replica applies only committed entries, and an outcome is final.
func (s *Store) findRecords(_ context.Context, request *protocol.FindRecordsRequest) (*protocol.FindRecordsResponse, error) {
	isRequested := map[string]bool{}
	for _, id := range request.TransactionIds {
		isRequested[string(id)] = true
	}
	response := &protocol.FindRecordsResponse{}
	for _, r := range s.replicas.list() {
		r.mu.RLock()
		if !r.stopped.Load() && r.machine != nil {
			response.Records = append(response.Records, r.machine.FindRecords(isRequested)...)
		}
		r.mu.RUnlock()
	}
	return response, nil
}
