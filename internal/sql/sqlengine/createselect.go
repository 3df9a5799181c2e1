package sqlengine

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// createTableFromQuery runs CREATE TABLE ... SELECT. The table gets its name only when it has all its rows.
func (x *execution) createTableFromQuery(node *syntax.CreateTable) error {
	if err := x.checkTableAccess(node.Table, PrivilegeInsert); err != nil {
		return err
	}
	stored, err := x.createSessionTable(node, catalog.StagingPrefix)
	if partial, isPartial := errors.AsType[query.PartialWriteError](err); isPartial {
		return sqlerror.New(sqlerror.From(partial).Code, "%s; the table is not created", sqlerror.From(partial).Message)
	} else if err != nil {
		return err
	}
	x.tables.unnamed = append(x.tables.unnamed, stored) // No table has that name after the rename.
	err = x.sendRename(stored, node.Table)
	if node.IfNotExists && sqlerror.HasCode(err, sqlerror.TableExists) {
		x.result = Result{}
		return x.tolerateError(err, true)
	}
	return err
}

// addQueryColumns returns node with the columns of its query, and the insert that fills them but has no table.
// Without a query it returns node and nil.
func (x *execution) addQueryColumns(node *syntax.CreateTable) (definition *syntax.CreateTable, insert *ast.Insert, err error) {
	if node.Insert == nil {
		return node, nil, nil
	}
	relation, err := x.newStatement().CompileSelect(node.Insert.Query)
	if err != nil {
		return nil, nil, err
	}
	insert = new(*node.Insert)
	for _, field := range relation.Fields {
		insert.Columns = append(insert.Columns, field.Name)
	}
	definition, err = ddl.AddQueryColumns(node, relation.Fields, x.settings.location)
	return definition, insert, err
}
