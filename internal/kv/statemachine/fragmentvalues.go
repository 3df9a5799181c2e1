package statemachine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A State omits the values above maxResidentValueBytes from a fragment that has minOmittedBytes of them.
// Locks need only keys, and a small request can prepare many large rows in every partition.
const (
	maxResidentValueBytes = 1 << 10
	minOmittedBytes       = 1 << 20
)

// abridgedFragments holds the fragments of a State that lack values, with the size of those.
//
// Invariant: the complete fragment is among the run's unsavedFragments, or else in the database.
// Whatever writes or copies a fragment gets it from there. Otherwise a commit would store empty rows.
type abridgedFragments map[*protocol.PreparedFragment]int

// abridgeFragment returns what the State keeps of complete. That shares the increments of complete.
func (s *State) abridgeFragment(complete *protocol.PreparedFragment) *protocol.PreparedFragment {
	isOmitted := func(write *protocol.PreparedWrite) bool {
		return write.Increment == nil && len(write.Value) > maxResidentValueBytes
	}
	omittedBytes := 0
	for _, write := range complete.Writes {
		if isOmitted(write) {
			omittedBytes += len(write.Value)
		}
	}
	if omittedBytes < minOmittedBytes {
		return complete
	}
	abridged := copyFragment(complete)
	for index, write := range abridged.Writes {
		if isOmitted(write) {
			abridged.Writes[index] = &protocol.PreparedWrite{Key: write.Key, SizeDelta: write.SizeDelta}
		}
	}
	if s.abridged == nil {
		s.abridged = abridgedFragments{}
	}
	s.abridged[abridged] = omittedBytes
	return abridged
}

// copyFragment returns a fragment with its own slice of the same writes.
func copyFragment(fragment *protocol.PreparedFragment) *protocol.PreparedFragment {
	return &protocol.PreparedFragment{
		Transaction: fragment.Transaction, PreparedAt: fragment.PreparedAt, IsSavedInParts: fragment.IsSavedInParts,
		PrepareTimestamp: fragment.PrepareTimestamp,
		Writes:           slices.Clone(fragment.Writes), ReadKeys: fragment.ReadKeys, ReadRanges: fragment.ReadRanges,
	}
}

// completeFragment returns a fragment of state with all its values.
func (a *Applier) completeFragment(state *State, fragment *protocol.PreparedFragment) (*protocol.PreparedFragment, error) {
	omittedBytes, isAbridged := state.abridged[fragment]
	if !isAbridged {
		return fragment, nil
	}
	if unsaved, found := a.unsavedFragments[fragment]; found {
		return unsaved.complete, nil
	}
	a.memory.addBytes(omittedBytes)
	return readFragment(a.writeSet.reader.Database, state.prefix, fragment)
}

// listCompleteFragments returns all fragments of state with their values.
func (a *Applier) listCompleteFragments(state *State) (fragments []*protocol.PreparedFragment, err error) {
	fragments = make([]*protocol.PreparedFragment, len(state.prepared))
	for index := 0; index < len(fragments) && err == nil; index++ {
		fragments[index], err = a.completeFragment(state, state.prepared[index])
	}
	return fragments, err
}

// takeFragment is removeFragment that returns the complete fragment.
func (a *Applier) takeFragment(state *State, transactionID []byte) (complete *protocol.PreparedFragment, err error) {
	if index, found := state.findFragment(transactionID); found {
		if complete, err = a.completeFragment(state, state.prepared[index]); err == nil {
			a.removeFragment(state, transactionID)
		}
	}
	return complete, err
}
