package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// This file decides which reads of a statement a later error 1062 may outdate.
//
// Invariant: each row that the duplicate would add to the result is the duplicate itself, possibly joined
// with other rows. A table reference that only decides which rows of other tables are returned or changed
// is auxiliary, and the commit always validates its reads.

func markAuxiliary(storedTables []*table) {
	for _, stored := range storedTables {
		stored.isAuxiliary = true
	}
}

// markUnselectedTables marks the tables of the FROM clause that selectList does not return.
// A list of constants only tests for existence, and returns no table in place of another.
func (f *fromClause) markUnselectedTables(selectList []scalar.Field) {
	isExistenceTest := !slices.ContainsFunc(selectList, func(item scalar.Field) bool { return len(item.Sources) > 0 })
	for _, joined := range f.tables {
		selectedColumns := map[int]bool{}
		for _, item := range selectList {
			if column := item.GetUnrounded(); column.Source == joined.source {
				selectedColumns[column.ColumnIndex] = true
			}
		}
		isSelected := len(selectedColumns) > 0 || len(f.tables) == 1
		if len(joined.baseTables) > 1 {
			isSelected = len(selectedColumns) == len(joined.fields) // An omitted column may be the only one of its base table.
		}
		if joined.source.IsOptional || !isSelected && !isExistenceTest {
			markAuxiliary(joined.baseTables)
		}
	}
}

// markUnchangedTables marks each table that decides which rows of another table are changed.
func (c *change) markUnchangedTables() {
	for _, joined := range c.from.tables {
		if slices.ContainsFunc(c.targets, func(changed *target) bool { return changed.table != joined }) {
			markAuxiliary(joined.baseTables)
		}
	}
}

// markSourceTables marks each table that an insert reads, other than its target.
func (b *rowBuilder) markSourceTables() {
	for _, stored := range b.storedTables {
		if !b.isTarget(stored) {
			stored.isAuxiliary, b.insertsFromOtherTable = true, true
		}
	}
}

// isResultTable reports whether error 1062 may outdate the reads of t.
// A statement's only stored table leads to other rows only through a set operation, or as the source of an insert.
func (t *table) isResultTable() bool {
	return !t.isAuxiliary || len(t.storedTables) == 1 && !t.hasSetOperation && !t.insertsFromOtherTable
}

// beginReads attributes the transaction's reads to t, until its result is passed to endReads. The calls can nest.
func (t *table) beginReads() (wereRequired bool) {
	return t.Transaction != nil && t.Transaction.SetReadsRequired(!t.isResultTable())
}

func (t *table) endReads(wereRequired bool) {
	if t.Transaction != nil {
		t.Transaction.SetReadsRequired(wereRequired)
	}
}

// tracksMatches reports whether a row that is computed from storedTables must set hasMatchedRow.
func (s *Statement) tracksMatches(storedTables []*table) bool {
	return s.Transaction != nil && !s.hasMatchedRow && slices.ContainsFunc(storedTables, (*table).isResultTable)
}

// observeMatches returns a callback that sets hasMatchedRow and calls emit. storedTables are those of a query block.
func (s *Statement) observeMatches(storedTables []*table, emit func() error) func() error {
	if !s.tracksMatches(storedTables) {
		return emit
	}
	return func() error {
		s.hasMatchedRow = true
		return emit()
	}
}

// EndTransactionStatement calls Transaction.EndStatement. hasResult says that s has returned, skipped or changed a row, or failed.
func (s *Statement) EndTransactionStatement(hasResult bool) {
	if s.hasReadDerivedRow && len(s.storedTables) > 1 {
		s.Transaction.AssumeRowFound() // An aggregate of no rows can become the filter or key with which another table finds no row.
	}
	s.Transaction.EndStatement(hasResult || s.hasMatchedRow)
}
