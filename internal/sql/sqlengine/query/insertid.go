package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// An insert reports the first generated AUTO_INCREMENT value that it stored. If it stored none but
// changed a row, it reports the value of the row that its last input row became or updated.
//
// Invariant: as in MySQL, the values that one statement generates and stores are consecutive, except
// after an explicit value above all generated ones. Drivers count from the reported value.

// generatedIDs holds the AUTO_INCREMENT values of an insert.
type generatedIDs struct {
	// runs holds the buffered rows that got a value. The values of one run are consecutive.
	runs [][][]rowcodec.Value
	// spareRows holds the predicted duplicates. Each has the value after its run, so their values ascend.
	spareRows [][]rowcodec.Value
	// distantRows holds the buffered rows whose explicit values are yet to be observed.
	distantRows [][]rowcodec.Value
	// refusedRows holds the rows of predictRefusedValues, whose explicit values are not observed.
	refusedRows [][]rowcodec.Value
	// isSpareAssigned is set if an update has stored the value of one of spareRows.
	isSpareAssigned bool
	// [next, end) is reserved for the pending rows.
	next, end uint64
	// inserted holds the values of the buffered rows that the router has inserted for an upsert.
	// A later row may have changed their keys.
	inserted map[uint64]bool
}

func (g *generatedIDs) listRows() [][]rowcodec.Value {
	return append(slices.Concat(g.runs...), g.spareRows...)
}

func (b *rowBuilder) needsValue(row []rowcodec.Value) bool {
	value := row[b.autoIncrementIndex]
	return value.IsNull() || value.Uint() == 0 && !b.KeepsZeroID
}

// hasKeyWithoutID reports whether a row can be the duplicate of one with another AUTO_INCREMENT
// value. Otherwise the id to report follows from the input rows alone.
func (b *rowBuilder) hasKeyWithoutID() bool {
	return b.autoIncrementIndex >= 0 && HasKeyWithoutColumn(b.schema, b.autoIncrementIndex)
}

func (b *rowBuilder) recordLastRow(row []rowcodec.Value) {
	if b.autoIncrementIndex >= 0 {
		b.result.InsertID = row[b.autoIncrementIndex].Uint()
	}
}

func (b *rowBuilder) recordInsertedRow(row []rowcodec.Value) {
	if len(b.ids.runs)+len(b.ids.spareRows)+len(b.ids.distantRows) == 0 {
		return
	}
	if b.ids.inserted == nil {
		b.ids.inserted = map[uint64]bool{}
	}
	b.ids.inserted[row[b.autoIncrementIndex].Uint()] = true
}

// assignAutoIncrement gives a value to each buffered row that has none, above every explicit value before it.
func (b *rowBuilder) assignAutoIncrement(kind protocol.MutationKind, duplicates rowSet) error {
	if b.ids.runs, b.ids.spareRows, b.ids.distantRows, b.ids.refusedRows, b.ids.inserted = nil, nil, nil, nil, nil; b.autoIncrementIndex < 0 {
		return nil
	}
	var explicitRows, run [][]rowcodec.Value
	for _, row := range b.rows {
		if b.needsValue(row) {
			run = append(run, row)
			continue
		} else if duplicates[&row[0]] {
			b.ids.refusedRows = append(b.ids.refusedRows, row)
			continue
		}
		if endsRun, err := b.skipExplicitValue(row[b.autoIncrementIndex], len(run) > 0); err != nil {
			return err
		} else if endsRun {
			if err := b.generateValues(explicitRows, run, duplicates); err != nil {
				return err
			}
			explicitRows, run = nil, nil
		}
		explicitRows = append(explicitRows, row)
	}
	var err error
	if len(run) == 0 { // Generated values would have to be above the explicit ones.
		if explicitRows, err = b.deferDistantValues(kind, explicitRows); err != nil {
			return err
		}
	}
	err = b.generateValues(explicitRows, run, duplicates)
	b.recordLastRow(b.rows[len(b.rows)-1])
	return err
}

// skipExplicitValue reports whether the values of the next rows continue after value, and not
// after those of the earlier rows. hasRun says that some of those still wait for theirs.
func (b *rowBuilder) skipExplicitValue(value rowcodec.Value, hasRun bool) (isSkipped bool, err error) {
	id := value.Uint()
	if value.Kind() == rowcodec.KindInt && value.Int() < 0 || id < b.ids.next || !hasRun && b.ids.next == b.ids.end {
		return false, nil
	}
	if isSkipped = id < b.ids.end; isSkipped {
		b.ids.next = id + 1
	} else if isSkipped, err = b.AutoIncrement.IsAboveGeneratedValues(b.Context, b.schema.Table, id); isSkipped {
		b.ids.next = b.ids.end
	}
	return isSkipped, err
}

// generateValues observes the values of explicitRows, and then gives consecutive values to run.
func (b *rowBuilder) generateValues(explicitRows, run [][]rowcodec.Value, duplicates rowSet) error {
	explicitRows = slices.DeleteFunc(explicitRows, b.hasBufferedValue)
	if err := b.AutoIncrement.ObserveAutoIncrement(b.Context, b.schema, b.autoIncrementIndex, explicitRows...); err != nil || len(run) == 0 {
		return err
	}
	spareRows := slices.DeleteFunc(slices.Clone(run), func(row []rowcodec.Value) bool { return !duplicates[&row[0]] })
	run = slices.DeleteFunc(run, func(row []rowcodec.Value) bool { return duplicates[&row[0]] })
	valueCount := len(run) + min(len(spareRows), 1)
	if b.ids.end-b.ids.next < uint64(valueCount) {
		count := valueCount + b.pendingRowCount
		first, err := b.AutoIncrement.AllocateAutoIncrement(b.Context, b.schema.Table, count)
		if err != nil {
			return err
		}
		b.ids.next, b.ids.end = first, first+uint64(count)
	}
	first := b.ids.next
	b.ids.next, b.ids.spareRows = first+uint64(valueCount), append(b.ids.spareRows, spareRows...)
	for index := range spareRows {
		if err := b.numberRows(spareRows[index:index+1], b.ids.next-1); err != nil {
			return err
		}
	}
	if len(run) > 0 {
		b.ids.runs, b.result.GeneratedID = append(b.ids.runs, run), cmp.Or(b.result.GeneratedID, first)
	}
	return b.numberRows(run, first)
}

// hasBufferedValue reports whether the transaction has written the key of row with
// the same AUTO_INCREMENT value, which was generated or observed then.
func (b *rowBuilder) hasBufferedValue(row []rowcodec.Value) bool {
	if b.Transaction == nil {
		return false
	}
	encoded := b.Transaction.PeekWrite(b.schema.AppendKey(nil, row))
	if encoded == nil {
		return false
	}
	buffered, err := b.schema.DecodeColumn(encoded, b.autoIncrementIndex)
	return err == nil && buffered.Uint() == row[b.autoIncrementIndex].Uint()
}

func (b *rowBuilder) numberRows(rows [][]rowcodec.Value, firstID uint64) (err error) {
	column := b.schema.Columns[b.autoIncrementIndex]
	for offset, row := range rows {
		if row[b.autoIncrementIndex], err = column.Convert(rowcodec.NewUint(firstID+uint64(offset)), offset+1); err != nil {
			return err
		}
	}
	return nil
}

// compactGeneratedValues follows the transaction's write of the buffered rows. In each run, it gives the
// first values to the rows that were inserted. If that changes a value, the rows must be written again.
// firstID is the first value of an inserted row, or zero. If the statement assignsID in its updates,
// a duplicate that has stored its generated value keeps one too, but is not reported.
func (b *rowBuilder) compactGeneratedValues(assignsID bool) (firstID uint64, isChanged bool, err error) {
	for _, run := range b.ids.runs {
		var inserted, skipped [][]rowcodec.Value
		runStart := run[0][b.autoIncrementIndex].Uint()
		for _, row := range run {
			isInserted, err := b.isInserted(row)
			switch {
			case err != nil:
				return 0, false, err
			case isInserted:
				if !assignsID || b.ids.inserted[row[b.autoIncrementIndex].Uint()] {
					firstID = cmp.Or(firstID, runStart+uint64(len(inserted)))
				}
				inserted, isChanged = append(inserted, row), isChanged || len(skipped) > 0
			default:
				skipped = append(skipped, row)
			}
		}
		if b.pendingRowCount > 0 {
			b.ids.next -= uint64(len(skipped))
		}
		if err := b.numberRows(slices.Concat(inserted, skipped), runStart); err != nil {
			return 0, false, err
		}
	}
	return firstID, isChanged, nil
}

// isInserted sends no request, because the transaction has read or written the key of row.
func (b *rowBuilder) isInserted(row []rowcodec.Value) (bool, error) {
	if b.ids.inserted[row[b.autoIncrementIndex].Uint()] {
		return true, nil
	}
	encoded, err := b.Transaction.Get(b.Context, b.schema, b.schema.AppendKey(nil, row))
	if err != nil || encoded == nil {
		return false, err
	}
	stored, err := b.schema.DecodeColumn(encoded, b.autoIncrementIndex)
	return stored.Uint() == row[b.autoIncrementIndex].Uint(), err
}

// discardGeneratedValues prepares the rows of a batch for an attempt to write them.
func (b *rowBuilder) discardGeneratedValues(previousGeneratedID uint64) {
	for _, row := range b.ids.listRows() {
		row[b.autoIncrementIndex] = rowcodec.Value{}
	}
	b.ids, b.result.GeneratedID = generatedIDs{}, previousGeneratedID
}
