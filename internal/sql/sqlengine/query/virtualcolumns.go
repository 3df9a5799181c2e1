package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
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
// such a lookup returns the rows that the index has for that value.
func (t *table) compareStoredKey(condition *scalar.Expression, index *rowcodec.Index) *scalar.Expression {
	if t.virtualRules == nil || condition.Operator != expression.Equal {
		return condition
	}
	for position, operand := range condition.Operands {
		if operand.IsIndexableColumnOf(t.source) && !operand.IsStoredColumnOf(t.source) && slices.Contains(index.Columns, operand.ColumnIndex) &&
			condition.Operands[1-position].IsIndependentOf(t.source) {
			stored := *condition
			stored.Operands = slices.Clone(condition.Operands)
			stored.Operands[position] = t.NewStoredColumn(t.source, t.schema, operand.ColumnIndex)
			return &stored
		}
	}
	return condition
}

// decodeRow is Schema.DecodeRow with the virtual columns that the statement reads.
func (t *table) decodeRow(buffer []rowcodec.Value, encoded []byte) ([]rowcodec.Value, error) {
	row, err := t.schema.DecodeRow(buffer, encoded)
	if rules := t.virtualRules; rules != nil {
		rules.source.Row = row
		for index := 0; index < len(rules.generations) && err == nil; index++ {
			err = rules.generate(rules.generations[index], 1)
		}
	}
	return row, err
}
