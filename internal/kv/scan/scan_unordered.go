package scan

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// MaxPrefetchedBatches limits the partitions that a scan reads at once.
	MaxPrefetchedBatches = 16
	// MaxSparseBatches replaces it while the partitions have fewer than sparseKeyCount
	// keys each. Round trips then take all the time.
	MaxSparseBatches = 128
	sparseKeyCount   = 512
	// minBatchBytes ends a batch. A selective filter takes many pages to reach it.
	minBatchBytes = 128 << 10
	// maxCountedBatchKeys also ends a batch whose keys count against a limit, which is checked only between batches.
	maxCountedBatchKeys = 32_000
	// A group costs more than a row, so smaller groups on average end a scan's aggregation.
	minRowsPerGroup = 4
	// A page that takes slowPageDuration has waited at its store. The scan then reads fewer partitions
	// ahead, so that the stores' queues stay well below their timeout.
	slowPageDuration = 250 * time.Millisecond
	// stepsPerBatch is the cost of a batch without keys; see cpushare.Task.CountSteps.
	stepsPerBatch = 64
)

// storageOrderSource reads several partitions ahead and delivers their rows in
// storage order. It resumes by key, so splits and merges do not disturb it.
type storageOrderSource struct {
	scanContext
	countsOnly bool
	rowCount   uint64
	join       *protocol.ScanJoin
	// aggregation, if set, comes with countsOnly.
	aggregation *protocol.Aggregation
	onGroup     func(*protocol.RowGroup) error
	groupBytes  int // Of the latest batch.
	// hasSmallGroups makes the batches that start later read rows instead.
	hasSmallGroups atomic.Bool
	// validationCost is the sum for the delivered batches, if countsCost.
	countsCost     bool
	validationCost uint64

	batches    []*batch         // In key order, all before selection.Start.
	readAhead  backgroundMemory // Counts the pages of batches.
	windowSize int
	// slowWindowSize limits the started batches after a slow page. Zero means no limit.
	slowWindowSize int
	isSparse       bool                 // The last batch read its whole span, which had few keys.
	cancel         context.CancelFunc   // Nil until a goroutine is started.
	recordCheck    *protocol.RangeCheck // Covers the delivered batches of a transaction's scan.

	wide               *wideWindow // Has the keys between batches and selection.Start. Nil in a small cluster.
	hasLargePartitions bool        // The last batch was not a whole partition.
}

// batch is the pages read from the start of a span.
type batch struct {
	selection *protocol.Selection
	done      chan struct{} // Nil until the batch is started in a goroutine.
	// isWide says that the wideWindow has started it, and has reservedBytes for it in place of storageOrderSource.readAhead.
	isWide         bool
	reservedBytes  int
	isContinuation bool

	responseBytes  int
	rows           []scannedRow
	pageBytes      int // Its part of storageOrderSource.readAhead.
	groups         []*protocol.RowGroup
	rowCount       uint64
	examinedCount  uint64
	validationCost uint64
	digest         protocol.Digest
	pages          pageReads
	resumeKey      []byte
	hasSlowPage    bool
	err            error
}

func (s *storageOrderSource) fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error) {
	switch {
	case s.isSparse && s.windowSize >= MaxPrefetchedBatches:
		s.windowSize = min(s.windowSize+1, MaxSparseBatches)
	case neededCount == 0:
		s.windowSize = MaxPrefetchedBatches
	default: // With a limit, the first partition may well be enough.
		s.windowSize = min(max(2*s.windowSize, 1), MaxPrefetchedBatches)
	}
	if err := s.addBatches(); err != nil {
		return nil, false, err
	}
	if len(s.batches) > 1 {
		s.startBatches(neededCount)
	}
	head := s.batches[0]
	if s.statement.Pause(); head.done == nil {
		s.readBatch(head, neededCount, s.countsOnly)
	} else {
		s.waitForBatch(head, neededCount)
	}
	s.adaptToBatch(head)
	if s.transaction != nil && neededCount > 0 && len(head.rows) > neededCount {
		// The rows that were read ahead depend on the boundaries, so the commit must not check them.
		s.releasePages(head)
		*head = batch{selection: head.selection}
		s.readBatch(head, neededCount, s.countsOnly)
	}
	if head.isWide {
		s.wide.addBytes(-head.reservedBytes)
	}
	if s.releasePages(head); head.err != nil {
		return nil, false, head.err
	}
	s.rowCount, s.validationCost = s.rowCount+head.rowCount, s.validationCost+head.validationCost
	if err := s.recordBatch(head); err != nil {
		return nil, false, err
	}
	s.recordPages(&head.pages, head.rowCount, head.rows)
	s.groupBytes = 0
	for _, group := range head.groups {
		s.groupBytes += group.SizeVT()
		if err := s.onGroup(group); err != nil {
			return nil, false, err
		}
	}
	if s.groupBytes > minBatchBytes/2 && head.rowCount < uint64(minRowsPerGroup*len(head.groups)) {
		s.hasSmallGroups.Store(true)
	}
	isComplete := bytes.Compare(head.resumeKey, head.selection.End) >= 0
	s.hasLargePartitions = !isComplete || head.isContinuation
	if s.isSparse = isComplete && head.examinedCount < sparseKeyCount; isComplete {
		s.batches = slices.Delete(s.batches, 0, 1) // Reslicing would keep the rows of head in memory.
	} else if s.batches[0] = (&batch{selection: head.selection.WithSpan(head.resumeKey, head.selection.End), isContinuation: true}); neededCount == 0 {
		s.startBatches(neededCount)
	}
	return head.rows, len(s.batches) == 0 && s.wide.isEmpty() && bytes.Equal(s.selection.Start, s.selection.End), nil
}

// adaptToBatch counts the stores' work for b, and sets slowWindowSize.
func (s *storageOrderSource) adaptToBatch(b *batch) {
	s.statement.CountSteps(stepsPerBatch + max(int(b.examinedCount)-len(b.rows), 0))
	if b.hasSlowPage {
		s.slowWindowSize = max(min(cmp.Or(s.slowWindowSize, len(s.batches)), len(s.batches))/2, 1)
	} else if s.slowWindowSize > 0 {
		s.slowWindowSize++
	}
}

func (s *storageOrderSource) releasePages(b *batch) {
	_ = s.readAhead.addBytes(-b.pageBytes) // A release cannot fail.
}

// addBatches fills the window with one batch for each cached partition.
func (s *storageOrderSource) addBatches() error {
	op := s.client.NewOperation(s.ctx)
	for len(s.batches) < s.windowSize && !s.wide.isEmpty() {
		s.batches = append(s.batches, s.wide.takeBatch())
	}
	for len(s.batches) < s.windowSize && !bytes.Equal(s.selection.Start, s.selection.End) {
		end, err := s.client.FindSpanEnd(&op, s.selection.Start, s.selection.End)
		if err != nil {
			return err
		}
		s.batches = append(s.batches, &batch{selection: s.selection.WithSpan(s.selection.Start, end)})
		s.selection.Start = end
	}
	return nil
}

func (s *storageOrderSource) startBatches(neededCount int) {
	if s.cancel == nil {
		// The waits of these goroutines must not pause the statement.
		s.ctx, s.cancel = context.WithCancel(cpushare.WithStatement(s.ctx, nil))
	}
	for _, next := range s.batches[:min(cmp.Or(s.slowWindowSize, len(s.batches)), len(s.batches))] {
		if next.done == nil {
			next.done = make(chan struct{})
			go func() {
				defer close(next.done)
				s.readBatch(next, neededCount, s.countsOnly)
			}()
		}
	}
}

func (s *storageOrderSource) readBatch(b *batch, neededCount int, countsOnly bool) {
	b.resumeKey = b.selection.Start
	aggregation := s.aggregation
	if s.hasSmallGroups.Load() {
		aggregation, countsOnly = nil, false
	}
	for byteCount := 0; byteCount < minBatchBytes && bytes.Compare(b.resumeKey, b.selection.End) < 0; {
		scan := &protocol.ScanRequest{Selection: b.selection.WithSpan(b.resumeKey, b.selection.End), CountOnly: countsOnly, ComputeDigest: s.transaction != nil || s.countsCost}
		scan.Aggregation, scan.Join = aggregation, s.join
		if neededCount > 0 {
			if len(b.rows) >= neededCount {
				return
			}
			scan.RowLimit = uint32(neededCount - len(b.rows))
		}
		var response *protocol.ReadResponse
		start := time.Now()
		if b.rows, response, b.err = s.readPage(b.rows, &b.pages, scan, 0); b.err != nil {
			return
		}
		b.hasSlowPage = b.hasSlowPage || time.Since(start) > slowPageDuration
		if b.isWide {
			b.responseBytes += response.SizeVT()
		} else {
			b.pageBytes, b.err = b.pageBytes+len(response.Rows), s.readAhead.addBytes(len(response.Rows))
		}
		if b.err != nil {
			s.releasePages(b)
			b.rows, b.pages, b.pageBytes = nil, pageReads{}, 0
			return
		}
		b.resumeKey = response.ResumeKey
		b.rowCount += response.RowCount
		b.examinedCount += response.ExaminedCount
		b.validationCost += response.ValidationCost
		b.digest.Add(response.Digest)
		if byteCount += len(response.Rows); len(response.Groups) > 0 {
			b.groups, byteCount = append(b.groups, response.Groups...), byteCount+response.SizeVT()
		}
		if b.examinedCount >= maxCountedBatchKeys && (s.countsCost || FindReadSet(s.ctx) != nil) {
			return
		}
	}
}

// recordBatch extends the transaction's range check over b.
func (s *storageOrderSource) recordBatch(b *batch) error {
	if s.transaction == nil {
		return nil
	}
	end := bytes.Clone(b.resumeKey)
	if s.recordCheck == nil {
		s.recordCheck = &protocol.RangeCheck{Selection: b.selection.WithSpan(b.selection.Start, end), Digest: &protocol.Digest{HashKey: s.hashKey}}
		s.countKeys = s.transaction.RecordRange(s.schema, s.recordCheck, false)
	}
	s.recordCheck.Selection.End = end
	s.recordCheck.Digest.Add(&b.digest)
	return s.countKeys(s.ctx, b.validationCost)
}

func (s *storageOrderSource) close() {
	defer s.readAhead.releaseAll()
	if s.cancel == nil {
		return
	}
	s.cancel()
	for _, pending := range s.batches {
		if pending.done != nil {
			<-pending.done
		}
	}
	if s.wide != nil {
		s.wide.close()
	}
}

// ReadValidationCost may return any cost above maxCost once it has exceeded that.
func (c *Reader) ReadValidationCost(
	ctx context.Context,
	schema *rowcodec.Schema,
	selection *protocol.Selection,
	maxCost uint64,
) (uint64, error) {
	source := &storageOrderSource{scanContext: scanContext{ctx: DetachReadSet(ctx), client: c, schema: schema}}
	source.countsOnly, source.countsCost = true, true
	source.selection = selection.WithRange(&protocol.ListRange{Lower: selection.Lower, Upper: selection.Upper})
	defer source.close()
	for {
		if _, isLast, err := source.fetchRows(0); isLast || err != nil || source.validationCost > maxCost {
			return source.validationCost, err
		}
	}
}

// ScanSelection starts an unordered scan of selection, which it modifies. The caller must close it.
func (c *Reader) ScanSelection(ctx context.Context, schema *rowcodec.Schema, selection *protocol.Selection) *Scanner {
	return &Scanner{source: &storageOrderSource{scanContext: scanContext{ctx: ctx, client: c, schema: schema, selection: selection}}}
}
