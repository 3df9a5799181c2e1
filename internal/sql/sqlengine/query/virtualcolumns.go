package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// isComputedOnRead reports whether a column is virtual and takes the reader's time zone. One in an index keeps that of its writer, as MySQL's index does.
func isComputedOnRead(schema *rowcodec.Schema, columnIndex int) bool {
	column := schema.Columns[columnIndex].Definition
	hasColumn := func(index *rowcodec.Index) bool { return slices.Contains(index.Columns, columnIndex) }
	return column.Generation.GetIsVirtual() && !column.IsPending && catalog.ColumnDependsOnZone(schema.Table, column) &&
		!hasColumn(schema.Primary) && !slices.ContainsFunc(schema.AllIndexes, hasColumn)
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
