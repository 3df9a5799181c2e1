package sqlengine

import (
	"reflect"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var errQueryColumnsChanged = sqlerror.New(sqlerror.TableDefinitionChanged, "the columns of the query kept changing; the table is not created, retry")

// createTableFromQuery runs CREATE TABLE ... SELECT. The table gets its name only when it has all its rows.
func (x *execution) createTableFromQuery(node *syntax.CreateTable) error {
	if err := x.checkTableAccess(node.Table, PrivilegeInsert); err != nil {
		return err
	}
	stored, err := x.createSessionTable(node, catalog.StagingPrefix)
	if err != nil {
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
	statement := x.newStatement()
	statement.Session = widestDecimalSession{statement.Session}
	relation, err := statement.CompileSelect(node.Insert.Query)
	if err != nil {
		return nil, nil, err
	}
	insert = new(*node.Insert)
	for _, field := range relation.Fields {
		insert.Columns = append(insert.Columns, field.Name)
	}
	definition, err = ddl.AddQueryColumns(node, relation, x.settings.location)
	return definition, insert, err
}

// fillSessionTable inserts the result of node's query into stored, unless its columns are no longer those of definition.
func (x *execution) fillSessionTable(node, definition *syntax.CreateTable, stored ast.TableName) error {
	if !node.IsTemporary { // The statement commits by itself, and before the rename.
		defer func(isAutocommit bool) { x.settings.isAutocommit = isAutocommit }(x.settings.isAutocommit)
		x.settings.isAutocommit = true
	}
	return x.retryWithNewerCatalog(func() error {
		current, insert, err := x.addQueryColumns(node)
		if err != nil {
			return err
		} else if !reflect.DeepEqual(current.Columns, definition.Columns) {
			return errQueryColumnsChanged
		}
		insert.Table = stored
		return x.runWrite(insert)
	})
}

// widestDecimalSession gives a DECIMAL user variable the type that it has in MySQL, whatever the scale of its value.
type widestDecimalSession struct{ scalar.Session }

func (s widestDecimalSession) GetUserVariable(name string) scalar.Variable {
	variable := s.Session.GetUserVariable(name)
	if variable.Value.Kind() == rowcodec.KindDecimal {
		// A value with more integer digits than that type keeps its own.
		if widened, err := (scalar.Type{Kind: rowcodec.KindDecimal, Scale: rowcodec.MaxDecimalScale}).Cast(variable.Value); err == nil {
			variable.Value = widened
		}
	}
	return variable
}
