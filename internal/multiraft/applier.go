package multiraft

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/wait"
)

// StateMachine applies the committed entries of one group. One goroutine calls
// the state machines of all groups.
type StateMachine interface {
	// Apply applies consecutive entries and ends their proposals, even if the
	// group has been removed. It must not retain the slice.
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

// applyTask is either committed entries of group, or a function.
type applyTask struct {
	group    *Group
	message  *raftpb.Message
	inflight []inflightEntry
	function func()
	hint     LeaderHint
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
	g.node.queueApplyTask(applyTask{group: g, message: m, inflight: g.inflight[:count:count], hint: g.leaderHint})
	if g.inflight = g.inflight[count:]; len(g.inflight) == 0 {
		g.inflight = nil
	}
}

func (n *Node) queueApplyTask(task applyTask) {
	if len(n.applyQueue) == 0 {
		wait.Notify(n.applyWakeup)
	}
	n.applyQueue = append(n.applyQueue, task)
}

// RunOnApplier runs function between two calls of StateMachine.Apply and waits for it.
func (n *Node) RunOnApplier(function func() error) error {
	done := make(chan error, 1)
	n.mu.Lock()
	n.queueApplyTask(applyTask{function: func() { done <- function() }})
	n.unlock()
	select {
	case err := <-done:
		return err
	case <-n.stop:
		n.stopped.Wait()
		if len(done) > 0 {
			return <-done
		}
		return ErrStopped
	}
}

// HasUnappliedEntries reports whether the replica knows of committed entries
// that it has not applied.
func (g *Group) HasUnappliedEntries(appliedIndex uint64) bool {
	g.node.mu.Lock()
	defer g.node.unlock()
	return !g.removed && g.hardState.Commit > appliedIndex
}

func (n *Node) runApplier() {
	var tasks []applyTask
	var entries []Entry
	for {
		select {
		case <-n.stop:
			return
		case <-n.applyWakeup:
		}
		for tasks = n.exchangeApplyTasks(tasks); len(tasks) > 0; tasks = n.exchangeApplyTasks(tasks) {
			for index := range tasks {
				task := &tasks[index]
				if task.function != nil {
					task.function()
					continue
				}
				entries = task.decode(entries)
				task.group.stateMachine.Apply(entries)
				entries = resetSlice(entries)
			}
		}
	}
}

// exchangeApplyTasks reports the finished tasks to Raft and returns the next ones.
func (n *Node) exchangeApplyTasks(finished []applyTask) []applyTask {
	n.mu.Lock()
	defer n.unlock()
	now := time.Now()
	for _, task := range finished {
		if g := task.group; g != nil && !g.removed {
			g.applied = task.message.Entries[len(task.message.Entries)-1].GetIndex()
			g.release.addApplied(task.message.Entries, now)
			g.deliverResponses(task.message.Responses)
			g.evictEntries()
		}
	}
	next := n.applyQueue
	n.applyQueue = resetSlice(finished)
	return next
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

func (t applyTask) decode(entries []Entry) []Entry {
	inflight := t.inflight
	for _, raw := range t.message.Entries {
		entries = append(entries, Entry{Index: raw.GetIndex(), Term: raw.GetTerm(), Hint: t.hint})
		entry := &entries[len(entries)-1]
		if err := decodeEntry(raw, &entry.LogEntry); err != nil {
			panic(fmt.Sprintf("partition %d: decode committed entry %d: %v", t.group.id, entry.Index, err))
		}
		if len(inflight) > 0 && inflight[0].index == entry.Index {
			entry.Proposals, inflight = inflight[0].proposals, inflight[1:]
		}
	}
	return entries
}
