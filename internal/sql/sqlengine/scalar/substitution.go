package scalar

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// SubqueryTest is the structure of "EXISTS (Relation)" or of "Left IN (Relation)".
type SubqueryTest struct {
	Relation *Relation
	// Left is nil for EXISTS.
	Left []*Expression
}

var plainOperators = []expression.Operator{
	expression.Equal, expression.NotEqual, expression.NullSafeEqual, expression.Less, expression.LessOrEqual, expression.Greater,
	expression.GreaterOrEqual, expression.In, expression.IsNull, expression.And, expression.Or, expression.Not,
}

// IsPlainFilterOf reports whether e only compares columns of source, as they are stored, with one another and with values
// that do not depend on source. No row of source can then make it fail, and it has one result for equal rows.
func (e *Expression) IsPlainFilterOf(source *Source) bool {
	switch {
	case e.IsIndependentOf(source) || e.IsStoredColumnOf(source):
		return true
	case e.ListCandidates != nil:
		return e.Operands[0].IsStoredColumnOf(source)
	case !slices.Contains(plainOperators, e.Operator):
		return false
	}
	hasStringColumn := slices.ContainsFunc(e.Operands, func(operand *Expression) bool { return operand.Source == source && operand.Kind.IsString() })
	return !slices.ContainsFunc(e.Operands, func(operand *Expression) bool {
		isNumeric := !operand.Kind.IsString() && operand.Kind != rowcodec.KindNull
		return hasStringColumn && isNumeric || !operand.IsPlainFilterOf(source)
	})
}

// ComparesLike reports whether a comparison gives the same result for a value of t as for the equal value of other.
func (t Type) ComparesLike(other Type) bool {
	return t.Kind == other.Kind && t.Kind != rowcodec.KindEnum && t.Scale == other.Scale && t.Collation == other.Collation &&
		t.IsJSON == other.IsJSON && t.location == other.location
}

// ReplaceColumns returns e with the column getReplacement(index) in place of each column of source. It returns nil unless
// e IsPlainFilterOf source, and each replacement is a column as stored that ComparesLike the original.
func (e *Expression) ReplaceColumns(source *Source, getReplacement func(columnIndex int) *Expression) *Expression {
	if !e.IsPlainFilterOf(source) {
		return nil
	}
	replaced, _ := e.replaceColumns(source, getReplacement)
	return replaced
}

// replaceColumns also returns the replacements that the result reads, by the index of the original column.
func (e *Expression) replaceColumns(source *Source, getReplacement func(columnIndex int) *Expression) (*Expression, map[int]*Expression) {
	if e.IsIndependentOf(source) {
		return e, nil
	} else if e.Source == source {
		column := getReplacement(e.ColumnIndex)
		if column == nil || !column.IsStoredColumnOf(column.Source) || !column.ComparesLike(e.Type) {
			return nil, nil
		}
		return column, map[int]*Expression{e.ColumnIndex: column}
	}
	operands, columns := make([]*Expression, len(e.Operands)), map[int]*Expression{}
	for index, operand := range e.Operands {
		var operandColumns map[int]*Expression
		if operands[index], operandColumns = operand.replaceColumns(source, getReplacement); operands[index] == nil {
			return nil, nil
		}
		maps.Copy(columns, operandColumns)
	}
	columnCount := len(source.Row)
	// The closure of e reads source, so it runs on a row that has the values of the replacements.
	result := newOperation(e.Type, operands, func() (_ Value, err error) {
		row := make([]Value, columnCount)
		for columnIndex, column := range columns {
			if row[columnIndex], err = column.Evaluate(); err != nil {
				return Value{}, err
			}
		}
		row, source.Row = source.Row, row
		defer func() { source.Row = row }()
		return e.Evaluate()
	})
	result.Operator, result.IsStrict, result.ListCandidates = e.Operator, e.IsStrict, e.ListCandidates
	return result, columns
}
