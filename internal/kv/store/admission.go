package store

import (
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// partitionLimit bounds one partition's writes in progress, and its reads. It is at
// most half of the store's limit, so that one hot seller leaves capacity for the others.
var partitionLimit = admission.Usage{Count: 1024, ByteCount: 8 << 20}

// The refusals are shared and carry no routes, because an overloaded store sends
// several for each request that it serves.
var (
	burstFailure     = &protocol.Failure{Code: protocol.FailureCode_OVERLOADED, Message: "too many requests are waiting"}
	sustainedFailure = &protocol.Failure{Code: protocol.FailureCode_OVERLOADED, Message: "the partition is overloaded", IsSustained: true}
)

// gates admit a store's requests. A read that scans the tables passes reads, and
// then scans once its leadership is confirmed. A bulk read passes only bulkReads or oldestReads, where it holds no iterator.
type gates struct {
	writes, bulkWrites, reads, scans, bulkReads, oldestReads, locks *admission.Gate
	oldestReader                                                    *oldestReader
	partitionScanLimit                                              admission.Usage
	// demotedCount counts the running scans that have left scans, because they became bulk work.
	demotedCount    *atomic.Int64
	maxDemotedCount int64
}

// queues holds a replica's state in the gates.
type queues struct {
	writes, bulkWrites, reads, scans, bulkReads, oldestReads, locks admission.Queue
	// holdTime is when the last hold began; see holdIfCongested. Both are owned by the goroutine that set replica.isBusy.
	holdTime, congestionStart time.Time
	largeReply                replyEstimate
}

func newGates(cpuCount int, memoryBytes int64, expectsBacklog func() bool) gates {
	runningBytes := min(max(int(memoryBytes/15), 2*partitionLimit.ByteCount), 64<<20)
	limits := admission.Limits{
		Running:       admission.Usage{Count: partitionLimit.Count * min(1+cpuCount, 8), ByteCount: runningBytes},
		Waiting:       admission.Usage{Count: 16384, ByteCount: runningBytes / 2},
		ReservedCount: 8, UnshedCount: 128, ExpectsBacklog: expectsBacklog,
	}
	// Each running scan is a runnable goroutine, for which Raft's goroutines wait. It may also
	// hold a few copies of the largest row, before deferIfBacklogged knows of such rows.
	scanCount := min(2+2*cpuCount, max(int(memoryBytes/(16<<20)), 8))
	// Routers read fewer pages ahead while they are slow, so a backlog of bulk reads is never shed.
	bulkLimits := admission.Limits{Running: admission.Usage{Count: 2 * scanCount}, Waiting: limits.Waiting, UnshedCount: limits.Waiting.Count}
	return gates{
		writes: admission.NewGate(limits), reads: admission.NewGate(limits), partitionScanLimit: admission.Usage{Count: scanCount},
		scans:     admission.NewGate(admission.Limits{Running: admission.Usage{Count: 2 * scanCount}, Waiting: limits.Waiting, UnshedCount: 16 * scanCount, ExpectsBacklog: expectsBacklog}),
		bulkReads: admission.NewGate(bulkLimits), oldestReads: admission.NewGate(bulkLimits), oldestReader: &oldestReader{},
		bulkWrites: newBulkWriteGate(cpuCount, limits),
		locks:      newLockGate(limits.Waiting), demotedCount: new(atomic.Int64), maxDemotedCount: memoryBytes / (8 << 20),
	}
}

func (g *gates) list() []*admission.Gate {
	return []*admission.Gate{g.writes, g.bulkWrites, g.reads, g.scans, g.bulkReads, g.oldestReads, g.locks}
}

func (g *gates) countRequests() (runningCount, waitingCount uint64) {
	runningWrites, waitingWrites := g.writes.CountRequests()
	runningReads, waitingReads := g.reads.CountRequests()
	_, waitingScans := g.scans.CountRequests()
	_, waitingLocks := g.locks.CountRequests()
	_, waitingBulkWrites := g.bulkWrites.CountRequests()
	return uint64(runningWrites + runningReads), uint64(waitingWrites + waitingBulkWrites + waitingReads + waitingScans + waitingLocks)
}

// countBulkReads includes those that wait.
func (g *gates) countBulkReads() int {
	runningCount, waitingCount := g.bulkReads.CountRequests()
	runningOldest, waitingOldest := g.oldestReads.CountRequests()
	return runningCount + waitingCount + runningOldest + waitingOldest + int(g.demotedCount.Load())
}

// countOverload counts a refusal and returns its failure, which must not be modified.
func (s *Store) countOverload(isSustained bool) *protocol.Failure {
	s.metrics.countFailure(protocol.FailureCode_OVERLOADED)
	if isSustained {
		return sustainedFailure
	}
	return burstFailure
}

func (w *write) submit() {
	if timeout := time.Duration(w.request.QueueTimeoutMs) * time.Millisecond; !w.submitBulk(timeout) {
		w.enterWriteGate(timeout)
	}
}

func (w *write) enterWriteGate(timeout time.Duration) {
	r, limit := w.replica, partitionLimit
	if until := r.throttledUntil.Load(); until != 0 && int64(time.Since(w.store.start)) < until {
		percent := int(r.throttlePercent.Load())
		limit = admission.Usage{Count: limit.Count * percent / 100, ByteCount: limit.ByteCount * percent / 100}
	}
	w.enterLockGate()
	w.store.gates.writes.Submit(&r.queues.writes, limit, admission.Request{
		Owner: w, ByteCount: len(w.proposal.Write), Timeout: timeout, IsContinuation: w.request.LockOwner != 0,
	})
}

// Admit implements admission.Owner.
func (w *write) Admit() {
	if w.isAdmitted = true; w.request.GetIngest() != nil {
		go w.proposeIngest()
	} else {
		w.propose()
	}
}

// Shed implements admission.Owner.
func (w *write) Shed(isSustained bool) {
	w.leaveLockGate()
	w.leaveBulkGate()
	w.reply(&protocol.WriteResponse{Failure: w.store.countOverload(isSustained)})
}

func (w *write) release() {
	w.leaveLockGate()
	w.leaveBulkGate()
	if w.isAdmitted {
		w.store.gates.writes.Release(&w.replica.queues.writes, len(w.proposal.Write))
	}
}

func (q *read) submit() {
	q.isOldest = q.request.IsBulk && q.store.gates.oldestReader.recordRead(q.confirmation.Timestamp, time.Since(q.store.start))
	gate, queue, limit := q.getGate()
	gate.Submit(queue, limit, admission.Request{Owner: q, Timeout: q.getQueueTimeout()})
}

// getQueueTimeout returns how long the read may wait in its next queue.
func (q *read) getQueueTimeout() time.Duration {
	if q.deadline == 0 {
		return admission.MaxDelay
	}
	return min(max(q.deadline-time.Since(q.store.start), 1), admission.MaxDelay)
}

func (q *read) getGate() (_ *admission.Gate, _ *admission.Queue, partitionUsage admission.Usage) {
	if g := &q.store.gates; q.isOldest {
		return g.oldestReads, &q.replica.queues.oldestReads, g.partitionScanLimit
	} else if q.request.IsBulk {
		return g.bulkReads, &q.replica.queues.bulkReads, g.partitionScanLimit
	}
	return q.store.gates.reads, &q.replica.queues.reads, partitionLimit
}

// Admit implements admission.Owner.
func (q *read) Admit() {
	q.isAdmitted = true
	if q.readsFormerLog() {
		q.Confirm(q.request.List.MinAppliedIndex)
	} else if required, readIndex := q.delegateConfirmation(); required != nil {
		q.requiredReport = required
		q.Confirm(readIndex)
	} else if !q.replica.group.ConfirmLeadership(&q.confirmation) {
		q.Reject()
	}
}

// delegateConfirmation returns nil for a read at a timestamp, which must also raise the clocks of a quorum.
func (q *read) delegateConfirmation() (required *protocol.TermReport, readIndex uint64) {
	if q.confirmation.Timestamp != 0 {
		return nil, 0
	}
	return q.replica.group.DelegateConfirmation(q.request.FollowerStoreId)
}

// Shed implements admission.Owner.
func (q *read) Shed(isSustained bool) {
	q.reply(&protocol.ReadResponse{Failure: q.store.countOverload(isSustained)})
}

func (q *read) release() {
	if q.isAdmitted {
		q.isAdmitted = false
		gate, queue, _ := q.getGate()
		gate.Release(queue, 0)
	}
}
