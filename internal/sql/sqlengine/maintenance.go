package sqlengine

import (
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maintenancePrivileges holds what MySQL requires on each table of a statement.
var maintenancePrivileges = map[syntax.MaintenanceKind]Privilege{
	syntax.LockTables: PrivilegeSelect, syntax.Analyze: PrivilegeSelect | PrivilegeInsert, syntax.ToggleKeys: accounts.PrivilegeAlter,
}

// runMaintenance accepts the statements that dumps and tools send and that
// change nothing on the stores. They keep MySQL's implicit commit.
func (x *execution) runMaintenance(statement *syntax.Maintenance) error {
	switch kind := statement.Kind; {
	case kind == syntax.UnlockTables && x.tableLock == nil:
		return nil
	case statement.HasWriteLock && !x.isLoadingDump():
		return errExclusiveTableLock
	case kind == syntax.UnlockTables || kind == syntax.LockTables:
		x.tableLock, x.initialCatalog = nil, nil
	}
	x.acknowledgeAbort()
	if err := x.commitImplicitly(); err != nil {
		return err
	}
	if err := x.confirmKnownAccess(); err != nil {
		return err
	}
	if err := x.checkMaintenancePrivileges(statement); err != nil {
		return err
	}
	var rows [][]any
	for _, name := range statement.Tables {
		schema, err := x.ResolveTable(name, maintenancePrivileges[statement.Kind])
		if err != nil {
			return err
		}
		rows = append(rows, []any{schema.Table.Database + "." + schema.Table.Name, "analyze", "status", "OK"})
	}
	switch statement.Kind {
	case syntax.LockTables:
		x.tableLock, x.shownSchemas, x.initialCatalog = &tableLock{reads: x.engine.kv.NewReadSet()}, nil, x.snapshot
	case syntax.Analyze:
		return x.sendRelation(scalar.NewTable([]string{"Table", "Op", "Msg_type", "Msg_text"}, rows))
	}
	return nil
}

func (x *execution) checkMaintenancePrivileges(statement *syntax.Maintenance) error {
	switch statement.Kind {
	case syntax.Flush:
		return x.getGrants().Check("", "", accounts.PrivilegeReload)
	case syntax.LockTables:
		for _, name := range statement.Tables {
			if err := x.checkTableAccess(name, accounts.PrivilegeSelect); err != nil {
				return err
			}
			database, _ := x.qualifyName(name)
			if err := x.getGrants().Check(database, "", accounts.PrivilegeLockTables); err != nil {
				return err
			}
		}
	}
	return nil
}
