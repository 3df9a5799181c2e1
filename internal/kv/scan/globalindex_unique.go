package scan

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// uniqueEntrySource delivers the row that has one value of a unique global index.
//
// Invariant: while a row has that value, the entry refers to it. So if the row has the value when it is
// read, validating the row validates the entry too. A query then needs no further round trip, and a
// transaction can commit in the row's partition alone.
type uniqueEntrySource struct {
	globalIndexSource
	entryReads ReadSet // Holds the read of the entry back from the query's read set.
}

// selectsOneEntry reports whether bounds fix every column of a unique global index to a value other than NULL.
func selectsOneEntry(index *rowcodec.Index, bounds rowcodec.Range) bool {
	return index.Unique && len(bounds.Prefix) == hashvector.GetVectorLength(index.Global.Entries.Table.Layout) &&
		bytes.Equal(bounds.Upper, hashvector.GetPrefixEnd(bounds.Lower))
}

func newUniqueEntrySource(base globalIndexSource, entryScan Scan) *uniqueEntrySource {
	s, ctx := &uniqueEntrySource{globalIndexSource: base}, base.ctx
	if reads := FindReadSet(ctx); reads != nil {
		s.entryReads.Client, s.entryReads.IsRetained = reads.Client, reads.IsRetained
		ctx = s.entryReads.Attach(ctx)
	}
	entryScan.Order = Unordered
	s.entries = s.client.NewScanner(ctx, s.transaction, entryScan)
	return s
}

func (s *uniqueEntrySource) fetchRows(int) (rows []scannedRow, isLast bool, err error) {
	firstCheck := s.countRangeChecks()
	entry, hasEntry := s.entries.Next()
	endCheck := s.countRangeChecks()
	var row Row
	if err = s.entries.Err(); hasEntry {
		row, err = s.readReferencedRow(entry)
	}
	if err != nil || row.Value == nil {
		if reads := FindReadSet(s.ctx); reads != nil {
			reads.AddReads(s.entryReads.keyCount, s.entryReads.byteCount, s.entryReads.Reads...)
		}
		return nil, true, err
	}
	if t := s.transaction; t != nil {
		t.DeleteRangeChecks(firstCheck, endCheck)
	}
	isSelected, err := s.expressions.Match(s.scan.Schema, s.scan.Filter, row.Value)
	if isSelected {
		rows = []scannedRow{{Row: row}}
	}
	return rows, true, err
}

func (s *uniqueEntrySource) countRangeChecks() int {
	if s.transaction == nil {
		return 0
	}
	return s.transaction.CountRangeChecks()
}

// readReferencedRow returns a Row without a Value if the row has left entry since that was read.
func (s *uniqueEntrySource) readReferencedRow(entry Row) (Row, error) {
	rowKey, err := s.scan.Schema.DeriveRowKey(entry.Value)
	if err != nil {
		return Row{}, err
	}
	values, err := s.readRows([][]byte{rowKey})
	if err != nil {
		return Row{}, err
	}
	if key, _, err := s.scan.Schema.DeriveEntry(s.index, values[0]); err != nil || !bytes.Equal(key, entry.Key) {
		return Row{}, err
	}
	return Row{rowKey, values[0]}, nil
}
