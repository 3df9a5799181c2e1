package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Batch collects operations that Log.Write applies in order and atomically.
// The zero value is an empty batch.
type Batch struct {
	operations   []operation
	entries      []*raftpb.Entry
	requiresSeal bool
}

type operationKind uint8

const (
	operationAppend operationKind = iota
	operationReset
	operationTruncate
	operationDrop
)

type operation struct {
	kind    operationKind
	groupID uint64
	state   GroupState // Only the fields that kind needs.
	entries []*raftpb.Entry
}

// Append sets the hard state of an existing group, unless state is zero, and
// replaces its entries from entries[0].Index on. entries may be empty. The
// entries must not be modified until Write returns.
func (b *Batch) Append(groupID uint64, state HardState, entries []*raftpb.Entry) {
	start := len(b.entries)
	b.entries = append(b.entries, entries...)
	b.operations = append(b.operations, operation{kind: operationAppend, groupID: groupID, state: GroupState{HardState: state}, entries: b.entries[start:]})
}

// Reset creates a group, or replaces its state and discards all its entries.
func (b *Batch) Reset(groupID, replicaID uint64, state HardState, baseIndex, baseTerm uint64) {
	b.operations = append(b.operations, operation{kind: operationReset, groupID: groupID, state: GroupState{
		ReplicaID: replicaID, HardState: state, BaseIndex: baseIndex, BaseTerm: baseTerm, LastIndex: baseIndex, LastTerm: baseTerm,
	}})
}

// Truncate discards the entries at or below index, which is capped at the last
// index. It does nothing at or below the base, or for an unknown group.
func (b *Batch) Truncate(groupID, index uint64) {
	b.operations = append(b.operations, operation{kind: operationTruncate, groupID: groupID, state: GroupState{BaseIndex: index}})
}

// CopyTruncations adds the truncations of source.
func (b *Batch) CopyTruncations(source *Batch) {
	for _, operation := range source.operations {
		if operation.kind == operationTruncate {
			b.operations = append(b.operations, operation)
		}
	}
}

// Drop removes a group, if it exists.
func (b *Batch) Drop(groupID uint64) {
	b.operations = append(b.operations, operation{kind: operationDrop, groupID: groupID})
}

// RequireSeal makes Write seal the log with a second sync, so that Open reports any damage
// to the batch. It is for data that has no other copy.
func (b *Batch) RequireSeal() { b.requiresSeal = true }

// IsEmpty reports whether the batch has no operations.
func (b *Batch) IsEmpty() bool { return len(b.operations) == 0 }

// Clear empties the batch for reuse.
func (b *Batch) Clear() {
	clear(b.operations)
	clear(b.entries)
	*b = Batch{operations: b.operations[:0], entries: b.entries[:0]}
}

// change is an operation resolved against the state that precedes it.
type change struct {
	kind    operationKind
	groupID uint64
	summary groupSummary // The resulting state.
	// entries have ascending indexes. Except in a relocation, they are consecutive
	// and end at summary.LastIndex.
	entries []*raftpb.Entry
	// isRelocation marks a copy of state and entries that the log already holds.
	isRelocation bool
	// entriesOffset is the offset of the first entry in the encoded record.
	entriesOffset int
}

// resolve returns the effect of o on a group, which is nil if it does not
// exist, or false if o has no effect.
func (o *operation) resolve(current *groupSummary) (change, bool, error) {
	result := change{kind: o.kind, groupID: o.groupID, entries: o.entries}
	if o.kind == operationReset {
		result.summary.GroupState = o.state
		return result, true, nil
	}
	if current == nil {
		if o.kind == operationAppend {
			return change{}, false, fmt.Errorf("append to group %d: group does not exist; not applied", o.groupID)
		}
		return change{}, false, nil
	}
	result.summary = *current
	switch o.kind {
	case operationTruncate:
		baseIndex := min(o.state.BaseIndex, current.LastIndex)
		if baseIndex <= current.BaseIndex {
			return change{}, false, nil
		}
		result.summary.dropPrefix(baseIndex)
	case operationAppend:
		if o.state.HardState != (HardState{}) {
			result.summary.HardState = o.state.HardState
		}
		for i, entry := range o.entries {
			index := entry.GetIndex()
			if i == 0 && index > current.BaseIndex && index <= current.LastIndex {
				result.summary.dropSuffix(index - 1)
			}
			if index != result.summary.LastIndex+1 {
				return change{}, false, fmt.Errorf("append to group %d: index %d does not continue entries (%d, %d]; not applied",
					o.groupID, index, current.BaseIndex, result.summary.LastIndex)
			}
			result.summary.appendTerm(entry.GetTerm())
		}
	}
	return result, true, nil
}
