package sqlengine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/tablelock"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	writePrivileges = accounts.PrivilegeInsert | accounts.PrivilegeUpdate | accounts.PrivilegeDelete |
		accounts.PrivilegeAlter | accounts.PrivilegeIndex | accounts.PrivilegeDrop
	readPrivileges = accounts.PrivilegeSelect | accounts.PrivilegeUpdate | accounts.PrivilegeDelete
	// maxTableLockWaitSeconds is the default and the maximum of @@lock_wait_timeout.
	maxTableLockWaitSeconds = 365 * 24 * 60 * 60
)

var (
	errGlobalReadLock = sqlerror.New(sqlerror.ConflictingReadLock, "Can't execute the query because you have a conflicting read lock")
	errLockedTables   = sqlerror.New(sqlerror.ActiveTableLocks, "Can't execute the given command because you have active locked tables")
)

// heldLock is a session's LOCK TABLES or, with isGlobal, its FLUSH TABLES WITH READ LOCK.
type heldLock struct {
	*tablelock.Lock
	engine   *Engine
	isGlobal bool
	// targets and readNames are indexed by formatLockName.
	targets   map[string]tablelock.Target
	readNames map[string]bool
	isBroken  bool
}

func formatLockName(database, table string) string { return strings.ToLower(database + "\x00" + table) }

// listHeldLocks returns the global lock first.
func (s *Session) listHeldLocks() []*heldLock {
	if s.globalLock == nil && s.lockedTables == nil {
		return nil
	}
	return slices.DeleteFunc([]*heldLock{s.globalLock, s.lockedTables}, func(lock *heldLock) bool { return lock == nil })
}

// acquireTableLock follows the implicit commit and the privilege checks of statement.
func (x *execution) acquireTableLock(statement *syntax.Maintenance) error {
	isGlobal := len(statement.Tables) == 0
	switch {
	case x.lockedTables != nil:
		return errLockedTables
	case x.globalLock != nil && statement.HasWriteLock():
		return errGlobalReadLock
	case x.globalLock != nil && isGlobal:
		return nil
	case isGlobal:
		if err := x.confirmAccess(); err != nil { // The list of tables must be current.
			return err
		}
	case !statement.HasWriteLock():
		x.refreshCatalog() // The snapshots of other connections compare their table versions with the lock's.
	}
	seconds := min(cmp.Or(x.systemVariables["lock_wait_timeout"].Uint(), maxTableLockWaitSeconds), maxTableLockWaitSeconds)
	return x.retryWithNewerCatalog(func() (err error) {
		lock := &heldLock{engine: x.engine, isGlobal: isGlobal, targets: map[string]tablelock.Target{}, readNames: map[string]bool{}}
		for index, name := range statement.Tables {
			schemas, err := x.resolveLockedTables(name)
			if err != nil {
				return err
			}
			for _, schema := range schemas { // A view cannot be written.
				lock.addTarget(schema.Table, slices.Contains(statement.WriteLockIndexes, index) && x.findView(name) == nil)
			}
		}
		if isGlobal {
			for _, table := range x.snapshot.Permanent.GetTables() {
				lock.addTarget(table, false)
			}
		}
		lock.Lock, err = tablelock.Acquire(x.ctx, x.engine.kv.Client, slices.Collect(maps.Values(lock.targets)), tablelock.Options{
			IsGlobal: isGlobal, Owner: x.getPublishedLockOwner(), WaitTimeout: time.Duration(seconds) * time.Second,
		})
		if err == nil && isGlobal {
			x.globalLock = lock
		} else if err == nil {
			x.lockedTables = lock
		}
		return err
	})
}

func (l *heldLock) addTarget(table *protocol.Table, isExclusive bool) {
	name := formatLockName(table.Database, table.Name)
	l.targets[name] = tablelock.Target{Table: table, IsExclusive: isExclusive || l.targets[name].IsExclusive}
}

// unlockTables ends LOCK TABLES, if it is in effect. It calls commit unless the lock is broken.
func (s *Session) unlockTables(ctx context.Context, commit func() error) error {
	if lock := s.lockedTables; lock != nil {
		defer func() {
			lock.Release()
			s.lockedTables = nil
		}()
		if err := lock.verifyAllTables(ctx); err != nil {
			err = convertImplicitCommitError(err, s.hasWrites())
			s.Rollback()
			return err
		}
	}
	return commit()
}

// unlockGlobally ends FLUSH TABLES WITH READ LOCK, if it is in effect.
func (x *execution) unlockGlobally() error {
	lock := x.globalLock
	if lock == nil {
		return nil
	}
	defer lock.Release()
	x.globalLock = nil
	if err := x.confirmAccess(); err != nil { // Only the controller knows of a new table.
		return err
	}
	return lock.verifyAllTables(x.ctx)
}

// abandonTableLocks releases the locks of a session that ends.
func (s *Session) abandonTableLocks() {
	for _, lock := range s.listHeldLocks() {
		lock.Release()
	}
	s.globalLock, s.lockedTables, s.deferredLock = nil, nil, nil
}

// checkLockedAccess admits a statement's use of a table name, and notes it for verifyLocksAfterQuery.
func (x *execution) checkLockedAccess(table ast.TableName, privilege Privilege) error {
	if (x.globalLock == nil || privilege&writePrivileges == 0) && x.isSessionTable(table) {
		return nil
	}
	for _, lock := range x.listHeldLocks() {
		name, isWrite := formatLockName(x.qualifyName(table)), privilege&writePrivileges != 0
		target, isLocked := lock.targets[name]
		switch {
		case lock.isGlobal && isWrite:
			return errGlobalReadLock
		case !isLocked && lock.isGlobal && x.snapshot.GetTable(x.qualifyName(table)) != nil:
			return lock.markBroken()
		case !isLocked && (lock.isGlobal || privilege == 0):
			continue
		case !isLocked:
			return sqlerror.New(sqlerror.TableNotLocked, "Table '%.100s' was not locked with LOCK TABLES", table.Name)
		case isWrite && !target.IsExclusive:
			return sqlerror.New(sqlerror.TableNotLockedForWrite, "Table '%s' was locked with a READ lock and can't be updated", table.Name)
		}
		if _, err := lock.resolveTables([]string{name}); err != nil {
			return err
		}
		if privilege&readPrivileges != 0 {
			lock.readNames[name] = true
		}
		if !slices.Contains(x.lockedNames, name) {
			x.lockedNames = append(x.lockedNames, name)
		}
	}
	return nil
}

// checkLockedDefinitions precedes a query of information_schema, from which a dump tool takes its tables and columns.
func (x *execution) checkLockedDefinitions() error {
	for _, lock := range x.listHeldLocks() {
		if _, err := lock.resolveTables(slices.Collect(maps.Keys(lock.targets))); err != nil {
			return err
		}
	}
	return nil
}

// verifyLocksAfterQuery returns a consumer whose result ends with an error unless the locks have protected its tables.
func (x *execution) verifyLocksAfterQuery(consume queryConsumer, isLocking bool) queryConsumer {
	locks := x.listHeldLocks()
	if locks == nil || x.hasConsistentSnapshot() && !isLocking { // The snapshot has verified them.
		return consume
	}
	return func(statement *query.Statement, result *scalar.Relation) error {
		verified := *result
		verified.Run = func(emit func([]rowcodec.Value) error) error {
			err := result.Run(emit)
			for _, lock := range locks {
				if err == nil || kvclient.MayDependOnRows(err) {
					err = cmp.Or(lock.verifyTables(x.ctx, x.lockedNames), err)
				}
			}
			return err
		}
		return consume(statement, &verified)
	}
}

// runChangeUnderLocks is runSchemaChange. The session's own change of a table does not break its WRITE lock.
func (x *execution) runChangeUnderLocks(node any, change func() error) error {
	lock := x.lockedTables
	if x.globalLock != nil {
		return errGlobalReadLock
	} else if lock == nil {
		return x.runSchemaChange(change)
	}
	switch node := node.(type) {
	case *syntax.RenameTable, *syntax.DropDatabase:
		return errLockedTables
	case *syntax.AlterTable:
		if ddl.ListClauses[*syntax.RenameTable](node.Clauses) != nil {
			return errLockedTables
		}
	}
	if err := lock.verifyAllTables(x.ctx); err != nil {
		return err
	}
	err := x.runSchemaChange(change)
	for _, name := range x.lockedNames {
		if target := lock.targets[name]; target.IsExclusive {
			delete(lock.targets, name)
			if schema := x.engine.watcher.Get().GetTable(target.Table.Database, target.Table.Name); schema != nil {
				lock.addTarget(schema.Table, true)
			} else {
				delete(lock.readNames, name)
			}
		}
	}
	return err
}

// VerifyReads implements txn.TableLockHolder.
func (l *heldLock) VerifyReads(ctx context.Context) error {
	return l.verifyTables(ctx, slices.Collect(maps.Keys(l.readNames)))
}

func (l *heldLock) verifyAllTables(ctx context.Context) error {
	return l.verifyTables(ctx, slices.Collect(maps.Keys(l.targets)))
}

// verifyTables succeeds if no other session has changed the rows or the definitions of the named targets.
func (l *heldLock) verifyTables(ctx context.Context, names []string) error {
	for !l.isBroken {
		version := l.engine.watcher.Get().GetVersion()
		tables, err := l.resolveTables(names)
		if err == nil {
			err = l.Verify(ctx, tables)
		}
		if errors.Is(err, kvclient.ErrTableLockBroken) {
			return l.markBroken()
		} else if !errors.Is(err, kvclient.ErrStaleSchema) {
			return err
		} else if snapshot, _ := l.engine.tryRefresh(ctx); snapshot.GetVersion() == version {
			return l.markBroken() // The table is fenced for a drop, a truncation or a rename.
		}
	}
	return kvclient.ErrTableLockBroken
}

// resolveTables returns the latest known versions of the named targets, if their definitions are unchanged.
// It ignores changed rows, because mydumper crashes if SHOW INDEX or EXPLAIN fails.
func (l *heldLock) resolveTables(names []string) (tables []*protocol.Table, err error) {
	snapshot := l.engine.watcher.Get()
	if l.isGlobal && len(snapshot.Permanent.GetTables()) != len(l.targets) {
		return nil, l.markBroken()
	}
	for _, name := range names {
		locked := l.targets[name].Table
		current := snapshot.GetTableByID(locked.GetId())
		if current == nil || current.Table.Version != locked.Version && !getSQLDefinition(current.Table).EqualVT(getSQLDefinition(locked)) {
			return nil, l.markBroken()
		}
		tables = append(tables, current.Table)
	}
	return tables, nil
}

// getSQLDefinition returns a copy of table without the fields that change when no statement has altered it.
func getSQLDefinition(table *protocol.Table) *protocol.Table {
	table = catalog.RevertTransition(table)
	table.Version, table.AutoIncrementFloor, table.HasOrderedValues = 0, 0, false
	return table
}

// markBroken frees the partitions that still have the lock. The session gets the error until it unlocks.
func (l *heldLock) markBroken() error {
	if !l.isBroken {
		l.isBroken = true
		l.Break()
	}
	return kvclient.ErrTableLockBroken
}
