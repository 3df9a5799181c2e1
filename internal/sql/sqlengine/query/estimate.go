package query

import (
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// This file estimates a read from the form of its conditions, so that a join order holds for all their values.

const (
	// maxEstimatedOperandCount operands of an OR stand for all of them.
	maxEstimatedOperandCount = 8
	// maxEstimatedFilterCount limits the conditions that are taken for independent.
	maxEstimatedFilterCount = 3
)

// columnLimits is what conditions say about one column.
type columnLimits struct {
	// valueCount is zero unless equalities fix the column. isJoined says that none of them has a constant.
	valueCount         float64
	isJoined           bool
	hasLower, hasUpper bool
	conditionCount     int
}

// keyAccess is the estimate of the cheapest way to read a stored table.
type keyAccess struct {
	rowCount, cost float64
	// lookupCost is the part of cost that does not depend on the rows.
	lookupCost float64
	// isKeyed says that equalities limit the read to some hash vectors, and isJoined that one of them has another table.
	isKeyed, isJoined bool
	// isByPrimaryKey says that each range is one whole primary key.
	isByPrimaryKey bool
	// conditionCount counts the conditions that the key ranges account for.
	conditionCount int
}

// Estimate implements plan.Table.
func (t *table) Estimate(conditions []*scalar.Expression) plan.Estimate {
	if t.schema == nil {
		return t.estimateDerived(conditions)
	} else if t.isBatchTarget {
		return batchTargetEstimate
	}
	local, lookup, isLookup := t.estimateAccesses(conditions)
	if t.countedRows.isExact {
		local.rowCount, local.cost = t.countedRows.count, t.countedRows.count+plan.RoundTripCost
	} else {
		local.rowCount, local.cost = max(local.rowCount, t.countedRows.count), max(local.cost, t.countedRows.count)
	}
	estimate, keyConditionCount := plan.Estimate{RowCount: local.rowCount, Cost: local.cost, CacheCost: local.cost}, local.conditionCount
	if isLookup {
		estimate.RowCount, keyConditionCount = min(lookup.rowCount, local.rowCount, plan.JoinFanout), lookup.conditionCount
		estimate.Cost = lookup.lookupCost + estimate.RowCount
	}
	return t.applyFilters(estimate, conditions, len(conditions)-keyConditionCount)
}

func (t *table) estimateDerived(conditions []*scalar.Expression) plan.Estimate {
	estimate := t.estimateRelation(t.relation, func(block *scope) []*scalar.Expression { return t.translateConditions(conditions, block) })
	if t.isCorrelated() {
		estimate.CacheCost = estimate.Cost * plan.AssumedRowCount // It runs again for each row, so it belongs first.
	} else if estimate.Cost < estimate.CacheCost {
		estimate.Cost += plan.RoundTripCost
	}
	return t.applyFilters(estimate, conditions, 0)
}

// applyFilters reduces the rows of estimate for an equality with another table, and for filterCount of conditions.
func (t *table) applyFilters(estimate plan.Estimate, conditions []*scalar.Expression, filterCount int) plan.Estimate {
	if estimate.RowCount > plan.JoinFanout && slices.ContainsFunc(conditions, func(condition *scalar.Expression) bool {
		return condition.Operator == expression.Equal && t.isJoinedBy(condition)
	}) {
		estimate.RowCount, filterCount = plan.JoinFanout, filterCount-1
	}
	estimate.RowCount *= math.Pow(plan.FilterSelectivity, float64(max(0, min(filterCount, maxEstimatedFilterCount))))
	return estimate
}

// estimateAccesses returns the access by the conditions that read only t, and by all. isLookup says that the latter is narrower.
func (t *table) estimateAccesses(conditions []*scalar.Expression) (local, lookup keyAccess, isLookup bool) {
	localConditions := slices.DeleteFunc(slices.Clone(conditions), func(condition *scalar.Expression) bool { return !condition.ReadsOnly(t.source) })
	if local = t.estimateAccess(localConditions); len(localConditions) == len(conditions) {
		return local, local, false
	}
	lookup = t.estimateAccess(conditions)
	return local, lookup, lookup.isKeyed && lookup.isJoined && lookup.rowCount < local.rowCount
}

// estimateAccess returns the cheapest of the indexes, and of the unions of ranges that an OR among conditions allows.
func (t *table) estimateAccess(conditions []*scalar.Expression) keyAccess {
	uses := t.addColumnLimits(make([]columnLimits, len(t.fields)), conditions)
	best := t.estimateIndexes(uses)
	for _, condition := range conditions {
		if condition.Operator != expression.Or || !slices.Contains(condition.Sources, t.source) {
			continue
		}
		operands := condition.Operands[:min(len(condition.Operands), maxEstimatedOperandCount)]
		union, weight := keyAccess{isKeyed: true, isByPrimaryKey: true, conditionCount: len(conditions)}, float64(len(condition.Operands))/float64(len(operands))
		for _, operand := range operands {
			part := t.estimateIndexes(t.addColumnLimits(slices.Clone(uses), scalar.SplitConjunction(operand)))
			union.rowCount, union.cost = union.rowCount+weight*part.rowCount, union.cost+weight*part.cost
			union.lookupCost, union.isByPrimaryKey = union.lookupCost+weight*part.lookupCost, union.isByPrimaryKey && part.isByPrimaryKey
			union.isKeyed, union.isJoined = union.isKeyed && part.isKeyed, union.isJoined || part.isJoined
		}
		if union.cost < best.cost {
			best = union
		}
	}
	return best
}

func (t *table) addColumnLimits(uses []columnLimits, conditions []*scalar.Expression) []columnLimits {
	for _, condition := range conditions {
		operator, operands := condition.Operator, condition.Operands
		if mirrored := mirroredOperators[operator]; mirrored != 0 && !operands[0].IsIndexableColumnOf(t.source) {
			operator, operands = mirrored, []*scalar.Expression{operands[1], operands[0]}
		}
		if len(operands) < 2 || !operands[0].IsIndexableColumnOf(t.source) || !operands[1].IsIndependentOf(t.source) {
			continue
		}
		use, isConstant := &uses[operands[0].ColumnIndex], len(condition.Sources) == 1
		switch {
		case condition.ListCandidates != nil && condition.SubqueryTest != nil:
			use.fixValues(t.estimateRelation(condition.SubqueryTest.Relation, func(*scope) []*scalar.Expression { return nil }).RowCount, false)
		case operands[0].Kind.IsString() && !operands[1].Kind.IsString(): // A string column cannot be searched for a number.
			continue
		case operator == expression.Equal || operator == expression.In:
			use.fixValues(float64(len(operands)-1), !isConstant)
		case isConstant && (operator == expression.Less || operator == expression.LessOrEqual):
			use.hasUpper = true
		case isConstant && (operator == expression.Greater || operator == expression.GreaterOrEqual):
			use.hasLower = true
		default:
			continue
		}
		use.conditionCount++
	}
	return uses
}

func (u *columnLimits) fixValues(valueCount float64, isJoined bool) {
	if valueCount = max(valueCount, 1); u.valueCount == 0 || valueCount < u.valueCount || valueCount == u.valueCount && !isJoined {
		u.valueCount, u.isJoined = valueCount, isJoined
	}
}

func (t *table) estimateIndexes(uses []columnLimits) keyAccess {
	countFixed := func(columnIndexes []int) int {
		if count := slices.IndexFunc(columnIndexes, func(index int) bool { return uses[index].valueCount == 0 }); count >= 0 {
			return count
		}
		return len(columnIndexes)
	}
	best, partitionCount := keyAccess{cost: math.Inf(1)}, countFixed(t.schema.PartitionColumns)
	for _, index := range t.listIndexes() {
		if equalCount := countFixed(index.GetRangeColumns()); equalCount > 0 || index.Global == nil {
			if access := t.estimateIndex(index, uses, equalCount, partitionCount); access.cost < best.cost {
				best = access
			}
		}
	}
	return best
}

// estimateIndex takes the numbers of leading columns of index, and of the partition key, that uses fixes.
func (t *table) estimateIndex(index *rowcodec.Index, uses []columnLimits, equalCount, partitionCount int) (access keyAccess) {
	if index.Global != nil {
		partitionCount = 0
	}
	keys, fixedColumns := t.describeKeyRange(index, equalCount, partitionCount)
	rangeCount := 1.0
	for _, columnIndex := range fixedColumns {
		use := uses[columnIndex]
		rangeCount, keys.IsJoined, access.conditionCount = rangeCount*use.valueCount, keys.IsJoined || use.isJoined, access.conditionCount+use.conditionCount
	}
	if columns := index.GetRangeColumns(); equalCount < len(columns) {
		use := uses[columns[equalCount]]
		keys.BoundCount, access.conditionCount = countTrue(use.hasLower, use.hasUpper), access.conditionCount+use.conditionCount
	}
	isPrimary := index == t.schema.Primary
	access.rowCount, access.isJoined = rangeCount*keys.EstimateRowCount(), keys.IsJoined
	access.isKeyed = len(fixedColumns) > 0 && (index.Global != nil || partitionCount > 0 || t.hasFewBuckets(0))
	switch {
	case isPrimary && keys.IsUnique:
		access.lookupCost, access.isByPrimaryKey = plan.KeyLookupCost, true
	case index.Global != nil || partitionCount == len(t.schema.PartitionColumns):
		access.lookupCost = plan.RangeLookupCost
	case partitionCount > 0 || t.hasFewBuckets(0):
		access.lookupCost = plan.ScatteredLookupCost
	default:
		access.lookupCost = plan.FullSkipScanCost
	}
	access.lookupCost *= rangeCount
	access.cost = access.lookupCost + plan.GetScanCost(access.rowCount, isPrimary)
	return access
}

// describeKeyRange returns the range in which the leading columns of index, and of the partition key, have one value, and those columns.
func (t *table) describeKeyRange(index *rowcodec.Index, equalCount, partitionCount int) (keys plan.KeyRange, fixedColumns []int) {
	fixedColumns = slices.Concat(index.KeyColumns[:equalCount], t.schema.PartitionColumns[:partitionCount])
	slices.Sort(fixedColumns)
	fixedColumns = slices.Compact(fixedColumns)
	isUnique := equalCount >= len(index.Columns) && (index.Unique || index == t.schema.Primary)
	return plan.KeyRange{FixedColumnCount: len(fixedColumns), IsUnique: isUnique}, fixedColumns
}

func countTrue(values ...bool) (count int) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}
