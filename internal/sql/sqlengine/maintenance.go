package sqlengine

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// runMaintenance accepts the statements that dumps and tools send and that
// change nothing on the stores. They keep MySQL's implicit commit.
func (x *execution) runMaintenance(statement any) error {
	var names ast.TableNames
	switch node := statement.(type) {
	case *ast.UnlockTables:
		if x.tableLock == nil {
			return nil
		}
		x.tableLock = nil
	case *ast.LockTables:
		x.tableLock = nil
		for _, lock := range node.Tables {
			if reference, ok := lock.Table.(*ast.AliasedTableExpr); ok {
				name, _ := reference.Expr.(ast.TableName)
				names = append(names, name)
			}
		}
	case *ast.Flush:
		if node.Option != nil && node.Option.ReadLock {
			return syntax.NewUnsupportedError("FLUSH TABLES WITH READ LOCK")
		}
	case *syntax.ToggleKeys:
		names = append(names, node.Table)
	case *ast.Analyze:
		names = node.Tables
	}
	if err := x.commitImplicitly(); err != nil {
		return err
	}
	x.refreshCatalog()
	var rows [][]any
	for _, name := range names {
		schema, err := x.ResolveTable(name, 0)
		if err != nil {
			return err
		}
		rows = append(rows, []any{schema.Table.Database + "." + schema.Table.Name, "analyze", "status", "OK"})
	}
	switch statement.(type) {
	case *ast.LockTables:
		x.tableLock = &tableLock{reads: x.engine.kv.NewReadSet()}
	case *ast.Analyze:
		return x.sendRelation(scalar.NewTable([]string{"Table", "Op", "Msg_type", "Msg_text"}, rows))
	}
	return nil
}
