package controller

import (
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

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
