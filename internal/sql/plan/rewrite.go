package plan

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// maxDerivedConditionCount limits the conditions that propagateConstants adds to one group.
	maxDerivedConditionCount = 128
	// maxPropagatedValueCount limits a list that it copies, because each lookup of the other table analyzes the copy.
	maxPropagatedValueCount = 8
)

// SubqueryJoin is a condition with IN or EXISTS, in the form of a join.
type SubqueryJoin struct {
	// Member has the kind SemiJoin or AntiJoin.
	*Member
	// Alone is set for a subquery that can instead run once and supply a list of keys.
	Alone *Group
}

// Rewriter simplifies groups.
type Rewriter struct {
	// ConvertSubquery returns nil unless condition has a form as a join.
	ConvertSubquery func(condition *scalar.Expression) *SubqueryJoin
	// Orderer compares the two forms of a subquery.
	Orderer *Orderer
}

// Rewrite returns a group with the same rows. It turns outer joins into inner joins and subqueries
// into semi-joins or anti-joins, and copies constants across equalities.
func (r *Rewriter) Rewrite(group *Group) *Group {
	return propagateConstants(r.rewriteJoins(group), nil)
}

func (r *Rewriter) rewriteJoins(group *Group) *Group {
	result := simplifyOuterJoins(group)
	for index, member := range result.Members {
		if member.Kind != InnerJoin {
			result.Members[index] = &Member{Kind: member.Kind, Group: r.rewriteJoins(member.Group)}
		}
	}
	if len(result.Members) == 0 {
		return result
	}
	return r.convertSubqueries(result)
}

// convertSubqueries keeps a subquery that can run alone, unless a lookup for each row of group costs less.
func (r *Rewriter) convertSubqueries(group *Group) *Group {
	result, tableCount := &Group{Members: slices.Clip(group.Members)}, len(group.ListTables())
	estimate := func(group *Group) Estimate { return r.Orderer.orderNested(group).Estimate }
	for _, condition := range group.Conditions {
		join := r.ConvertSubquery(condition)
		if join == nil || r.Orderer.CheckInterrupt() != nil || tableCount+len(join.ListTables()) > MaxTableCount ||
			join.Alone != nil && max(estimate(group).RowCount, 1)*estimate(join.Group).Cost >= estimate(join.Alone).Cost {
			result.Conditions = append(result.Conditions, condition)
			continue
		}
		result.Members = append(result.Members, &Member{Kind: join.Kind, Group: r.rewriteJoins(join.Group)})
		tableCount += len(join.ListTables())
	}
	return result
}

// simplifyOuterJoins merges into a copy of group each optional member whose rows without a match its conditions reject.
func simplifyOuterJoins(group *Group) *Group {
	result := &Group{Members: slices.Clone(group.Members), Conditions: slices.Clone(group.Conditions)}
	isInner := func(member *Member) bool {
		// A volatile ON condition would wait for all tables of the merged group.
		return member.Kind == LeftJoin && RequiresMatch(result.Conditions, member.Group) &&
			!slices.ContainsFunc(member.Group.Conditions, func(condition *scalar.Expression) bool { return condition.IsVolatile })
	}
	for index := slices.IndexFunc(result.Members, isInner); index >= 0; index = slices.IndexFunc(result.Members, isInner) {
		merged := result.Members[index].Group
		result.Members = slices.Replace(result.Members, index, index+1, merged.Members...)
		result.Conditions = slices.Concat(merged.Conditions, result.Conditions)
	}
	return result
}

// propagateConstants adds "b = 1" for "a = b" and "a = 1" or "a IN (...)". The latter can also be among enclosing,
// the conditions of the groups around group, because those drop the outer rows for which it is false.
func propagateConstants(group *Group, enclosing []*scalar.Expression) *Group {
	result, isOwn := &Group{Conditions: slices.Clip(group.Conditions)}, map[*scalar.Source]bool{}
	for _, table := range group.ListTables() {
		isOwn[table.GetSource()] = true
	}
	known := slices.DeleteFunc(slices.Concat(enclosing, group.Conditions), func(condition *scalar.Expression) bool { return findFixedColumn(condition) == nil })
	equalities := slices.DeleteFunc(slices.Clone(group.Conditions), func(condition *scalar.Expression) bool { return !equatesColumns(condition) })
	for index := 0; index < len(known) && len(result.Conditions)-len(group.Conditions) < maxDerivedConditionCount; index++ {
		fixed := findFixedColumn(known[index])
		for _, equality := range equalities {
			side := slices.IndexFunc(equality.Operands, func(operand *scalar.Expression) bool { return scalar.AreIdentical(fixed, operand) })
			if side < 0 {
				continue
			}
			other := equality.Operands[1-side]
			if !isOwn[other.Source] || slices.ContainsFunc(known, func(condition *scalar.Expression) bool { return scalar.AreIdentical(other, findFixedColumn(condition)) }) {
				continue
			}
			if derived := known[index].ReplaceColumns(fixed.Source, func(int) *scalar.Expression { return other }); derived != nil {
				known, result.Conditions = append(known, derived), append(result.Conditions, derived)
			}
		}
	}
	for _, member := range group.Members {
		if member.Kind != InnerJoin {
			member = &Member{Kind: member.Kind, Group: propagateConstants(member.Group, known)}
		}
		result.Members = append(result.Members, member)
	}
	return result
}

func isStoredColumn(term *scalar.Expression) bool {
	return term.IsStoredColumnOf(term.Source) && term.Schema != nil
}

func equatesColumns(condition *scalar.Expression) bool {
	return condition.Operator == expression.Equal && len(condition.Sources) == 2 && isStoredColumn(condition.Operands[0]) && isStoredColumn(condition.Operands[1])
}

// findFixedColumn returns the column that condition limits to a few constants, or nil.
func findFixedColumn(condition *scalar.Expression) *scalar.Expression {
	if condition.Operator != expression.Equal && condition.Operator != expression.In || condition.HasSubquery() || condition.IsVolatile {
		return nil
	}
	column, others := condition.Operands[0], condition.Operands[1:]
	if condition.Operator == expression.Equal && column.IsConstant() {
		column, others = others[0], condition.Operands[:1]
	}
	if !isStoredColumn(column) || len(others) > maxPropagatedValueCount || slices.ContainsFunc(others, func(other *scalar.Expression) bool { return !other.IsConstant() }) {
		return nil
	}
	return column
}
