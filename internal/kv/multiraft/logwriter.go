package multiraft

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

const diskFullRetryInterval = 200 * time.Millisecond

// ErrStopped reports that the Node was closed or has failed.
var ErrStopped = errors.New("the Raft node has stopped")

// logQueue holds the operations of the next log write and what waits for it.
type logQueue struct {
	batch   raftlog.Batch
	writes  []logWrite
	waiters []chan struct{}
	isDue   bool
	// isDeferred is set if the write starts at Node.deferralEnd, unless it becomes due before.
	isDeferred bool
	ceiling    hlc.Timestamp // The clock ceiling that is durable after the write.
	// requestCount counts proposals and entries from leaders.
	requestCount int
}

type logWrite struct {
	group   *Group
	message *raftpb.Message // Nil for a reset.
	term    uint64          // The group's term, which is durable after the write.
}

func (g *Group) queueLogWrite(m *raftpb.Message, isDeferrable bool) {
	queue := g.node.logQueue
	queue.writes = append(queue.writes, logWrite{g, m, g.hardState.Term})
	g.writeCount++
	g.node.scheduleLogWrite(isDeferrable)
}

// scheduleLogWrite is requestLogWrite for work that may be deferrable.
func (n *Node) scheduleLogWrite(isDeferrable bool) {
	queue := n.logQueue
	if !isDeferrable {
		n.requestLogWrite()
	} else if !queue.isDue && !queue.isDeferred {
		if delay := time.Until(n.deferralEnd); delay > 0 {
			queue.isDeferred = true
			n.deferralTimer.Reset(delay)
		} else {
			n.requestLogWrite()
		}
	}
}

func (n *Node) requestLogWrite() {
	if !n.logQueue.isDue {
		n.logQueue.isDue = true
		wait.Notify(n.logWakeup)
	}
}

// skipPacing starts the next log write as soon as the previous one has ended.
func (n *Node) skipPacing() { wait.Notify(n.urgentWakeup) }

// SyncLog waits until all queued log operations are on disk.
func (n *Node) SyncLog() error {
	done := make(chan struct{})
	n.mu.Lock()
	n.logQueue.waiters = append(n.logQueue.waiters, done)
	n.requestLogWrite()
	n.unlock()
	select {
	case <-done:
		return nil
	case <-n.stop:
		return ErrStopped
	}
}

// DropLog deletes the log of a partition that has no group.
func (n *Node) DropLog(partitionID uint64) {
	n.mu.Lock()
	defer n.unlock()
	if n.groups[partitionID] == nil {
		n.lineage.deleteClaim(partitionID)
		n.dropCount.Add(1)
		n.logQueue.batch.Drop(partitionID)
		n.requestLogWrite()
	}
}

// runLogWriter is the group commit loop. Proposals that arrive during one write
// are packed into one entry for each group, and one frame for each peer.
func (n *Node) runLogWriter() {
	spare, pacingTimer := &logQueue{}, time.NewTimer(0)
	defer pacingTimer.Stop()
	for {
		select {
		case <-n.stop:
			return
		case <-n.logWakeup:
		case <-n.deferralTimer.C:
		}
		queue := n.takeLogQueue(spare)
		if queue == nil {
			continue
		}
		start := time.Now()
		if err := n.writeLog(&queue.batch); err != nil {
			n.mu.Lock()
			if !n.halted {
				n.fail(fmt.Errorf("write Raft log: %w", err))
			}
			n.unlock()
			return
		}
		n.finishLogWrites(queue)
		queue.batch.Clear()
		if delay := n.pacer.scale(maxLogWriteInterval) - time.Since(start); delay > 0 && queue.requestCount > 1 {
			pacingTimer.Reset(delay)
			select {
			case <-pacingTimer.C:
			case <-n.urgentWakeup:
			}
		}
		queue.writes, queue.waiters, queue.isDue, queue.requestCount = resetSlice(queue.writes), nil, false, 0
		spare = queue
	}
}

// takeLogQueue proposes what is pending and swaps the queue for spare. It
// returns nil if there is nothing to write.
func (n *Node) takeLogQueue(spare *logQueue) *logQueue {
	n.mu.Lock()
	defer n.unlock()
	queue := n.logQueue
	queue.isDue = true // Suppresses a wake-up of this goroutine by itself.
	if queue.isDeferred {
		queue.isDeferred = false
		n.deferralTimer.Stop()
	}
	var proposers []*Group
	if len(n.barrier.pauseIDs) == 0 {
		proposers, n.proposerGroups = n.proposerGroups, nil
	}
	for _, g := range proposers {
		g.proposePending()
	}
	n.flush()
	if n.halted {
		return nil
	}
	n.renewCeiling(queue)
	n.saveProcessNumbers(&queue.batch)
	n.logQueue, n.logWriteStart = spare, time.Now()
	n.deferralEnd = n.logWriteStart.Add(n.config.MinLogWriteInterval)
	return queue
}

func (n *Node) writeLog(batch *raftlog.Batch) error {
	for {
		err := n.config.Log.Write(batch)
		if !errors.Is(err, raftlog.ErrDiskFull) {
			n.isLogFull.Store(false)
			return err
		}
		n.isLogFull.Store(true)
		if err := n.writeTruncations(batch); err != nil && !errors.Is(err, raftlog.ErrDiskFull) {
			return err
		}
		select {
		case <-n.stop:
			return err
		case <-time.After(diskFullRetryInterval):
		}
	}
}

// writeTruncations frees space for a refused batch. It writes the truncations in that batch
// and behind it, for which the log keeps a reserve. They can go first because they discard
// only applied entries, and they do nothing when their own turn comes.
func (n *Node) writeTruncations(refused *raftlog.Batch) error {
	var truncations raftlog.Batch
	truncations.CopyTruncations(refused)
	n.mu.Lock()
	truncations.CopyTruncations(&n.logQueue.batch)
	n.mu.Unlock()
	return n.config.Log.Write(&truncations)
}

// IsLogFull reports whether a log write is waiting for disk space.
func (n *Node) IsLogFull() bool { return n.isLogFull.Load() }

func (n *Node) finishLogWrites(queue *logQueue) {
	n.mu.Lock()
	defer n.unlock()
	n.performance.logWrite = max(n.performance.logWrite, time.Since(n.logWriteStart))
	n.logWriteStart = time.Time{}
	n.clock.ceiling.Store(uint64(queue.ceiling))
	n.releaseCeilingWaiters()
	for _, write := range queue.writes {
		g := write.group
		g.writeCount--
		if g.removed {
			continue
		}
		if write.message != nil {
			g.storage.append(write.message.Entries)
			g.deliverResponses(write.message.Responses)
		}
		g.recordDurableTerm(write.term)
	}
	for _, waiter := range queue.waiters {
		close(waiter)
	}
}
