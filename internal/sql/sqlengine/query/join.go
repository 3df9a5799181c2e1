package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// joinGroup is an inner join of any number of members.
type joinGroup struct {
	members []*joinMember
	// conditions are conjuncts. After planning, only those remain that no
	// member checks, because the group has none.
	conditions []*scalar.Expression
}

// joinMember is a table, or the optional side of an outer join, whose group
// includes the ON conditions.
type joinMember struct {
	table    *table
	optional *joinGroup
	// conditions are checked after an optional member has produced a row.
	conditions []*scalar.Expression
}

func (g *joinGroup) listTables() []*table {
	var tables []*table
	for _, member := range g.members {
		tables = append(tables, member.listTables()...)
	}
	return tables
}

func (m *joinMember) listTables() []*table {
	if m.table != nil {
		return []*table{m.table}
	}
	return m.optional.listTables()
}

// plan orders the members greedily and gives each condition to the first member
// at which all of its sources have a row. isRepeated says that the group runs
// once for each row of other tables. A failed compilation leaves the remaining members unplanned.
func (g *joinGroup) plan(environment *scalar.Environment, isRepeated bool) {
	pending := g.members
	g.members = nil
	for len(pending) > 0 {
		bestIndex, bestScore := 0, blockedScore
		for index := range pending {
			if environment.CheckCompilation() != nil {
				g.members = append(g.members, pending...)
				return
			}
			if score := g.scoreMember(pending, index); score > bestScore {
				bestIndex, bestScore = index, score
			}
		}
		if !isRepeated {
			bestIndex = g.chooseOuterTable(pending, bestIndex)
		}
		member := pending[bestIndex]
		pending = slices.Delete(slices.Clone(pending), bestIndex, bestIndex+1)
		var ready []*scalar.Expression
		ready, g.conditions = splitReadyConditions(g.conditions, pending)
		if member.table != nil {
			member.table.setConditions(ready, isRepeated)
		} else {
			member.conditions = ready
			member.optional.plan(environment, true)
		}
		g.members = append(g.members, member)
		isRepeated = true
	}
}

// The scores below those of other tables. If all members are blocked, the first written one is next.
const (
	blockedScore = iota - 2
	deferredScore
	optionalScore
)

// scoreMember rates pending[index] as the next member to join. Optional members keep their written order, in
// which their ON conditions can be evaluated. They come last, except for the tables that are joined only to them.
func (g *joinGroup) scoreMember(pending []*joinMember, index int) int {
	member, others := pending[index], slices.Delete(slices.Clone(pending), index, index+1)
	if member.table == nil {
		isOptional := func(other *joinMember) bool { return other.table == nil }
		if len(g.members) == 0 || slices.ContainsFunc(pending[:index], isOptional) || member.optional.dependsOn(others) {
			return blockedScore
		}
		return optionalScore
	}
	ready, _ := splitReadyConditions(g.conditions, others)
	accessScore := member.table.scoreKeyAccess(ready)
	score := 1 + 4*accessScore
	if slices.ContainsFunc(ready, member.table.isJoinedBy) {
		return score + 2
	}
	if accessScore != wholeKeyScore && g.isJoinedOnlyToOptional(member, others) {
		return deferredScore // It would form a cross product.
	}
	if len(ready) > 0 {
		score++
	}
	return score
}

func (t *table) isJoinedBy(condition *scalar.Expression) bool {
	return slices.Contains(condition.Sources, t.source) && len(condition.Sources) > 1
}

// isJoinedOnlyToOptional reports whether member has join conditions, and each
// waits for an optional one of others that can precede member.
func (g *joinGroup) isJoinedOnlyToOptional(member *joinMember, others []*joinMember) bool {
	joins := slices.DeleteFunc(slices.Clone(g.conditions), func(condition *scalar.Expression) bool { return !member.table.isJoinedBy(condition) })
	independent := slices.DeleteFunc(slices.Clone(others), func(other *joinMember) bool {
		return other.table != nil || other.optional.dependsOn([]*joinMember{member})
	})
	ready, _ := splitReadyConditions(joins, independent)
	return len(joins) > 0 && len(ready) == 0
}

// dependsOn reports whether a condition of g, at any depth, waits for one of pending. g is not planned yet.
func (g *joinGroup) dependsOn(pending []*joinMember) bool {
	_, waiting := splitReadyConditions(g.conditions, pending)
	return len(waiting) > 0 || slices.ContainsFunc(g.members, func(member *joinMember) bool {
		return member.table == nil && member.optional.dependsOn(pending)
	})
}

// splitReadyConditions separates the conditions that read no pending member.
// A volatile condition waits for all of them, so that it runs once for each row.
func splitReadyConditions(conditions []*scalar.Expression, pending []*joinMember) (ready, waiting []*scalar.Expression) {
	pendingTables := (&joinGroup{members: pending}).listTables()
	for _, condition := range conditions {
		isWaiting := slices.ContainsFunc(pendingTables, func(pendingTable *table) bool {
			return condition.IsVolatile || slices.Contains(condition.Sources, pendingTable.source)
		})
		if isWaiting {
			waiting = append(waiting, condition)
		} else {
			ready = append(ready, condition)
		}
	}
	return ready, waiting
}

// run calls emit for each combination of rows that satisfies the conditions.
func (g *joinGroup) run(emit func() error) error {
	return runMembers(g.members, filterRows(g.conditions, emit))
}

func runMembers(members []*joinMember, emit func() error) error {
	if len(members) == 0 {
		return emit()
	}
	outer, last := members[:len(members)-1], members[len(members)-1]
	runOuter := func(emit func() error) error { return runMembers(outer, emit) }
	// A batch would lock rows that a limit then drops.
	if len(outer) > 0 && last.getLookupTable() != nil &&
		!slices.ContainsFunc((&joinGroup{members: members}).listTables(), (*table).skipsLockedRows) {
		return last.runInBatches((&joinGroup{members: outer}).listTables(), runOuter, emit)
	}
	return runOuter(func() error { return last.run(emit) })
}

func (m *joinMember) run(emit func() error) error {
	if m.table != nil {
		return m.table.run(emit)
	}
	emit = filterRows(m.conditions, emit)
	hasMatch := false
	err := m.optional.run(func() error {
		hasMatch = true
		return emit()
	})
	if err != nil || hasMatch {
		return err
	}
	for _, unmatched := range m.listTables() {
		unmatched.source.Row = make([]rowcodec.Value, len(unmatched.fields))
	}
	return emit()
}

// filterRows returns a callback that calls emit if all conditions are true.
func filterRows(conditions []*scalar.Expression, emit func() error) func() error {
	if len(conditions) == 0 {
		return emit
	}
	return func() error {
		for _, condition := range conditions {
			if isTrue, err := condition.Test(); err != nil || !isTrue {
				return err
			}
		}
		return emit()
	}
}
