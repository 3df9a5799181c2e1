package sqlengine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// mydumper ignores the errors of its first connection, and the records of a table lock are dropped with their tables.
// So that connection tells its workers through two named locks at the controller whether they can take their snapshots.
//
// Invariant: while a process has its guard lock, its snapshots succeed only if it also has the lock that names their catalog.

var errDumpGuard = sqlerror.New(sqlerror.Retryable,
	"a table lock is broken by a schema change, or the first connection of its dump has failed; start the dump again")

// formatGuardLockName returns a name in upper case, which GET_LOCK cannot take.
func (s *Session) formatGuardLockName() string {
	return fmt.Sprintf("DUMP %.16X", sha256.Sum256([]byte(s.getLockOwner())))
}

// formatCatalogLockName depends on the views of known and on the identities of its tables.
func (s *Session) formatCatalogLockName(known *catalog.Snapshot) string {
	digest := sha256.New()
	for _, table := range known.Permanent.GetTables() {
		_, _ = fmt.Fprintln(digest, table.Id, table.FormatName()) // A Hash returns no error.
	}
	for _, database := range known.Catalog.Databases {
		for _, view := range database.Views {
			_, _ = fmt.Fprintln(digest, database.Name, view.Name, view.Sql)
		}
	}
	return fmt.Sprintf("%s %.12X", s.formatGuardLockName(), digest.Sum(nil))
}

// registerDumpLock follows each successful statement of mydumper, and holds the named locks as long as a table lock.
func (x *execution) registerDumpLock() error {
	switch isLocked := x.listHeldLocks() != nil; {
	case isLocked && x.dump.catalogLockName == "" && !x.isLoadingDump():
		x.dump.catalogLockName = x.formatCatalogLockName(x.snapshot)
		for _, name := range []string{x.dump.catalogLockName, x.formatGuardLockName()} {
			// Another process with the same user and _pid has the lock only while its workers start.
			if isAcquired, err := x.namedLocks.Acquire(x.ctx, name, controllerTimeout); err != nil {
				return err
			} else if !isAcquired {
				return sqlerror.New(sqlerror.LockWaitTimeout, "Lock wait timeout exceeded; another dump has the same user and process id")
			}
		}
	case !isLocked && x.dump.catalogLockName != "":
		x.namedLocks.Release(x.ctx, x.formatGuardLockName())
		x.namedLocks.Release(x.ctx, x.dump.catalogLockName)
		x.dump.catalogLockName = ""
	}
	return nil
}

func (s *Session) formatPositionLockName() string { return s.formatGuardLockName() + " POSITION" }

// registerDumpPosition follows a statement with its result. Once the first connection has its binlog position, or has learned that it may
// not read one, it takes a third lock, which its workers require. A router that is cut off cannot report a failure, but it cannot take that either.
func (x *execution) registerDumpPosition(statement *syntax.Statement, result error) error {
	show, isShow := statement.Node.(*syntax.Show)
	if !x.dump.isFirstConnection || !isShow || show.Kind != "binary log status" ||
		result != nil && slices.Contains(dumpFailureCodes, sqlerror.From(convertError(result)).Code) {
		return nil
	}
	_, err := x.namedLocks.Acquire(x.ctx, x.formatPositionLockName(), 0) // Another dump with the same user and _pid may have it.
	return err
}

// failDumpWorkers keeps only the guard lock until the session ends. It also breaks the table locks, which needs no controller.
func (s *Session) failDumpWorkers() {
	for _, lock := range s.listHeldLocks() {
		_ = lock.markBroken() // The session already has dumpState.err.
	}
	s.namedLocks.Release(context.Background(), s.dump.catalogLockName)
	if _, err := s.namedLocks.Acquire(context.Background(), s.formatGuardLockName(), 0); err != nil {
		s.engine.logger.Warn("cannot tell the other connections of a dump that it has failed", "connection_id", s.options.ConnectionID, "error", err)
	}
}

// checkDumpGuard follows the start of a consistent snapshot. It reads the locks in the order of their acquisition.
func (x *execution) checkDumpGuard() error {
	if x.dump.tool != toolMydumper {
		return nil
	}
	if !x.dump.isFirstConnection && x.initialCatalog.Catalog.FeedEpoch != 0 && x.engine.kv.GetClusterVersion() >= clusterversion.V5 {
		if holderID, err := x.namedLocks.FindHolder(x.ctx, x.formatPositionLockName()); err != nil || holderID == 0 {
			return cmp.Or[error](err, errDumpGuard)
		}
	}
	if holderID, err := x.namedLocks.FindHolder(x.ctx, x.formatCatalogLockName(x.initialCatalog)); err != nil || holderID != 0 {
		return err
	}
	if holderID, err := x.namedLocks.FindHolder(x.ctx, x.formatGuardLockName()); err != nil || holderID == 0 {
		return err
	}
	return errDumpGuard
}
