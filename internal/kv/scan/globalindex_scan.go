package scan

import (
	"bytes"
	"context"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// minEntryBatchSize entries are resolved first by a scan without a limit; each later batch is twice as large.
const minEntryBatchSize = 32

// globalIndexSource delivers the rows to which the entries of a global index refer.
type globalIndexSource struct {
	ctx         context.Context
	client      *Reader
	transaction Transaction // Nil in autocommit.
	scan        Scan
	index       *rowcodec.Index
	entries     *Scanner
	batchSize   int
	memory      *scanMemory
	expressions expression.Evaluator
}

// IsCoveredBy reports whether index is a global one whose entries answer the scan without the rows.
func (s *Scan) IsCoveredBy(index *rowcodec.Index) bool {
	return index.Global != nil && s.UnusedColumns != 0 && index.Global.OmittedColumns&^s.UnusedColumns == 0
}

func (c *Reader) newGlobalIndexScanner(
	ctx context.Context, transaction Transaction, scan Scan, index *rowcodec.Index,
) *Scanner {
	entryScan := scan
	if entryScan.Schema = index.Global.Entries; scan.IsCoveredBy(index) {
		return c.NewScanner(ctx, transaction, entryScan)
	}
	// The filter needs the rows, so any number of entries may be read. fetchRows sizes the pages.
	entryScan.Filter, entryScan.Limit = nil, 0
	scanner := &Scanner{order: scan.Order, limit: scan.Limit, memory: scanMemory{account: scan.Memory}}
	source := globalIndexSource{ctx: ctx, client: c, transaction: transaction, scan: scan, index: index}
	source.memory = &scanner.memory
	if selectsOneEntry(index, scan.Range) && len(scan.moreRanges) == 0 {
		scanner.source = newUniqueEntrySource(source, entryScan)
	} else {
		source.entries, scanner.source = c.NewScanner(ctx, transaction, entryScan), &source
	}
	return scanner
}

func (s *globalIndexSource) fetchRows(neededCount int) (rows []scannedRow, isLast bool, err error) {
	if neededCount == 0 {
		neededCount = minEntryBatchSize
	}
	s.batchSize = min(max(neededCount, 2*s.batchSize), kvclient.MaxKeysPerRead)
	if s.scan.Limit > 0 {
		s.entries.limit = s.entries.returnedCount + s.batchSize
	}
	var entryKeys, rowKeys [][]byte
	for len(rowKeys) < s.batchSize {
		entry, hasEntry := s.entries.Next()
		if isLast = !hasEntry; isLast {
			break
		}
		rowKey, err := s.scan.Schema.DeriveRowKey(entry.Value)
		if err != nil {
			return nil, false, err
		}
		entryKeys, rowKeys = append(entryKeys, entry.Key), append(rowKeys, rowKey)
	}
	if err := s.entries.Err(); err != nil {
		return nil, false, err
	}
	values, err := s.readRows(rowKeys)
	for position := 0; position < len(values) && err == nil; position++ {
		var isSelected bool
		if isSelected, err = s.selectsRow(entryKeys[position], values[position]); isSelected {
			rows = append(rows, scannedRow{Row: Row{rowKeys[position], values[position]}})
		}
	}
	return rows, isLast, err
}

// selectsRow is false for a row that has left its entry since that was read. Validation then fails.
func (s *globalIndexSource) selectsRow(entryKey, row []byte) (bool, error) {
	if key, _, err := s.scan.Schema.DeriveEntry(s.index, row); err != nil || !bytes.Equal(key, entryKey) {
		return false, err
	}
	return s.expressions.Match(s.scan.Schema, s.scan.Filter, row)
}

func (s *globalIndexSource) readRows(keys [][]byte) ([][]byte, error) {
	t, schema := s.transaction, s.scan.Schema
	ctx := s.ctx
	if len(keys) > 1 {
		s.memory.startFetch()
		ctx = WithRowMeter(ctx, func(byteCount int) error { return s.memory.setCharge(int(s.memory.charge) + byteCount) })
	}
	rows, err := s.client.GetMany(ctx, schema, keys)
	for position := 0; t != nil && position < len(rows) && err == nil; position++ {
		rows[position], err = t.RecordIndexedRow(s.ctx, schema, Row{keys[position], rows[position]})
	}
	return rows, err
}

func (s *globalIndexSource) close() { s.entries.Close() }
