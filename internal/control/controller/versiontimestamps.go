package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
)

// AS OF TIMESTAMP refuses a table below its entry in Catalog.VersionTimestamps, and without one.
//
// Invariant: no write of a table that begins after its entry has timestamp zero, which would show at any time. A store
// assigns zero until it learns of cluster version 4, so a table from before that gets its entry after a barrier.

const (
	stampCheckInterval  = 500 * time.Millisecond
	stampBarrierTimeout = 10 * time.Second
)

// stampTableVersions updates the entries of new and changed tables.
func (u *update) stampTableVersions() {
	previousStamps := u.catalog.VersionTimestamps
	u.catalog.VersionTimestamps = nil
	if u.state.catalog == nil || min(u.state.getClusterVersion(), clusterversion.Decode(u.catalog.ClusterVersion)) < clusterversion.V4 {
		return
	}
	u.state.store.GetClock().Raise(1) // Every write of a new table follows a frame with this catalog, and so has a timestamp.
	stamps := make(map[uint32]uint64, len(u.catalog.Tables))
	for _, table := range u.catalog.Tables {
		switch previous, stamp := u.state.catalog.GetTableByID(table.Id), previousStamps[table.Id]; {
		case previous != nil && stamp == 0:
		case previous != nil && previous.Table.Version == table.Version:
			stamps[table.Id] = stamp
		default:
			stamps[table.Id] = max(stamp, uint64(u.state.getTimestamp()))
		}
	}
	u.catalog.VersionTimestamps = stamps
}

// stampUpgradedTables returns once every table has an entry.
func (s *clusterState) stampUpgradedTables() {
	barriers := barrier.NewClient(s.controller.pool, s.listRunningStoreTargets)
	for wait.Sleep(s.ctx, stampCheckInterval) == nil {
		s.mu.Lock()
		definition := s.catalog.Catalog
		s.mu.Unlock()
		if !slices.ContainsFunc(definition.Tables, func(table *protocol.Table) bool { return definition.VersionTimestamps[table.Id] == 0 }) {
			return
		}
		if err := s.stampAfterBarrier(barriers, definition.ListPartitionedGroups()); err != nil {
			s.controller.config.Logger.Debug("the upgraded tables have no version timestamps yet", "error", err)
		}
	}
}

func (s *clusterState) stampAfterBarrier(barriers *barrier.Client, groups []*protocol.TableGroup) error {
	var groupIDs []uint32
	for _, group := range groups {
		groupIDs = append(groupIDs, group.Id)
	}
	slices.Sort(groupIDs)
	ctx, cancel := context.WithTimeout(s.ctx, stampBarrierTimeout)
	defer cancel()
	timestamp, err := barriers.TakeTimestamp(ctx, groupIDs)
	if err != nil {
		return err
	}
	return s.commitUpdate(s.ctx, func(u *update) error {
		definition, stamp := u.editCatalog(), uint64(max(timestamp, s.getTimestamp()))
		if definition.VersionTimestamps == nil {
			definition.VersionTimestamps = map[uint32]uint64{}
		}
		for _, table := range definition.Tables {
			if definition.VersionTimestamps[table.Id] == 0 {
				definition.VersionTimestamps[table.Id] = stamp
			}
		}
		return nil
	})
}

func (s *clusterState) listRunningStoreTargets() (targets []transport.Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range s.stores.listStores() {
		if state.isRunning() {
			targets = append(targets, transport.Target{NodeID: state.record.StoreId, Address: state.record.Address})
		}
	}
	return targets
}
