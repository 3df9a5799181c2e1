package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// This file copies the conditions on a derived table into the blocks that define it.
//
// Invariant: a copy drops only rows that the original, which is still evaluated, would drop too.

// unknownRowCount is assumed of a derived table without a plan, such as a system table or a recursive one.
const unknownRowCount = 1000

// defineRelation records that the rows of relation are some of those of blocks, column by column.
func (s *Statement) defineRelation(relation *scalar.Relation, blocks ...*scope) *scalar.Relation {
	if s.definitions == nil {
		s.definitions = map[*scalar.Relation][]*scope{}
	}
	s.definitions[relation] = blocks
	return relation
}

// acceptsFilterOn reports whether dropping the input rows that have some value in column drops only the result rows with that value.
func (s *scope) acceptsFilterOn(column *scalar.Expression) bool {
	isColumn := func(key *scalar.Expression) bool { return getTermID(key) == getTermID(column) }
	isOwn := slices.ContainsFunc(s.from.tables, func(joined *table) bool { return joined.source == column.Source })
	return isOwn && !s.hasLimit && s.grouping.rollup == nil && (!s.grouping.isNeeded() || slices.ContainsFunc(s.grouping.keys, isColumn)) &&
		!slices.ContainsFunc(s.windows.functions, func(function *windowFunction) bool {
			return !slices.ContainsFunc(function.partition, func(key sortKey) bool { return isColumn(key.Expression) })
		})
}

// translateConditions returns those of conditions, on the derived table t, that its defining block can evaluate.
func (t *table) translateConditions(conditions []*scalar.Expression, block *scope) (translated []*scalar.Expression) {
	getColumn := func(index int) *scalar.Expression {
		if index < len(block.selectList) && block.acceptsFilterOn(block.selectList[index].Expression) {
			return block.selectList[index].Expression
		}
		return nil
	}
	for _, condition := range conditions {
		if !t.isVolatile && slices.Contains(condition.Sources, t.source) {
			if copied := condition.ReplaceColumns(t.source, getColumn); copied != nil {
				translated = append(translated, copied)
			}
		}
	}
	return translated
}

// pushConditions gives the local conditions to the defining blocks. It adds the join conditions, and sets
// isLookup, if runCount runs of the blocks then cost less than one without those.
func (t *table) pushConditions(runCount float64) {
	conditions := t.localConditions
	if len(t.joinConditions) > 0 {
		all := slices.Concat(conditions, t.joinConditions)
		if estimate := t.Estimate(all); max(runCount, 1)*estimate.Cost < estimate.CacheCost {
			conditions, t.isLookup = all, true
		}
	}
	for _, block := range t.definitions[t.relation] {
		block.pushedConditions = t.translateConditions(conditions, block)
		t.pushRankLimit(block)
	}
}

// estimateRelation returns the estimate of relation with the further conditions that getConditions returns for each defining block.
func (s *Statement) estimateRelation(relation *scalar.Relation, getConditions func(block *scope) []*scalar.Expression) (sum plan.Estimate) {
	blocks := s.definitions[relation]
	if len(blocks) == 0 {
		sum = plan.Estimate{RowCount: unknownRowCount, Cost: unknownRowCount, CacheCost: unknownRowCount}
	}
	for _, block := range blocks {
		estimate := block.estimateNarrowestTable(getConditions(block))
		if block.hasLimit {
			estimate.RowCount = min(estimate.RowCount, float64(block.output.limit))
		}
		sum = plan.Estimate{RowCount: sum.RowCount + estimate.RowCount, Cost: sum.Cost + estimate.Cost, CacheCost: sum.CacheCost + estimate.CacheCost}
	}
	if relation.HasAtMostOneRow {
		sum.RowCount = 1
	}
	return sum
}

// estimateNarrowestTable stands for the estimate of the block. A search of its join orders, for each
// order of the enclosing block, would take exponential time in the depth of derived tables.
func (s *scope) estimateNarrowestTable(pushed []*scalar.Expression) plan.Estimate {
	best, isFirst := plan.Estimate{RowCount: 1}, true
	for _, member := range s.from.group.Members {
		if member.Kind != plan.InnerJoin {
			continue
		}
		estimate := member.Table.Estimate(slices.DeleteFunc(slices.Concat(s.from.group.Conditions, pushed), func(condition *scalar.Expression) bool {
			return slices.ContainsFunc(s.from.tables, func(other *table) bool {
				return other != member.Table && slices.Contains(condition.Sources, other.source)
			})
		}))
		if isFirst {
			best, isFirst = estimate, false
		}
		best = plan.Estimate{RowCount: min(best.RowCount, estimate.RowCount), Cost: min(best.Cost, estimate.Cost), CacheCost: min(best.CacheCost, estimate.CacheCost)}
	}
	return best
}
