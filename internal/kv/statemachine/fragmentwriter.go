package statemachine

import (
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// unsavedFragments holds the fragments that a run has added or changed. Each is encoded once, when the
// run is committed: one resolution can change a fragment for thousands of rows.
type unsavedFragments map[*protocol.PreparedFragment]unsavedFragment

type unsavedFragment struct {
	state *State
	// isExclusive says that no ExportPlan shares the fragment's increments, so they may change in place.
	isExclusive bool
}

// saveFragments adds the unsaved fragments to the batch.
func (a *Applier) saveFragments() error {
	defer clear(a.unsavedFragments)
	for fragment, unsaved := range a.unsavedFragments {
		key := a.metadata.buildKey(unsaved.state, kindPrepared, fragment.Transaction.Id)
		operation := a.metadata.batch.SetDeferred(len(key), fragment.SizeVT())
		copy(operation.Key, key)
		if _, err := fragment.MarshalToSizedBufferVT(operation.Value); err != nil {
			return fmt.Errorf("encode the fragment of transaction %x: %w", fragment.Transaction.Id, err)
		}
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return nil
}

// makeExclusive replaces fragment by a copy whose increments may change until the end of the run,
// unless it is such a copy.
func (a *Applier) makeExclusive(state *State, fragment *protocol.PreparedFragment) {
	if a.unsavedFragments[fragment].isExclusive {
		return
	}
	a.memory.addBytes(fragment.SizeVT())
	copied := &protocol.PreparedFragment{
		Transaction: fragment.Transaction, PreparedAt: fragment.PreparedAt,
		Writes: slices.Clone(fragment.Writes), ReadKeys: fragment.ReadKeys, ReadRanges: fragment.ReadRanges,
	}
	for index, write := range copied.Writes {
		if increment := write.Increment; increment != nil {
			copied.Writes[index] = &protocol.PreparedWrite{Key: write.Key, Value: write.Value, Increment: &protocol.PreparedIncrement{
				Update: increment.Update, BatchStartedAt: increment.BatchStartedAt,
				CommittedRow: increment.CommittedRow, IsAppliedInPlace: increment.IsAppliedInPlace,
			}}
		}
	}
	a.putFragment(state, copied)
	a.unsavedFragments[copied] = unsavedFragment{state: state, isExclusive: true}
}
