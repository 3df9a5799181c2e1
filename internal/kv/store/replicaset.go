package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// maxDepartedCount bounds the descriptors kept to redirect stale routers.
const maxDepartedCount = 1024

// replicaSet finds a store's replicas by key or id. Their spans never overlap.
type replicaSet struct {
	sorted atomic.Pointer[replicaList] // Copied on write, under mu.

	mu   sync.RWMutex
	byID map[uint64]*replica
	// reserved holds the partitions whose snapshots are being ingested, or whose first records are being flushed.
	reserved map[uint64]*protocol.Descriptor
	// departed holds the newest descriptors that caused a replica's removal.
	departed []*protocol.Descriptor
}

// replicaList is sorted by start key, and immutable.
type replicaList struct {
	replicas []*replica
	starts   []uint64 // The abbreviation of each start key.
}

// search returns the index of the first replica that starts at or after key.
func (l *replicaList) search(key []byte) (index int, isStart bool) {
	index = hashvector.SearchBoundaries(l.starts, key, func(index int) bool { return bytes.Compare(l.replicas[index].start, key) >= 0 })
	return index, index < len(l.starts) && l.starts[index] == hashvector.Abbreviate(key) && bytes.Equal(l.replicas[index].start, key)
}

// withReplicas returns a copy that has added in place of the replicas [first, end).
func (l *replicaList) withReplicas(first, end int, added ...*replica) *replicaList {
	starts := make([]uint64, len(added))
	for index, r := range added {
		starts[index] = hashvector.Abbreviate(r.start)
	}
	return &replicaList{slices.Concat(l.replicas[:first], added, l.replicas[end:]), slices.Concat(l.starts[:first], starts, l.starts[end:])}
}

func (s *replicaSet) initialize() {
	s.sorted.Store(&replicaList{})
	s.byID, s.reserved = map[uint64]*replica{}, map[uint64]*protocol.Descriptor{}
}

// list returns the replicas in key order. The caller must not modify the slice.
func (s *replicaSet) list() []*replica { return s.sorted.Load().replicas }

// find returns the replica that owns key, or nil.
func (s *replicaSet) find(key []byte) *replica {
	sorted := s.sorted.Load()
	index, isStart := sorted.search(key)
	if isStart {
		return sorted.replicas[index]
	}
	if index > 0 && bytes.Compare(key, sorted.replicas[index-1].getPartition().End) < 0 {
		return sorted.replicas[index-1]
	}
	return nil
}

func (s *replicaSet) get(partitionID uint64) *replica {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.byID[partitionID]
}

// put adds r, or replaces the replica of its partition.
func (s *replicaSet) put(r *replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sorted := s.sorted.Load()
	index, isReplacement := sorted.search(r.start)
	end := index
	if isReplacement {
		end++
	}
	s.sorted.Store(sorted.withReplicas(index, end, r))
	s.byID[r.id] = r
}

func (s *replicaSet) remove(r *replica) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sorted := s.sorted.Load()
	index, _ := sorted.search(r.start)
	s.sorted.Store(sorted.withReplicas(index, index+1))
	delete(s.byID, r.id)
}

// listOverlapping returns the replicas of other partitions that overlap partition.
func (s *replicaSet) listOverlapping(partition *protocol.Descriptor) []*replica {
	sorted := s.sorted.Load()
	first, _ := sorted.search(partition.Start)
	end, _ := sorted.search(partition.End)
	return slices.DeleteFunc(slices.Clone(sorted.replicas[max(first-1, 0):end]), func(r *replica) bool {
		return r.id == partition.PartitionId || !r.getPartition().Overlaps(partition)
	})
}

// setReserved reserves a partition's span, or releases it if partition is nil.
func (s *replicaSet) setReserved(partitionID uint64, partition *protocol.Descriptor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if partition == nil {
		delete(s.reserved, partitionID)
	} else {
		s.reserved[partitionID] = partition
	}
}

func (s *replicaSet) listReserved() []*protocol.Descriptor {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Values(s.reserved))
}

func (s *replicaSet) isReserved(partitionID uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.reserved[partitionID] != nil
}

func (s *replicaSet) addDeparted(partition *protocol.Descriptor) {
	if len(partition.GetReplicas()) == 0 {
		return // The table group was dropped.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.departed = append(s.departed[max(0, len(s.departed)+1-maxDepartedCount):], partition)
}

// findRoutes returns the best route that the store knows for key, if any.
func (s *replicaSet) findRoutes(key []byte) []*protocol.Route {
	var route *protocol.Route
	if r := s.find(key); r != nil {
		if route = r.getRoute(); !r.stopped.Load() {
			return []*protocol.Route{route}
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, partition := range s.departed {
		if partition.Generation > route.GetPartition().GetGeneration() && partition.ContainsKey(key) {
			route = &protocol.Route{Partition: partition}
		}
	}
	if route == nil {
		return nil
	}
	return []*protocol.Route{route}
}

// appendRoutes appends up to a page of the routes that the store knows in [start, end), so that
// one refusal reports all pieces of a split.
func (s *replicaSet) appendRoutes(routes []*protocol.Route, start, end []byte) []*protocol.Route {
	if bytes.Compare(start, end) >= 0 {
		return routes
	}
	span := &protocol.Descriptor{Start: start, End: end}
	for _, r := range s.listOverlapping(span) {
		routes = append(routes, r.getRoute())
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, partition := range s.departed {
		if partition.Overlaps(span) {
			routes = append(routes, &protocol.Route{Partition: partition})
		}
	}
	return routes[:min(len(routes), protocol.MaxRoutePageSize)]
}
