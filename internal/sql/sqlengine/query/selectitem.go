package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// findSelectItem returns the index of the select item that an unqualified name refers to, or -1.
// As in MySQL, the first computed item of that name wins, and two different columns are ambiguous.
func (s *scope) findSelectItem(name *ast.Column) int {
	found := -1
	for index, item := range s.selectList {
		switch {
		case !name.Table.IsEmpty() || !strings.EqualFold(name.Name, item.Name):
		case item.Source == nil || s.isComputedFromGroups(item.Expression):
			return index
		case found >= 0 && s.selectList[found].Expression != item.Expression:
			s.failAmbiguousColumn(item.Name)
		default:
			found = index
		}
	}
	return found
}

// findHavingName searches the columns of GROUP BY, the names of the select items, and then the
// selected columns. HAVING sees no other column.
func (s *scope) findHavingName(name *ast.Column, columns []*scalar.Expression) *scalar.Expression {
	index := s.findSelectItem(name)
	matches := slices.DeleteFunc(slices.Clone(columns), func(column *scalar.Expression) bool {
		return !slices.Contains(s.grouping.keys, column)
	})
	if len(matches) == 0 && index >= 0 {
		return s.selectList[index].Expression
	} else if len(matches) == 0 {
		matches = slices.DeleteFunc(columns, func(column *scalar.Expression) bool {
			return !slices.ContainsFunc(s.selectList, func(item scalar.Field) bool { return item.Expression == column })
		})
	}
	if len(matches) > 1 {
		return s.failAmbiguousColumn(name.Name)
	}
	return cmp.Or(matches...)
}

// findSortItem returns the index of the select item that an item of ORDER BY or GROUP BY
// is the position or the name of, or -1.
func (s *scope) findSortItem(node ast.Expr) int {
	if name, ok := ast.StripParentheses(node).(*ast.Column); ok {
		return s.findSelectItem(name)
	}
	return s.FindPosition(node, len(s.selectList), s.clause)
}

// isComputedFromGroups reports whether item contains an aggregate or a window function of this block.
func (s *scope) isComputedFromGroups(item *scalar.Expression) bool {
	return s.grouping != nil && slices.Contains(item.Sources, s.grouping.results) ||
		s.windows != nil && slices.Contains(item.Sources, s.windows.results)
}

// getItemName returns the label of item, whose value is value. As in MySQL, a column of a merged table has that table's spelling,
// except in the definition of a view.
func (s *scope) getItemName(item ast.SelectItem, value *scalar.Expression) string {
	if s.view != nil {
		return item.Name
	}
	relation := s.derivedRelations[value.Source]
	if _, isColumn := ast.StripParentheses(item.Expr).(*ast.Column); isColumn && !item.HasAlias && relation != nil && (relation.IsMergeable || relation.IsSystemView) {
		if index := findField(relation.Fields, item.Name); index >= 0 {
			return relation.Fields[index].Name
		}
	}
	return item.Name
}
