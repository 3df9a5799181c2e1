package txn

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const (
	watchPollInterval = 200 * time.Millisecond
	// maxKeysPerVisit is the number of changed rows from which a caller is behind.
	maxKeysPerVisit = 10_000
	// baseWatchRowLimit is the rows that a watch may report beyond the keys that its transaction has searched.
	baseWatchRowLimit = 1_000_000
	// maxRescanCount is how often the spans of lost watches may repeat that search in full. A rolling
	// restart alone ends a watch at each change of leader. See journal/bugs/large_write_refused_after_two_rescans.md.
	maxRescanCount = 10
)

// RowWatch replaces the validation of a search that is too large for a commit to repeat. The leaders
// report the rows that are written meanwhile, and range locks then keep further ones out until the commit.
//
// Invariant: when VisitChanges returns with the range locks held, each row that matches the filter has either
// been visited with its current value, or has not been written since StartWatch. The commit succeeds
// only if those locks have lasted. Otherwise a write could miss a row of a transaction that precedes it.
type RowWatch struct {
	transaction *Transaction
	schema      *rowcodec.Schema
	selection   *protocol.Selection // Replaced under mu, by the caller's goroutine.
	stopPolling func()
	// rowLimit bounds reportedRowCount. The router would never catch up with writers that are faster than its reads.
	rowLimit         uint64
	reportedRowCount atomic.Uint64
	// rescanRowLimit bounds rescannedRowCount, the rows of the spans that have lost their watches. Most of those are unchanged.
	rescanRowLimit, rescannedRowCount uint64

	mu      sync.Mutex     // Held during a poll.
	pieces  []watchedPiece // In key order. They cover selection. Guarded by mu.
	changes watchedChanges // Guarded by mu.
}

// watchedPiece is a span that one watch of one replica covers.
type watchedPiece struct {
	start, end []byte
	cursor     *protocol.ChangeCursor // Nil before the first request.
	// From the latest request: the keys that it reported, and whether it started the watch.
	packedKeys []byte
	isNew      bool
}

// StartWatch watches the rows that match filter, from the first of prefixes to the last, in a
// transaction that has written nothing. There must be a prefix. The caller closes the result.
func (t *Transaction) StartWatch(
	ctx context.Context, schema *rowcodec.Schema, prefixes [][]byte, filter []byte,
) (*RowWatch, error) {
	tablePrefix := binary.BigEndian.AppendUint32(nil, schema.Table.Id)
	keys := rowcodec.Range{Prefix: prefixes[0], Lower: tablePrefix, Upper: hashvector.GetPrefixEnd(tablePrefix)}
	selection := scan.NewSelection(scan.Scan{Schema: schema, Range: keys, Filter: filter})
	for _, prefix := range prefixes {
		selection.Start = slices.MinFunc([][]byte{selection.Start, prefix}, bytes.Compare)
		selection.End = slices.MaxFunc([][]byte{selection.End, hashvector.GetPrefixEnd(prefix)}, bytes.Compare)
	}
	spans, err := t.client.DivideSpan(ctx, selection.Start, selection.End)
	if err != nil {
		return nil, err
	}
	w := &RowWatch{transaction: t, schema: schema, selection: selection.CloneVT(), stopPolling: func() {}}
	t.watch, w.rowLimit = w, baseWatchRowLimit+t.visitedKeyCount
	w.rescanRowLimit = baseWatchRowLimit + maxRescanCount*t.visitedKeyCount
	w.changes.meter = t.client.NewRowMeter(context.Background())
	for _, span := range spans {
		w.pieces = append(w.pieces, watchedPiece{start: span.Start, end: span.End})
	}
	if w.pieces, err = w.pollPieces(ctx, w.pieces); err != nil {
		w.Close()
		return nil, err
	}
	var polling sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	polling.Go(func() { w.pollInBackground(ctx) })
	w.stopPolling = func() {
		cancel()
		polling.Wait()
	}
	return w, nil
}

// SetFilter replaces the filter of StartWatch. A row that either filter rejects may then be missing from VisitChanges.
func (w *RowWatch) SetFilter(filter []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.selection = w.selection.CloneVT()
	w.selection.Filter = filter
}

// checkRowLimit returns an error once w, which may be nil, has reported more than rowLimit rows.
func (w *RowWatch) checkRowLimit() error {
	if w == nil || w.reportedRowCount.Load() <= w.rowLimit {
		return nil
	}
	return sqlerror.New(sqlerror.Retryable,
		"other transactions wrote rows faster than the statement could read them (over %d rows); "+
			"not applied, retry or exclude those rows with a condition that the stores evaluate (Filter at stores in EXPLAIN)", w.rowLimit)
}

func (w *RowWatch) newRequest(piece watchedPiece, step *protocol.WatchStep) *protocol.ReadRequest {
	scan := &protocol.ScanRequest{Selection: w.selection.WithSpan(piece.start, piece.end)}
	return &protocol.ReadRequest{Key: piece.start, Scan: scan, Watch: step}
}

// pollPieces returns pieces after one request for each, which waits for the prepared writes
// in its span. A piece whose partition was split is divided. An error can omit pieces.
func (w *RowWatch) pollPieces(ctx context.Context, pieces []watchedPiece) ([]watchedPiece, error) {
	polled := make([][]watchedPiece, len(pieces))
	err := kvclient.RunUntilError(len(pieces), func(index int) error {
		for rest := pieces[index]; bytes.Compare(rest.start, rest.end) < 0; {
			response, err := w.transaction.client.Read(ctx, w.schema, w.newRequest(rest, &protocol.WatchStep{Cursor: rest.cursor}))
			if err != nil {
				return err
			}
			end, err := kvclient.GetResumeKey(rest.start, bytes.Clone(response.ResumeKey))
			if err != nil {
				return err
			}
			polled[index] = append(polled[index], watchedPiece{
				start: rest.start, end: end, cursor: response.ChangeCursor,
				packedKeys: response.Rows, isNew: response.ChangeCursor.GetLogId() != rest.cursor.GetLogId(),
			})
			rest.start, rest.cursor = end, nil
		}
		return nil
	})
	return slices.Concat(polled...), err
}

// pollInBackground keeps the watches from overflowing during a search. It spends at most half of the time on that.
func (w *RowWatch) pollInBackground(ctx context.Context) {
	for pause := watchPollInterval; wait.Sleep(ctx, pause) == nil; {
		start := time.Now()
		w.mu.Lock()
		_ = w.collectChangesLocked(ctx) // VisitChanges repeats it, and meets the error unless it has passed.
		w.mu.Unlock()
		pause = max(watchPollInterval, time.Since(start))
	}
}

// collectChangesLocked adds the reports of all pieces to w.changes. After an error, the pieces
// that it has not added keep their cursors, so their changes are reported again.
func (w *RowWatch) collectChangesLocked(ctx context.Context) error {
	var collected []watchedPiece
	defer func() { w.pieces = append(collected, w.pieces...) }()
	for len(w.pieces) > 0 && w.changes.memoryErr == nil && w.checkRowLimit() == nil {
		groupSize := min(len(w.pieces), kvclient.MaxParallelRequests)
		polled, err := w.pollPieces(ctx, w.pieces[:groupSize])
		if err != nil {
			return err
		}
		w.pieces = w.pieces[groupSize:]
		for _, piece := range polled {
			w.changes.addPiece(piece)
			// VisitChanges decodes the same bytes, and returns the error.
			_ = protocol.VisitPackedRows(piece.packedKeys, func(protocol.PackedRow) { w.reportedRowCount.Add(1) })
			collected = append(collected, watchedPiece{start: piece.start, end: piece.end, cursor: piece.cursor})
		}
	}
	return cmp.Or(w.changes.memoryErr, w.checkRowLimit())
}

// watchedChanges is what the watches have reported since the last VisitChanges.
type watchedChanges struct {
	packedKeys [][]byte
	lostSpans  []kvclient.KeySpan // Their watches have started again.
	meter      *scan.RowMeter
	memoryErr  error
}

func (c *watchedChanges) addPiece(piece watchedPiece) {
	if piece.isNew {
		c.lostSpans = append(c.lostSpans, kvclient.KeySpan{Start: string(piece.start), End: string(piece.end)})
	} else if len(piece.packedKeys) > 0 {
		c.packedKeys = append(c.packedKeys, piece.packedKeys)
		c.memoryErr = cmp.Or(c.memoryErr, c.meter.AddBytes(len(piece.packedKeys)))
	}
}

func (w *RowWatch) takeChanges(ctx context.Context) (taken watchedChanges, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err = w.collectChangesLocked(ctx)
	taken, w.changes = w.changes, watchedChanges{meter: w.transaction.client.NewRowMeter(context.Background())}
	return taken, err
}

// VisitChanges calls visit with the current values, nil if absent, of the rows that have matched after a write since
// the previous call. A partition that has lost its watch contributes all its matching rows, which first releases the
// range locks. That or many changes set isBehind. After an error, only Close may be called.
func (w *RowWatch) VisitChanges(ctx context.Context, visit func([]scan.Row) error) (isBehind bool, err error) {
	changes, err := w.takeChanges(ctx)
	defer changes.meter.Release()
	if err != nil {
		return false, err
	}
	if isBehind = len(changes.lostSpans) > 0; isBehind {
		w.transaction.ReleaseRangeLocks()
	}
	for _, span := range kvclient.UniteSpans(changes.lostSpans) {
		if err := w.scanSpan(ctx, span, visit); err != nil {
			return false, err
		}
	}
	var keys [][]byte
	for _, packed := range changes.packedKeys {
		err := protocol.VisitPackedRows(packed, func(row protocol.PackedRow) { keys = append(keys, row.Key) })
		if err == nil && len(keys) > maxKeysPerVisit {
			isBehind, keys, err = true, nil, w.visitKeys(ctx, keys, visit)
		}
		if err != nil {
			return false, err
		}
	}
	return isBehind, w.visitKeys(ctx, keys, visit)
}

func (w *RowWatch) visitKeys(ctx context.Context, keys [][]byte, visit func([]scan.Row) error) error {
	slices.SortFunc(keys, bytes.Compare)
	for batch := range slices.Chunk(slices.CompactFunc(keys, bytes.Equal), kvclient.MaxKeysPerRead) {
		values, err := w.transaction.client.GetMany(ctx, w.schema, batch)
		if err != nil {
			return err
		}
		rows := make([]scan.Row, len(batch))
		for index, key := range batch {
			rows[index] = scan.Row{Key: key, Value: values[index]}
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
	return nil
}

func (w *RowWatch) scanSpan(ctx context.Context, span kvclient.KeySpan, visit func([]scan.Row) error) error {
	scanner := w.transaction.client.ScanSelection(ctx, w.schema, w.selection.WithSpan([]byte(span.Start), []byte(span.End)))
	defer scanner.Close()
	for rows := scanner.NextBatch(); len(rows) > 0; rows = scanner.NextBatch() {
		if w.rescannedRowCount += uint64(len(rows)); w.rescannedRowCount > w.rescanRowLimit {
			return sqlerror.New(sqlerror.Retryable,
				"changes of leader, splits, merges or bulk writes made the statement repeat its search too often (over %d rows); "+
					"not applied, retry", w.rescanRowLimit)
		}
		if err := w.checkRowLimit(); err != nil {
			return err
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
	return scanner.Err()
}

// LockRange keeps all other writers out of the watched span until the transaction ends, or ReleaseRangeLocks.
func (w *RowWatch) LockRange(ctx context.Context) error {
	return w.transaction.acquireRangeLocks(ctx, w.schema, w.selection)
}

// Close deletes the watches without waiting. One that it does not reach expires. It keeps the range locks.
func (w *RowWatch) Close() {
	w.stopPolling()
	w.transaction.watch = nil
	w.changes.meter.Release()
	client := w.transaction.client
	for _, piece := range w.pieces {
		if entry := client.Routes.Find(piece.start); entry != nil {
			leader, _ := entry.GetLeader()
			request := w.newRequest(piece, &protocol.WatchStep{Cursor: piece.cursor, Closes: true})
			client.Config.Pool.Send(leader.GetTarget(), protocol.MethodRead, request)
		}
	}
}
