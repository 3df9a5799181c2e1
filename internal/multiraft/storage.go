package multiraft

import (
	"errors"
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/raftlog"
)

// A group keeps at most maxCacheBytes of entries in memory, or minCacheBytes while all
// groups together exceed Config.EntryCacheBytes.
const (
	minCacheBytes = 32 << 10
	maxCacheBytes = 4 << 20
)

// storageError is the panic value of a failed log read; Node.unlock recovers it.
type storageError struct{ err error }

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
	}
	s.cache = append(s.cache, entries...)
	s.lastIndex = entries[len(entries)-1].GetIndex()
	s.evict(0)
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

func (s *storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.baseIndex {
		return nil, raft.ErrCompacted
	}
	start := s.getCacheStart()
	if low < start {
		entries, err := s.group.node.config.Log.ReadEntries(s.group.id, low, high, maxBytes)
		if err != nil {
			panic(storageError{fmt.Errorf("read entries [%d, %d) of partition %d: %w", low, high, s.group.id, err)})
		}
		return entries, nil
	}
	entries := s.cache[low-start : high-start]
	count := 1
	for byteCount := len(entries[0].Data); count < len(entries); count++ {
		if byteCount += len(entries[count].Data); uint64(byteCount) > maxBytes {
			break
		}
	}
	return entries[:count:count], nil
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
