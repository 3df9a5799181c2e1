package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
)

const (
	// A store flushes once for all the replicas that it is creating, so it gets
	// many at a time.
	creationsPerStore = 32
	// maxCreationCount keeps the calls from starving the controller's own Raft group.
	maxCreationCount     = 1500
	createTimeout        = 10 * time.Second
	progressSaveInterval = 5 * time.Second
)

var errObsolete = sqlerror.New(sqlerror.UnknownTable, "The table was dropped while it was being changed")

// schemaJob brings the stores in line with one job's catalog change.
type schemaJob struct {
	state *clusterState
	job   *job
}

func (j *schemaJob) run() error {
	err := j.runSteps()
	record := j.state.getJobRecord(j.job)
	if errors.Is(err, errObsolete) && record.PendingChange == nil && record.PendingAlter == nil && record.BackfillIndexId == 0 {
		return nil // The change was applied, and a later one has dropped its table.
	}
	return err
}

func (j *schemaJob) runSteps() error {
	if j.state.getJobRecord(j.job).PendingChange != nil {
		if err := j.fenceTables(); err != nil {
			return err
		}
		if err := j.applyPendingChange(); err != nil {
			return err
		}
	}
	// The old table of a TRUNCATE comes first, and does not wait for the new one's partitions.
	if err := j.fenceTables(); err != nil {
		return err
	}
	record := j.state.getJobRecord(j.job)
	if record.TableId == 0 {
		return j.fenceLoads(record.PublishedTableIds)
	}
	for _, groupID := range append([]uint32{record.GroupId}, j.listIndexGroupIDs(record.TableId)...) {
		if err := j.createReplicas(groupID, func() bool { return j.state.catalog.GetGroupByID(groupID) != nil }); err != nil {
			return err
		}
	}
	if err := j.fenceParents(); err != nil {
		return err
	}
	if record.PendingAlter != nil {
		if err := j.runAlter(); err != nil {
			return err
		}
	}
	if record.BackfillIndexId != 0 {
		if err := j.buildIndex(); err != nil {
			return err
		}
	}
	if j.state.getJobRecord(j.job).RetiredIndexId != 0 {
		if err := j.retireGlobalIndex(); err != nil {
			return err
		}
	}
	if err := j.sendDefinitions(record.TableId, j.fencePreviousVersions); err != nil {
		return err
	}
	return j.checkTruncatedTable(record)
}

// checkTruncatedTable fails a truncation that has skipped a lost partition, which the new table has too.
func (j *schemaJob) checkTruncatedTable(record *protocol.JobRecord) error {
	// Only a truncation both adds a table and purges one.
	if !slices.ContainsFunc(record.Purges, func(purge *protocol.PurgeRecord) bool { return purge.IndexId == 0 }) {
		return nil
	}
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	if partition := j.state.findLostPartitionOfGroup(record.GroupId); partition != nil {
		return sqlerror.New(sqlerror.Unknown,
			"The rows were deleted, but the table stays unavailable because partition %d of its table group is lost; "+
				"drop the table, and create it in a new table group", partition.PartitionId)
	}
	return nil
}

func newCreateReplicaRequest(partition *protocol.Descriptor, leaderStoreID uint64) *protocol.AdminRequest {
	return &protocol.AdminRequest{
		PartitionId: partition.PartitionId, ExpectedGeneration: partition.Generation,
		Operation: &protocol.AdminRequest_CreateReplica{CreateReplica: &protocol.CreateReplica{Partition: partition, LeaderStoreId: leaderStoreID}},
	}
}

// createReplicas creates the initial replicas of a group, unless that is done. See runStep for isNeeded.
func (j *schemaJob) createReplicas(groupID uint32, isNeeded func() bool) error {
	var routes []*protocol.Route
	j.state.mu.Lock()
	concurrency := min(creationsPerStore*(1+len(j.state.stores.byID)), maxCreationCount)
	isCreating := j.state.groups[groupID].GetCreating()
	if isCreating {
		for _, entry := range j.state.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
			// A later generation proves that the partition exists, and is not empty.
			if entry.route.Partition.Generation == 1 {
				routes = append(routes, entry.route)
			}
		}
	}
	j.state.mu.Unlock()
	if !isCreating {
		return nil
	}
	err := j.runStep(isNeeded, func(ctx context.Context) error {
		bootIDs, err := j.state.listEarlierBootIDs(ctx, groupID, routes)
		if err != nil {
			return err
		}
		var creations errgroup.Group
		creations.SetLimit(concurrency)
		for _, route := range groupByStores(routes) {
			creations.Go(func() error { return j.createMajority(ctx, route, bootIDs) })
		}
		return creations.Wait()
	})
	if err != nil {
		return err
	}
	return j.state.commitUpdate(j.state.ctx, func(u *update) error {
		if group := proto.CloneOf(j.state.groups[groupID]); group != nil {
			group.Creating = false
			u.putGroup(group)
		}
		return nil
	})
}

// groupByStores reorders routes into runs that have the same stores. In key order, the calls
// in progress would be spread over all stores, and each would flush for every few replicas.
func groupByStores(routes []*protocol.Route) []*protocol.Route {
	var runs [][]*protocol.Route
	lastRunIndexes := map[string]int{}
	for _, route := range routes {
		storeIDs := slices.Sorted(slices.Values(route.Partition.ListVoterStoreIDs()))
		key := protocol.FormatIDs(storeIDs)
		index, exists := lastRunIndexes[key]
		if !exists || len(runs[index]) == creationsPerStore*len(storeIDs) {
			index, runs = len(runs), append(runs, nil)
			lastRunIndexes[key] = index
		}
		runs[index] = append(runs[index], route)
	}
	return slices.Concat(runs...)
}

// createMajority creates a partition on its running stores until a majority has
// it. The leader sends the others a snapshot when they return.
func (j *schemaJob) createMajority(ctx context.Context, route *protocol.Route, bootIDs map[uint64]uint64) error {
	request := newCreateReplicaRequest(route.Partition, route.LeaderStoreId)
	for _, replica := range route.Partition.Replicas {
		if create := request.GetCreateReplica(); bootIDs[replica.StoreId] != 0 {
			create.EarlierBootIds = append(create.EarlierBootIds, bootIDs[replica.StoreId])
		}
	}
	missing := slices.Clone(route.Partition.Replicas)
	for attempt := 0; ctx.Err() == nil; attempt++ {
		// In parallel, or the first two would elect a leader and copy to the third.
		var calls sync.WaitGroup
		for index, replica := range missing {
			j.state.mu.Lock()
			isUp := j.state.stores.getLiveness(j.state.stores.byID[replica.StoreId]) == protocol.StoreState_STORE_UP
			j.state.mu.Unlock()
			if isUp {
				calls.Go(func() {
					if _, err := j.state.callStore(ctx, replica, createTimeout, request); err == nil {
						missing[index] = nil
					}
				})
			}
		}
		calls.Wait()
		missing = slices.DeleteFunc(missing, func(replica *protocol.Replica) bool { return replica == nil })
		if 2*len(missing) < len(route.Partition.Replicas) {
			j.demoteAbsentVoter(ctx, route.Partition, missing)
			return nil
		}
		if j.state.hasQuorumBesideForgottenVoter(route.Partition, missing) {
			return nil
		}
		// A dropped group's partitions are created only to be fenced, which skips a lost one. fillIndex refuses one.
		groupID := hashvector.GetGroupID(route.Partition.Start)
		if j.state.FindLostPartition(route.Partition.Start) != nil && (!j.state.isGroupInCatalog(groupID) || j.isUnfinishedIndexGroup(groupID)) {
			return nil
		}
		created := slices.DeleteFunc(slices.Clone(route.Partition.Replicas), func(replica *protocol.Replica) bool { return slices.Contains(missing, replica) })
		j.state.openTunnels(missing, created, attempt)
		_ = wait.Sleep(ctx, retryInterval)
	}
	return ctx.Err()
}

func (j *schemaJob) pushSchema(tableID uint32) error {
	return j.sendDefinitions(tableID, j.state.backfills.PushSchema)
}

// fencePreviousVersions pushes table. Afterwards no transaction can commit under an earlier definition.
func (j *schemaJob) fencePreviousVersions(ctx context.Context, table *protocol.Table) error {
	if table.Version == 1 { // A new table has none.
		return j.state.backfills.PushSchema(ctx, table)
	}
	return j.state.backfills.FenceTable(ctx, table)
}

// sendDefinitions repeats send until it has succeeded for a table and for each of its entry tables.
func (j *schemaJob) sendDefinitions(tableID uint32, send func(context.Context, *protocol.Table) error) error {
	return j.runTableStep(tableID, func(ctx context.Context, table *protocol.Table) error {
		err := send(ctx, table)
		for _, entries := range listEntryTables(table) {
			if err == nil {
				err = send(ctx, entries)
			}
		}
		return err
	})
}

// fillIndex makes every partition maintain an index, and adds the entries of the existing rows.
func (j *schemaJob) fillIndex(indexID uint32) (violation *sqlerror.Error, err error) {
	tableID := j.state.getJobRecord(j.job).TableId
	if err := j.pushSchema(tableID); err != nil {
		return nil, err
	}
	checkPartitions := func() *sqlerror.Error { return j.checkIndexPartitions(tableID, indexID) }
	resumeKey, saveProgress := j.state.getJobRecord(j.job).ResumeKey, j.newProgressSaver()
	return j.runRefusableStep(tableID, checkPartitions, func(ctx context.Context, table *protocol.Table) error {
		return j.backfillIndex(ctx, table, indexID, resumeKey, func(key []byte) {
			resumeKey = key
			saveProgress(key)
		})
	})
}

// buildIndex fills an index and makes it public. If the rows violate it, the index is removed instead.
func (j *schemaJob) buildIndex() error {
	violation, err := j.fillIndex(j.state.getJobRecord(j.job).BackfillIndexId)
	if err != nil {
		return err
	}
	return j.state.updateJob(j.job, func(u *update, record *protocol.JobRecord) {
		indexID := record.BackfillIndexId
		record.BackfillIndexId, record.ResumeKey = 0, nil
		if j.state.catalog.GetTableByID(record.TableId) == nil {
			return
		}
		table := u.editTable(record.TableId)
		if violation != nil {
			record.ErrorCode, record.ErrorMessage = uint32(violation.Code), violation.Message
			if j.state.catalog.GetTableByID(table.Id).FindIndex(indexID).Global != nil {
				record.RetiredIndexId = indexID
				return
			}
			u.removeIndex(record, table, indexID)
		}
		for _, index := range table.Indexes {
			index.Public = index.Public || index.Id == indexID
		}
	})
}

// runPurges deletes dropped rows and index entries after the client has its answer.
func (j *schemaJob) runPurges() {
	for _, purge := range j.state.getJobRecord(j.job).Purges {
		// A step fails only if its table or group is gone, and then so is its work.
		if purge.IndexId != 0 {
			_ = j.runTableStep(purge.Table.Id, func(ctx context.Context, table *protocol.Table) error {
				return j.state.backfills.PurgeIndex(ctx, table, purge.IndexId, j.state.getJobRecord(j.job).ResumeKey, j.newProgressSaver())
			})
		} else {
			_ = j.runStep(func() bool { return j.state.groups[purge.Table.GroupId] != nil }, func(ctx context.Context) error {
				return j.state.backfills.PurgeTable(ctx, purge.Table, j.state.getJobRecord(j.job).ResumeKey, j.newProgressSaver())
			})
		}
		err := j.state.updateJob(j.job, func(_ *update, record *protocol.JobRecord) {
			record.Purges, record.ResumeKey = record.Purges[1:], nil
		})
		if err != nil {
			return
		}
	}
}

func (j *schemaJob) newProgressSaver() backfill.Progress {
	saveTime := time.Now()
	return func(resumeKey []byte) {
		if time.Since(saveTime) > progressSaveInterval {
			saveTime = time.Now()
			// A failed commit ends the service, and with it the step.
			_ = j.state.updateJob(j.job, func(_ *update, record *protocol.JobRecord) { record.ResumeKey = slices.Clone(resumeKey) })
		}
	}
}
