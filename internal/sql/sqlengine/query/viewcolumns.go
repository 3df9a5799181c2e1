package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Invariant: the names, stars and natural joins of a view see the columns that its tables had when it
// was created. So a schema change can make a view invalid, but cannot make it read another column.

// bindViewColumns returns clause, which is the table or view with name, as the view that is being compiled sees it.
func (s *scope) bindViewColumns(name ast.TableName, clause fromClause) fromClause {
	if s.view == nil || s.Err() != nil {
		return clause
	}
	key := ddl.FormatViewInputName(name)
	index := slices.IndexFunc(s.view.Inputs, func(input *protocol.View_Input) bool { return input.Name == key })
	if index < 0 {
		if s.view == s.newView {
			s.view.Inputs = append(s.view.Inputs, &protocol.View_Input{Name: key, ColumnNames: scalar.ListFieldNames(clause.fields)})
		}
		return clause
	}
	only, names := clause.tables[0], s.view.Inputs[index].ColumnNames
	if slices.EqualFunc(clause.fields, names, func(field scalar.Field, name string) bool { return field.Name == name }) {
		return clause
	}
	fieldsByName := map[string]scalar.Field{}
	for _, field := range clause.fields {
		fieldsByName[strings.ToLower(field.Name)] = field
	}
	for _, columnName := range names {
		field, exists := fieldsByName[strings.ToLower(columnName)]
		if !exists {
			field = scalar.Field{Name: columnName, Expression: scalar.NewColumn(only.source, 0, only.fields[0].Type)}
			s.droppedViewColumns = append(s.droppedViewColumns, field.Expression)
		}
		only.viewFields = append(only.viewFields, field)
	}
	return newSingleTableClause(only)
}

// refuseDroppedColumn fails if column stands for one that a table of a view no longer has.
func (s *Statement) refuseDroppedColumn(column *scalar.Expression) {
	if slices.Contains(s.droppedViewColumns, column) {
		s.Fail(NewInvalidViewError(s.view.Name))
	}
}

// BindView is DescribeView for a new definition, whose Inputs it sets.
func (s *Statement) BindView(definition *protocol.View) ([]scalar.Field, error) {
	s.newView, definition.Inputs = definition, nil
	fields, _, err := s.DescribeView(definition)
	return fields, err
}
