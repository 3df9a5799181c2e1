package sqlengine

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
)

// runMaintenance accepts the statements that dumps and tools send and that have
// nothing to do here. They keep MySQL's implicit commit.
func (x *execution) runMaintenance(statement any) error {
	var names ast.TableNames
	switch node := statement.(type) {
	case *ast.UnlockTables:
		if !x.hasLockedTables {
			return nil
		}
		x.hasLockedTables = false
	case *ast.LockTables:
		x.hasLockedTables = true
		x.addWarning("LOCK TABLES takes no lock; use a transaction")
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
	if err := x.Commit(x.ctx); err != nil {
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
	if _, isAnalyze := statement.(*ast.Analyze); isAnalyze {
		return x.sendRelation(scalar.NewTable([]string{"Table", "Op", "Msg_type", "Msg_text"}, rows))
	}
	return nil
}
