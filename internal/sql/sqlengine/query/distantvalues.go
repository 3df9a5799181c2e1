package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// As in MySQL, the explicit AUTO_INCREMENT value of a duplicate does not raise the counter, which nothing could lower again.
// A value is distant if it would skip more values than the statement has rows. The others are observed
// before the write, which needs no transaction, and leaves no larger gap than a refused generated value.
//
// Invariant: a distant value is observed after its transaction has accepted the row, and before that commits.

// HasKeyWithoutColumn reports whether a row with a new value in a column can be a duplicate.
func HasKeyWithoutColumn(schema *rowcodec.Schema, columnIndex int) bool {
	return slices.ContainsFunc(listUniqueIndexes(schema), func(i *rowcodec.Index) bool { return !slices.Contains(i.Columns, columnIndex) })
}

// GetObservedValue returns the value that the counter must pass for an explicit value, or zero.
func GetObservedValue(value rowcodec.Value) uint64 {
	if value.Kind() == rowcodec.KindUint || value.Int() > 0 {
		return min(value.Uint(), maxGeneratedValue)
	}
	return 0
}

const maxGeneratedValue = 1<<64 - 2

// deferDistantValues moves the rows with distant values from rows to ids.distantRows, and returns the others.
func (b *rowBuilder) deferDistantValues(kind protocol.MutationKind, rows [][]rowcodec.Value) (nearRows [][]rowcodec.Value, err error) {
	if len(rows) == 0 || kind == kvclient.Replace || !b.hasKeyWithoutID() {
		return rows, nil
	}
	limit, err := b.AutoIncrement.GetNearValueLimit(b.Context, b.schema.Table, b.getHighestValue(rows), len(b.rows))
	for _, row := range rows {
		if GetObservedValue(row[b.autoIncrementIndex]) > limit {
			b.ids.distantRows = append(b.ids.distantRows, row)
		} else {
			nearRows = append(nearRows, row)
		}
	}
	return nearRows, err
}

// observeDistantValues follows the transaction's write of the buffered rows.
func (b *rowBuilder) observeDistantValues(kind protocol.MutationKind) error {
	if kind == kvclient.Insert && b.IsAutocommit {
		if err := b.Transaction.CheckInserts(b.Context); err != nil {
			return err
		}
	}
	var insertedRows [][]rowcodec.Value
	for _, row := range b.ids.distantRows {
		if isInserted, err := b.isInserted(row); err != nil {
			return err
		} else if isInserted {
			insertedRows = append(insertedRows, row)
		}
	}
	return b.AutoIncrement.ObserveAutoIncrement(b.Context, b.schema, b.autoIncrementIndex, insertedRows...)
}

// predictRefusedValues adds to predicted the buffered rows with a distant value that will not be inserted, if other rows
// need generated values. Those must be above the stored explicit values, so these cannot be observed after the write.
func (b *rowBuilder) predictRefusedValues(kind protocol.MutationKind, predicted rowSet) error {
	if len(b.rows) < 2 || kind == kvclient.Replace || !b.hasKeyWithoutID() || !slices.ContainsFunc(b.rows, b.needsValue) {
		return nil
	}
	high := b.getHighestValue(b.rows)
	if high == 0 {
		return nil
	}
	limit, err := b.AutoIncrement.GetNearValueLimit(b.Context, b.schema.Table, high, len(b.rows))
	if err != nil || high <= limit {
		return err
	}
	duplicates, err := b.predictDuplicates(b.rows)
	for _, row := range b.rows {
		if GetObservedValue(row[b.autoIncrementIndex]) > limit && (duplicates[&row[0]] || kind == kvclient.Insert && len(duplicates) > 0) {
			predicted[&row[0]] = true
		}
	}
	return err
}

// mayHaveGeneratedRefusedValue reports whether a generated value can equal that of one of ids.refusedRows, and so be its duplicate.
func (b *rowBuilder) mayHaveGeneratedRefusedValue() bool {
	return slices.ContainsFunc(b.ids.refusedRows, func(row []rowcodec.Value) bool { return row[b.autoIncrementIndex].Uint() < b.ids.end })
}

func (b *rowBuilder) getHighestValue(rows [][]rowcodec.Value) (high uint64) {
	for _, row := range rows {
		high = max(high, GetObservedValue(row[b.autoIncrementIndex]))
	}
	return high
}
