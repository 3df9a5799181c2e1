package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// translateChecks returns conditions on the old row under which the assignments satisfy the table's CHECK constraints, or nil if there are none
// that the stores can evaluate. With them in its filter, "stock = stock - 1" under CHECK (stock >= 0) needs no read and no exclusive lock.
// A row that they reject needs the general path, which tells a violation from a NULL or a missing row.
func (t *target) translateChecks() (conditions []*expression.Node) {
	if t.rules == nil || len(t.rules.generations) > 0 || catalog.HasPendingConstraint(t.schema.Table) {
		return nil
	}
	for _, check := range t.rules.checks {
		if !t.changesAny(check.ColumnIds) {
			continue
		}
		condition, err := check.condition.Translate(t.rules.source, nil, func(current *scalar.Expression) (*expression.Node, error) {
			switch {
			case current.IsIndependentOf(t.rules.source):
				value, err := current.Evaluate()
				return expression.NewConstant(value), err
			case current.IsStoredColumnOf(t.rules.source) && (t.assigns(current.ColumnIndex) || hasOnUpdate(t.schema.Columns[current.ColumnIndex])):
				return t.translateNewInteger(current.ColumnIndex)
			}
			return nil, nil
		})
		if condition == nil || err != nil {
			return nil
		}
		conditions = append(conditions, condition)
	}
	return conditions
}

// translateNewInteger returns the value that a column gets, in terms of the old row. It requires an integer, which storing does not round,
// with the column's sign, on which the arithmetic of a constraint depends.
func (t *target) translateNewInteger(columnIndex int) (node *expression.Node, err error) {
	for position, current := range t.assignments {
		if current.columnIndex != columnIndex {
			continue
		}
		readsNewValue := slices.ContainsFunc(t.assignments[:position], func(earlier assignment) bool {
			return slices.Contains(current.readColumns, termID{source: t.source, columnIndex: earlier.columnIndex})
		})
		column := t.schema.Columns[columnIndex]
		if node = nil; !readsNewValue && column.ValueKind.IsInteger() && column.Kind != protocol.TypeKind_TYPE_BIT && current.value.Kind == column.ValueKind {
			node, err = current.value.ToStoreNode(t.source, nil)
		}
	}
	if node == nil {
		return nil, scalar.ErrNoTemplate
	}
	return node, err
}

// changesAny reports whether the assignments can change one of columnIDs.
func (t *target) changesAny(columnIDs []uint32) bool {
	for index, column := range t.schema.Columns {
		if slices.Contains(columnIDs, column.Definition.Id) && (t.assigns(index) || hasOnUpdate(column)) {
			return true
		}
	}
	return false
}
