package statemachine

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/invariants"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ChangeSet is consecutive writes of one commit to one partition. The ChangeSets of a request
// are the only way by which caches, logs, watches and the history learn of stored rows.
//
// A key's timestamps never decrease from one ChangeSet to the next. A partition's do, because the
// resolution of a two-phase commit has that commit's timestamp.
type ChangeSet struct {
	Timestamp     hlc.Timestamp
	TransactionID []byte // Empty for a one-phase commit.
	// PartitionID is the partition that applied a one-phase commit. Other partitions can use the same Timestamp.
	PartitionID uint64
	// Changes has rows and index entries in the order of their writes. A key can occur more than once.
	Changes []Change
}

// Change is one write of a key. A nil value means that the key is absent.
type Change struct {
	Key, OldValue, NewValue []byte
	// LacksOldValue is set if the key exists, and its old value is not in memory: past maxRetainedOldBytes, and for a
	// resolved write unless the partition records history or changes or has lists, because a read could wait for the disk.
	LacksOldValue bool
}

// writeOrigin annotates a pending write with the rest of its Change and ChangeSet.
type writeOrigin struct {
	sizeDelta     int64 // The change in stored bytes.
	oldValue      []byte
	lacksOldValue bool
	timestamp     hlc.Timestamp
	transactionID []byte
	partitionID   uint64
}

// GetChangeSets returns what the last call of Apply has written. It is valid until the next call of Apply or Commit.
func (a *Applier) GetChangeSets() []ChangeSet { return a.changeSets }

// addWrite replaces oldValue, which must stay valid until the next request, for the current commit.
func (a *Applier) addWrite(key, oldValue, value []byte) {
	origin := writeOrigin{
		sizeDelta: getStoredSize(key, value) - getStoredSize(key, oldValue), oldValue: oldValue,
		timestamp: a.Timestamp, transactionID: a.current.transactionID, partitionID: a.current.commitPartitionID,
	}
	if !a.mayRetainOldValue(key, len(oldValue)) {
		origin.oldValue, origin.lacksOldValue = nil, true
	}
	a.writeSet.Add(key, value, origin)
}

// addResolvedWrite is addWrite for a write of a committed fragment.
func (a *Applier) addResolvedWrite(prepared *protocol.PreparedWrite) (err error) {
	value := prepared.Value
	if prepared.Deleted {
		value = nil
	} else if value == nil {
		value = []byte{}
	}
	origin := writeOrigin{sizeDelta: prepared.SizeDelta, timestamp: a.Timestamp, transactionID: a.current.transactionID}
	switch state, oldSize := a.current.state, getStoredSize(prepared.Key, value)-prepared.SizeDelta; {
	case oldSize == 0: // The key was absent.
	case state.history == nil && !state.recording.GetIsRecording() && !state.changes.keepsValues(),
		!a.mayRetainOldValue(prepared.Key, int(oldSize)):
		origin.lacksOldValue = true
	default:
		origin.oldValue, err = a.writeSet.get(state, prepared.Key)
	}
	a.writeSet.Add(prepared.Key, value, origin)
	return err
}

func getStoredSize(key, value []byte) int64 {
	if value == nil {
		return 0
	}
	return int64(len(key) + len(value))
}

func (a *Applier) resetChangeSets() {
	clear(a.changes)
	clear(a.changeSets)
	if a.changes, a.changeSets = a.changes[:0], a.changeSets[:0]; cap(a.changes) > maxRetainedWrites {
		a.changes, a.changeSets = nil, nil
	}
}

// buildChangeSets groups the writes of the current request, and returns their change in stored bytes.
func (a *Applier) buildChangeSets() (sizeDelta int64) {
	writes := a.writeSet.Writes[a.current.firstWrite:]
	a.changes = slices.Grow(a.changes, len(writes))
	var set *ChangeSet
	for index := range writes {
		write, origin := &writes[index], &writes[index].Annotation
		if set == nil || set.Timestamp != origin.timestamp || !bytes.Equal(set.TransactionID, origin.transactionID) {
			a.changeSets = append(a.changeSets, ChangeSet{origin.timestamp, origin.transactionID, origin.partitionID, a.changes[index:index]})
			set = &a.changeSets[len(a.changeSets)-1]
		}
		a.changes = append(a.changes, Change{write.Key, origin.oldValue, write.Value, origin.lacksOldValue})
		set.Changes = set.Changes[:len(set.Changes)+1]
		sizeDelta, origin.oldValue = sizeDelta+origin.sizeDelta, nil // The run must not keep the old value in memory.
	}
	return sizeDelta
}

// publishChangeSets passes the ChangeSets of the current request to all their consumers.
func (a *Applier) publishChangeSets(state *State, leaderTime int64) error {
	for index := range a.changeSets {
		set := &a.changeSets[index]
		if a.OnChanges != nil {
			a.OnChanges(set)
		}
		a.logChanges(state, set, leaderTime)
		state.watches.notifyWatches(set, leaderTime)
		for _, changed := range set.Changes {
			word, bit := state.getRunKeyBit(changed.Key)
			*word |= bit
			a.uncommittedWrites = state.rows.recordWrite(a.uncommittedWrites, changed.Key, changed.NewValue)
		}
	}
	return a.recordHistory(state)
}

// assertOldValues compares the old values of the current request's writes with the stored ones.
// Evaluation derives some of them, such as those of index entries, without a read.
func (a *Applier) assertOldValues() {
	writes := a.writeSet.Writes
	for _, write := range writes[a.current.firstWrite:] {
		stored, err := a.writeSet.reader.GetValue(write.Key)
		if write.Previous >= 0 {
			stored = writes[write.Previous].Value
		}
		oldValue := write.Annotation.oldValue
		invariants.Assert(err != nil || write.Annotation.lacksOldValue || bytes.Equal(stored, oldValue) && (stored == nil) == (oldValue == nil),
			"the write of key %x replaces %x, but reports the old value %x", write.Key, stored, oldValue)
	}
}
