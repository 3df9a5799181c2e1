package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// convertSubquery returns the semi-join or anti-join that keeps the rows for which condition is true, or nil.
func (s *scope) convertSubquery(condition *scalar.Expression) *plan.SubqueryJoin {
	kind := plan.SemiJoin
	if condition.Operator == expression.Not {
		kind, condition = plan.AntiJoin, condition.Operands[0]
	}
	test := condition.SubqueryTest
	if test == nil || condition.IsVolatile || !s.canJoinSubqueries() || len(condition.Sources) == 0 {
		return nil
	}
	blocks := s.definitions[test.Relation]
	if len(blocks) != 1 || blocks[0].relation != test.Relation || !blocks[0].canBeJoined(test.Left == nil) {
		return nil
	}
	block := blocks[0]
	group := &plan.Group{Members: block.from.group.Members, Conditions: slices.Clip(block.from.group.Conditions)}
	for index, left := range test.Left {
		item := block.selectList[index].Expression
		// "NOT IN" is also not true if either side is NULL.
		if !canEquate(left, item) || kind == plan.AntiJoin && (!left.IsRequiredColumn() || !item.IsRequiredColumn()) {
			return nil
		}
		group.Conditions = append(group.Conditions, s.getCompiler().NewComparison(expression.Equal, item, left))
	}
	join := &plan.SubqueryJoin{Member: &plan.Member{Kind: kind, Group: group}}
	if len(test.Relation.OuterSources) == 0 && (condition.ListCandidates != nil || kind == plan.AntiJoin) {
		join.Alone = &block.from.group
	}
	return join
}

// canJoinSubqueries is false under SKIP LOCKED, which must filter a row before it locks it.
// It is also false if the subquery has the only stored table, because its block then records the matches; see isResultTable.
func (s *scope) canJoinSubqueries() bool {
	return len(s.storedTables) > 1 && !s.inheritsOrder() &&
		!slices.ContainsFunc(s.from.tables, func(joined *table) bool { return joined.readOptions.Policy == txn.SkipLocked })
}

// inheritsOrder reports whether the block returns rows in the order of its only table's ORDER BY, as in MySQL.
func (s *scope) inheritsOrder() bool {
	return len(s.from.tables) == 1 && s.from.tables[0].relation != nil && s.from.tables[0].relation.IsOrdered &&
		s.output != nil && len(s.output.order) == 0 && !s.isGrouped()
}

// canBeJoined reports whether the subquery s has a row exactly if its FROM and WHERE clauses have one, and locks none.
func (s *scope) canBeJoined(isExistsOperand bool) bool {
	if len(s.from.tables) == 0 || s.grouping.isNeeded() || s.hasWindows() || len(s.having) > 0 ||
		slices.ContainsFunc(s.from.tables, func(joined *table) bool { return joined.isCorrelated() || joined.readOptions.Lock != txn.NoLock }) {
		return false
	} else if !s.hasLimit || !isExistsOperand {
		return !s.hasLimit
	}
	keepsFirstRow := func() bool { return s.output.limit > 0 && s.output.offset == 0 }
	if !keepsFirstRow() {
		return false
	}
	s.AddGuard(keepsFirstRow)
	return true
}

// canEquate reports whether IN compares left and item as = does.
func canEquate(left, item *scalar.Expression) bool {
	if left.GetUnrounded() != left || item.GetUnrounded() != item || left.HasSubquery() || item.HasSubquery() {
		return false
	}
	return left.Kind.IsExact() && item.Kind.IsExact() ||
		left.ComparesLike(item.Type) && !left.IsJSON && (left.Kind.IsString() || left.Kind.HasDate() || left.Kind == rowcodec.KindTime) &&
			left.Source != nil && item.Source != nil
}
