package query

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// isComputedOnRead reports whether a column is virtual and takes the reader's time zone. As in MySQL, an index of it has the values of the writers' zones.
func isComputedOnRead(schema *rowcodec.Schema, columnIndex int) bool {
	column := schema.Columns[columnIndex].Definition
	return column.Generation.GetIsVirtual() && !column.IsPending && catalog.ColumnDependsOnZone(schema.Table, column) &&
		!slices.Contains(schema.Primary.Columns, columnIndex)
}

// compileVirtualColumns sets t.virtualRules if the statement can read a column that isComputedOnRead. The stores then evaluate nothing on those columns.
func (t *table) compileVirtualColumns() {
	isUsed := false
	for index, field := range t.fields {
		if isComputedOnRead(t.schema, index) {
			field.MarkComputed()
			isUsed = isUsed || t.Parsed == nil || t.Parsed.ReadsAllColumns ||
				slices.ContainsFunc(t.Parsed.ColumnNames, func(name string) bool { return strings.EqualFold(name, field.Name) })
		}
	}
	if !isUsed {
		return
	}
	if t.virtualRules, t.readOptions.UnusedColumns = t.compileRules(t.schema), 0; t.virtualRules != nil {
		t.virtualRules.generations = slices.DeleteFunc(t.virtualRules.generations, func(generation assignment) bool {
			return !isComputedOnRead(t.schema, generation.columnIndex)
		})
	}
}

// compareStoredKey returns condition, or a copy for the stores if it equates a computed column of index with a value. As in MySQL,
// such a lookup returns the rows that the index has for that value. For a column that isStoredExtreme, any operator qualifies.
func (t *table) compareStoredKey(condition *scalar.Expression, index *rowcodec.Index) *scalar.Expression {
	if t.virtualRules == nil || condition.Operator == 0 {
		return condition
	}
	for position, operand := range condition.Operands {
		if t.isComputedColumnOf(operand, index) && (t.isStoredExtreme(operand.ColumnIndex) ||
			condition.Operator == expression.Equal && condition.Operands[1-position].IsIndependentOf(t.source)) {
			stored := *condition
			stored.Operands = slices.Clone(condition.Operands)
			stored.Operands[position] = t.NewStoredColumn(t.source, t.schema, operand.ColumnIndex)
			return &stored
		}
	}
	return condition
}

func (t *table) isComputedColumnOf(operand *scalar.Expression, index *rowcodec.Index) bool {
	return operand.IsIndexableColumnOf(t.source) && !operand.IsStoredColumnOf(t.source) && slices.Contains(index.Columns, operand.ColumnIndex)
}

// isStoredExtreme reports whether the column at columnIndex keeps its stored value. As in MySQL, MIN and MAX return the first value of an index.
func (t *table) isStoredExtreme(columnIndex int) bool {
	return t.readsStoredExtreme && t.extremeOperand.ColumnIndex == columnIndex
}

var errFirstRowsRead = errors.New("scan has reached its limit")

// lockFirstRows keeps the limit of a locking scan whose only conditions at the router repeat those of its ranges on computed values.
// Without it the scan locks all their rows. isComplete is false, and rows nil, if that does not apply or one of the first rows
// fails those conditions, as after a write in another zone.
func (t *table) lockFirstRows(path *accessPath) (rows [][]byte, isComplete bool, err error) {
	if t.virtualRules == nil || path.limit == 0 || !t.isValidated() || t.readOptions.Lock == txn.NoLock || t.readOptions.Policy == txn.SkipLocked {
		return nil, false, nil
	}
	limited := t.newUnfilteredScan(path, false)
	var residual []*scalar.Expression
	limited.Filter, residual, err = t.compileFilter(path)
	isComputed := func(operand *scalar.Expression) bool { return t.isComputedColumnOf(operand, path.index) }
	if err != nil || limited.Limit == 0 || len(residual) == 0 || slices.ContainsFunc(residual, func(condition *scalar.Expression) bool {
		return condition.IsVolatile || !slices.ContainsFunc(condition.Operands, isComputed)
	}) {
		return nil, false, err
	}
	byteCount := 0
	isKept, err := t.Transaction.TryScans(t.Transaction.GetRemainingKeyCount(), func() error {
		err := t.scanRanges(path, limited, func(encoded []byte) error {
			if rows, byteCount = append(rows, bytes.Clone(encoded)), byteCount+len(encoded); len(rows) == limited.Limit || byteCount > smallBatchBytes {
				return errFirstRowsRead
			}
			return nil
		})
		if errors.Is(err, errFirstRowsRead) {
			return nil
		}
		return err
	})
	if !isKept || byteCount > smallBatchBytes {
		return nil, false, err
	}
	matchCount := 0
	if err := consumeRows(rows, t.newConsumer(residual, func() error { matchCount++; return nil })); err != nil || matchCount < len(rows) {
		return nil, false, err
	}
	return rows, true, nil
}

// decodeRow is Schema.DecodeRow with the virtual columns that the statement reads.
func (t *table) decodeRow(buffer []rowcodec.Value, encoded []byte) ([]rowcodec.Value, error) {
	row, err := t.schema.DecodeRow(buffer, encoded)
	if rules := t.virtualRules; rules != nil {
		rules.source.Row = row
		for index := 0; index < len(rules.generations) && err == nil; index++ {
			if generation := rules.generations[index]; !t.isStoredExtreme(generation.columnIndex) {
				err = rules.generate(generation, 1)
			}
		}
	}
	return row, err
}
