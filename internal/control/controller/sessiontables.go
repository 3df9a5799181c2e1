package controller

import (
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// The definitions of temporary tables do not count towards maxCatalogBytes.
const (
	maxTemporaryBytes        = 4 << 20
	maxSessionTemporaryBytes = 2 * catalog.MaxDefinitionBytes
)

// checkTemporaryBudgets refuses a change that has begun to create or enlarge a temporary table beyond the limits.
func (u *update) checkTemporaryBudgets(record *protocol.JobRecord) error {
	tables, changed := u.catalog.GetTables(), record.PendingAlter.GetTable()
	if index := slices.IndexFunc(tables, func(table *protocol.Table) bool { return table.Id == record.TableId }); index >= 0 && changed == nil {
		changed = tables[index]
	}
	if !catalog.IsTemporaryName(changed.GetName()) || changed.LoadId != 0 {
		return nil
	} else if previous := u.state.catalog.GetTableByID(changed.Id); previous != nil && changed.SizeVT() <= previous.Table.SizeVT() {
		return nil
	}
	lockName, totalBytes, sessionBytes := catalog.FindSessionLockName(changed.Name), changed.SizeVT(), changed.SizeVT()
	for _, table := range u.state.catalog.Catalog.Tables {
		if table.Id != changed.Id && catalog.IsTemporaryName(table.Name) {
			if totalBytes += table.SizeVT(); catalog.FindSessionLockName(table.Name) == lockName {
				sessionBytes += table.SizeVT()
			}
		}
	}
	if sessionBytes > maxSessionTemporaryBytes {
		return newTemporaryBudgetError("session", sessionBytes, maxSessionTemporaryBytes)
	} else if totalBytes > maxTemporaryBytes {
		return newTemporaryBudgetError("cluster", totalBytes, maxTemporaryBytes)
	}
	return nil
}

func newTemporaryBudgetError(scope string, byteCount, limit int) error {
	return sqlerror.New(sqlerror.CapacityExceeded, "the definitions of the %s's temporary tables would have %d bytes, above the limit of %d; not applied", scope, byteCount, limit)
}

// dropAbandonedTables drops the session tables whose sessions have ended without doing so, as when a router dies.
func (s *service) dropAbandonedTables() {
	for wait.Sleep(s.state.ctx, lockExpiryInterval) == nil {
		for _, table := range s.listAbandonedTables() {
			// The next round repeats whatever fails. A table that CREATE TABLE ... SELECT has renamed meanwhile is refused.
			_, _ = s.jobs.submitJob(s.state.ctx, rand.Uint64(), func(u *update, record *protocol.JobRecord) error {
				return u.beginChange(record, &protocol.ChangeSchemaRequest{
					Operation:    &protocol.ChangeSchemaRequest_DropTableId{DropTableId: table.Id},
					ExpectedName: &protocol.RenameTable{TableId: table.Id, Database: table.Database, Name: table.Name},
				})
			})
		}
	}
}

// listAbandonedTables omits the tables that a restore is still loading.
func (s *service) listAbandonedTables() (tables []*protocol.Table) {
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	for _, table := range s.state.catalog.Catalog.Tables {
		if lockName := catalog.FindSessionLockName(table.Name); lockName != "" && table.LoadId == 0 && s.namedLocks.getHolder(lockName).Token == 0 {
			tables = append(tables, table)
		}
	}
	return tables
}
