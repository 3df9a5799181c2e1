package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// lateProjection evaluates the volatile select items only for the rows that a query returns, and in
// their order, as MySQL does. LAST_INSERT_ID(expression) makes that visible.
type lateProjection struct {
	// items is indexed like output.projections, and is nil for those that are evaluated before the sort.
	items []*scalar.Expression
	// sources are those that items read. Their rows follow the projections in a row.
	sources []*scalar.Source
}

// splitProjections returns the projections to evaluate for every row, and nil if those are all.
func (o *output) splitProjections() (early []*scalar.Expression, late *lateProjection) {
	// A sort key with ":=" makes MySQL evaluate all items before the sort.
	assignsAfterSort := o.Session.ListAssignedVariables() != nil && !slices.ContainsFunc(o.order, func(key sortKey) bool { return key.IsVolatile })
	if !o.projectsAfterLimit || !o.Session.AssignsLastInsertID() && !assignsAfterSort {
		return o.projections, nil
	}
	early, late = slices.Clone(o.projections), &lateProjection{items: make([]*scalar.Expression, len(o.projections))}
	for index, item := range o.projections[:o.fieldCount] {
		if !item.IsVolatile || slices.ContainsFunc(o.order, func(key sortKey) bool { return key.position == index }) {
			continue
		}
		early[index], late.items[index] = scalar.NewNull(), item
		for _, source := range item.Sources {
			if !slices.Contains(late.sources, source) {
				late.sources = append(late.sources, source)
			}
		}
	}
	return early, late
}

// appendSources returns a copy of row, followed by the length and the values of each source's current row.
func (l *lateProjection) appendSources(row []rowcodec.Value) []rowcodec.Value {
	row = slices.Clone(row)
	for _, source := range l.sources {
		row = append(append(row, rowcodec.NewInt(int64(len(source.Row)))), source.Row...)
	}
	return row
}

// evaluateItems returns the projections of a result of appendSources.
func (l *lateProjection) evaluateItems(row []rowcodec.Value) (projected []rowcodec.Value, err error) {
	projected, saved := row[:len(l.items)], row[len(l.items):]
	for _, source := range l.sources {
		defer func(current []rowcodec.Value) { source.Row = current }(source.Row)
		end := 1 + saved[0].Int()
		source.Row, saved = saved[1:end], saved[end:]
	}
	for index, item := range l.items {
		if item != nil && err == nil {
			projected[index], err = item.Evaluate()
		}
	}
	return projected, err
}

// CheckAssignedVariable implements scalar.Scope. Only in the select list of a block without groups, windows and
// DISTINCT does MySQL evaluate an expression once for each row, in their order.
func (s *scope) CheckAssignedVariable(name string) {
	if s.usedAssignedVariable = name; s.clause != "field list" || s.parent != nil {
		s.refuseAssignedVariable()
	}
}

func (s *scope) refuseAssignedVariable() {
	s.Fail(syntax.NewUnsupportedError("@%s, which the statement assigns with :=, outside a select list, in a subquery, "+
		"or with GROUP BY, HAVING, DISTINCT or a window function", s.usedAssignedVariable))
}
