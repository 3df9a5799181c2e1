package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

type modelGroup struct {
	state   GroupState
	entries []*raftpb.Entry
}

// model is the expected content of a log. Cloning the map copies it.
type model map[uint64]modelGroup

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: new(raftpb.EntryType(index % 3)), Data: data}
}

// addRandomOperation applies one operation to both m and batch.
func (m model) addRandomOperation(random *rand.Rand, batch *Batch) {
	groupID := uint64(random.IntN(1 + random.IntN(6))) // High ids are mostly idle.
	g, exists := m[groupID]
	s := &g.state
	switch choice := random.IntN(100); {
	case choice < 2:
		batch.Drop(groupID)
		delete(m, groupID)
		return
	case choice < 5 || !exists:
		index, term := random.Uint64N(40), random.Uint64N(4)
		g = modelGroup{state: GroupState{random.Uint64(), HardState{Term: term}, index, term, index, term}}
		batch.Reset(groupID, s.ReplicaID, s.HardState, index, term)
	case choice < 20:
		count := random.IntN(len(g.entries) + 1)
		batch.Truncate(groupID, s.BaseIndex+uint64(count))
		if count > 0 {
			s.BaseIndex, s.BaseTerm, g.entries = s.BaseIndex+uint64(count), g.entries[count-1].GetTerm(), g.entries[count:]
		}
	default:
		keptCount := len(g.entries)
		if choice < 30 {
			keptCount = random.IntN(keptCount + 1)
			s.HardState.Term++
		}
		s.HardState.Vote, s.HardState.Commit = 1+random.Uint64N(3), random.Uint64()
		var added []*raftpb.Entry
		for i := range random.IntN(5) {
			data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(1<<random.IntN(15)))
			added = append(added, newEntry(s.BaseIndex+uint64(keptCount+i+1), s.HardState.Term, data))
		}
		batch.Append(groupID, s.HardState, added)
		if len(added) > 0 {
			g.entries = slices.Concat(g.entries[:keptCount], added)
			s.LastIndex, s.LastTerm = s.BaseIndex+uint64(len(g.entries)), s.HardState.Term
		}
	}
	m[groupID] = g
}

// If a model has the backlog group, each batch appends to it, so that old segments get summaries.
const (
	backlogGroupID       = 100
	maxBacklogEntryCount = 40
)

// buildRandomBatch returns a batch and the model after it.
func (m model) buildRandomBatch(random *rand.Rand) (*Batch, model) {
	batch, updated := new(Batch), maps.Clone(m)
	for range 1 + random.IntN(5) {
		updated.addRandomOperation(random, batch)
	}
	if g, exists := updated[backlogGroupID]; exists {
		g.state.LastIndex++
		entry := newEntry(g.state.LastIndex, 0, make([]byte, 8<<10))
		batch.Append(backlogGroupID, HardState{}, []*raftpb.Entry{entry})
		if g.entries = append(slices.Clip(g.entries), entry); len(g.entries) > maxBacklogEntryCount {
			g.state.BaseIndex, g.entries = g.state.BaseIndex+1, g.entries[1:]
			batch.Truncate(backlogGroupID, g.state.BaseIndex)
		}
		updated[backlogGroupID] = g
	}
	return batch, updated
}

func (m model) compare(log *Log) error {
	if actual, expected := log.ListGroups(), slices.Sorted(maps.Keys(m)); !slices.Equal(actual, expected) {
		return fmt.Errorf("groups %v, expected %v", actual, expected)
	}
	var expectedLiveBytes uint64
	for groupID, g := range m {
		if err := g.compare(log, groupID); err != nil {
			return fmt.Errorf("group %d: %w", groupID, err)
		}
		expectedLiveBytes += log.GetBytesAfter(groupID, 0) + uint64(len(g.entries))*entryHeaderBytes
	}
	if liveBytes, _ := log.GetUsage(); liveBytes != expectedLiveBytes {
		return fmt.Errorf("%d live bytes, expected %d", liveBytes, expectedLiveBytes)
	}
	return nil
}

func (g modelGroup) compare(log *Log, groupID uint64) error {
	if state, _ := log.GetState(groupID); state != g.state {
		return fmt.Errorf("state %+v, expected %+v", state, g.state)
	}
	if _, err := log.ReadEntries(groupID, g.state.BaseIndex, g.state.LastIndex+1, 0); !errors.Is(err, raft.ErrCompacted) {
		return fmt.Errorf("read at the base: %w, expected ErrCompacted", err)
	}
	if _, err := log.GetTerm(groupID, g.state.LastIndex+1); !errors.Is(err, raft.ErrUnavailable) {
		return fmt.Errorf("term after the last index: %w, expected ErrUnavailable", err)
	}
	entries, err := log.ReadEntries(groupID, g.state.BaseIndex+1, g.state.LastIndex+1, math.MaxUint64)
	if err != nil || len(entries) != len(g.entries) {
		return errors.Join(err, fmt.Errorf("read %d entries, expected %d", len(entries), len(g.entries)))
	}
	var bytesAfter uint64
	for i, expected := range slices.Backward(g.entries) {
		actual, index := entries[i], expected.GetIndex()
		term, _ := log.GetTerm(groupID, index)
		if actual.GetIndex() != index || actual.GetTerm() != expected.GetTerm() || term != expected.GetTerm() ||
			actual.GetType() != expected.GetType() || !bytes.Equal(actual.Data, expected.Data) || log.GetBytesAfter(groupID, index) != bytesAfter {
			return fmt.Errorf("entry %d differs", index)
		}
		bytesAfter += uint64(len(expected.Data))
	}
	return nil
}

func openTestLog(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	log, err := Open(Options{FS: fs, Directory: "store/raft", SegmentBytes: 32 << 10})
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each round cuts the power at a random file operation, of a Write or of the
// background work, and keeps a random part of the unsynced blocks.
func TestPowerLossKeepsAcknowledgedBatches(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				disk := vfs.NewCrashableMem()
				candidates := []model{{}}
				for range 12 {
					disk, candidates = runUntilPowerLoss(t, random, disk, candidates)
				}
			})
		})
	}
}

// runUntilPowerLoss checks that disk holds one of candidates, and returns the
// next disk and the models that it may hold.
func runUntilPowerLoss(t *testing.T, random *rand.Rand, disk *vfs.MemFS, candidates []model) (*vfs.MemFS, []model) {
	injector := &powerLossInjector{disk: disk, config: vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}}
	log := openTestLog(t, errorfs.Wrap(disk, injector))
	defer log.Close()
	index := slices.IndexFunc(candidates, func(m model) bool { return m.compare(log) == nil })
	if index < 0 {
		t.Fatalf("after recovery: %v", candidates[0].compare(log))
	}
	injector.schedulePowerLoss(1 + random.IntN(400))
	for expected := candidates[index]; ; {
		batch, updated := expected.buildRandomBatch(random)
		if err := log.Write(batch); err != nil {
			if injector.getCrashedDisk() == nil {
				t.Fatal(err)
			}
			return injector.getCrashedDisk(), []model{expected, updated}
		}
		if expected = updated; random.IntN(4) == 0 {
			requireSuccess(t, expected.compare(log))
			synctest.Wait()
		}
	}
}
