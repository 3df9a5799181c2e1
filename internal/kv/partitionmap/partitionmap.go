// Package partitionmap caches which partition owns a key and where its
// replicas are.
//
// A Map is a hint: it may have gaps and be stale. A store refuses a key that it
// does not own and returns newer routes, which callers pass to Insert before
// they retry. A Map is safe for concurrent use, and lookups take no lock.
package partitionmap

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// Store is a store that holds replicas. A Map has one *Store for each.
type Store struct {
	ID      uint64
	Address string
	// HasTunnel is set while the router tries or uses a tunnel to the store.
	HasTunnel atomic.Bool
	Limiter   *admission.Limiter

	isSilent                     atomic.Bool
	isProbed                     atomic.Bool
	isNear, isBusy               atomic.Bool
	roundTrip, measuredRoundTrip atomic.Int64
	lateAnswerTime               atomic.Pointer[time.Time]
	timelyCount, lateCount       atomic.Uint32
	// unansweredSince is the time, in Unix nanoseconds, of the first request for a report since the last answer, or zero.
	unansweredSince atomic.Int64
	reads           readPattern
}

// GetTarget returns the node that requests to the store mean.
func (s *Store) GetTarget() transport.Target {
	return transport.Target{NodeID: s.ID, Address: s.Address}
}

// TryBeginProbe returns false if a probe of the store is running. Otherwise the caller must call EndProbe.
func (s *Store) TryBeginProbe() bool { return s.isProbed.CompareAndSwap(false, true) }

// EndProbe allows the next probe.
func (s *Store) EndProbe() { s.isProbed.Store(false) }

// IsSilent reports whether the latest request to the store, for any partition, got no answer.
func (s *Store) IsSilent() bool { return s.isSilent.Load() }

// SetSilent records whether a request got no answer.
func (s *Store) SetSilent(isSilent bool) {
	if s.isSilent.Load() != isSilent {
		s.isSilent.Store(isSilent)
	}
}

type storeKey struct {
	id      uint64
	address string
}

// maxStoreSetCount bounds the interned lists of stores, which moves keep adding to.
const maxStoreSetCount = 1 << 15

// Windows bound a router's unanswered requests to one partition. Each kind of request has its
// own, so that slow scans hold back no write.
type Windows struct{ Writes, Reads, Scans admission.Window }

// Entry maps the keys in [Start, End) to a partition. The span is smaller than
// the partition's if newer entries cover the rest. The exported fields are immutable.
type Entry struct {
	Start, End  string
	PartitionID uint64
	Generation  uint64
	Stores      []*Store
	Windows     *Windows // Shared by the successive entries of the partition.

	leader        atomic.Pointer[Store]
	leaderTerm    atomic.Uint64
	recovery      atomic.Pointer[recoveryState] // Nil until getRecoveryState.
	nextRoundTime atomic.Pointer[time.Time]     // Nil unless the partition is paced.
}

// recoveryState is the part of an Entry that only failed requests and learners change. Most entries never need its memory.
type recoveryState struct {
	minimumTimestamp         atomic.Int64
	isRefreshed, isConfirmed atomic.Bool
	learners                 uint8 // A bit set over Entry.Stores. Immutable once the entry is in a Map.
}

func (e *Entry) getRecoveryState() *recoveryState {
	if e.recovery.Load() == nil {
		e.recovery.CompareAndSwap(nil, &recoveryState{})
	}
	return e.recovery.Load()
}

// ClaimRefresh returns true to its first caller only.
func (e *Entry) ClaimRefresh() bool {
	return e.getRecoveryState().isRefreshed.CompareAndSwap(false, true)
}

// Confirm records that a lookup in the directory has left the entry unchanged.
func (e *Entry) Confirm() { e.getRecoveryState().isConfirmed.Store(true) }

// IsConfirmed reports whether Confirm was called.
func (e *Entry) IsConfirmed() bool {
	recovery := e.recovery.Load()
	return recovery != nil && recovery.isConfirmed.Load()
}

// ContainsKey reports whether key is in the entry's span.
func (e *Entry) ContainsKey(key []byte) bool {
	return e.Start <= string(key) && string(key) < e.End
}

// GetLeader returns the store that probably leads, and the highest term heard of.
func (e *Entry) GetLeader() (store *Store, term uint64) {
	return e.leader.Load(), e.leaderTerm.Load()
}

// ConfirmLeader records that store has answered as the leader.
func (e *Entry) ConfirmLeader(store *Store) {
	if e.leader.Load() != store && slices.Contains(e.Stores, store) {
		e.leader.Store(store)
	}
}

// AdjustTimestamp raises a UnixNano timestamp to one that the partition accepts.
func (e *Entry) AdjustTimestamp(timestamp int64) int64 {
	if recovery := e.recovery.Load(); recovery != nil {
		return max(timestamp, recovery.minimumTimestamp.Load())
	}
	return max(timestamp, 0)
}

// SetMinimumTimestamp records that the partition's clock is ahead of the caller's.
func (e *Entry) SetMinimumTimestamp(timestamp int64) {
	e.getRecoveryState().minimumTimestamp.Store(timestamp)
}

// updateLeader takes the hint of a newer term only: followers keep naming a
// dead leader until they elect another.
func (e *Entry) updateLeader(storeID, term uint64) {
	index := slices.IndexFunc(e.Stores, func(store *Store) bool { return store.ID == storeID })
	if known := e.leaderTerm.Load(); index >= 0 && (term > known || known == 0) {
		e.leader.Store(e.Stores[index])
		e.leaderTerm.Store(term)
		e.EndPacing()
	}
}

func (e *Entry) withSpan(start, end string) *Entry {
	if start == e.Start && end == e.End {
		return e
	}
	clipped := &Entry{
		Start: start, End: end, PartitionID: e.PartitionID, Generation: e.Generation,
		Stores: e.Stores, Windows: e.Windows,
	}
	clipped.setLearners(e.getLearners())
	clipped.leader.Store(e.leader.Load())
	clipped.leaderTerm.Store(e.leaderTerm.Load())
	return clipped
}

// Map is a set of entries. The zero value is empty.
//
// Invariant: the generation of the entry for any one key never falls. insert
// compares generations span by span; otherwise a late reply could bring back a
// route to stores that no longer have the partition.
type Map struct {
	entries atomic.Pointer[entryList]

	mu     sync.Mutex          // Serializes writers.
	stores map[storeKey]*Store // Guarded by mu.
	// storeSets lets entries with the same stores share one slice. Guarded by mu.
	storeSets map[[3]*Store][]*Store
}

// entryList is sorted and disjoint. An entry is replaced in place by one with the
// same span, and entries are appended in place; any other change copies the list.
type entryList struct {
	items []atomic.Pointer[Entry]
	ends  []uint64 // The abbreviation of each End, so that a search loads few entries.
}

func (m *Map) loadEntries() entryList {
	if entries := m.entries.Load(); entries != nil {
		return *entries
	}
	return entryList{}
}

// search returns the index of the first entry that ends after key.
func (l entryList) search(key []byte) int {
	return hashvector.SearchBoundaries(l.ends, key, func(index int) bool { return l.items[index].Load().End > string(key) })
}

// replaceSpans puts the spans of replacements in place of the entries [first, end). The caller stores the entries.
func (l entryList) replaceSpans(first, end int, replacements []*Entry) entryList {
	l.items = slices.Replace(l.items, first, end, make([]atomic.Pointer[Entry], len(replacements))...)
	l.ends = slices.Replace(l.ends, first, end, make([]uint64, len(replacements))...)
	for index, entry := range replacements {
		l.ends[first+index] = hashvector.Abbreviate(entry.End)
	}
	return l
}

func (l entryList) clone(spareCount int) entryList {
	capacity := len(l.items) + spareCount
	return entryList{append(make([]atomic.Pointer[Entry], 0, capacity), l.items...), append(make([]uint64, 0, capacity), l.ends...)}
}

// Find returns the entry that contains key, or nil.
func (m *Map) Find(key []byte) *Entry {
	entries := m.loadEntries()
	if index := entries.search(key); index < len(entries.items) {
		if entry := entries.items[index].Load(); entry.Start <= string(key) {
			return entry
		}
	}
	return nil
}

// FindGap returns the span around key, within [start, end), that no entry covers.
// The span is empty if an entry contains key.
func (m *Map) FindGap(key, start, end []byte) (gapStart, gapEnd string) {
	entries := m.loadEntries()
	index := entries.search(key)
	gapStart, gapEnd = string(start), string(end)
	if index > 0 {
		gapStart = max(gapStart, entries.items[index-1].Load().End)
	}
	if index < len(entries.items) {
		nextStart := entries.items[index].Load().Start
		if nextStart <= string(key) {
			return gapStart, gapStart
		}
		gapEnd = min(gapEnd, nextStart)
	}
	return gapStart, gapEnd
}

// Len returns the number of entries.
func (m *Map) Len() int { return len(m.loadEntries().items) }

// Insert adds routes wherever they are newer than the entries.
func (m *Map) Insert(routes []*protocol.Route) { m.insert(routes, true) }

// Update is Insert for only the routes that overlap an entry, so that a table
// group which is not loaded yet stays one gap.
func (m *Map) Update(routes []*protocol.Route) { m.insert(routes, false) }

func (m *Map) insert(routes []*protocol.Route, addsUnknown bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	entries, isCopy := m.loadEntries(), false
	initialCount := len(entries.items)
	var overlapping, replacements []*Entry
	for _, route := range routes {
		partition := route.GetPartition()
		if len(partition.ListDataReplicas()) == 0 || string(partition.Start) >= string(partition.End) {
			continue
		}
		first := len(entries.items)
		if first > 0 && entries.items[first-1].Load().End > string(partition.Start) {
			first = entries.search(partition.Start)
		}
		overlapping = overlapping[:0]
		for index := first; index < len(entries.items) && entries.items[index].Load().Start < string(partition.End); index++ {
			overlapping = append(overlapping, entries.items[index].Load())
		}
		if len(overlapping) == 0 && !addsUnknown {
			continue
		}
		var start string
		if first > 0 && entries.items[first-1].Load().End == string(partition.Start) {
			start = entries.items[first-1].Load().End // Neighbours share their boundary's memory.
		} else {
			start = string(partition.Start)
		}
		replacements = appendOverlay(replacements[:0], overlapping, m.newEntry(route, start, overlapping), route)
		if !slices.EqualFunc(replacements, overlapping, hasSameSpan) {
			if !isCopy && first < len(entries.items) {
				entries, isCopy = entries.clone(len(routes)), true
			}
			entries = entries.replaceSpans(first, first+len(overlapping), replacements)
		}
		for index, entry := range replacements {
			entries.items[first+index].Store(entry)
		}
	}
	if isCopy || len(entries.items) != initialCount {
		m.entries.Store(new(entries))
	}
}

func hasSameSpan(left, right *Entry) bool { return left.Start == right.Start && left.End == right.End }

// appendOverlay appends what replaces the entries that overlap added, the entry of route.
func appendOverlay(result, overlapping []*Entry, added *Entry, route *protocol.Route) []*Entry {
	position := added.Start // The route's span below this is in result.
	addRouteUpTo := func(end string) {
		if position < end {
			result = append(result, added.withSpan(position, end))
		}
	}
	var remainder *Entry
	for _, existing := range overlapping {
		if existing.Generation >= added.Generation {
			if existing.PartitionID == added.PartitionID {
				existing.updateLeader(route.LeaderStoreId, route.LeaderTerm)
			}
			addRouteUpTo(existing.Start)
			result, position = append(result, existing), existing.End
			continue
		}
		// The rest of an older entry stays useful: children start on the parent's stores.
		if existing.Start < added.Start {
			result = append(result, existing.withSpan(existing.Start, added.Start))
		}
		if existing.End > added.End {
			remainder = existing.withSpan(added.End, existing.End)
		}
	}
	addRouteUpTo(added.End)
	if remainder != nil {
		result = append(result, remainder)
	}
	return result
}

func (m *Map) newEntry(route *protocol.Route, start string, overlapping []*Entry) *Entry {
	partition := route.Partition
	entry := &Entry{
		Start: start, End: string(partition.End), PartitionID: partition.PartitionId,
		Generation: partition.Generation, Stores: m.internStores(partition.ListDataReplicas()),
	}
	for index, replica := range partition.ListDataReplicas() {
		if replica.Role == protocol.ReplicaRole_ROLE_LEARNER {
			entry.setLearners(entry.getLearners() | 1<<index)
		}
	}
	entry.leader.Store(entry.Stores[0])
	if len(overlapping) > 0 {
		entry.ConfirmLeader(overlapping[0].leader.Load())
	}
	if len(overlapping) > 0 && overlapping[0].PartitionID == entry.PartitionID {
		entry.Windows = overlapping[0].Windows
	} else {
		entry.Windows = &Windows{}
	}
	entry.updateLeader(route.LeaderStoreId, route.LeaderTerm)
	return entry
}

// internStores shares only lists of three stores, which nearly all are.
// ListStores returns every store that a route has named.
func (m *Map) ListStores() []*Store {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Values(m.stores))
}

// GetStore returns the Store that all entries share for the store of replica.
func (m *Map) GetStore(replica *protocol.Replica) *Store {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.internStore(replica)
}

func (m *Map) internStores(replicas []*protocol.Replica) []*Store {
	stores := make([]*Store, 0, 8)
	for _, replica := range replicas {
		stores = append(stores, m.internStore(replica))
	}
	if len(stores) != 3 {
		return append([]*Store(nil), stores...)
	}
	shared := m.storeSets[[3]*Store(stores)]
	if shared == nil {
		if m.storeSets == nil || len(m.storeSets) == maxStoreSetCount {
			m.storeSets = map[[3]*Store][]*Store{}
		}
		shared = []*Store{stores[0], stores[1], stores[2]}
		m.storeSets[[3]*Store(stores)] = shared
	}
	return shared
}

func (m *Map) internStore(replica *protocol.Replica) *Store {
	store := m.stores[storeKey{replica.StoreId, replica.Address}]
	if store == nil {
		if m.stores == nil {
			m.stores = map[storeKey]*Store{}
		}
		// The address may alias a network buffer.
		store = &Store{Limiter: admission.NewLimiter(), ID: replica.StoreId, Address: strings.Clone(replica.Address)}
		m.stores[storeKey{store.ID, store.Address}] = store
	}
	return store
}
