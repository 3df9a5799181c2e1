package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// fragmentPartBytes is the size at which a fragment with IsSavedInParts continues in another key. A compaction
// holds about nine copies of a value. Replicas must cut alike, so it never changes.
const fragmentPartBytes = 1 << 20

// unsavedFragments holds the fragments that a run has added or changed. Each is encoded once, when the
// run is committed: one resolution can change a fragment for thousands of rows.
type unsavedFragments map[*protocol.PreparedFragment]unsavedFragment

type unsavedFragment struct {
	state    *State
	complete *protocol.PreparedFragment // See abridgedFragments.
	// isExclusive says that no ExportPlan shares the fragment's increments, so they may change in place.
	isExclusive bool
}

// saveFragments adds the unsaved fragments to the batch.
func (a *Applier) saveFragments() error {
	defer clear(a.unsavedFragments)
	for _, unsaved := range a.unsavedFragments {
		save := a.saveWholeFragment
		if unsaved.complete.IsSavedInParts {
			save = a.saveFragmentParts
		}
		if err := save(unsaved.state, unsaved.complete); err != nil {
			return fmt.Errorf("save the fragment of transaction %x: %w", unsaved.complete.Transaction.Id, err)
		}
	}
	return nil
}

// saveWholeFragment encodes into the batch, because a fragment of cluster version 2 can have 128 MiB.
func (a *Applier) saveWholeFragment(state *State, fragment *protocol.PreparedFragment) error {
	key := a.metadata.buildKey(state, kindPrepared, fragment.Transaction.Id)
	operation := a.metadata.batch.SetDeferred(len(key), fragment.SizeVT())
	copy(operation.Key, key)
	if _, err := fragment.MarshalToSizedBufferVT(operation.Value); err != nil {
		return err
	}
	return operation.Finish()
}

// saveFragmentParts cuts the encoding between fields, so each part decodes as an addition to the earlier ones.
func (a *Applier) saveFragmentParts(state *State, fragment *protocol.PreparedFragment) error {
	id, partCount := fragment.Transaction.Id, 0
	for encoded := encodeMessage(fragment); len(encoded) > 0; partCount++ {
		end := 0
		for end < min(len(encoded), fragmentPartBytes) {
			_, _, length := protowire.ConsumeField(encoded[end:])
			if length < 0 {
				return protowire.ParseError(length)
			}
			end += length
		}
		a.metadata.set(state, kindPrepared, buildPartID(id, partCount), encoded[:end])
		encoded = encoded[end:]
	}
	a.setPartCount(state, id, partCount)
	return nil
}

func buildPartID(transactionID []byte, partIndex int) []byte {
	if partIndex == 0 {
		return transactionID
	}
	return binary.BigEndian.AppendUint32(slices.Clone(transactionID), uint32(partIndex))
}

// setPartCount deletes the saved parts of a fragment from partCount on.
func (a *Applier) setPartCount(state *State, transactionID []byte, partCount int) {
	for index := partCount; index <= state.extraPartCounts[string(transactionID)]; index++ {
		a.metadata.delete(state, kindPrepared, buildPartID(transactionID, index))
	}
	state.recordPartCount(transactionID, partCount)
}

func (s *State) recordPartCount(transactionID []byte, partCount int) {
	if partCount <= 1 {
		delete(s.extraPartCounts, string(transactionID))
		return
	}
	if s.extraPartCounts == nil {
		s.extraPartCounts = map[string]int{}
	}
	s.extraPartCounts[string(transactionID)] = partCount - 1
}

// loadFragmentPart takes the parts of all fragments in key order. finishLoadedFragment must follow the last.
func (s *State) loadFragmentPart(partID, value []byte) error {
	last := len(s.prepared) - 1
	if len(partID) == TransactionIDLength {
		s.finishLoadedFragment()
		s.prepared = append(s.prepared, &protocol.PreparedFragment{})
		return s.prepared[last+1].UnmarshalVT(value)
	}
	if last < 0 {
		return errMalformedMetadata
	}
	id := s.prepared[last].Transaction.GetId()
	partIndex := s.extraPartCounts[string(id)] + 1
	if !bytes.Equal(partID, buildPartID(id, partIndex)) {
		return errMalformedMetadata
	}
	s.recordPartCount(id, partIndex+1)
	return s.prepared[last].UnmarshalVT(value)
}

func (s *State) finishLoadedFragment() {
	if last := len(s.prepared) - 1; last >= 0 {
		s.prepared[last] = s.abridgeFragment(s.prepared[last])
		s.locks.countFragment(s.prepared[last], 1)
	}
}

// readFragment returns what reader has saved of abridged, in the metadata span that starts at prefix.
func readFragment(reader storage.Reader, prefix []byte, abridged *protocol.PreparedFragment) (*protocol.PreparedFragment, error) {
	return decodeFragmentParts(func(span storage.Span) (*storage.Iterator, error) { return storage.NewSpanIterator(reader, span) }, prefix, abridged)
}

// decodeFragmentParts is readFragment from an iterator that openIterator returns.
func decodeFragmentParts(
	openIterator func(storage.Span) (*storage.Iterator, error), prefix []byte, abridged *protocol.PreparedFragment,
) (*protocol.PreparedFragment, error) {
	start := slices.Concat(prefix, []byte{kindPrepared}, abridged.Transaction.Id)
	iterator, err := openIterator(storage.Span{Start: start, End: hashvector.GetPrefixEnd(start)})
	if err != nil {
		return nil, err
	}
	fragment := &protocol.PreparedFragment{}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var part []byte
		if part, err = iterator.GetValue(); err == nil {
			err = fragment.UnmarshalVT(part)
		}
	}
	if err = errors.Join(err, iterator.Close()); err == nil && len(fragment.Writes) != len(abridged.Writes) {
		err = fmt.Errorf("it has %d writes, expected %d", len(fragment.Writes), len(abridged.Writes))
	}
	if err != nil {
		return nil, fmt.Errorf("read the fragment of transaction %x: %w", abridged.Transaction.Id, err)
	}
	return fragment, nil
}

// makeExclusive replaces fragment by a copy whose increments may change until the end of the run,
// unless it is such a copy.
func (a *Applier) makeExclusive(state *State, fragment *protocol.PreparedFragment) error {
	if a.unsavedFragments[fragment].isExclusive {
		return nil
	}
	a.memory.addBytes(fragment.SizeVT())
	complete, err := a.completeFragment(state, fragment)
	if err != nil {
		return err
	}
	copied := copyFragment(complete)
	for index, write := range copied.Writes {
		if increment := write.Increment; increment != nil {
			copied.Writes[index] = &protocol.PreparedWrite{Key: write.Key, Value: write.Value, Increment: &protocol.PreparedIncrement{
				Update: increment.Update, BatchStartedAt: increment.BatchStartedAt, BatchTimestamp: increment.BatchTimestamp,
				CommittedRow: increment.CommittedRow, Commits: increment.Commits, IsAppliedInPlace: increment.IsAppliedInPlace,
			}}
		}
	}
	a.putFragment(unsavedFragment{state: state, complete: copied, isExclusive: true})
	return nil
}
