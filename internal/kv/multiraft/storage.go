package multiraft

import (
	"errors"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

// A group keeps at most maxCacheBytes of entries in memory, or minCacheBytes while all
// groups together exceed Config.EntryCacheBytes.
const (
	minCacheBytes = 32 << 10
	maxCacheBytes = 4 << 20
)

// storage implements raft.Storage for one group. It is guarded by Node.mu.
type storage struct {
	group               *Group
	baseIndex, baseTerm uint64
	lastIndex, lastTerm uint64
	// lastTermIndex is an index from which all entries have lastTerm.
	lastTermIndex uint64
	// cache holds the last entries of the log, up to lastIndex.
	cache      []*raftpb.Entry
	cacheBytes int
	// page holds entries before the cache while the log reader lends them.
	page             []*raftpb.Entry
	isPageUsed       bool
	hasMissed        bool         // Raft asked for entries that are only on disk.
	hasApplierMissed bool         // They follow the applied index.
	queues           []*pageQueue // In which the group waits for its turn.
	// changeIndexes are the ascending indexes of the membership changes that may be unapplied.
	changeIndexes    []uint64
	isCampaigning    bool // See listEntryTypes.
	isBacklogDropped bool // See TruncateLog.
}

// loadLog initializes the storage and hard state for a state machine at
// appliedIndex. It returns false if the log must be reset to start there.
func (g *Group) loadLog(appliedIndex, appliedTerm uint64) (bool, error) {
	sharedLog := g.node.config.Log
	stored, exists := sharedLog.GetState(g.id)
	if !exists || stored.ReplicaID != g.replicaID {
		stored = raftlog.GroupState{}
	}
	g.hardState = stored.HardState
	if g.hardState.Term < appliedTerm {
		g.hardState.Term, g.hardState.Vote = appliedTerm, raft.None
	}
	term, err := sharedLog.GetTerm(g.id, appliedIndex)
	if stored.ReplicaID == 0 || err != nil || term != appliedTerm {
		g.hardState.Commit = appliedIndex
		g.storage = storage{group: g, baseIndex: appliedIndex, baseTerm: appliedTerm, lastIndex: appliedIndex, lastTerm: appliedTerm, lastTermIndex: appliedIndex}
		return false, nil //nolint:nilerr // GetTerm fails only if the log does not contain appliedIndex.
	}
	g.hardState.Commit = min(max(g.hardState.Commit, appliedIndex), stored.LastIndex)
	g.storage = storage{
		group: g, baseIndex: stored.BaseIndex, baseTerm: stored.BaseTerm,
		lastIndex: stored.LastIndex, lastTerm: stored.LastTerm, lastTermIndex: stored.LastIndex,
	}
	for index := appliedIndex + 1; index <= stored.LastIndex; {
		entries, err := sharedLog.ReadEntries(g.id, index, stored.LastIndex+1, maxCacheBytes)
		if err != nil {
			return false, err
		}
		g.recordEntries(entries)
		g.storage.recordChanges(entries)
		index += uint64(len(entries))
	}
	return true, nil
}

// append records entries that have been written to the shared log.
func (s *storage) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].GetIndex() != s.lastIndex+1 {
		s.evict(s.lastIndex)
		s.lastTerm = 0
	}
	for _, entry := range entries {
		if entry.GetTerm() != s.lastTerm {
			s.lastTerm, s.lastTermIndex = entry.GetTerm(), entry.GetIndex()
		}
		s.addCacheBytes(len(entry.Data))
		s.group.node.logReader.grownBytes += len(entry.Data)
	}
	s.cache = append(s.cache, entries...)
	s.lastIndex = entries[len(entries)-1].GetIndex()
	s.recordChanges(entries)
	if s.isCacheFull() && s.group.state != raft.StateLeader {
		// The applier will not reach the newest entries soon, and each keeps a whole frame in memory.
		s.evict(s.lastIndex)
	}
	s.evict(0)
}

// recordChanges updates changeIndexes for entries, which now end the log.
func (s *storage) recordChanges(entries []*raftpb.Entry) {
	s.changeIndexes = slices.DeleteFunc(s.changeIndexes, func(index uint64) bool {
		return index <= s.group.applied || index >= entries[0].GetIndex()
	})
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			s.changeIndexes = append(s.changeIndexes, entry.GetIndex())
		}
	}
}

// lendPage lets Entries return entries, which were read without Node.mu.
//
// Invariant: Entries returns only what the log holds now. By Raft's log matching, that
// is true of all of entries if the log has the term of the last one at its index.
func (s *storage) lendPage(entries []*raftpb.Entry) {
	s.page, s.isPageUsed = nil, false
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		if term, err := s.Term(last.GetIndex()); err == nil && term == last.GetTerm() {
			s.page = entries
		}
	}
}

// evict removes the entries up to index, and any above the size bound, from the cache.
func (s *storage) evict(index uint64) {
	count := 0
	for count < len(s.cache) && (s.cache[count].GetIndex() <= index || s.isCacheFull()) {
		s.addCacheBytes(-len(s.cache[count].Data))
		count++
	}
	// Slices returned by Entries may still refer to the array, so it is not cleared.
	if s.cache = s.cache[count:]; len(s.cache) == 0 {
		s.cache = nil
	}
}

func (s *storage) addCacheBytes(byteCount int) {
	s.cacheBytes += byteCount
	s.group.node.entryCacheBytes += int64(byteCount)
}

func (s *storage) isCacheFull() bool {
	n := s.group.node
	return s.cacheBytes > maxCacheBytes || s.cacheBytes > minCacheBytes && n.entryCacheBytes > n.config.EntryCacheBytes
}

func (s *storage) getCacheStart() uint64 { return s.lastIndex + 1 - uint64(len(s.cache)) }

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.group.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, buildConfState(s.group.partition), nil
}

// Entries never reads the disk; see logReader.
func (s *storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.baseIndex {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	switch start := s.getCacheStart(); {
	case low >= start:
		entries = s.cache[low-start : high-start]
	case s.isCampaigning:
		return s.listEntryTypes(low, high), nil
	case len(s.page) > 0 && s.page[0].GetIndex() == low:
		entries, s.isPageUsed = s.page[:min(uint64(len(s.page)), high-low)], true
	default:
		s.hasMissed, s.hasApplierMissed = true, s.hasApplierMissed || low == s.group.applied+1
		return nil, nil
	}
	count := 1
	for byteCount := len(entries[0].Data); count < len(entries); count++ {
		if byteCount += len(entries[count].Data); uint64(byteCount) > maxBytes {
			break
		}
	}
	return entries[:count:count], nil
}

var normalEntries = slices.Repeat([]*raftpb.Entry{{}}, 4096)

// listEntryTypes returns a prefix of [low, high) as entries that have only their type.
// Before a campaign, Raft searches all unapplied entries for a membership change.
func (s *storage) listEntryTypes(low, high uint64) []*raftpb.Entry {
	position, isChange := slices.BinarySearch(s.changeIndexes, low)
	if isChange {
		return []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum()}}
	}
	if position < len(s.changeIndexes) {
		high = min(high, s.changeIndexes[position])
	}
	count := min(high-low, uint64(len(normalEntries)))
	return normalEntries[:count:count]
}

func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.baseIndex:
		return 0, raft.ErrCompacted
	case index > s.lastIndex:
		return 0, raft.ErrUnavailable
	case index == s.baseIndex:
		return s.baseTerm, nil
	case index >= s.lastTermIndex:
		return s.lastTerm, nil
	}
	term, err := s.group.node.config.Log.GetTerm(s.group.id, index)
	if errors.Is(err, raft.ErrUnavailable) {
		return 0, raft.ErrUnavailable // The library compares errors by identity.
	}
	return term, err
}

func (s *storage) LastIndex() (uint64, error)  { return s.lastIndex, nil }
func (s *storage) FirstIndex() (uint64, error) { return s.baseIndex + 1, nil }

// Snapshot never succeeds: followers pull snapshots outside the Raft protocol.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// raftLogger discards the library's routine output without formatting it.
type raftLogger struct{ raft.Logger }

func newRaftLogger() raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}
}

func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warningf(string, ...any) {}
