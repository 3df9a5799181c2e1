package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// Raft asks for entries while Node.mu is held, so one that is only on disk must not be
// read then: a store that returns with 600 replicas would stop each of its peers for
// seconds. storage.Entries returns nothing instead, which Raft takes as "not yet". A
// reader goroutine loads one page of entries, lends it to the storage, and prompts Raft
// to ask again.
//
// Each consumer, which is the local applier or one peer, has a pageQueue. Its groups take
// turns, and its window bounds the pages that it has not finished. So a backlog of any size
// and in any number of groups costs bounded memory, and delays a current entry by at most
// one window. A peer's backlog that delays no request has a second queue, which is paced.
// See journal/catch-up.md.
const (
	logReaderCount = 4
	maxPageBytes   = maxApplyBytes
	// pacedPageBytes of scattered entries take well under a millisecond of CPU time to read.
	pacedPageBytes = 32 << 10
	// sendWindowBytes allows 130 MB/s to a peer that takes 30 ms to acknowledge.
	sendWindowBytes  = maxInflightBytes
	applyWindowBytes = 4 * maxPageBytes
	// sentPageTimeout frees the window of a page that was lost on its way to a peer.
	sentPageTimeout = peerTimeout
)

// logReader holds the consumers that wait for entries on disk. It is guarded by Node.mu.
type logReader struct {
	wakeup  chan struct{}
	applier pageQueue
	queues  []*pageQueue // Those that have groups or pages, next turn first.
	// grownBytes were appended to the log since the last takePage.
	grownBytes int
}

type pageQueue struct {
	peer      *peer // Nil for the applier.
	groups    []*Group
	pages     []*page    // Being read or consumed.
	dutyCycle *dutyCycle // Nil if the queue is not paced.
}

// page is the entries [low, high) of a group.
type page struct {
	queue     *pageQueue
	group     *Group
	low, high uint64
	byteCount int
	readTime  time.Time // Zero while it is being read.
}

// queuePages gives a turn to each consumer of the group that needs entries from the disk.
func (g *Group) queuePages() {
	reader := &g.node.logReader
	if len(reader.applier.groups) > 0 && slices.ContainsFunc(reader.applier.pages, (*page).isFinished) {
		wait.Notify(reader.wakeup)
	}
	if !g.storage.hasMissed {
		return
	}
	if g.storage.hasApplierMissed {
		reader.addGroup(&reader.applier, g)
	}
	g.storage.hasMissed, g.storage.hasApplierMissed = false, false
	for _, m := range g.members {
		if m.peer != nil {
			reader.addGroup(g.choosePageQueue(m), g)
		}
	}
}

// choosePageQueue returns the paced queue if the group commits without follower, and is not moving to it.
func (g *Group) choosePageQueue(follower *member) *pageQueue {
	isCommitting := g.hardState.Commit+1 >= g.storage.getCacheStart() &&
		hasQuorum(g.members, func(m *member) bool { return m != follower && m.isLive() })
	isMoveTarget := (follower.hasStartedPull || follower.isExpedited) && !follower.IsOldVoter()
	if isCommitting && !isMoveTarget && g.raw.BasicStatus().LeadTransferee != follower.ReplicaId {
		return &follower.peer.pacedPages
	}
	return &follower.peer.pages
}

// ExpediteCatchUp ends the pacing of the log that a learner gets, and reports whether it was paced.
func (g *Group) ExpediteCatchUp(replicaID uint64) (wasPaced bool) {
	g.node.mu.Lock()
	defer g.node.unlock()
	for _, m := range g.members {
		if m.ReplicaId == replicaID && m.peer != nil && !m.IsOldVoter() && !g.removed {
			wasPaced, m.isExpedited = g.choosePageQueue(m) == &m.peer.pacedPages, true
		}
	}
	return wasPaced
}

func (r *logReader) addGroup(queue *pageQueue, g *Group) {
	if slices.Contains(g.storage.queues, queue) || queue.findNextIndex(g) == 0 {
		return
	}
	if len(queue.groups) == 0 && !slices.Contains(r.queues, queue) {
		r.distributeCredit() // The queue gets none for the time before it had a backlog.
		r.queues = append(r.queues, queue)
	}
	g.storage.queues, queue.groups = append(g.storage.queues, queue), append(queue.groups, g)
	r.wakeIfWaiting(queue)
}

// wakeIfWaiting must be called when the consumer of queue may have finished a page.
func (r *logReader) wakeIfWaiting(queue *pageQueue) {
	if len(queue.groups) > 0 && !queue.isPaused() {
		wait.Notify(r.wakeup)
	}
}

func (q *pageQueue) isPaused() bool { return q.dutyCycle != nil && !q.dutyCycle.canRead(time.Now()) }

// findFollower returns the replica of a leading group on the queue's peer, or nil.
func (q *pageQueue) findFollower(g *Group) (follower *member, progress tracker.Progress) {
	if !g.removed && g.state == raft.StateLeader {
		g.visitFollowers(func(m *member, visited tracker.Progress) {
			if m.peer == q.peer {
				follower, progress = m, visited
			}
		})
	}
	return follower, progress
}

// findNextIndex returns the entry that the consumer needs next if that is only on disk, or else 0.
func (q *pageQueue) findNextIndex(g *Group) (index uint64) {
	if q.peer == nil && g.applied < g.hardState.Commit {
		index = g.applied + 1
	} else if follower, progress := q.findFollower(g); follower != nil && progress.State == tracker.StateReplicate {
		// An append without entries suffices to probe, so a follower that is down costs no reads.
		if !progress.MsgAppFlowPaused {
			index = progress.Next
		}
	}
	if g.removed || index <= g.storage.baseIndex || index >= g.storage.getCacheStart() {
		return 0
	}
	return index
}

func (p *page) isFinished() bool {
	switch {
	case p.readTime.IsZero():
		return false
	case p.queue.peer == nil:
		return p.group.removed || p.group.applied >= p.low
	}
	follower, progress := p.queue.findFollower(p.group)
	return follower == nil || progress.Match >= p.low || time.Since(p.readTime) > sentPageTimeout
}

// takePage returns the next page to read, or nil if there is none or the window is full.
func (q *pageQueue) takePage() *page {
	if q.isPaused() {
		return nil
	}
	freeBytes := sendWindowBytes
	if q.peer == nil {
		freeBytes = applyWindowBytes
	}
	q.pages = slices.DeleteFunc(q.pages, (*page).isFinished)
	for _, p := range q.pages {
		freeBytes -= p.byteCount
	}
	for freeBytes > 0 && len(q.groups) > 0 {
		g := q.groups[0]
		q.groups[0], q.groups = nil, q.groups[1:]
		g.storage.queues = slices.DeleteFunc(g.storage.queues, func(other *pageQueue) bool { return other == q })
		low := q.findNextIndex(g)
		isTaken := func(p *page) bool { return p.group == g && p.low == low && (q.peer == nil || p.readTime.IsZero()) }
		if low == 0 || slices.ContainsFunc(q.pages, isTaken) {
			continue
		}
		p := &page{queue: q, group: g, low: low, high: g.storage.getCacheStart(), byteCount: maxPageBytes}
		if q.peer == nil {
			p.high = min(p.high, g.hardState.Commit+1)
		} else if q.dutyCycle != nil {
			p.byteCount = pacedPageBytes
			q.dutyCycle.startRead(time.Now())
		}
		q.pages = append(q.pages, p)
		return p
	}
	return nil
}

func (r *logReader) distributeCredit() {
	for _, queue := range r.queues {
		if queue.dutyCycle != nil {
			queue.dutyCycle.recordLogGrowth(r.grownBytes)
		}
	}
	r.grownBytes = 0
}

func (r *logReader) takePage() *page {
	r.distributeCredit()
	for range len(r.queues) {
		queue := r.queues[0]
		p := queue.takePage()
		if r.queues = r.queues[1:]; len(queue.groups)+len(queue.pages) > 0 {
			r.queues = append(r.queues, queue)
		}
		if p != nil {
			wait.Notify(r.wakeup) // Another goroutine takes the next one.
			return p
		}
	}
	return nil
}

func (n *Node) runLogReader() {
	for {
		select {
		case <-n.stop:
			return
		case <-n.logReader.wakeup:
		}
		for p := n.exchangePage(nil, nil, nil); p != nil; {
			entries, err := n.config.Log.ReadEntries(p.group.id, p.low, p.high, uint64(p.byteCount))
			p = n.exchangePage(p, entries, err)
		}
	}
}

// exchangePage passes the result of reading p, unless that is nil, to Raft and returns the next page.
func (n *Node) exchangePage(p *page, entries []*raftpb.Entry, err error) *page {
	n.mu.Lock()
	defer n.unlock()
	if n.halted {
		return nil
	}
	// The other errors mean that the log was truncated or overwritten meanwhile.
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		n.fail(fmt.Errorf("read entries [%d, %d) of partition %d: %w", p.low, p.high, p.group.id, err))
		return nil
	}
	if p != nil {
		p.readTime, p.byteCount = time.Now(), 0
		for _, entry := range entries {
			p.byteCount += len(entry.Data)
		}
		if cycle := p.queue.dutyCycle; cycle != nil {
			if pause := cycle.finishRead(p.readTime, p.byteCount); pause > 0 {
				time.AfterFunc(pause, func() { wait.Notify(n.logReader.wakeup) })
			}
		}
		if p.group.removed || !p.offerEntries(entries) {
			p.queue.pages = slices.DeleteFunc(p.queue.pages, func(other *page) bool { return other == p })
		}
	}
	return n.logReader.takePage()
}

// offerEntries prompts Raft to ask for the page again, and reports whether it took the entries.
func (p *page) offerEntries(entries []*raftpb.Entry) (isTaken bool) {
	g := p.group
	g.storage.lendPage(entries)
	defer g.storage.lendPage(nil)
	g.markDirty()
	if follower, progress := p.queue.findFollower(g); follower != nil && progress.Next == p.low {
		// The library has no call that sends an append. It answers this message with one, and
		// draws no other conclusion from it, because CheckQuorum and ReadIndex are not in use.
		g.step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &follower.ReplicaId, Term: new(g.hardState.Term)})
	}
	g.node.flush()
	if p.queue.peer == nil {
		return g.storage.isPageUsed
	}
	follower, progress := p.queue.findFollower(g)
	if progress.Next > p.low {
		g.node.logReader.addGroup(g.choosePageQueue(follower), g) // The next page need not wait for the acknowledgement.
	}
	return progress.Next > p.low
}
