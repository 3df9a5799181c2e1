package scan

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// With at most maxNarrowStores leaders, MaxPrefetchedBatches already gives each store work.
	maxNarrowStores = 12
	// A wideWindow runs up to readsPerStore batches for each leader, and maxWideReads in all.
	readsPerStore = 2
	maxWideReads  = 1024
	// Its limit rises by fastGrowth with each quick batch, and falls by slowDecrease with each slow one. So it settles where a fifth are slow.
	fastGrowth, slowDecrease = 2, 8
	// It has up to maxWideBatches, of which plannedBatches may wait for their start, and up to maxWideBytes.
	maxWideBatches = 8192
	plannedBatches = 256
	maxWideBytes   = 64 << 20
	// The windows of a router together hold at most its budget divided by wideBudgetDivisor.
	wideBudgetDivisor = 8
	// A running batch reserves what it can return: minBatchBytes and a page, or a count.
	rowBatchBytes, countBatchBytes = minBatchBytes + 256<<10, 16 << 10
	// batchOverheadBytes covers a batch and its selection.
	batchOverheadBytes = 1 << 10
)

// wideWindow reads the partitions after those of storageOrderSource.batches, while the scan waits for its first batch.
//
// It limits the running batches by the stores, and the finished ones only by memory, so a slow
// store does not idle the others. The scan's goroutine owns it. See journal/wide-scans.md.
type wideWindow struct {
	batches      []*batch // In key order. The first startedCount are running or finished.
	startedCount int
	finished     chan *batch
	leaders      map[*partitionmap.Store]bool
	// runningCount includes the batches that the scan's own window has taken since.
	runningCount, maxRunningCount int
	hasFailed                     bool

	budget        *memorybudget.Budget // May be nil.
	account       *memorybudget.Account
	reservedBytes int
	totalBytes    *atomic.Int64 // Of all windows of the Reader.
}

// waitForBatch keeps the wideWindow busy until head is finished.
func (s *storageOrderSource) waitForBatch(head *batch, neededCount int) {
	if s.wide == nil && neededCount == 0 && !bytes.Equal(s.selection.Start, s.selection.End) && len(s.client.Routes.ListStores()) > maxNarrowStores {
		budget := s.client.Config.Memory
		s.wide = &wideWindow{
			finished: make(chan *batch, maxWideReads), leaders: map[*partitionmap.Store]bool{}, maxRunningCount: MaxPrefetchedBatches,
			budget: budget, account: budget.NewAccount(), totalBytes: &s.client.wideBytes,
		}
	}
	for s.wide != nil {
		if !s.hasLargePartitions { // Their first pages would only hold memory.
			s.planWideBatches()
			s.startWideBatches()
		}
		select {
		case <-head.done:
			if len(s.wide.finished) == 0 {
				return
			}
		case b := <-s.wide.finished:
			s.wide.endBatch(b)
			s.statement.CountSteps(stepsPerBatch) // A busy router thus starts fewer.
			s.statement.Pause()
		}
	}
	<-head.done
}

// planWideBatches stops at the first key without a cached route.
func (s *storageOrderSource) planWideBatches() {
	for w := s.wide; len(w.batches) < min(w.startedCount+plannedBatches, maxWideBatches) && !bytes.Equal(s.selection.Start, s.selection.End); {
		entry := s.client.Routes.Find(s.selection.Start)
		if entry == nil {
			return
		}
		end := s.selection.End
		if entry.End < string(end) {
			end = []byte(entry.End)
		}
		leader, _ := entry.GetLeader()
		w.batches, w.leaders[leader], s.selection.Start = append(w.batches, &batch{selection: s.selection.WithSpan(s.selection.Start, end)}), true, end
	}
}

func (s *storageOrderSource) startWideBatches() {
	w, byteCount := s.wide, rowBatchBytes
	if s.countsOnly && len(s.aggregation.GetGroupColumns()) == 0 {
		byteCount = countBatchBytes
	}
	for len(w.leaders) > maxNarrowStores && !w.hasFailed && w.startedCount < len(w.batches) && w.runningCount < w.maxRunningCount && w.tryReserve(byteCount) {
		b := w.batches[w.startedCount]
		b.done, b.isWide, b.reservedBytes = make(chan struct{}), true, byteCount
		w.startedCount, w.runningCount = w.startedCount+1, w.runningCount+1
		go func() {
			defer close(b.done) // waitForBatch thus ends b before the scan delivers it.
			s.readBatch(b, 0, s.countsOnly)
			w.finished <- b
		}()
	}
}

// tryReserve leaves most of the router's budget to the work that cannot do without it, and takes nothing of its second half.
func (w *wideWindow) tryReserve(byteCount int) bool {
	if w.reservedBytes+byteCount > maxWideBytes || w.budget != nil && (w.account.ExceedsHalfBudget(int(w.budget.GetReservedBytes())+byteCount) ||
		w.account.ExceedsHalfBudget((int(w.totalBytes.Load())+byteCount)*wideBudgetDivisor/2)) {
		return false
	}
	w.addBytes(byteCount)
	return true
}

func (w *wideWindow) addBytes(byteCount int) {
	w.reservedBytes += byteCount
	w.totalBytes.Add(int64(byteCount))
	_ = w.account.Add(byteCount) // The bytes count all the same, and tryReserve then refuses.
}

// endBatch replaces the reservation of b by its size.
func (w *wideWindow) endBatch(b *batch) {
	byteCount := batchOverheadBytes + b.responseBytes + cap(b.rows)*int(unsafe.Sizeof(scannedRow{}))
	w.addBytes(byteCount - b.reservedBytes)
	b.reservedBytes, w.runningCount, w.hasFailed = byteCount, w.runningCount-1, w.hasFailed || b.err != nil
	if b.hasSlowPage {
		w.maxRunningCount = max(w.maxRunningCount-slowDecrease, 1)
	} else {
		w.maxRunningCount = min(w.maxRunningCount+fastGrowth, readsPerStore*len(w.leaders), maxWideReads)
	}
}

// takeBatch returns the first batch, which may not be started.
func (w *wideWindow) takeBatch() *batch {
	b := w.batches[0]
	w.batches[0], w.batches, w.startedCount = nil, w.batches[1:], max(w.startedCount-1, 0)
	return b
}

func (w *wideWindow) isEmpty() bool { return w == nil || len(w.batches) == 0 }

// close follows the cancellation of the batches.
func (w *wideWindow) close() {
	for ; w.runningCount > 0; w.runningCount-- {
		<-w.finished
	}
	w.totalBytes.Add(-int64(w.reservedBytes))
	w.account.Close()
}
