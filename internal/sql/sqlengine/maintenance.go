package sqlengine

import (
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// runMaintenance accepts the statements that dumps and tools send and that
// change nothing on the stores. They keep MySQL's implicit commit.
func (x *execution) runMaintenance(statement *syntax.Maintenance) error {
	switch kind := statement.Kind; {
	case kind == syntax.UnlockTables && x.tableLock == nil:
		return nil
	case statement.HasWriteLock && !x.isLoadingDump():
		return errExclusiveTableLock
	case kind == syntax.UnlockTables || kind == syntax.LockTables:
		x.tableLock = nil
	}
	x.acknowledgeAbort()
	if err := x.commitImplicitly(); err != nil {
		return err
	}
	x.refreshCatalog()
	var rows [][]any
	for _, name := range statement.Tables {
		schema, err := x.ResolveTable(name, 0)
		if err != nil {
			return err
		}
		rows = append(rows, []any{schema.Table.Database + "." + schema.Table.Name, "analyze", "status", "OK"})
	}
	switch statement.Kind {
	case syntax.LockTables:
		x.tableLock = &tableLock{reads: x.engine.kv.NewReadSet()}
	case syntax.Analyze:
		return x.sendRelation(scalar.NewTable([]string{"Table", "Op", "Msg_type", "Msg_text"}, rows))
	}
	return nil
}
