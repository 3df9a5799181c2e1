package query

import (
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

type rowCallback = func([]rowcodec.Value) error

// compileSetOperation compiles UNION, INTERSECT or EXCEPT.
func (s *scope) compileSetOperation(node *ast.SetOperation) *scalar.Relation {
	s.declareCommonTables(node.With)
	left := s.compileSibling(node.Left, s.commonTables)
	if node.Right == nil {
		return s.applyOrderAndLimit(left, &node.QueryClauses)
	}
	right := s.compileSibling(node.Right, s.commonTables)
	if !s.checkColumnCounts(left, right) {
		return left
	}
	combined := &scalar.Relation{OuterSources: s.outerSources}
	types := make([]scalar.Type, len(left.Fields))
	for index, field := range left.Fields {
		types[index] = s.MergeColumnTypes(field.Type, right.Fields[index].Type)
		combined.Fields = append(combined.Fields, scalar.NewField(field.Name, types[index]))
	}
	combined.Run = func(emit rowCallback) error {
		if !node.IsAll {
			seen := s.newRowCounter(types)
			defer seen.reservation.Release()
			emit = skipDuplicates(seen, emit)
		}
		if node.Operator == "union" {
			if err := left.Run(castRows(types, emit)); err != nil {
				return err
			}
			return right.Run(castRows(types, emit))
		}
		return s.compareRelations(left, right, types, node.Operator == "intersect", node.IsAll, emit)
	}
	return s.applyOrderAndLimit(combined, &node.QueryClauses)
}

func (s *scope) applyOrderAndLimit(relation *scalar.Relation, clauses *ast.QueryClauses) *scalar.Relation {
	if len(clauses.OrderBy) == 0 && clauses.Limit == nil {
		return relation
	}
	s.from = newSingleTableClause(s.newDerivedTable("", relation))
	s.selectList = s.from.fields
	result := s.compileOutput(clauses)
	result.runInput = func(emit func() error) error { return s.from.tables[0].readRows(nil, false, emit) }
	return &scalar.Relation{Fields: s.selectList, OuterSources: s.outerSources, Run: result.run}
}

func (s *scope) checkColumnCounts(left, right *scalar.Relation) bool {
	if len(left.Fields) != len(right.Fields) {
		s.Fail(sqlerror.New(sqlerror.SelectColumnCount, "The used SELECT statements have a different number of columns"))
	}
	return s.Err() == nil
}

// compareRelations emits the rows of left that are in right, or that are not.
func (s *scope) compareRelations(left, right *scalar.Relation, types []scalar.Type, keepsMatches, countsDuplicates bool, emit rowCallback) error {
	rightRows := s.newRowCounter(types)
	defer rightRows.reservation.Release()
	err := right.Run(castRows(types, func(row []rowcodec.Value) error {
		_, err := rightRows.addRow(row, 1)
		return err
	}))
	if err != nil {
		return err
	}
	delta := 0
	if countsDuplicates {
		delta = -1
	}
	return left.Run(castRows(types, func(row []rowcodec.Value) error {
		count, err := rightRows.addRow(row, delta)
		if err != nil || count-delta > 0 != keepsMatches {
			return err
		}
		return emit(row)
	}))
}

func skipDuplicates(seen *rowCounter, emit rowCallback) rowCallback {
	return func(row []rowcodec.Value) error {
		if count, err := seen.addRow(row, 1); err != nil || count > 1 {
			return err
		}
		return emit(row)
	}
}

func castRows(types []scalar.Type, emit rowCallback) rowCallback {
	cast := make([]rowcodec.Value, len(types))
	return func(row []rowcodec.Value) (err error) {
		for index, value := range row {
			if cast[index], err = types[index].Cast(value); err != nil {
				return err
			}
		}
		return emit(cast)
	}
}
