package scan

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The orders of a Scan. Unordered is storage order, which is the same however
// the table is partitioned; the others follow the scanned index.
const (
	Unordered  = protocol.ScanOrder_ORDER_STORAGE
	Ascending  = protocol.ScanOrder_ORDER_ASCENDING
	Descending = protocol.ScanOrder_ORDER_DESCENDING
)

// maxSheddableScanAge is the age from which a scan waits for an overloaded partition.
const maxSheddableScanAge = 200 * time.Millisecond

// rowsPerCount keeps the scheduler out of the cost of a row.
const rowsPerCount = 32

// Scan selects rows of a table through its primary key or a secondary index.
//
// Each page of an ordered scan visits every hash vector under Range.Prefix. It
// is cheap for one seller, or with a Limit; to order a whole large table, sort.
type Scan struct {
	Schema *rowcodec.Schema
	Range  rowcodec.Range // From Schema.NewRange, which also selects the index.
	// Span, if not nil, limits an unordered scan of a local index to a part of the keys under Range.Prefix.
	Span   *protocol.KeySpan
	Filter []byte // From expression.CompileFilter; may be empty.
	Order  protocol.ScanOrder
	Limit  int // Zero means no limit.
	// UnusedColumns may be NULL in the result. If a global index stores all others, the scan returns its entries.
	UnusedColumns rowcodec.ColumnSet
	// Memory, if not nil, is charged with the scan's pages until Scanner.Close.
	Memory *memorybudget.Account
	// Aggregation, for an unordered scan of a local index without a limit or locks, lets the stores
	// group the rows. Scanner.Next then calls OnGroup instead of returning them. It still returns rows
	// if the transaction has written some.
	Aggregation *protocol.Aggregation
	OnGroup     func(*protocol.RowGroup) error

	// Join requires CanJoin, and an unordered scan of a local index without a limit. It changes the rows; see protocol.ScanJoin.
	Join *protocol.ScanJoin

	IsUnvalidated bool // See txn.ReadOptions.

	moreRanges []rowcodec.Range // Follow Range; see GroupRanges.
}

// Row is a primary key and its encoded row.
type Row struct{ Key, Value []byte }

// scannedRow is a row and its position in the order of the scan.
type scannedRow struct {
	Row
	sortKey []byte
}

// rowSource delivers the stored rows of a scan in order.
type rowSource interface {
	// fetchRows returns the next rows, perhaps none. The caller needs at most
	// neededCount more, or all if that is zero.
	fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error)
	close()
}

// scanContext is what both kinds of rowSource need.
type scanContext struct {
	hashKey      uint64 // Of all its digests, which are summed.
	ctx          context.Context
	client       *Reader
	statement    *cpushare.Statement // May be nil.
	mayBeBulk    bool                // A store may find a page costly before the statement is known to be.
	startTime    time.Time
	transaction  Transaction // Nil in autocommit.
	schema       *rowcodec.Schema
	order        protocol.ScanOrder
	selection    *protocol.Selection  // What remains to be read.
	list         *descendingList      // Set for a descending scan of RunQuery.
	orderedCheck *protocol.RangeCheck // Set once an ordered scan of a transaction has delivered rows.
	countKeys    KeyCounter           // Set once a transaction has the check of the scan.
	memory       *scanMemory          // Set for an ordered scan, which reads no page ahead.
}

// Scanner streams the rows of a scan in bounded memory.
type Scanner struct {
	order  protocol.ScanOrder
	source rowSource // Nil after its last rows.
	stored []scannedRow
	err    error
	list   *descendingList
	schema *rowcodec.Schema

	transaction Transaction // Nil in autocommit.
	memory      scanMemory
	statement   *cpushare.Statement // May be nil.

	limit, returnedCount int
	// The transaction's writes when the scan began: the rows that the scan
	// selects, in order, and the keys whose stored rows they replace.
	written     []scannedRow
	writtenKeys map[string]bool
}

// Scan starts a streaming scan outside a transaction. The caller must close it.
func (c *Reader) Scan(ctx context.Context, scan Scan) *Scanner {
	return c.NewScanner(ctx, nil, scan)
}

// newScanContext returns false if scan selects nothing.
func (c *Reader) newScanContext(ctx context.Context, transaction Transaction, scan Scan) (scanContext, bool) {
	selection := NewSelection(scan)
	if transaction != nil {
		selection = selection.CloneVT() // The commit needs it after the caller has reused its buffers.
	}
	return scanContext{
			ctx: ctx, client: c, startTime: time.Now(), transaction: transaction, schema: scan.Schema, order: scan.Order, selection: selection,
			hashKey: c.HashKey, statement: cpushare.FindStatement(ctx),
			mayBeBulk: scan.Order == Unordered && len(scan.Range.Prefix) < int(selection.VectorLength),
		},
		bytes.Compare(scan.Range.Lower, scan.Range.Upper) < 0
}

// NewScanner is Scan for transaction, which may be nil.
func (c *Reader) NewScanner(ctx context.Context, transaction Transaction, scan Scan) *Scanner {
	if index := scan.findGlobalIndex(); index != nil {
		return c.newGlobalIndexScanner(ctx, transaction, scan, index)
	} else if len(scan.moreRanges) > 0 {
		return c.newRangesScanner(ctx, transaction, scan)
	}
	s := &Scanner{order: scan.Order, limit: scan.Limit, transaction: transaction, memory: scanMemory{account: scan.Memory}}
	base, isNonEmpty := c.newScanContext(ctx, transaction, scan)
	if !isNonEmpty {
		return s
	}
	if s.statement = base.statement; scan.Order != Unordered {
		base.memory = &s.memory
	}
	if transaction != nil {
		s.err = s.copyWrites(&base, scan)
	}
	reads := FindReadSet(ctx)
	// A list validates its rows by key, which a transaction's own writes would fail.
	if reads.addScannedPrefix(scan.Range.Prefix); reads != nil && !reads.IsRetained && scan.Order == Descending && len(s.writtenKeys) == 0 {
		s.list = &descendingList{reads: reads, schema: scan.Schema}
		if base.list = s.list; transaction != nil {
			findFirstRead(ctx).Disprove() // The rounds of a list are shared with other sessions.
		}
	}
	s.schema = scan.Schema
	switch isList := s.list != nil; {
	case scan.Order == Unordered:
		source := &storageOrderSource{scanContext: base, join: scan.Join}
		if scan.Memory != nil {
			source.readAhead.initialize(c.Config.Memory)
		}
		if scan.Aggregation != nil && len(s.writtenKeys) == 0 {
			source.countsOnly, source.aggregation, source.onGroup = true, scan.Aggregation, scan.OnGroup
		}
		s.source = source
	case isList && scan.Limit > 0 && scan.Limit <= MaxQueryKeys:
		s.source = &listSource{scanContext: base, limit: scan.Limit}
	case isList && scan.Limit == 0 && transaction == nil:
		s.source = &listSource{scanContext: base, limit: FirstRoundRows, isOpenEnded: true}
	default:
		s.source = &suffixOrderSource{scanContext: base}
	}
	return s
}

func sortRows(rows []scannedRow, order protocol.ScanOrder) {
	slices.SortFunc(rows, func(left, right scannedRow) int { return order.CompareSuffixes(left.sortKey, right.sortKey) })
}

func newScannedRow(selection *protocol.Selection, order protocol.ScanOrder, row protocol.PackedRow) scannedRow {
	sortKey := row.GetScannedKey()
	if order != Unordered {
		sortKey = sortKey[min(len(sortKey), int(selection.VectorLength)):]
	}
	return scannedRow{Row: Row{Key: row.Key, Value: row.Value}, sortKey: sortKey}
}

// pageReads holds the reads of pages until their rows are delivered, so that a
// query neither validates nor counts what it has only read ahead.
type pageReads struct {
	reads           []RecordedRead
	skippedKeyCount uint64
}

// recordPages adds pages, which have delivered rowCount rows, to the query's read set.
func (s *scanContext) recordPages(pages *pageReads, rowCount uint64, rows []scannedRow) {
	if reads := FindReadSet(s.ctx); reads != nil {
		reads.AddReads(pages.skippedKeyCount+rowCount, countRowBytes(rows), pages.reads...)
	}
}

func countRowBytes(rows []scannedRow) (byteCount int) {
	for _, row := range rows {
		byteCount += len(row.Value)
	}
	return byteCount
}

func (s *scanContext) newPageRequest(scan *protocol.ScanRequest) *protocol.ReadRequest {
	reads := FindReadSet(s.ctx)
	if scan.ComputeDigest = scan.ComputeDigest || scan.CountOnly && reads != nil; scan.ComputeDigest {
		scan.DigestHashKey = s.hashKey
	}
	return &protocol.ReadRequest{Key: scan.Selection.Start, Scan: scan, TracksChanges: reads.tracksChanges()}
}

// readPage reads one page. It returns the response, appends its rows to rows and adds it to pages.
func (s *scanContext) readPage(rows []scannedRow, pages *pageReads, scan *protocol.ScanRequest, spent time.Duration) ([]scannedRow, *protocol.ReadResponse, error) {
	request := s.newPageRequest(scan)
	op := s.client.NewRetryOperation(s.ctx, spent)
	op.IsSheddable = time.Since(s.startTime) < maxSheddableScanAge
	if s.mayBeBulk {
		op.QueueAllowance = maxBulkQueueTime
	}
	s.client.markIfBulk(s.statement, &op, request)
	response, err := s.client.ReadInto(op, s.schema, request, &protocol.ReadResponse{})
	if err == nil {
		rows, err = s.decodePage(rows, pages, request, response)
	}
	return rows, response, err
}

func (s *scanContext) decodePage(rows []scannedRow, pages *pageReads, request *protocol.ReadRequest, response *protocol.ReadResponse) (_ []scannedRow, err error) {
	if _, err := kvclient.GetResumeKey(request.Key, response.ResumeKey); err != nil {
		return nil, err
	}
	if err := s.memory.chargePage(len(response.Rows)); err != nil {
		return nil, err
	}
	if len(response.Rows) > maxAliasedPageBytes {
		response.ResumeKey, response.LastSuffix = bytes.Clone(response.ResumeKey), bytes.Clone(response.LastSuffix)
	}
	findFirstRead(s.ctx).checkResponse(request, response) // A page that was not tracked has no cursor.
	rows = slices.Grow(rows, int(min(response.RowCount, uint64(len(response.Rows)))))
	addRow := func(row protocol.PackedRow) { rows = append(rows, newScannedRow(s.selection, s.order, row)) }
	if err := protocol.VisitPackedRows(response.Rows, addRow); err != nil {
		return nil, err
	}
	if FindReadSet(s.ctx) != nil {
		pages.reads = append(pages.reads, s.newPageRead(request, response))
		pages.skippedKeyCount += countSkippedKeys(request.Scan, response)
	}
	return rows, nil
}

// Next returns the next row, or false at the end or after an error. The row stays valid.
func (s *Scanner) Next() (Row, bool) {
	for s.err == nil && (s.limit == 0 || s.returnedCount < s.limit) {
		var next scannedRow
		switch {
		case len(s.stored) == 0 && s.source != nil:
			s.fetchRows()
			continue
		case len(s.stored) > 0 && s.writtenKeys[string(s.stored[0].Key)]:
			s.stored = s.stored[1:]
			continue
		case len(s.written) > 0 && (len(s.stored) == 0 || s.order.CompareSuffixes(s.written[0].sortKey, s.stored[0].sortKey) < 0):
			next, s.written = s.written[0], s.written[1:]
		case len(s.stored) > 0:
			next, s.stored = s.stored[0], s.stored[1:]
		default:
			if s.list != nil {
				s.list.isExhausted = true
			}
			return Row{}, false
		}
		if s.list != nil && !s.list.reads.IsAbandoned() {
			if s.list.rows == nil {
				s.list.rows = make([]Row, 0, 1+len(s.stored))
			}
			s.list.rows = append(s.list.rows, next.Row)
		}
		if s.err = s.cacheListedRow(next.Row); s.err != nil {
			break
		}
		if s.returnedCount++; s.returnedCount%rowsPerCount == 0 {
			s.statement.CountSteps(rowsPerCount)
		}
		return next.Row, true
	}
	return Row{}, false
}

func (s *Scanner) fetchRows() {
	neededCount := 0
	if s.limit > 0 {
		neededCount = min(s.limit-s.returnedCount, math.MaxInt32/2) + len(s.writtenKeys)
	}
	if s.order != Unordered {
		s.memory.startFetch()
	}
	var isLast bool
	if s.stored, isLast, s.err = s.source.fetchRows(neededCount); isLast {
		s.source.close()
		s.source = nil
	}
	if s.err == nil && s.memory.account != nil {
		s.err = s.chargeRows()
	}
}

// Err returns the error that ended the scan, if any.
func (s *Scanner) Err() error { return s.err }

// Close stops the scan and its prefetching.
func (s *Scanner) Close() {
	if s.source != nil {
		s.source.close()
	}
	s.source, s.stored, s.written = nil, nil, nil
	if s.memory.account != nil {
		s.memory.account.Release(&s.memory.charge)
	}
}

// Count returns the number of rows that scan selects, ignoring its order and limit.
func (c *Reader) Count(ctx context.Context, scan Scan) (uint64, error) {
	return c.CountRows(ctx, nil, scan)
}

// CountRows is Count for transaction, which may be nil.
func (c *Reader) CountRows(ctx context.Context, transaction Transaction, scan Scan) (rowCount uint64, err error) {
	scan.Order, scan.Limit = Unordered, 0
	scanner := c.NewScanner(ctx, transaction, scan)
	defer scanner.Close()
	// The stores count, unless the transaction has replaced some of their rows.
	source, _ := scanner.source.(*storageOrderSource)
	if source != nil {
		source.countsOnly = len(scanner.writtenKeys) == 0
	}
	for _, ok := scanner.Next(); ok; _, ok = scanner.Next() {
		rowCount++
	}
	if source != nil && source.countsOnly {
		rowCount = source.rowCount
	}
	return rowCount, scanner.Err()
}
