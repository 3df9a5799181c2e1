package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// Invariant: before a table's name is free or passes to another table, every partition refuses the
// old table, and every transaction that is prepared in it is decided. Otherwise a router with an old
// catalog, or a later commit, would write to a table that nobody reads.
//
// So a job that drops, truncates or renames a table fences it first, and changes the catalog afterwards.
// One that began below cluster version 3 has changed the catalog first, and reserves the name until its fence is complete.

// beginChange applies request, or records it as pending if it must follow a fence.
func (u *update) beginChange(record *protocol.JobRecord, request *protocol.ChangeSchemaRequest) error {
	expected, version := request.ExpectedCatalogVersion, u.state.catalog.GetVersion()
	if expected != 0 && (expected < u.state.catalog.GetPermanentVersion() || expected > version) {
		return sqlerror.New(sqlerror.Retryable, "The catalog has version %d, and the change was planned for version %d; try again", version, expected)
	}
	expectedNames := request.GetDropTables().GetTables()
	if request.ExpectedName != nil {
		expectedNames = append(slices.Clip(expectedNames), request.ExpectedName)
	}
	for _, expected := range expectedNames {
		if schema := u.state.catalog.GetTable(expected.Database, expected.Name); schema == nil || schema.Table.Id != expected.TableId {
			return sqlerror.New(sqlerror.UnknownTable, "Table '%s.%s' doesn't exist", expected.Database, expected.Name)
		}
	}
	if u.state.isNamePending(request) {
		return errBusy
	}
	if !needsFence(request) {
		if err := u.applyCheckedChange(record, request); err != nil {
			return err
		}
		return u.checkFences(record, request)
	}
	// A fence cannot be undone, so a change that would be refused must not start one.
	draft, drafted := &update{state: u.state}, &protocol.JobRecord{}
	if err := draft.applyCheckedChange(drafted, request); err != nil {
		return err
	}
	if err := draft.checkFences(drafted, request); err != nil {
		return err
	}
	if _, err := draft.addSingletonWrites(); err != nil {
		return err
	}
	record.Description, record.GroupId, record.PendingChange = drafted.Description, drafted.GroupId, request
	record.DroppedTables, record.RenamedTables, record.PreviousName = drafted.DroppedTables, drafted.RenamedTables, drafted.PreviousName
	return nil
}

// isNamePending reports whether request creates a table or database name that a pending change may free.
// The caller holds mu.
func (s *clusterState) isNamePending(request *protocol.ChangeSchemaRequest) bool {
	created := cmp.Or(request.GetCreateTable().GetTable(), request.GetAlterTable().GetTable())
	if rename := cmp.Or(request.GetRenameTable(), request.GetCheckFreeName()); rename != nil {
		created = &protocol.Table{Database: rename.Database, Name: rename.Name}
	} else if database := request.GetCreateDatabase(); database != nil {
		created = &protocol.Table{Database: database.Name}
	}
	for _, running := range s.jobs.running {
		if created.GetDatabase() != "" && running.record.PendingChange != nil && isReservedBy(running.record, created) {
			return true
		}
	}
	return false
}

func needsFence(request *protocol.ChangeSchemaRequest) bool {
	switch request.Operation.(type) {
	case *protocol.ChangeSchemaRequest_DropDatabase, *protocol.ChangeSchemaRequest_DropTableId, *protocol.ChangeSchemaRequest_DropTables,
		*protocol.ChangeSchemaRequest_TruncateTableId, *protocol.ChangeSchemaRequest_RenameTable:
		return true
	}
	return false
}

// checkFences returns errBusy if the change in u and record uses a table, a name or a database
// that a running job is fencing.
func (u *update) checkFences(record *protocol.JobRecord, request *protocol.ChangeSchemaRequest) error {
	tables := slices.Clone(record.DroppedTables)
	for _, table := range u.catalog.GetTables() {
		if table.Id == record.TableId {
			tables = append(tables, table)
		}
	}
	droppedDatabase := request.GetDropDatabase()
	for _, running := range u.state.jobs.running {
		other := running.record
		if other.Done {
			continue
		}
		isInDroppedDatabase := func(table *protocol.Table) bool { return strings.EqualFold(table.Database, droppedDatabase) }
		if slices.ContainsFunc(tables, func(table *protocol.Table) bool { return isReservedBy(other, table) }) ||
			slices.ContainsFunc(other.RenamedTables, isInDroppedDatabase) ||
			droppedDatabase != "" && strings.EqualFold(droppedDatabase, other.PendingChange.GetDropDatabase()) {
			return errBusy
		}
	}
	return nil
}

// isReservedBy reports whether an unfinished job keeps other changes from table or from its name.
func isReservedBy(record *protocol.JobRecord, table *protocol.Table) bool {
	hasName := func(database, name string) bool {
		return strings.EqualFold(table.Database, database) && strings.EqualFold(table.Name, name)
	}
	for _, fenced := range slices.Concat(record.DroppedTables, record.RenamedTables) {
		if !fenced.HoldsIndexEntries && (fenced.Id == table.Id || hasName(fenced.Database, fenced.Name)) {
			return true
		}
	}
	return hasName(record.PreviousName.GetDatabase(), record.PreviousName.GetName()) ||
		strings.EqualFold(table.Database, record.PendingChange.GetDropDatabase())
}

// applyPendingChange changes the catalog after fenceTables. It waits for whatever the change
// lacks, such as stores for the indexes of a truncated table, because the old table is unusable.
func (j *schemaJob) applyPendingChange() error {
	return j.runStep(func() bool { return true }, func(ctx context.Context) error {
		return j.state.commitUpdate(ctx, func(u *update) error {
			record := proto.CloneOf(j.job.record)
			u.isIrrevocable = true
			if err := u.applyChange(record, record.PendingChange); err != nil {
				return err
			}
			record.PendingChange, record.DroppedTables, record.RenamedTables, record.PreviousName = nil, nil, nil, nil
			u.putJob(record)
			return nil
		})
	})
}

// fenceTables fences the tables that the job renames or drops. No timeout ends it.
func (j *schemaJob) fenceTables() error {
	record := j.state.getJobRecord(j.job)
	for _, table := range record.RenamedTables {
		if err := j.runFenceStep(table, j.state.backfills.FenceTable); err != nil {
			return err
		}
	}
	for _, table := range slices.Concat(record.DroppedTables, j.listTablesOfOtherDrops(record)) {
		if err := j.runFenceStep(table, j.state.backfills.DropTable); err != nil {
			return err
		}
	}
	// DropTable skips a lost partition. Once its group is deleted, routers would abort the transactions that it decided.
	j.state.mu.Lock()
	deletesLostPartition := slices.ContainsFunc(record.DroppedGroupIds, func(id uint32) bool { return j.state.findLostPartitionOfGroup(id) != nil })
	j.state.mu.Unlock()
	if deletesLostPartition {
		return j.runStep(func() bool { return true }, j.state.resolveAllInDoubt)
	}
	return nil
}

// listTablesOfOtherDrops returns the tables that other jobs are dropping from the groups which record drops.
//
// Invariant: a group is deleted only after DropTable has succeeded for every table that it ever had.
func (j *schemaJob) listTablesOfOtherDrops(record *protocol.JobRecord) (tables []*protocol.Table) {
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	for _, other := range j.state.listRunningJobs() {
		for _, table := range other.record.DroppedTables {
			if other != j.job && slices.Contains(record.DroppedGroupIds, table.GroupId) {
				tables = append(tables, table)
			}
		}
	}
	return tables
}

// runFenceStep repeats step until it succeeds, or another job has fenced table and deleted its group.
func (j *schemaJob) runFenceStep(table *protocol.Table, step func(context.Context, *protocol.Table) error) error {
	var err error
	if !j.state.isGroupInCatalog(table.GroupId) { // The job that was creating its partitions, if any, has given up.
		err = j.createReplicas(table.GroupId, func() bool { return j.state.groups[table.GroupId] != nil })
	}
	if err == nil {
		err = j.runStep(func() bool { return j.state.groups[table.GroupId] != nil },
			func(ctx context.Context) error { return step(ctx, table) })
	}
	if errors.Is(err, errObsolete) {
		return nil
	}
	return err
}

func (s *clusterState) isGroupInCatalog(groupID uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.catalog.GetGroupByID(groupID) != nil
}

// FindLostPartition implements kvclient.LostPartitionFinder.
func (s *clusterState) FindLostPartition(key []byte) *protocol.Descriptor {
	s.mu.Lock()
	defer s.mu.Unlock()
	owner := s.directory.findOwner(key)
	if owner == nil || !s.stores.isPartitionLost(owner.route.Partition) {
		return nil
	}
	return owner.route.Partition
}

// findLostPartitionOfGroup returns a partition of a group whose forgotten stores leave it no quorum, or nil.
// The caller holds mu.
func (s *clusterState) findLostPartitionOfGroup(groupID uint32) *protocol.Descriptor {
	for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
		if s.stores.isPartitionLost(entry.route.Partition) {
			return entry.route.Partition
		}
	}
	return nil
}
