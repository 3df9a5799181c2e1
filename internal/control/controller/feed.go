package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

const (
	collectorLeaseDuration = 2 * time.Second
	feedCheckInterval      = time.Second
	// storeClockTimeout is how long a store that has stopped answering delays a schema change.
	storeClockTimeout = time.Second
	// An epoch ends once the feed has been maxFeedLag behind for that long, while the
	// change records of a store take 1/recordQuotaDivisor of its disk, or that disk is full.
	maxFeedLag         = 30 * time.Second
	recordQuotaDivisor = 10
	// Each failed upload leaves a reservation. One that completes after maxReservedSegments later ones ends the epoch.
	maxReservedSegments = 256
)

// feedState is the controller's part of the change feed. See journal/change-feed.md.
//
// Invariant: stores delete change records, and the controller deletes catalog changes and dropped table groups,
// only up to record.Position. That rises within an epoch only when a collector has archived them.
type feedState struct {
	record  *protocol.FeedRecord      // Nil in a cluster that has never had a feed.
	changes []*protocol.CatalogChange // Those after record.Position, in order.
	// lagOrigin is the time since which nothing has been archived, while the epoch has not started. It is not persisted.
	lagOrigin hlc.Timestamp
	// emptyTimestamp is that of the last status without tables, before which no change waits. It is not persisted.
	emptyTimestamp hlc.Timestamp

	// The lease is not persisted.
	holder    *protocol.SyncFeedRequest
	renewTime time.Time
	// urgentTimestamp is the clock at the last urgent request, which notifies urgentRequests.
	urgentTimestamp uint64
	urgentRequests  signal
}

func (f *feedState) isStarted() bool { return f.record.GetStartTimestamp() != 0 }

// needsChanges reports whether the feed has yet to archive the commits up to timestamp.
func (f *feedState) needsChanges(timestamp hlc.Timestamp) bool {
	return f.isStarted() && hlc.Timestamp(f.record.Position.Timestamp) < timestamp
}

// getRecordingEpoch returns zero while the feed is off.
func (f *feedState) getRecordingEpoch() uint64 {
	if f.record.GetLocation() == "" {
		return 0
	}
	return f.record.Epoch
}

func (f *feedState) getOrder() *protocol.RecordingOrder {
	if f.record == nil {
		return nil
	}
	step := &protocol.RecordingStep{Epoch: f.record.Epoch, IsRecording: f.record.Location != ""}
	return &protocol.RecordingOrder{Step: step, ReleasedTimestamp: f.record.Position.Timestamp}
}

func (f *feedState) hasHolder() bool {
	return f.holder != nil && time.Since(f.renewTime) < collectorLeaseDuration
}

// advanceClock returns a timestamp below that of every write that follows from a later message of this controller.
func (s *clusterState) advanceClock() uint64 { return uint64(s.store.GetClock().Advance(0, 1)) }

// putFeed also deletes the catalog changes that record no longer needs.
func (u *update) putFeed(record *protocol.FeedRecord) {
	feed, releasedCount := &u.state.feed, 0
	for _, change := range feed.changes {
		if record.Epoch != feed.record.Epoch || change.Changed.Version <= record.Position.CatalogVersion {
			u.deleteRecord(newIDKey(catalogChangeTag, change.Changed.Version))
			releasedCount++
		}
	}
	u.feed = record
	u.putRecord(newKey(feedTag), record)
	u.afterCommit(func() {
		if feed.getRecordingEpoch() == 0 {
			feed.lagOrigin = u.state.getTimestamp()
		} else if feed.isStarted() {
			feed.lagOrigin = hlc.Timestamp(feed.record.Position.Timestamp)
		}
		feed.record, feed.changes = record, slices.Delete(feed.changes, 0, releasedCount)
	})
}

func (u *update) putCatalogChange(change *protocol.CatalogChange, timestamp uint64) {
	change.Timestamp, change.UnixNanoseconds = timestamp, uint64(u.state.getTimestamp())
	u.putRecord(newIDKey(catalogChangeTag, change.Changed.Version), change)
	u.afterCommit(func() { u.state.feed.changes = append(u.state.feed.changes, change) })
}

// beginEpoch gives up what the current epoch has not archived. An empty location turns the feed off.
// The new epoch is above the current one and above takenEpoch.
func (u *update) beginEpoch(location string, streamCount uint32, takenEpoch uint64) {
	definition := u.editCatalog()
	epoch := max(definition.Version, u.state.feed.record.GetEpoch()+1, takenEpoch+1)
	if definition.FeedEpoch = 0; location != "" {
		definition.FeedEpoch = epoch
	}
	record := &protocol.FeedRecord{Epoch: epoch, Location: location, StreamCount: streamCount, Position: &protocol.FeedPosition{Timestamp: u.state.advanceClock()}}
	switch previous := u.state.feed.record; {
	case u.state.getClusterVersion() < clusterversion.V5:
	case location == "":
		// Otherwise an empty mount point would pass for a new archive. Turning a failing archive off is the way to abandon it.
		if u.state.feed.holder.GetError() == "" {
			record.ContinuedLocation, record.ContinuedEpoch = previous.GetLocation(), getLastArchivedEpoch(previous)
		}
	case location == cmp.Or(previous.GetLocation(), previous.GetContinuedLocation()):
		record.ContinuedEpoch = getLastArchivedEpoch(previous)
	}
	u.putFeed(record)
}

// getLastArchivedEpoch returns the FeedRecord.ContinuedEpoch of the successor of record, which may be nil.
func getLastArchivedEpoch(record *protocol.FeedRecord) uint64 {
	if record.GetPosition().GetSequence() > 0 {
		return record.Epoch
	}
	return record.GetContinuedEpoch()
}

// restartFeed begins an epoch at the same location, and reports the gap.
func (u *update) restartFeed(reason string) { u.restartFeedAbove(0, reason) }

func (u *update) restartFeedAbove(takenEpoch uint64, reason string) {
	u.beginEpoch(u.state.feed.record.Location, u.state.feed.record.StreamCount, takenEpoch)
	u.addEvent(&protocol.ClusterEvent{Kind: "feed", Description: "the change feed has a gap, and starts again with a new UUID", Reason: reason})
}

// addFeedWrites adds what the update's settings and catalog imply for the feed.
func (u *update) addFeedWrites() {
	feed := &u.state.feed
	location, streamCount := u.cluster.GetSettings().GetArchiveLocation(), GetArchiveStreamCount(u.cluster.GetSettings())
	if u.cluster != nil && (location != feed.record.GetLocation() || location != "" && streamCount != feed.record.StreamCount) {
		u.beginEpoch(location, streamCount, 0)
	}
	if u.catalog != nil && u.feed == nil && feed.isStarted() {
		if change := catalog.GetChange(u.state.catalog.Permanent, catalog.GetPermanentPart(u.catalog)); change != nil {
			u.putCatalogChange(change, u.state.advanceClock())
		}
	}
}

// isForeignPosition reports whether a segment up to position has commits that the cluster may lack.
//
// Invariant: the record has a segment's id before the segment is published, and after the stores had its commits.
// So disks from before those commits lack the id.
func (f *feedState) isForeignPosition(position *protocol.FeedPosition) bool {
	switch known := f.record.Position; {
	case position == nil || position.Sequence < known.Sequence:
		return false
	case position.Sequence == known.Sequence:
		return position.SegmentId != known.SegmentId
	default:
		return position.Sequence > known.Sequence+1 || !slices.Contains(f.record.ReservedSegmentIds, position.SegmentId)
	}
}

// isForeignEpoch reports whether the archive has epoch from a history that the cluster lacks.
//
// Invariant: an epoch has no object in the archive before the record has its start.
func (f *feedState) isForeignEpoch(epoch uint64) bool {
	return epoch > f.record.Epoch || epoch == f.record.Epoch && !f.isStarted()
}

// applyCollectorRequest takes a request of the current epoch.
func (u *update) applyCollectorRequest(request *protocol.SyncFeedRequest) {
	feed, position := &u.state.feed, request.Position
	record := feed.record.CloneVT()
	switch {
	case feed.isForeignEpoch(request.HighestArchivedEpoch) && u.state.getClusterVersion() >= clusterversion.V5:
		u.restartFeedAbove(request.HighestArchivedEpoch, fmt.Sprintf(
			"the archive has epoch %d, which the cluster lacks; it has started from old disks, or a copy of it uses the archive", request.HighestArchivedEpoch))
	case request.HasCatalogConflict || feed.isForeignPosition(position):
		u.restartFeed(fmt.Sprintf("the archive has changes after segment %d that the cluster lacks; it has started from old disks, or a copy of it uses the archive",
			record.Position.Sequence))
	case request.Starts && !feed.isStarted():
		record.StartTimestamp = u.state.advanceClock()
		record.Position.Timestamp = record.StartTimestamp
		u.putFeed(record)
		u.putCatalogChange(catalog.GetChange(nil, u.state.catalog.Permanent), record.StartTimestamp)
	case position != nil && feed.isStarted() && position.Sequence >= record.Position.Sequence:
		if position.Sequence > record.Position.Sequence {
			record.Position, record.ReservedSegmentIds = position.CloneVT(), nil
		}
		// Another collector may have passed a segment without commits.
		record.Position.Timestamp = max(position.Timestamp, feed.record.Position.Timestamp)
		if id := request.ReservedSegmentId; id != 0 && !slices.Contains(record.ReservedSegmentIds, id) {
			record.ReservedSegmentIds = append(record.ReservedSegmentIds[max(len(record.ReservedSegmentIds)+1-maxReservedSegments, 0):], id)
		}
		hasMarks := len(request.DiskMarks) > 0 && request.CollectorId == feed.holder.GetCollectorId()
		if (!hasMarks || u.renewDiskMarks(record, request.DiskMarks)) && !record.EqualVT(feed.record) {
			u.putFeed(record)
		}
	}
}

func (s *clusterState) syncFeed(ctx context.Context, request *protocol.SyncFeedRequest) (*protocol.SyncFeedResponse, error) {
	response, feed := &protocol.SyncFeedResponse{}, &s.feed
	// This also raises the clocks of all later leaders above UntilTimestamp.
	if err := s.confirmLeadershipAt(ctx, hlc.Timestamp(request.UntilTimestamp)); err != nil {
		return nil, err
	}
	// The update waits for one in progress, whose catalog change may have a lower timestamp.
	err := s.commitUpdate(ctx, func(u *update) error {
		if request.CollectorId != 0 && (!feed.hasHolder() || feed.holder.CollectorId == request.CollectorId) {
			feed.holder, feed.renewTime, response.HasLease = request, time.Now(), true
		}
		if request.IsUrgent {
			feed.urgentTimestamp = uint64(s.store.GetClock().Get())
			feed.urgentRequests.notify()
		}
		if request.Epoch == 0 || request.Epoch != feed.getRecordingEpoch() {
			return nil
		}
		u.applyCollectorRequest(request)
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	deadline := time.Now().Add(time.Duration(request.WaitNanoseconds))
	for err == nil && ctx.Err() == nil && time.Now().Before(deadline) && feed.urgentTimestamp <= request.Position.GetTimestamp() {
		s.mu.Unlock()
		feed.urgentRequests.wait(ctx, time.Until(deadline))
		s.mu.Lock()
	}
	if response.Status = s.getFeedStatus(); response.HasLease && response.Status != nil {
		response.Stores = s.listFeedStores()
	}
	if request.CollectorId != 0 && response.Status != nil && !feed.isStarted() {
		response.NamedGroupIds = s.listNamedGroupIDs()
	}
	index := slices.IndexFunc(feed.changes, func(change *protocol.CatalogChange) bool { return change.Changed.Version > request.CatalogVersion })
	if index >= 0 && feed.changes[index].Timestamp <= request.UntilTimestamp {
		response.Change = feed.changes[index]
	}
	return response, err
}

// listNamedGroupIDs returns the table groups that outlast their tables and have partitions, none of them lost. The caller holds mu.
func (s *clusterState) listNamedGroupIDs() (groupIDs []uint32) {
	for _, group := range s.catalog.Catalog.Groups {
		if !group.Implicit && group.Layout != nil && s.findLostPartitionOfGroup(group.Id) == nil {
			groupIDs = append(groupIDs, group.Id)
		}
	}
	return groupIDs
}

// readStoreClocks raises the clock above every acknowledged commit, so that the feed has a later catalog change after those.
// A store that does not answer has passed its clock to the other replicas of its commits.
func (s *clusterState) readStoreClocks(ctx context.Context) {
	s.mu.Lock()
	isStarted := s.feed.isStarted()
	s.mu.Unlock()
	if !isStarted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storeClockTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, target := range s.listRunningStoreTargets() {
		calls.Go(func() {
			_ = s.controller.pool.Call(ctx, target, protocol.MethodRead, &protocol.ReadRequest{}, &protocol.ReadResponse{})
		})
	}
	calls.Wait()
}

// getFeedStatus returns nil while the feed is off. The caller holds mu.
func (s *clusterState) getFeedStatus() *protocol.FeedStatus {
	feed := &s.feed
	if feed.getRecordingEpoch() == 0 {
		return nil
	}
	status := &protocol.FeedStatus{Record: feed.record, RetentionNanoseconds: int64(GetArchiveRetention(s.cluster.Settings))}
	if len(s.catalog.Permanent.Tables) > 0 { // Only the stores of tables give the collector the wall time.
		archivedUntil := hlc.Timestamp(feed.record.Position.Timestamp)
		if !feed.isStarted() { // The position then rises without a collector.
			feed.lagOrigin = cmp.Or(feed.lagOrigin, s.getTimestamp())
			archivedUntil = feed.lagOrigin
		}
		status.LagNanoseconds = int64(s.getTimestamp()) - int64(max(archivedUntil, feed.emptyTimestamp))
	} else {
		feed.emptyTimestamp = s.getTimestamp()
	}
	if feed.holder != nil && time.Since(feed.renewTime) < maxFeedLag {
		status.Collector, status.CollectorError, status.Backups = feed.holder.Collector, feed.holder.Error, feed.holder.Backups
	}
	for _, state := range s.stores.byID {
		if state.isRunning() {
			status.BacklogBytes += state.statistics.GetChangeRecordBytes()
		}
	}
	return status
}

// superviseFeed keeps the change records from filling the stores' disks, and repeats the check of the disk marks.
func (s *clusterState) superviseFeed() {
	for compliantTime := time.Now(); wait.Sleep(s.ctx, feedCheckInterval) == nil; {
		// After a failure, the next term repeats this.
		_ = s.commitUpdate(s.ctx, func(u *update) error {
			if u.restartFeedIfRolledBack(s.feed.record.GetDiskMarks()) { // Another voter is lost.
				return nil
			}
			hasRecords, overQuota := s.checkRecordQuotas()
			if overQuota == nil || !s.feed.needsChanges(s.store.GetClock().Get()-hlc.Timestamp(maxFeedLag)) {
				compliantTime = time.Now()
			}
			if time.Since(compliantTime) > maxFeedLag {
				u.restartFeed(fmt.Sprintf("store %d has no space for more than %s of changes that are not archived",
					overQuota.record.StoreId, humanize.IBytes(overQuota.statistics.ChangeRecordBytes)))
			} else if hasRecords && s.feed.record != nil && !s.feed.isStarted() {
				record := s.feed.record.CloneVT()
				record.Position.Timestamp = s.advanceClock()
				u.putFeed(record)
			}
			return nil
		})
	}
}

// checkRecordQuotas returns the running store with the lowest id that has no space for more change records, if any. The caller holds mu.
func (s *clusterState) checkRecordQuotas() (hasRecords bool, overQuota *storeState) {
	for _, state := range s.stores.byID {
		statistics := state.statistics
		if !state.isRunning() || statistics.GetChangeRecordBytes() == 0 {
			continue
		}
		hasRecords = true
		if capacityBytes := statistics.DiskCapacityBytes; statistics.DiskFull || capacityBytes > 0 && statistics.ChangeRecordBytes > capacityBytes/recordQuotaDivisor {
			if overQuota == nil || state.record.StoreId < overQuota.record.StoreId {
				overQuota = state
			}
		}
	}
	return hasRecords, overQuota
}

// findUnarchivedGroups returns the dropped table groups that a collector may still read: it has yet to archive their drop.
func (f *feedState) findUnarchivedGroups() map[uint32]bool {
	isUnarchived := map[uint32]bool{}
	for _, change := range f.changes {
		for _, groupID := range change.DroppedGroupIds {
			isUnarchived[groupID] = true
		}
	}
	return isUnarchived
}

// GetArchiveRetention returns the setting, or its default if settings has none.
func GetArchiveRetention(settings *protocol.ClusterSettings) time.Duration {
	return cmp.Or(time.Duration(settings.GetArchiveRetentionNanoseconds()), DefaultArchiveRetention)
}

// GetArchiveStreamCount returns the setting, or its default if settings has none.
func GetArchiveStreamCount(settings *protocol.ClusterSettings) uint32 {
	return max(settings.GetArchiveStreamCount(), 1)
}
