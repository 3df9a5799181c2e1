package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// StateMachine applies the committed entries of one group.
type StateMachine interface {
	// Prefetch announces writes that a follower has received and will probably apply soon.
	// It may be called at any time, and must not block.
	Prefetch(writes [][]byte)
	// Apply applies consecutive entries and ends their proposals, even if the group has been
	// removed. It must not retain the slice. Calls for one group never overlap, but those for
	// different groups do, and may precede Node.Start.
	Apply(entries []Entry)
	// GetHint returns the value of LeaderHint for the entries applied so far. Any
	// goroutine may call it, and it must not block.
	GetHint() uint64
}

// LeaderHint is what a leader's state machine stated after it had applied at least
// AppliedIndex. Its meaning is the state machine's own. It is zero if none has arrived.
type LeaderHint struct{ AppliedIndex, Value uint64 }

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	protocol.LogEntry
	// Proposals is nil unless this replica proposed the entry. It has one element
	// for each write, or one for the control command.
	Proposals []*Proposal
	// Hint is the last one received when the entry was queued.
	Hint LeaderHint
}

// applyTask holds committed entries of one group.
type applyTask struct {
	message   *raftpb.Message
	inflight  []inflightEntry
	byteCount int
	hint      LeaderHint
}

func (t applyTask) abandon() {
	for _, entry := range t.inflight {
		refuseAll(entry.proposals, true)
	}
}

func (g *Group) queueApply(m *raftpb.Message) {
	lastIndex := m.Entries[len(m.Entries)-1].GetIndex()
	count := 0
	for count < len(g.inflight) && g.inflight[count].index <= lastIndex {
		count++
	}
	task := applyTask{message: m, inflight: g.inflight[:count:count], hint: g.leaderHint}
	for _, entry := range m.Entries {
		task.byteCount += len(entry.Data)
	}
	g.addApplyTask(task)
	if g.inflight = g.inflight[count:]; len(g.inflight) == 0 {
		g.inflight = nil
	}
}

// queuePrefetch announces the entries that a follower appends. A leader's writes are prefetched
// before they are proposed. A follower with a backlog would lose the rows before it needs them.
func (g *Group) queuePrefetch(entries []*raftpb.Entry) {
	hasBacklog := g.applyQueue.byteCount > maxApplyBytes/2 || len(g.storage.queues) > 0
	if len(entries) == 0 || g.state == raft.StateLeader || hasBacklog {
		return
	}
	g.node.callbacks = append(g.node.callbacks, func() {
		for _, raw := range entries {
			var entry protocol.LogEntry
			if decodeEntry(raw, &entry) == nil {
				g.stateMachine.Prefetch(entry.Writes)
			}
		}
	})
}

// HasUnappliedEntries reports whether the replica knows of committed entries
// that it has not applied.
func (g *Group) HasUnappliedEntries(appliedIndex uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	return !g.removed && g.hardState.Commit > appliedIndex
}

// finishApply reports applied tasks to Raft.
func (g *Group) finishApply(tasks []applyTask) {
	if g.removed {
		return
	}
	now := time.Now()
	for _, task := range tasks {
		g.applied = task.message.Entries[len(task.message.Entries)-1].GetIndex()
		g.release.addApplied(task.message.Entries, now)
		g.deliverResponses(task.message.Responses)
	}
	g.evictEntries()
}

// evictEntries releases the cached entries that neither the applier nor a live
// follower needs.
func (g *Group) evictEntries() {
	if g.status.Load().Leading {
		g.storage.evict(min(g.applied, g.liveMatch))
	} else {
		g.storage.evict(g.applied)
	}
}

func (t applyTask) decode(partitionID uint64, entries []Entry) []Entry {
	inflight, entries := t.inflight, slices.Grow(entries, len(t.message.Entries))
	for _, raw := range t.message.Entries {
		entries = append(entries, Entry{Index: raw.GetIndex(), Term: raw.GetTerm(), Hint: t.hint})
		entry := &entries[len(entries)-1]
		if err := decodeEntry(raw, &entry.LogEntry); err != nil {
			panic(fmt.Sprintf("partition %d: decode committed entry %d: %v", partitionID, entry.Index, err))
		}
		if len(inflight) > 0 && inflight[0].index == entry.Index {
			entry.Proposals, inflight = inflight[0].proposals, inflight[1:]
		}
	}
	return entries
}
