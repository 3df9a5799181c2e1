package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The limits keep a follower's run under about 2 ms, since its applier also serves
// the partitions that its store leads.
const (
	maxReleaseDelay = 25 * time.Millisecond
	maxReleaseBytes = 32 << 10
)

// release is the part of its applied log that a leader lets its followers apply. Nothing
// waits for a follower's applier, so appends raise it in steps: one larger run costs
// fewer wake-ups and cache misses than several small ones. A heartbeat releases
// everything. See journal/apply.md.
type release struct {
	index uint64
	time  time.Time // Of the last step.
	// heldBytes is the size of the entries applied since then.
	heldBytes int
}

func (r *release) addApplied(entries []*raftpb.Entry, now time.Time) {
	for _, entry := range entries {
		r.heldBytes += len(entry.Data)
	}
	if r.heldBytes >= maxReleaseBytes || now.Sub(r.time) >= maxReleaseDelay {
		*r = release{index: entries[len(entries)-1].GetIndex(), time: now}
	}
}
