package partitionmap

import "slices"

// ReplicaSet is equal for the entries that have the same voters and the same learners.
type ReplicaSet [8]uint64

// GetReplicaSet ignores the stores beyond the length of a ReplicaSet.
func (e *Entry) GetReplicaSet() (set ReplicaSet) {
	learners := uint64(e.getLearners())
	for index, store := range e.Stores[:min(len(e.Stores), len(set))] {
		set[index] = store.ID<<1 | learners>>index&1
	}
	slices.Sort(set[:])
	return set
}

// HasMajority reports whether over half of the voters satisfy isCounted.
func (e *Entry) HasMajority(isCounted func(*Store) bool) bool {
	margin, learners := 0, e.getLearners()
	for index, store := range e.Stores {
		switch {
		case learners&(1<<index) != 0:
		case isCounted(store):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}
