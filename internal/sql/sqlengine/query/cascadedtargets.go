package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// refuseCascadeIntoTarget refuses a joined UPDATE in which the action of a foreign key can update
// one of its targets. The statement has read those rows before the action, and would undo it.
func (c *change) refuseCascadeIntoTarget() {
	for _, parent := range c.targets {
		isVisited := map[*rowcodec.ForeignKey]bool{}
		var visitChildren func(schema *rowcodec.Schema, isChanged func(columnIndex int) bool)
		visitChildren = func(schema *rowcodec.Schema, isChanged func(columnIndex int) bool) {
			for _, key := range schema.References {
				childID := key.Child.Table.Id // An action on the parent's own table restricts.
				if isVisited[key] || childID == parent.schema.Table.Id || !catalog.ChangesChildren(key.Definition.OnUpdate) ||
					!slices.ContainsFunc(key.ParentColumns, isChanged) {
					continue
				}
				if slices.ContainsFunc(c.targets, func(other *target) bool { return other.schema.Table.Id == childID }) {
					c.Fail(syntax.NewUnsupportedError("a joined UPDATE of table '%s', which the action of foreign key '%s' also updates; use two statements",
						key.Child.Table.Name, key.Definition.Name))
				}
				isVisited[key] = true
				visitChildren(key.Child, func(columnIndex int) bool { return slices.Contains(key.Columns, columnIndex) })
			}
		}
		visitChildren(parent.schema, func(columnIndex int) bool {
			column := parent.schema.Columns[columnIndex]
			return parent.assigns(columnIndex) || hasOnUpdate(column) || column.Definition.Generation != nil && parent.changesRuleInput()
		})
	}
}
