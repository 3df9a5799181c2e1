package sqlengine

import (
	"cmp"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maintenancePrivileges holds what MySQL requires on each table of a statement that takes no lock.
var maintenancePrivileges = map[syntax.MaintenanceKind]Privilege{
	syntax.Analyze: PrivilegeSelect | PrivilegeInsert, syntax.ToggleKeys: accounts.PrivilegeAlter,
}

// runMaintenance accepts the statements that dumps and tools send and that
// change no row or definition. They keep MySQL's implicit commit.
func (x *execution) runMaintenance(statement *syntax.Maintenance) error {
	commit := func() error {
		x.acknowledgeAbort()
		return x.commitImplicitly()
	}
	switch kind := statement.Kind; {
	case kind == syntax.UnlockTables && x.lockedTables != nil:
		return cmp.Or(x.unlockTables(x.ctx, commit), x.unlockGlobally())
	case kind == syntax.UnlockTables:
		return x.unlockGlobally()
	case statement.HasWriteLock() && !x.isLoadingDump():
		return errExclusiveTableLock
	case kind == syntax.LockTables && x.lockedTables != nil:
		if err := x.unlockTables(x.ctx, commit); err != nil {
			return err
		}
	}
	if err := commit(); err != nil {
		return err
	}
	if err := x.confirmKnownAccess(); err != nil {
		return err
	}
	if err := x.checkMaintenancePrivileges(statement); err != nil {
		return err
	}
	if statement.Kind == syntax.FlushWithReadLock && len(statement.Tables) == 0 && x.options.ProgramName == dumpProgramName && x.listHeldLocks() == nil {
		x.deferredLock = statement
		return nil
	}
	if statement.Kind == syntax.LockTables || statement.Kind == syntax.FlushWithReadLock {
		return x.acquireTableLock(statement)
	}
	var rows [][]any
	for _, name := range statement.Tables {
		schema, err := x.ResolveTable(name, maintenancePrivileges[statement.Kind])
		if err != nil {
			return err
		}
		rows = append(rows, []any{schema.Table.Database + "." + x.tables.restoreNames(schema.Table.Name), "analyze", "status", "OK"})
	}
	if statement.Kind == syntax.Analyze {
		return x.sendRelation(scalar.NewTable([]string{"Table", "Op", "Msg_type", "Msg_text"}, rows))
	}
	return nil
}

func (x *execution) checkMaintenancePrivileges(statement *syntax.Maintenance) error {
	switch statement.Kind {
	case syntax.Flush:
		return x.getGrants().Check("", "", accounts.PrivilegeReload)
	case syntax.FlushWithReadLock:
		if err := x.getGrants().Check("", "", accounts.PrivilegeReload); err != nil {
			return err
		}
		fallthrough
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
