package controller

import (
	"bytes"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// directoryEntry is what the controller knows about one partition.
type directoryEntry struct {
	start     []byte
	route     *protocol.Route
	sizeBytes uint64
	// isSizeEstimated is set from a split or merge until the next report.
	isSizeEstimated bool
	largeValues     []*protocol.LargeValue
	load            *protocol.PartitionLoad
	loadTime        time.Time // When load was reported.
	// spanChangeTime is when a split or merge made this span.
	spanChangeTime time.Time
	// isReported is set once the leader hint is from this term. Until then a new
	// hint is not news to routers, which have learned it from the stores.
	isReported bool
	// leaderChangeTime lets load outlast the first, still empty, reports of a new leader.
	leaderChangeTime time.Time
	// leaderLossTime is when the hinted leader's store first reported that it does
	// not lead. It is zero while the hint is believed.
	leaderLossTime  time.Time
	hintTime        time.Time // When the leader hint was last set or confirmed.
	laggingStoreIDs []uint64  // As last reported by a leader.
	peerReport      peerReport
	// published is the descriptor that routers last received, or nil if that is unknown.
	published *protocol.Descriptor
}

// directory maps keys to the newest known routes. The stores' descriptors are
// the truth; this is a cache of them. The state's mu guards it.
//
// Invariant: entries do not overlap, and the generation that covers a key never
// decreases. A gap is a piece of a split that has not been reported yet.
type directory struct {
	byStart       *btree.BTreeG[*directoryEntry]
	byID          map[uint64]*directoryEntry
	replicaCounts map[uint64]int // By store id.
	// unsaved maps a start key to its route, or to nil if it was removed.
	unsaved map[string]*protocol.Route
	// onRouteChange receives the routes that routers need. hasNewSpan marks a split or merge.
	onRouteChange func(route *protocol.Route, hasNewSpan bool)
}

func newDirectory(onRouteChange func(*protocol.Route, bool)) *directory {
	return &directory{
		byStart: btree.NewG(32, func(left, right *directoryEntry) bool { return bytes.Compare(left.start, right.start) < 0 }),
		byID:    map[uint64]*directoryEntry{}, replicaCounts: map[uint64]int{},
		unsaved: map[string]*protocol.Route{}, onRouteChange: onRouteChange,
	}
}

// visitSpan calls visit, in key order, for the entries that overlap [start,
// end), until it returns false.
func (d *directory) visitSpan(start, end []byte, visit func(*directoryEntry) bool) {
	if first := d.findOwner(start); first != nil {
		start = first.start
	}
	d.byStart.AscendRange(&directoryEntry{start: start}, &directoryEntry{start: end}, visit)
}

func (d *directory) listSpan(start, end []byte) []*directoryEntry {
	var entries []*directoryEntry
	d.visitSpan(start, end, func(entry *directoryEntry) bool {
		entries = append(entries, entry)
		return true
	})
	return entries
}

func (d *directory) listRoutes(start, end []byte, limit int) (routes []*protocol.Route) {
	d.visitSpan(start, end, func(entry *directoryEntry) bool {
		routes = append(routes, entry.route)
		return len(routes) < limit
	})
	return routes
}

// findOwner returns the entry that contains key, or nil.
func (d *directory) findOwner(key []byte) (owner *directoryEntry) {
	d.byStart.DescendLessOrEqual(&directoryEntry{start: key}, func(entry *directoryEntry) bool {
		if entry.route.Partition.ContainsKey(key) {
			owner = entry
		}
		return false
	})
	return owner
}

// mergeRoute records route unless something newer is known. It returns the
// partition's entry, or nil if the descriptor is stale. It copies what it keeps.
func (d *directory) mergeRoute(route *protocol.Route) *directoryEntry {
	partition := route.Partition
	previous := d.byID[partition.PartitionId]
	if previous != nil && previous.route.Partition.Generation >= partition.Generation {
		if previous.route.Partition.Generation > partition.Generation {
			return nil
		}
		d.mergeLeader(previous, route)
		return previous
	}
	overlapped := d.listSpan(partition.Start, partition.End)
	for _, other := range overlapped {
		if other.route.Partition.Generation >= partition.Generation {
			return nil
		}
	}

	entry := &directoryEntry{route: route.CloneVT(), isReported: true, isSizeEstimated: true}
	if partition.Generation > 1 {
		entry.spanChangeTime = time.Now()
	}
	for _, other := range overlapped {
		d.removeEntry(other)
		// Until the next report, assume that a merge adds up the sizes.
		entry.sizeBytes += other.sizeBytes
	}
	if previous != nil {
		if hint := previous.route; !isNewerLeader(route, hint) && partition.FindReplicaOnStore(hint.LeaderStoreId) != nil {
			entry.route.LeaderStoreId, entry.route.LeaderTerm = hint.LeaderStoreId, hint.LeaderTerm
			entry.leaderLossTime = previous.leaderLossTime
		}
		entry.laggingStoreIDs, entry.published = previous.laggingStoreIDs, previous.published
		if bytes.Equal(previous.route.Partition.End, partition.End) {
			entry.load, entry.loadTime, entry.leaderChangeTime = previous.load, previous.loadTime, time.Now()
			entry.spanChangeTime = previous.spanChangeTime
		}
	}
	d.insertEntry(entry)
	d.unsaved[string(entry.start)] = entry.route
	hasNewSpan := previous == nil || !bytes.Equal(previous.route.Partition.End, partition.End)
	// The inner steps of a move leave the routers' entries usable. Routers ignore roles, so the return of a zone
	// does not queue every partition ahead of the new leaders.
	hasNewStores := !slices.ContainsFunc(partition.Replicas, isInTransition) && !haveSameStores(partition, entry.published)
	if hasNewSpan || hasNewStores || entry.route.LeaderStoreId != previous.route.LeaderStoreId {
		d.publishRoute(entry, hasNewSpan && partition.Generation > 1)
	}
	return entry
}

func (d *directory) publishRoute(entry *directoryEntry, hasNewSpan bool) {
	entry.published = entry.route.Partition
	d.onRouteChange(entry.route, hasNewSpan)
}

func haveSameStores(left, right *protocol.Descriptor) bool {
	return slices.EqualFunc(left.GetReplicas(), right.GetReplicas(), func(a, b *protocol.Replica) bool { return a.ReplicaId == b.ReplicaId })
}

func isInTransition(replica *protocol.Replica) bool {
	return replica.Role != protocol.ReplicaRole_ROLE_VOTER
}

func isNewerLeader(route, known *protocol.Route) bool {
	return route.LeaderStoreId != 0 && route.LeaderTerm >= known.LeaderTerm
}

func (d *directory) mergeLeader(entry *directoryEntry, route *protocol.Route) {
	known := entry.route
	if !isNewerLeader(route, known) {
		return
	}
	if route.LeaderStoreId != known.LeaderStoreId || route.LeaderTerm != known.LeaderTerm {
		entry.route = &protocol.Route{Partition: known.Partition, LeaderStoreId: route.LeaderStoreId, LeaderTerm: route.LeaderTerm}
	}
	if route.LeaderStoreId != known.LeaderStoreId {
		entry.leaderChangeTime, entry.hintTime, entry.leaderLossTime = time.Now(), time.Now(), time.Time{}
		d.unsaved[string(entry.start)] = entry.route
		if entry.isReported {
			d.publishRoute(entry, false)
		}
	}
	entry.isReported = true
}

// insertEntry adds an entry that overlaps no other. It neither saves nor publishes it.
func (d *directory) insertEntry(entry *directoryEntry) {
	partition := entry.route.Partition
	entry.start, entry.hintTime = partition.Start, time.Now()
	d.byStart.ReplaceOrInsert(entry)
	d.byID[partition.PartitionId] = entry
	for _, replica := range partition.Replicas {
		d.replicaCounts[replica.StoreId]++
	}
}

func (d *directory) removeEntry(entry *directoryEntry) {
	partition := entry.route.Partition
	d.byStart.Delete(entry)
	delete(d.byID, partition.PartitionId)
	for _, replica := range partition.Replicas {
		d.replicaCounts[replica.StoreId]--
	}
	d.unsaved[string(entry.start)] = nil
}

// takeUnsavedRoutes removes and returns up to limit entries of unsaved.
func (d *directory) takeUnsavedRoutes(limit int) map[string]*protocol.Route {
	taken := map[string]*protocol.Route{}
	for start, route := range d.unsaved {
		if len(taken) == limit {
			break
		}
		taken[start] = route
		delete(d.unsaved, start)
	}
	return taken
}

// loadRoute adds a saved route. Routes are saved in batches, so an older one
// can overlap a newer one; the older is deleted at the next flush.
func (d *directory) loadRoute(route *protocol.Route) {
	overlapped := d.listSpan(route.Partition.Start, route.Partition.End)
	for _, other := range overlapped {
		if other.route.Partition.Generation >= route.Partition.Generation {
			d.unsaved[string(route.Partition.Start)] = nil
			return
		}
	}
	for _, other := range overlapped {
		d.removeEntry(other)
	}
	d.insertEntry(&directoryEntry{route: route, published: route.Partition})
}
