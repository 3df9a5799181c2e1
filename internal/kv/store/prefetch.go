package store

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// startPrefetch starts the disk reads of a write as it arrives, so that they overlap with its replication.
// While all data is cached there is no wait to hide, and a run seeks its keys together for less CPU time.
func (r *replica) startPrefetch(request *protocol.WriteRequest, checksDuplicates bool) {
	if r.store.workers.IsDiskActive() {
		misses := r.machine.AppendCacheMisses(nil, request, checksDuplicates)
		r.store.prefetcher.StartLoading(r.getPartition().Layout, misses)
	}
}

// Prefetch implements multiraft.StateMachine. The leader will state whether the inserts found duplicates.
func (r *replica) Prefetch(writes [][]byte) {
	if r.isLogOnly || !r.store.workers.IsDiskActive() {
		return
	}
	for _, payload := range writes {
		request := protocol.WriteRequestFromVTPool()
		if request.UnmarshalVTUnsafe(payload) == nil {
			r.startPrefetch(request, false)
		}
		resetRequest(request)
		request.ReturnToVTPool()
	}
}
