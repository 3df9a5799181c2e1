package store

import (
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// startPrefetch starts the disk reads of a write as it arrives, so that they overlap with its replication.
func (r *replica) startPrefetch(request *protocol.WriteRequest, checksDuplicates bool) {
	r.store.prefetcher.StartLoading(r.getPartition().Layout, r.machine.AppendCacheMisses(nil, request, checksDuplicates))
}

// Prefetch implements multiraft.StateMachine. The leader will state whether the inserts found duplicates.
func (r *replica) Prefetch(writes [][]byte) {
	for _, payload := range writes {
		request := protocol.WriteRequestFromVTPool()
		if request.UnmarshalVTUnsafe(payload) == nil {
			r.startPrefetch(request, false)
		}
		resetRequest(request)
		request.ReturnToVTPool()
	}
}
