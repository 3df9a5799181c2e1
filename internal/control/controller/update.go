package controller

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

const (
	minFlushInterval = 20 * time.Millisecond
	maxFlushInterval = time.Second
	maxFlushedRoutes = 10000
)

// update is one atomic change to the controller's records.
type update struct {
	state   *clusterState
	cluster *protocol.ClusterRecord // Nil if unchanged.
	catalog *protocol.Catalog       // Nil if unchanged.
	feed    *protocol.FeedRecord    // Nil if unchanged.
	events  []*protocol.ClusterEvent
	writes  []recordWrite
	effects []func()

	deletesEndedOperators bool
	// isIrrevocable exempts the last update of a job from maxCatalogBytes, because the job has no other way to end.
	isIrrevocable bool
	// replacesGroups lets new table groups use full disks, because the update frees more than it adds.
	replacesGroups bool
	// indexPartitionCount is the number of initial partitions of each new global index. Zero selects the default.
	indexPartitionCount int
}

// recordWrite stores message under key, or deletes key if message is nil.
type recordWrite struct {
	key     []byte
	message marshaler
}

// commitUpdate calls build under mu, persists what it recorded, and then
// applies it to memory. If build fails, nothing changes.
//
// Invariant: persisted state in memory equals what partition 1 holds. Updates
// run one at a time, and a write that fails, or whose outcome is unknown, ends
// the service, so that the next one loads the truth.
func (s *clusterState) commitUpdate(ctx context.Context, build func(u *update) error) error {
	if !s.updateLock.acquire(ctx) {
		return errNotLeader
	}
	defer s.updateLock.release()
	if s.ctx.Err() != nil {
		return errNotLeader
	}
	u := &update{state: s}
	snapshot, err := u.prepare(build)
	if err != nil || len(u.writes) == 0 {
		return err
	}
	if err := s.writeRecords(u.writes); err != nil {
		return err
	}
	s.logEvents(u.events)

	s.mu.Lock()
	defer s.mu.Unlock()
	if u.cluster != nil {
		s.cluster = u.cluster
	}
	if snapshot != nil {
		s.catalog = snapshot
		s.rows.UpdateClusterVersion(snapshot)
		s.watchers.publishCatalog(u.catalog)
	}
	s.events.appendEvents(u.events)
	for _, effect := range u.effects {
		effect()
	}
	return nil
}

// prepare calls build and addSingletonWrites. A panic in them fails only this update, which has changed nothing yet.
func (u *update) prepare(build func(u *update) error) (snapshot *catalog.Snapshot, err error) {
	err = u.state.callRecovering(func() error {
		u.state.mu.Lock()
		defer u.state.mu.Unlock()
		return build(u)
	})
	if err != nil {
		return nil, err
	}
	err = u.state.callRecovering(func() (err error) {
		snapshot, err = u.addSingletonWrites()
		return err
	})
	return snapshot, err
}

// addSingletonWrites adds the cluster record and the catalog if they changed,
// and compiles the catalog: one that routers cannot load must not be saved.
func (u *update) addSingletonWrites() (*catalog.Snapshot, error) {
	if u.catalog != nil {
		catalog.UpdateParentNames(u.state.catalog, u.catalog.Tables)
	}
	u.addFeedWrites()
	if u.cluster != nil {
		u.putRecord(newKey(clusterTag), u.cluster)
	}
	if u.catalog == nil {
		return nil, nil
	}
	u.stampTableVersions()
	var previous *protocol.Catalog
	if u.state.catalog != nil {
		previous = u.state.catalog.Catalog
	}
	catalog.SetPermanentVersion(previous, u.catalog)
	if !u.isIrrevocable {
		if err := u.state.checkCatalogGrowth(measureCatalog(u.catalog) - measureCatalog(previous)); err != nil {
			return nil, err
		}
	}
	u.putRecord(newKey(catalogTag), u.catalog)
	snapshot, err := catalog.NewSnapshot(u.catalog, u.state.catalog)
	if err != nil {
		return nil, sqlerror.From(err)
	}
	return snapshot, nil
}

// editCluster returns the update's copy of the cluster record.
func (u *update) editCluster() *protocol.ClusterRecord {
	if u.cluster == nil {
		u.cluster = proto.CloneOf(u.state.cluster)
	}
	return u.cluster
}

// editCatalog returns the update's copy of the catalog, with the next version.
func (u *update) editCatalog() *protocol.Catalog {
	if u.catalog == nil {
		u.catalog = u.state.catalog.Catalog.CloneVT()
		u.catalog.Version++
	}
	return u.catalog
}

func (u *update) putRecord(key []byte, message marshaler) {
	u.writes = append(u.writes, recordWrite{key, message})
}

func (u *update) deleteRecord(key []byte) {
	u.writes = append(u.writes, recordWrite{key: key})
}

// afterCommit runs effect under mu once the update is durable.
func (u *update) afterCommit(effect func()) {
	u.effects = append(u.effects, effect)
}

func (u *update) allocateTaskID() uint64 {
	cluster := u.editCluster()
	cluster.NextTaskId++
	return cluster.NextTaskId - 1
}

// allocateTableID returns an id for a table or an index.
func (u *update) allocateTableID() uint32 {
	cluster := u.editCluster()
	cluster.NextTableId++
	return cluster.NextTableId - 1
}

// allocatePartitionIDs returns the first of count consecutive ids.
func (u *update) allocatePartitionIDs(count int) uint64 {
	cluster := u.editCluster()
	cluster.NextPartitionId += uint64(count)
	return cluster.NextPartitionId - uint64(count)
}

// flushChanges persists, in batches, what need not be durable at once: changed
// routes, which heartbeats would report again, and the ends of operators, which
// a new leader would observe again.
func (s *clusterState) flushChanges() {
	for wait.Sleep(s.ctx, minFlushInterval) == nil && s.flushRequests.wait(s.ctx, maxFlushInterval) {
		err := s.commitUpdate(s.ctx, func(u *update) error {
			for start, route := range s.directory.takeUnsavedRoutes(maxFlushedRoutes) {
				if route == nil {
					u.deleteRecord(newKey(routeTag, []byte(start)...))
				} else {
					u.putRecord(newKey(routeTag, []byte(start)...), route)
				}
			}
			u.deleteEndedOperators()
			u.deleteEndedSubstitutions()
			u.saveDowntimes()
			u.endPartialForgets()
			for _, event := range s.events.queued {
				u.addEvent(event)
			}
			s.events.queued = nil
			return nil
		})
		if err != nil {
			s.cancel(err)
		}
	}
}

// deleteEndedOperators adds the ends of operators to u. Every update that saves an
// operator includes them: otherwise a new leader could resume an ended move beside
// a later one, and undo it. The caller holds mu.
func (u *update) deleteEndedOperators() {
	if u.deletesEndedOperators {
		return
	}
	u.deletesEndedOperators = true
	s := u.state
	endedCount := len(s.endedOperators)
	for _, operatorID := range s.endedOperators {
		u.deleteRecord(newIDKey(operatorTag, operatorID))
	}
	u.afterCommit(func() { s.endedOperators = s.endedOperators[endedCount:] })
}
