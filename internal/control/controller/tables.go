package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	maxInitialPartitionCount = 65536
	// maxInitialReplicasPerStore bounds the elections that a new group starts at once. Four times
	// as many time out before they are answered, and leave the store no time for other tables.
	maxInitialReplicasPerStore = 16384
)

// findTable returns the current definition of a table. The caller holds mu.
func (s *clusterState) findTable(tableID uint32) (*protocol.Table, error) {
	schema := s.catalog.GetTableByID(tableID)
	if schema == nil {
		return nil, sqlerror.New(sqlerror.UnknownTable, "Table with id %d doesn't exist; it was dropped or truncated", tableID)
	}
	return schema.Table, nil
}

// claimTableName checks that table's name is free and spells its database as
// the catalog does.
func (s *clusterState) claimTableName(table *protocol.Table) error {
	database := s.catalog.GetDatabase(table.Database)
	if database == nil {
		return sqlerror.New(sqlerror.UnknownDatabase, "Unknown database '%s'", table.Database)
	}
	table.Database = database.Name
	if s.catalog.GetTable(table.Database, table.Name) != nil || s.catalog.GetView(table.Database, table.Name) != nil {
		return sqlerror.New(sqlerror.TableExists, "Table '%s' already exists", table.Name)
	}
	return nil
}

func (u *update) createTable(record *protocol.JobRecord, request *protocol.CreateTable) error {
	s, table := u.state, request.Table
	if table == nil {
		return sqlerror.New(sqlerror.WrongArguments, "create table: expected a table definition")
	}
	if request.PartitionCount > maxInitialPartitionCount {
		return sqlerror.New(sqlerror.TooManyPartitions, "Too many partitions: %d, the limit is %d", request.PartitionCount, maxInitialPartitionCount)
	}
	if table.LoadId != 0 {
		u.indexPartitionCount = int(request.PartitionCount+1) / 2 // Entries are smaller than rows with their local indexes.
	}
	requestedLayout := table.Layout
	table.Layout = nil
	for _, key := range table.ForeignKeys {
		key.Id = 0 // A backup has the ids of another cluster.
	}
	u.assignForeignKeyIDs(table)
	if err := cmp.Or(s.claimTableName(table), checkLastHashBits(requestedLayout), catalog.ValidateStoredTable(table)); err != nil {
		return err
	}
	group, err := u.editGroupOf(table, request.GroupName)
	if err != nil {
		return err
	}
	if group.Layout == nil {
		group.PartitionColumnTypes = catalog.GetPartitionColumnTypes(table)
		group.Layout = hashvector.NewLayout(len(table.PartitionColumnIds))
		group.Layout.LastHashBits = cmp.Or(s.groups[group.Id].GetLastHashBits(), requestedLayout.GetLastHashBits(), group.Layout.LastHashBits)
		if err := u.placeGroup(group, int(request.PartitionCount)); err != nil {
			return err
		}
	}
	table.GroupId, table.Layout = group.Id, group.Layout
	if err := u.addTable(record, table); err != nil {
		return err
	}
	if table.HasOrderedValues {
		table.AutoIncrementFloor = request.AutoIncrementStart
	} else if request.AutoIncrementStart > 1 {
		u.putAutoIncrement(&protocol.AutoIncrementRecord{TableId: table.Id, NextValue: request.AutoIncrementStart, BlocksStart: request.AutoIncrementStart})
	}
	record.Description = "create table " + table.FormatName()
	return nil
}

// editGroupOf returns the update's copy of the group that table joins.
func (u *update) editGroupOf(table *protocol.Table, groupName string) (*protocol.TableGroup, error) {
	s := u.state
	if groupName == "" {
		name := fmt.Sprintf("tg%d", u.editCluster().NextGroupId)
		for s.catalog.GetGroup(name) != nil {
			name += "_"
		}
		group := u.addGroup(name)
		group.Implicit = true
		return group, nil
	}
	group := s.catalog.GetGroup(groupName)
	if group == nil {
		return nil, sqlerror.New(sqlerror.TableGroupMismatch, "Unknown table group '%s'; create it with CREATE TABLEGROUP", groupName)
	}
	if tables := s.catalog.ListGroupTables(group.Id); len(tables) > 0 && tables[0].Table.HoldsIndexEntries {
		return nil, sqlerror.New(sqlerror.TableGroupMismatch, "Table group '%s' belongs to a global index", groupName)
	} else if len(tables) > 0 && catalog.IsTemporaryName(tables[0].Table.Name) {
		return nil, sqlerror.New(sqlerror.TableGroupMismatch, "Table group '%s' belongs to a temporary table", groupName)
	}
	if partition := s.findLostPartitionOfGroup(group.Id); partition != nil {
		return nil, sqlerror.New(sqlerror.TableGroupMismatch,
			"Table group '%s' has the lost partition %d; drop its tables and the group, or choose another group", groupName, partition.PartitionId)
	}
	if s.groups[group.Id].Creating {
		return nil, errBusy
	}
	groups := u.editCatalog().Groups
	return groups[slices.IndexFunc(groups, group.EqualVT)], catalog.ValidateGroupMember(group, table)
}

// addTable gives table and its indexes new ids and adds it to the catalog.
func (u *update) addTable(record *protocol.JobRecord, table *protocol.Table) error {
	table.Id, table.Version, table.AutoIncrementFloor = u.allocateTableID(), 1, 0
	table.HasOrderedValues = needsOrderedValues(table)
	table.RecordingEpoch = u.state.feed.getRecordingEpoch()
	for _, index := range table.Indexes {
		index.Id, index.Public = u.allocateTableID(), true
	}
	definition := u.editCatalog()
	definition.Tables = append(definition.Tables, table)
	record.GroupId, record.TableId = table.GroupId, table.Id
	return u.placeGlobalIndexes(table, table.Indexes...)
}

// placeGroup adds the initial partitions of a group to the directory.
func (u *update) placeGroup(group *protocol.TableGroup, partitionCount int) error {
	s := u.state
	if s.stores.isAwaitingFirstReports() {
		return errBusy
	}
	view := &placement.Cluster{}
	s.fillView(view)
	upCount, memberCount := 0, 0
	for _, candidate := range view.Stores {
		if !candidate.IsDraining && candidate.State != placement.StoreLost {
			memberCount++
			if candidate.State == placement.StoreUp {
				upCount++
			}
		}
	}
	// During an outage a majority suffices; the planner adds the rest later.
	if factor := int(s.cluster.Settings.ReplicationFactor); memberCount < factor || 2*upCount <= factor {
		return sqlerror.New(sqlerror.CapacityExceeded, "Can't create table: %d stores are up and the replication factor is %d; start more stores", upCount, factor)
	}
	if limit := maxInitialReplicasPerStore * upCount / min(upCount, int(s.cluster.Settings.ReplicationFactor)); partitionCount > limit {
		return sqlerror.New(sqlerror.TooManyPartitions, "Too many partitions: %d, the limit for %d running stores is %d", partitionCount, upCount, limit)
	}
	groupRecord := &protocol.GroupRecord{
		GroupId: group.Id, Creating: true,
		InitialPartitionCount: uint32(cmp.Or(partitionCount, placement.GetDefaultPartitionCount(upCount))),
	}
	if s.getClusterVersion() >= clusterversion.V5 {
		groupRecord.CreationTimestamp = uint64(s.store.GetClock().Get())
	}
	settings := s.getPlacementGroup(groupRecord)
	// Placing 60,000 partitions takes seconds, and heartbeats need mu. The update
	// lock keeps the persisted state, which is all that is used below, unchanged.
	s.mu.Unlock()
	placed, err := placement.PlaceGroup(view, group.Id, group.Layout, settings)
	if err != nil { // Enough stores are up, so they lack disk space.
		err = sqlerror.New(sqlerror.DiskFull, "%v", err)
		if u.replacesGroups {
			for index := range view.Stores {
				view.Stores[index].Statistics = nil
			}
			placed, err = placement.PlaceGroup(view, group.Id, group.Layout, settings)
		}
	}
	s.mu.Lock()
	if err != nil {
		return sqlerror.From(err)
	}
	u.putGroup(groupRecord)
	u.afterCommit(func() { s.unsentGroups[groupRecord.GroupId] = true })
	firstID := u.allocatePartitionIDs(len(placed))
	routes := make([]*protocol.Route, len(placed))
	for index, initial := range placed {
		partition := &protocol.Descriptor{PartitionId: firstID + uint64(index), Generation: 1, Start: initial.Start, End: initial.End, Layout: group.Layout, NextReplicaId: 1}
		for position, storeID := range s.addAbsentStore(initial, partition.PartitionId) {
			replica := &protocol.Replica{ReplicaId: partition.NextReplicaId, StoreId: storeID, Address: s.stores.byID[storeID].record.Address}
			// If the absent store voted, a store that restarts during the creation would wait for its report.
			if position >= len(initial.StoreIDs) {
				replica.Role, replica.WasVoter = protocol.ReplicaRole_ROLE_LEARNER, true
			}
			partition.Replicas = append(partition.Replicas, replica)
			partition.NextReplicaId++
		}
		routes[index] = &protocol.Route{Partition: partition, LeaderStoreId: initial.StoreIDs[0]}
		u.putRecord(newKey(routeTag, partition.Start...), routes[index])
	}
	u.afterCommit(func() {
		for _, route := range routes {
			s.directory.insertEntry(&directoryEntry{route: route})
		}
	})
	return nil
}

func (u *update) dropTable(record *protocol.JobRecord, tableID uint32) error {
	table, err := u.state.findTable(tableID)
	if err != nil {
		return err
	}
	u.removeTable(record, table, false)
	record.Description, record.GroupId = "drop table "+table.FormatName(), table.GroupId
	return nil
}

func (u *update) dropTables(record *protocol.JobRecord, request *protocol.DropTables) error {
	var tables []*protocol.Table
	for _, name := range request.GetTables() {
		table, err := u.state.findTable(name.TableId)
		if err != nil {
			return err
		} else if request.RequiresLoad && table.LoadId == 0 {
			return sqlerror.New(sqlerror.WrongArguments, "drop table %s: its load has ended", table.FormatName())
		} else if !slices.Contains(tables, table) {
			tables = append(tables, table)
			u.removeTable(record, table, false)
		}
	}
	if len(tables) == 0 {
		return sqlerror.New(sqlerror.WrongArguments, "drop tables: expected at least one table")
	}
	record.Description = fmt.Sprintf("drop table %s and %d more", tables[0].FormatName(), len(tables)-1)
	// waitForReclaim observes one group: the one with the most data on full disks.
	var maxSizeBytes uint64
	record.GroupId = tables[0].GroupId
	for _, purge := range record.Purges {
		if _, sizeBytes := u.state.measureFullPartitions(purge.Table.GroupId); sizeBytes > maxSizeBytes {
			record.GroupId, maxSizeBytes = purge.Table.GroupId, sizeBytes
		}
	}
	return nil
}

// removeTable removes a table from the catalog, and with the last table of an
// implicit group also the group, unless keepGroup is set.
func (u *update) removeTable(record *protocol.JobRecord, table *protocol.Table, keepGroup bool) {
	s, definition := u.state, u.editCatalog()
	definition.Tables = slices.DeleteFunc(definition.Tables, func(other *protocol.Table) bool { return other.Id == table.Id })
	u.deleteRecord(newIDKey(autoIncrementTag, uint64(table.Id)))
	u.afterCommit(func() { delete(s.autoIncrements, table.Id) })
	record.DroppedTables = append(record.DroppedTables, table)
	u.removeGlobalEntries(record, table, table.Indexes...)

	isLastTable := !slices.ContainsFunc(definition.Tables, func(other *protocol.Table) bool { return other.GroupId == table.GroupId })
	if !keepGroup && isLastTable && s.catalog.GetGroupByID(table.GroupId).Implicit {
		u.removeGroup(record, table.GroupId)
		return
	}
	// The table's purge takes over those of its dropped indexes.
	purged := table.CloneVT()
	purged.Indexes = slices.DeleteFunc(purged.Indexes, func(index *protocol.Index) bool { return index.Global != nil })
	for _, other := range s.jobs.running {
		for _, purge := range other.record.Purges {
			if purge.Table.Id == table.Id && purge.IndexId != 0 {
				purged.Indexes = append(purged.Indexes, &protocol.Index{Id: purge.IndexId})
			}
		}
	}
	record.Purges = append(record.Purges, &protocol.PurgeRecord{Table: purged})
}

func (u *update) truncateTable(record *protocol.JobRecord, tableID uint32) error {
	table, err := u.state.findIdleTable(tableID)
	if err != nil {
		return err
	}
	if table.LoadId != 0 {
		return catalog.NewLoadingTableError(table)
	}
	u.removeTable(record, table, true)
	u.replacesGroups = true
	record.Description = "truncate table " + table.FormatName()
	return u.addTable(record, catalog.RevertTransition(table))
}
