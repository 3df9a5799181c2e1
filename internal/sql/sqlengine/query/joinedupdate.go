package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// updatePlan is the part of a plan of MySQL that decides the result of a joined UPDATE.
//
// For each joined row, MySQL evaluates the targets in the order of FROM. Only the first table of its plan can be
// changed immediately, so that all later evaluations read its new values. The other targets are deferred.
type updatePlan struct {
	// first is nil if the plan begins with a table of a subquery.
	first *table
	// immediate is nil if all assignments read old values.
	immediate *target
}

// deferTargets decides which values the assignments of a joined UPDATE read.
//
// If MySQL's plans differ in that, it takes one in which each assignment reads the earlier ones of its
// own table, and the old rows of the other tables. It refuses the statement if there is none.
// Outside the allowlist of isCertain, those are the only two outcomes even if the listed plans agree.
func (c *change) deferTargets(where ast.Expr) {
	if !slices.ContainsFunc(c.targets, func(current *target) bool { return current.isReadBy(c.targets...) }) {
		return
	}
	slices.SortFunc(c.targets, func(left, right *target) int {
		return slices.Index(c.from.tables, left.table) - slices.Index(c.from.tables, right.table)
	})
	c.IsReusable = false // The plans depend on constants and LIMITs, which another execution can rebind.
	analysis := c.analyzeMySQLPlans(where)
	plans, isCertain := c.listUpdatePlans(analysis), analysis.isCertain()
	if !isCertain || slices.ContainsFunc(plans, c.readsNewValueInSameRow) &&
		slices.ContainsFunc(plans, func(plan updatePlan) bool { return plan.immediate != plans[0].immediate }) {
		plans = slices.DeleteFunc(plans, func(plan updatePlan) bool { return !c.evaluatesTablesIndependently(plan) })
	}
	if len(plans) == 0 || analysis.mayFixFurtherKey() {
		c.Fail(syntax.NewUnsupportedError("a joined UPDATE whose plan would decide whether SET reads the old or the new value of an assigned column"))
		return
	}
	chosen := plans[max(0, slices.IndexFunc(plans, func(plan updatePlan) bool { return plan.immediate == nil }))]
	c.firstTable = chosen.first
	for index, current := range c.targets {
		current.isDeferred = current != chosen.immediate
		current.isReadByOthers = isCertain && !current.isDeferred && current.isReadBy(slices.Concat(c.targets[:index], c.targets[index+1:])...)
	}
}

func (c *change) listUpdatePlans(analysis *mysqlPlans) (plans []updatePlan) {
	for _, first := range analysis.listFirstTables() {
		index, deferral := slices.IndexFunc(c.targets, func(current *target) bool { return current.table == first }), deferredInAllPlans
		if index >= 0 && c.targets[index].isReadBy(c.targets...) {
			deferral = analysis.getDeferral(c.targets[index])
		}
		if deferral != deferredInAllPlans {
			plans = append(plans, updatePlan{first: first, immediate: c.targets[index]})
		}
		if deferral != deferredInNoPlan {
			plans = append(plans, updatePlan{first: first})
		}
	}
	if analysis.hasSemijoin && len(analysis.isConstant) == 0 {
		plans = append(plans, updatePlan{})
	}
	return plans
}

// readsNewValueInSameRow reports whether an assignment reads a new value in the joined row that assigns it.
func (c *change) readsNewValueInSameRow(plan updatePlan) bool {
	return plan.immediate != nil && plan.immediate.isReadBy(c.targets[slices.Index(c.targets, plan.immediate):]...)
}

// evaluatesTablesIndependently reports whether each assignment reads the earlier
// ones of its own table, and none of another table in the same joined row.
func (c *change) evaluatesTablesIndependently(plan updatePlan) bool {
	for index, current := range c.targets {
		if current == plan.immediate && current.isReadBy(c.targets[index+1:]...) || current != plan.immediate && current.isReadBy(current) {
			return false
		}
	}
	return true
}

// isReadBy reports whether an assignment of readers refers to a column that t assigns.
// Among t's own assignments, only those after the column's count.
func (t *target) isReadBy(readers ...*target) bool {
	firstAssignmentIndexes := map[termID]int{}
	for columnIndex, column := range t.schema.Columns {
		if hasOnUpdate(column) { // ON UPDATE runs after all assignments.
			firstAssignmentIndexes[termID{source: t.source, columnIndex: columnIndex}] = len(t.assignments)
		}
	}
	for index, current := range slices.Backward(t.assignments) {
		firstAssignmentIndexes[termID{source: t.source, columnIndex: current.columnIndex}] = index
	}
	for _, reader := range readers {
		for index, current := range reader.assignments {
			for _, column := range current.readColumns {
				if firstIndex, isAssigned := firstAssignmentIndexes[column]; isAssigned && (reader != t || firstIndex < index) {
					return true
				}
			}
		}
	}
	return false
}

func (c *change) recordCorrelatedColumn(column termID, isFromSubquery bool) {
	if isFromSubquery {
		c.correlatedColumns = append(c.correlatedColumns, column)
	}
}
