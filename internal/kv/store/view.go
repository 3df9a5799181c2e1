package store

import (
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// view is a replica's state at one log index. The caller closes snapshot.
type view struct {
	state        *protocol.ReplicaState
	applied      *protocol.AppliedState
	recountCount int
	snapshot     *spanSnapshot
}

func (r *replica) openView() (view, error) {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if r.stopped.Load() {
		return view{}, fmt.Errorf("the replica of partition %d has stopped", r.id)
	}
	if r.isLogOnly {
		return view{}, fmt.Errorf("the replica of partition %d is log-only", r.id)
	}
	if r.partialWriteCount > 0 {
		return view{}, fmt.Errorf("the replica of partition %d has yet to finish an entry", r.id)
	}
	return r.openViewLocked(), nil
}

// openViewLocked requires applyMu.
func (r *replica) openViewLocked() view {
	state := r.state.Load()
	snapshot := r.store.openSnapshot(getReplicatedSpans(state.Partition))
	r.mu.RLock()
	defer r.mu.RUnlock()
	return view{state, r.getAppliedState(), r.recountCount, snapshot}
}
