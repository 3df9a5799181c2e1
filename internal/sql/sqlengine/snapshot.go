package sqlengine

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxSnapshotAttempts limits how often a transaction takes its snapshot while the catalog keeps changing.
// After unpausedSnapshotAttempts, it pauses the schema changes.
const maxSnapshotAttempts, unpausedSnapshotAttempts = 8, 2

var errUnconfirmedSnapshotCatalog = sqlerror.New(sqlerror.Retryable,
	"the tables that existed at the start of this snapshot are unknown, because the controller was unavailable or schemas kept changing; retry")

// takeConsistentSnapshot fixes the rows and the catalog that the new transaction reads. A catalog
// that is current both before and after the snapshot's instant is the catalog of that instant.
func (x *execution) takeConsistentSnapshot() error {
	for attemptCount := 1; ; attemptCount++ {
		x.initialCatalog = x.engine.watcher.Get()
		startTime := time.Now()
		err := x.transaction.TakeSnapshot(x.ctx, x.initialCatalog, x.tables.listGroups(x.initialCatalog)...)
		later, isCurrent := x.engine.tryRefresh(x.ctx)
		isUnchanged := later.GetPermanentVersion() == x.initialCatalog.GetPermanentVersion()
		if x.isSnapshotCatalogConfirmed = isCurrent && isUnchanged; isUnchanged || attemptCount == maxSnapshotAttempts {
			if err != nil {
				return err
			} else if isCurrent {
				x.transaction.SetLaterCatalog(later)
			}
			return x.verifyOwnerLocks(isCurrent)
		} else if isCurrent && attemptCount >= unpausedSnapshotAttempts {
			x.engine.controller.PauseCatalog(x.ctx, later.Catalog, 2*time.Since(startTime))
			x.engine.tryRefresh(x.ctx)
		}
	}
}

// hasConsistentSnapshot reports whether the session's queries read the result of takeConsistentSnapshot.
func (s *Session) hasConsistentSnapshot() bool {
	return s.snapshotReads != nil && s.transaction.GetSnapshotCatalog() != nil
}

// readsSnapshot reports whether a plain query that its transaction validates runs on that transaction's snapshot.
func (s *Session) readsSnapshot() bool {
	return s.hasConsistentSnapshot() || s.current.isReadOnly && s.snapshotReads == nil && s.transaction.CanReadSnapshot()
}

// selectCatalog makes a statement that only reads use the catalog of its transaction's snapshot, if there is one.
func (x *execution) selectCatalog(node any) {
	switch node.(type) {
	case ast.Query, *syntax.Show, *syntax.Explain, *syntax.Set, *syntax.Do:
		x.usesSnapshotCatalog = true
		x.snapshot = x.getCatalog()
	}
}

// getCatalog returns the catalog for the next attempt of the statement.
func (x *execution) getCatalog() *catalog.Snapshot {
	if x.usesSnapshotCatalog {
		if known := x.transaction.GetSnapshotCatalog(); known != nil {
			return known
		}
	}
	return x.engine.watcher.Get()
}

// checkSnapshotCatalog follows the refresh before a statement lists tables. A dump would silently omit one that is missing.
func (x *execution) checkSnapshotCatalog() error {
	if !x.hasConsistentSnapshot() || x.isSnapshotCatalogConfirmed {
		return nil
	}
	if x.isCatalogUnconfirmed || x.engine.watcher.Get().GetPermanentVersion() != x.transaction.GetSnapshotCatalog().GetPermanentVersion() {
		return errUnconfirmedSnapshotCatalog
	}
	x.isSnapshotCatalogConfirmed = true
	return nil
}
