package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxPredictedValueCount limits the ranges that a keyPrediction makes of one scan.
const maxPredictedValueCount = 128

// keyPrediction is the values that a join is expected to look up in the first partition column of a table.
//
// Invariant: no result depends on it. A run for which coversRun is false does not use a
// rowCache of those values, and a read outside the extents of a snapshot starts another one.
type keyPrediction struct {
	column, operand *scalar.Expression // A join condition equates them.
	columnType      *rowcodec.Column
	valuesByKey     map[string]rowcodec.Value
}

// findJoinedColumn returns the first column of another stored table that a join condition equates with a column of t, and
// that operand of the condition. outer is nil if there is none.
func (t *table) findJoinedColumn(columnIndex int) (outer *table, outerIndex int, operand *scalar.Expression) {
	for _, condition := range t.joinConditions {
		if condition.Operator != expression.Equal {
			continue
		}
		for side, own := range condition.Operands {
			operand := condition.Operands[1-side]
			if !own.IsStoredColumnOf(t.source) || own.ColumnIndex != columnIndex {
				continue
			}
			if outer, outerIndex := t.findOrigin(operand); outer != nil && outer != t {
				return outer, outerIndex, operand
			}
		}
	}
	return nil, 0, nil
}

// findOrigin returns the stored column that column is, or that derived tables pass on unchanged as it. origin is nil if there is none.
func (s *Statement) findOrigin(column *scalar.Expression) (origin *table, columnIndex int) {
	for _, stored := range s.storedTables {
		if column.IsStoredColumnOf(stored.source) {
			return stored, column.ColumnIndex
		}
	}
	if derived := s.derivedRelations[column.Source]; derived != nil && !s.hasSetOperation && column.IsStoredColumnOf(column.Source) &&
		derived.Fields[column.ColumnIndex].Expression != nil {
		return s.findOrigin(derived.Fields[column.ColumnIndex].Expression)
	}
	return nil, 0
}

// predictValues returns the values of a column in the rows that t produces, or nil if they are unknown. It runs no subquery.
func (t *table) predictValues(columnIndex int) (values []rowcodec.Value) {
	alternatives, err := t.findAlternatives(slices.DeleteFunc(slices.Clone(t.localConditions), (*scalar.Expression).HasSubquery))
	if err == nil {
		alternatives, _, err = t.expandIntegerRanges(alternatives)
	}
	if err != nil {
		return nil // A run of t reports it.
	}
	for _, current := range alternatives {
		if span := current.getInterval(t.schema, columnIndex); span.isPoint {
			values = append(values, span.lower.Value)
		} else if !span.isEmpty {
			if outer, outerIndex, _ := t.findJoinedColumn(columnIndex); outer != nil {
				return outer.predictValues(outerIndex)
			}
			return nil
		}
	}
	return values
}

// predictKeys returns nil if there is no prediction. A transaction has none: it would validate a range instead of keys.
func (t *table) predictKeys() *keyPrediction {
	if t.schema == nil || t.isValidated() {
		return nil
	}
	columnIndex := t.schema.PartitionColumns[0]
	outer, outerIndex, operand := t.findJoinedColumn(columnIndex)
	if outer == nil {
		return nil
	}
	prediction := &keyPrediction{
		column: t.fields[columnIndex].Expression, operand: operand,
		columnType: t.schema.Columns[columnIndex], valuesByKey: map[string]rowcodec.Value{},
	}
	for _, value := range outer.predictValues(outerIndex) {
		if key, ok := prediction.encodeKey(value); ok {
			prediction.valuesByKey[key] = value
		}
	}
	if count := len(prediction.valuesByKey); count == 0 || count > maxPredictedValueCount {
		return nil
	}
	return prediction
}

// encodeKey returns the key that a lookup of value reads. ok is false unless there is exactly one.
func (p *keyPrediction) encodeKey(value rowcodec.Value) (key string, ok bool) {
	value, match := p.columnType.ConvertKey(value)
	if match != rowcodec.MatchKey {
		return "", false
	}
	return string(p.columnType.AppendKey(nil, value)), true
}

// coversRun reports whether the current outer row looks up a predicted value. A nil p covers every run.
func (p *keyPrediction) coversRun() bool {
	if p == nil {
		return true
	}
	value, err := p.operand.Evaluate()
	key, ok := p.encodeKey(value)
	_, isPredicted := p.valuesByKey[key]
	return err == nil && (value.IsNull() || ok && isPredicted)
}

// narrowConditions adds one to conditions that limits their ranges to the predicted values, and rejects no row of those. p may be nil.
func (p *keyPrediction) narrowConditions(conditions []*scalar.Expression) []*scalar.Expression {
	if p == nil {
		return conditions
	}
	var candidates []*scalar.Expression
	for _, value := range p.valuesByKey {
		candidates = append(candidates, scalar.NewConstant(value))
	}
	// Only findAlternatives reads ListCandidates.
	hint := scalar.NewConstant(rowcodec.NewBoolean(true))
	hint.Sources, hint.Operands = p.column.Sources, []*scalar.Expression{p.column}
	hint.ListCandidates = func() ([]*scalar.Expression, error) { return candidates, nil }
	return append(slices.Clip(conditions), hint)
}
