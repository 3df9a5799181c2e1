package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxAlternativeCount limits the product of IN lists and disjunctions that is
// turned into key ranges. A condition beyond it only filters.
const maxAlternativeCount = 100_000

// maxConstraintCount limits the length of an alternative, which each further factor copies.
// A condition beyond it only filters.
const maxConstraintCount = 64

// constraint limits one column to an interval of converted values.
type constraint struct {
	columnIndex  int
	lower, upper rowcodec.Bound
	// isSample says that the bounds only stand for values of another table, in EXPLAIN.
	isSample bool
	// isJoined says that the bounds come from another table.
	isJoined bool
	// isNull selects NULL, and has no bounds.
	isNull bool
}

// alternative is a conjunction of constraints. A list of alternatives is a
// disjunction, so an empty list selects nothing.
type alternative []constraint

var unconstrained = []alternative{nil}

// findAlternatives returns a superset of the rows that satisfy conditions. Each alternative
// has the equalities among conditions, which splitKeyEqualities removes from the filter.
func (t *table) findAlternatives(conditions []*scalar.Expression) ([]alternative, error) {
	return t.intersectAlternatives(conditions, true)
}

// intersectAlternatives leaves out the conditions beyond the limits, except equalities if keepsEqualities.
func (t *table) intersectAlternatives(conditions []*scalar.Expression, keepsEqualities bool) ([]alternative, error) {
	result := unconstrained
	for _, condition := range conditions {
		if !t.binding.isTemplate() { // A template has no environment.
			if err := t.CheckContext(); err != nil {
				return nil, err
			}
		}
		factor, err := t.analyzeCondition(condition)
		if err != nil {
			return nil, err
		}
		constraintCount := getMaxLength(result) + getMaxLength(factor)
		isTooWide := len(result) > 1 && len(factor) > 1 && len(result)*len(factor) > maxAlternativeCount
		isRequired := keepsEqualities && condition.Operator == expression.Equal
		if !isRequired && (isTooWide || constraintCount > maxConstraintCount) {
			continue
		}
		const constraintsPerCharge = 8
		if err := t.reserveAlternatives(len(result) * len(factor) * (1 + constraintCount/constraintsPerCharge)); err != nil {
			return nil, err
		}
		if len(result) == 1 && len(result[0]) == 0 {
			result = factor
			continue
		}
		product := make([]alternative, 0, len(result)*len(factor))
		for _, left := range result {
			for _, right := range factor {
				product = append(product, slices.Concat(left, right))
			}
		}
		result = product
	}
	return result, nil
}

func getMaxLength(alternatives []alternative) (length int) {
	for _, candidate := range alternatives {
		length = max(length, len(candidate))
	}
	return length
}

// reserveAlternatives charges the table's largest list of alternatives, with their key ranges.
func (t *table) reserveAlternatives(count int) error {
	const freeCount, alternativeBytes = 16, 768
	growth := count - freeCount - t.reservedAlternativeCount
	if growth <= 0 {
		return nil
	} else if t.binding.isTemplate() {
		return scalar.ErrNoTemplate
	}
	t.reservedAlternativeCount += growth
	return t.NewReservation("the list of keys to read").AddEntry(growth * alternativeBytes)
}

// reservePathBytes charges the largest byteCount that choosePath has held for the table, less
// the share of key ranges in reserveAlternatives. A failed charge releases all of it. It also checks for an interrupt.
func (t *table) reservePathBytes(byteCount int) error {
	const stepBytes, maxTemplateBytes, rangeBytesPerAlternative = 64 << 10, 1 << 20, 512
	if t.binding.isTemplate() {
		if byteCount > maxTemplateBytes {
			return scalar.ErrNoTemplate
		}
		return nil
	}
	if t.pathReservation == nil {
		t.pathReservation = t.NewReservation("the list of keys to read")
	}
	if growth := byteCount - t.reservedAlternativeCount*rangeBytesPerAlternative - t.pathReservation.GetByteCount(); growth >= stepBytes {
		if err := t.pathReservation.AddEntry(growth); err != nil {
			t.pathReservation.Release()
			return err
		}
	}
	return t.CheckInterrupt()
}

func (t *table) analyzeCondition(condition *scalar.Expression) ([]alternative, error) {
	if condition.IsIndependentOf(t.source) && (!t.isExplained || condition.IsConstant()) {
		if value, err := t.binding.evaluateOperand(condition.GetUnrounded()); err != nil || !value.IsTrue() {
			return nil, err
		}
		return unconstrained, nil
	}
	operands := condition.Operands
	if condition.ListCandidates != nil && t.isKeyColumn(operands[0]) {
		candidates, err := condition.ListCandidates()
		if err != nil {
			return nil, err
		}
		return t.analyzeCandidates(operands[0], candidates)
	}
	if condition.IsLike {
		return t.analyzeLike(operands[0], operands[1])
	}
	switch condition.Operator {
	case expression.And:
		return t.intersectAlternatives(operands, false)
	case expression.Or:
		return uniteAlternatives(operands, t.analyzeCondition)
	case expression.IsNull:
		if t.isKeyColumn(operands[0]) && t.schema.Columns[operands[0].ColumnIndex].Nullable {
			return []alternative{{{columnIndex: operands[0].ColumnIndex, isNull: true}}}, nil
		}
	case expression.In:
		return t.analyzeCandidates(operands[0], operands[1:])
	case expression.Equal, expression.Less, expression.LessOrEqual, expression.Greater, expression.GreaterOrEqual:
		if t.isKeyColumn(operands[0]) {
			return t.analyzeComparison(condition.Operator, operands[0], operands[1])
		}
		return t.analyzeComparison(mirroredOperators[condition.Operator], operands[1], operands[0])
	}
	return unconstrained, nil
}

func (t *table) analyzeCandidates(column *scalar.Expression, candidates []*scalar.Expression) ([]alternative, error) {
	return uniteAlternatives(candidates, func(candidate *scalar.Expression) ([]alternative, error) {
		return t.analyzeComparison(expression.Equal, column, candidate)
	})
}

var mirroredOperators = map[expression.Operator]expression.Operator{
	expression.Equal:          expression.Equal,
	expression.Less:           expression.Greater,
	expression.LessOrEqual:    expression.GreaterOrEqual,
	expression.Greater:        expression.Less,
	expression.GreaterOrEqual: expression.LessOrEqual,
}

func uniteAlternatives(operands []*scalar.Expression, analyze func(*scalar.Expression) ([]alternative, error)) ([]alternative, error) {
	union := make([]alternative, 0, min(len(operands), maxAlternativeCount))
	for _, operand := range operands {
		alternatives, err := analyze(operand)
		if err != nil {
			return nil, err
		}
		union = append(union, alternatives...)
		if len(union) > maxAlternativeCount || slices.ContainsFunc(alternatives, func(a alternative) bool { return len(a) == 0 }) {
			return unconstrained, nil
		}
	}
	return union, nil
}

// isKeyColumn reports whether operand is a column of one of the table's indexes.
func (t *table) isKeyColumn(operand *scalar.Expression) bool {
	if !operand.IsIndexableColumnOf(t.source) {
		return false
	}
	hasColumn := func(index *rowcodec.Index) bool { return slices.Contains(index.Columns, operand.ColumnIndex) }
	return hasColumn(t.schema.Primary) || slices.ContainsFunc(t.listIndexes(), hasColumn)
}

// listIndexes returns the indexes that a plan considers. One that ALTER TABLE is replacing counts,
// although it cannot be read, so that no plan falls back to a scan of the table; see planAccess.
func (t *table) listIndexes() []*rowcodec.Index {
	indexes := []*rowcodec.Index{t.schema.Primary}
	if t.isBatchTarget { // See BatchSearch.
		return indexes
	}
	for _, index := range t.schema.AllIndexes {
		if index.Public || t.schema.IsDefined(index) && t.hasNewIndex() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// hasNewIndex reports whether an unfinished ALTER TABLE adds an index.
func (t *table) hasNewIndex() bool {
	return slices.ContainsFunc(t.schema.AllIndexes, func(index *rowcodec.Index) bool { return !t.schema.IsDefined(index) })
}

func (t *table) analyzeComparison(operator expression.Operator, column, operand *scalar.Expression) ([]alternative, error) {
	if !t.isKeyColumn(column) || !operand.IsIndependentOf(t.source) {
		return unconstrained, nil
	}
	value, err := t.binding.evaluateOperand(operand)
	isSample := t.isExplained && !operand.IsConstant()
	if isSample {
		value, err = getSampleValue(t.schema.Columns[column.ColumnIndex], operand), nil
	}
	if err != nil || value.IsNull() {
		return nil, err
	}
	columnType := t.schema.Columns[column.ColumnIndex].Type
	result := constraint{columnIndex: column.ColumnIndex, isSample: isSample, isJoined: len(operand.Sources) > 0}
	var match rowcodec.KeyMatch
	switch operator {
	case expression.Equal:
		value, match = columnType.ConvertKey(value)
		result.lower = rowcodec.Bound{Value: value, Inclusive: true}
		result.upper = result.lower
	case expression.Less, expression.LessOrEqual:
		result.upper, match = columnType.ConvertBound(value, operator == expression.LessOrEqual, true)
	default:
		result.lower, match = columnType.ConvertBound(value, operator == expression.GreaterOrEqual, false)
	}
	switch match {
	case rowcodec.MatchNone:
		t.hasUnstorableKey = true
		return nil, nil
	case rowcodec.MatchUnroutable:
		return unconstrained, nil
	}
	return []alternative{{result}}, nil
}

// interval is the intersection of the constraints on one column.
type interval struct {
	lower, upper     rowcodec.Bound
	isPoint, isEmpty bool
}

func (a alternative) getInterval(schema *rowcodec.Schema, columnIndex int) interval {
	columnType := schema.Columns[columnIndex].Type
	var result interval
	tighten := func(current *rowcodec.Bound, bound rowcodec.Bound, direction int) {
		if bound.Value.IsNull() {
			return
		}
		order := direction * columnType.Compare(bound.Value, current.Value)
		if current.Value.IsNull() || order > 0 || order == 0 && !bound.Inclusive {
			*current = bound
		}
	}
	hasSample := false
	for _, part := range a {
		if part.columnIndex != columnIndex || part.isNull {
			continue
		} else if part.isSample && part.lower == part.upper {
			return interval{lower: part.lower, upper: part.upper, isPoint: true}
		}
		hasSample = hasSample || part.isSample
		tighten(&result.lower, part.lower, 1)
		tighten(&result.upper, part.upper, -1)
	}
	// The actual values that a sample stands for need not contradict the other constraints.
	if !result.lower.Value.IsNull() && !result.upper.Value.IsNull() && !hasSample {
		order := columnType.Compare(result.lower.Value, result.upper.Value)
		result.isPoint = order == 0 && result.lower.Inclusive && result.upper.Inclusive
		result.isEmpty = order >= 0 && !result.isPoint
	}
	return result
}

// listFixedValues returns the values of the leading columns that are points.
func (a alternative) listFixedValues(schema *rowcodec.Schema, columnIndexes []int) []rowcodec.Value {
	var values []rowcodec.Value
	for _, columnIndex := range columnIndexes {
		fixed := a.getInterval(schema, columnIndex)
		if !fixed.isPoint {
			break
		}
		values = append(slices.Grow(values, len(columnIndexes)-len(values)), fixed.lower.Value)
	}
	return values
}

// isContradictory reports whether two constraints of a leave no value for their column.
func (a alternative) isContradictory(schema *rowcodec.Schema) bool {
	for index, part := range a {
		isRepeated := slices.ContainsFunc(a[:index], func(earlier constraint) bool { return earlier.columnIndex == part.columnIndex })
		if isRepeated && a.getInterval(schema, part.columnIndex).isEmpty {
			return true
		}
	}
	return false
}

// requiresNull reports whether a selects only NULL in a column.
func (a alternative) requiresNull(columnIndex int) bool {
	return slices.ContainsFunc(a, func(part constraint) bool { return part.columnIndex == columnIndex && part.isNull })
}

// isJoined reports whether only other tables give a fixed column its value.
func (a alternative) isJoined(columnIndex int) bool {
	return !slices.ContainsFunc(a, func(part constraint) bool {
		return part.columnIndex == columnIndex && !part.isJoined && part.lower == part.upper
	})
}
