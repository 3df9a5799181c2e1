package query

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// Batches start with one outer row and grow, so that a LIMIT or EXISTS reads
	// little more than it needs.
	batchGrowthFactor = 8
	maxBatchRowCount  = 128
	// A lookup with more rows or bytes than this is streamed later instead.
	maxPrefetchedRowCount = 128
	maxPrefetchedBytes    = 128 << 10
)

// prefetchedRows is the complete result of one lookup.
type prefetchedRows struct {
	rows [][]byte
	// conditions remain to be checked.
	conditions []*scalar.Expression
}

// getLookupTable returns the table of a member that is one key lookup, or nil.
func (m *joinMember) getLookupTable() *table {
	if tables := m.listTables(); len(tables) == 1 && tables[0].isLookup {
		return tables[0]
	}
	return nil
}

// runInBatches joins m to the rows of outerTables that runOuter produces. It
// overlaps the round trips of several lookups and keeps the order of the rows.
func (m *joinMember) runInBatches(outerTables []*table, runOuter func(emit func() error) error, emit func() error) error {
	inner := m.getLookupTable()
	reservation := inner.NewReservation("join")
	defer reservation.Release()
	ctx := scan.WithRowMeter(inner.Context, reservation.AddEntry)
	// Each element of batch holds the row of every outer table.
	var batch [][][]rowcodec.Value
	restoreRows := func(index int) {
		for position, outer := range outerTables {
			outer.source.Row = batch[index][position]
		}
	}
	// flush ends on the newest rows, so that runOuter can continue.
	flush := func() error {
		results, err := inner.prefetchRows(ctx, len(batch), restoreRows)
		for index := 0; err == nil && index < len(batch); index++ {
			restoreRows(index)
			inner.prefetched = results[index]
			err = m.run(emit)
		}
		batch = batch[:0]
		reservation.Release()
		return err
	}
	batchRowCount := 1
	err := runOuter(func() (err error) {
		rows := make([][]rowcodec.Value, len(outerTables))
		for position, outer := range outerTables {
			if rows[position], err = reservation.RetainRow(outer.source.Row, 0); err != nil {
				return err
			}
		}
		if batch = append(batch, rows); len(batch) < batchRowCount {
			return nil
		}
		batchRowCount = min(batchRowCount*batchGrowthFactor, maxBatchRowCount)
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// prefetchRows runs the table's lookup for each outer row that selectOuterRow
// makes current. The result is nil for a lookup that is left to table.run.
func (t *table) prefetchRows(
	ctx context.Context, outerRowCount int, selectOuterRow func(index int),
) ([]*prefetchedRows, error) {
	results := make([]*prefetchedRows, outerRowCount)
	if t.cache != nil || outerRowCount < 2 {
		return results, nil
	}
	var keys [][]byte
	var keyResults []*prefetchedRows
	var scans errgroup.Group
	defer func() { _ = scans.Wait() }()
	for index := range results {
		selectOuterRow(index)
		path, err := t.planAccess(slices.Concat(t.localConditions, t.joinConditions), false)
		switch {
		case err != nil:
			return nil, err
		case len(path.ranges) != 1:
		case path.isLookup:
			results[index] = &prefetchedRows{conditions: path.conditions}
			keys, keyResults = append(keys, path.ranges[0].rowKey), append(keyResults, results[index])
		case t.Transaction == nil: // A transaction is not safe for concurrent use.
			scan, residual, err := t.newScan(path)
			if err != nil {
				return nil, err
			}
			scan.Range, scan.Limit = path.ranges[0].Range, maxPrefetchedRowCount+1
			scans.Go(func() (err error) {
				results[index], err = t.prefetchScan(scan, residual)
				return err
			})
		}
	}
	defer t.endReads(t.beginReads())
	rows, err := t.getExecutor().GetMany(ctx, t.schema, keys)
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if row != nil {
			keyResults[index].rows = [][]byte{row}
		}
	}
	return results, scans.Wait()
}

// prefetchScan returns nil if the result is too large to hold.
func (t *table) prefetchScan(scan scan.Scan, residual []*scalar.Expression) (*prefetchedRows, error) {
	scanner := t.Client.Scan(t.Context, scan)
	defer scanner.Close()
	result, byteCount := &prefetchedRows{conditions: residual}, 0
	for row, ok := scanner.Next(); ok; row, ok = scanner.Next() {
		result.rows, byteCount = append(result.rows, row.Value), byteCount+len(row.Value)
		if len(result.rows) > maxPrefetchedRowCount || byteCount > maxPrefetchedBytes {
			return nil, nil
		}
	}
	return result, scanner.Err()
}
