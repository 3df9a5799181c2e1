package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Limits on one page of a backfill or a purge, which delays other requests.
const (
	maxStepKeys  = 1024
	maxStepBytes = 1 << 20
)

// backfillPage adds the missing index entries of one page of rows.
//
// Invariant: the backfill passes a row only while no prepared transaction
// writes it. One that was prepared before the index existed has no entry for
// the index, and would commit a row that the index misses. The exceptions are
// a row that is not stored yet (see checkUnindexedWrites), and a fenced step (see fillLockedRow).
func (a *Applier) backfillPage(start []byte, step *protocol.IndexStep) (resumeKey []byte, err error) {
	schema, err := a.current.state.getSchema(step.TableId, step.TableVersion)
	if err != nil {
		return nil, err
	}
	index := schema.FindIndex(step.IndexId)
	if index == nil || index == schema.Primary {
		return nil, newInvalidRequest("table %d has no secondary index %d", step.TableId, step.IndexId)
	}
	return a.visitPage(start, step.TableId, schema.Table.Layout, step, func(key, row []byte) error {
		if lockErr := a.current.checkLocks(key, writesKey); lockErr != nil && step.EndsBeforeLock {
			return a.fillLockedRow(step, schema, index, key, row, lockErr)
		}
		return a.evaluator.FillIndex(&a.current, schema, index, key, row)
	})
}

// lockedRowError ends a page before a row. It wraps the refusal for the row's prepared write.
type lockedRowError struct{ error }

// fillLockedRow adds the entry of the stored row, although a write of it is prepared, or returns a lockedRowError.
//
// After the fence, that write maintains the index. If it keeps the entry's key, the entry is right whatever its
// outcome. Otherwise it deletes an existing entry, or has locked the key of a missing one, which FillIndex then refuses.
func (a *Applier) fillLockedRow(step *protocol.IndexStep, schema *rowcodec.Schema, index *rowcodec.Index, key, row []byte, lockErr error) error {
	if !step.IsFenced {
		return lockedRowError{lockErr}
	}
	values, err := schema.DecodeRow(nil, row)
	if err != nil {
		return lockedRowError{lockErr}
	}
	entryKey, _ := schema.AppendIndexKey(nil, index, values)
	existing, err := a.writeSet.get(a.current.state, entryKey)
	if err != nil || existing != nil && bytes.Equal(existing, schema.GetIndexValue(key)) {
		return err
	}
	// The prepared write, which may be committed already, can remove the cause of any refusal.
	if err = a.evaluator.FillIndex(&a.current, schema, index, key, row); toRefusal(err) != nil {
		return lockedRowError{lockErr}
	}
	return err
}

// purgePage deletes one page of the keys of a dropped table or index.
func (a *Applier) purgePage(start []byte, step *protocol.IndexStep) (resumeKey []byte, err error) {
	current := a.current.state.tables[step.TableId]
	if current.definition.GetVersion() < step.TableVersion {
		_, err := a.current.state.getSchema(step.TableId, step.TableVersion)
		return nil, err
	}
	for _, t := range a.current.state.tables {
		if t.schema != nil && t.schema.FindIndex(step.IndexId) != nil {
			return nil, newInvalidRequest("table or index %d is not dropped", step.IndexId)
		}
	}
	if current.definition == nil || step.IndexId == 0 || a.current.partition.Layout == nil {
		return nil, newInvalidRequest("purge of table %d, index %d needs a known table and a key layout", step.TableId, step.IndexId)
	}
	return a.visitPage(start, step.IndexId, a.current.partition.Layout, nil, func(key, value []byte) error {
		return a.current.Set(nil, key, a.writeSet.copyValue(value), nil)
	})
}

// visitPage calls visit for one page of the keys of a table or index from
// start. visit may retain the key, but not the value. backfill is nil for a purge.
func (a *Applier) visitPage(
	start []byte, id uint32, layout *protocol.KeyLayout, backfill *protocol.IndexStep, visit func(key, value []byte) error,
) (resumeKey []byte, err error) {
	lower := binary.BigEndian.AppendUint32(nil, id)
	selection := &protocol.Selection{
		TableId: id, Start: start, End: a.current.partition.End,
		Lower: lower, Upper: hashvector.GetPrefixEnd(lower), VectorLength: uint32(hashvector.GetVectorLength(layout)),
	}
	iterator, err := a.writeSet.newIterator()
	if err != nil {
		return nil, err
	}
	c, err := newCursor(iterator, selection, maxStepKeys)
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	isAtMatch := c.moveToFirst()
	for byteCount, isFull := 0, false; isAtMatch && !isFull && err == nil; isAtMatch = c.moveToNext() {
		var value []byte
		if value, err = c.iterator.GetValue(); err == nil {
			err = visit(bytes.Clone(c.iterator.Key()), value)
		}
		if locked, isLocked := errors.AsType[lockedRowError](err); isLocked {
			if err = nil; bytes.Equal(c.iterator.Key(), start) {
				err = locked.error
			}
			break
		}
		byteCount += len(value)
		isFull = byteCount >= maxStepBytes || c.isBudgetSpent()
	}
	selection.End = c.getResumeKey(isAtMatch)
	if closeErr := errors.Join(c.close(), iterator.Close()); closeErr != nil {
		return nil, closeErr
	}
	if err != nil && toRefusal(err) == nil {
		return nil, err
	}
	// A prepared write, which may be committed already, can remove the row that visit has refused.
	switch {
	case backfill.GetIsFenced():
	case backfill.GetEndsBeforeLock():
		err = cmp.Or(a.current.state.checkUnindexedWrites(selection, backfill.IndexId), err)
	default:
		err = cmp.Or(a.current.checkSelectionLocks(selection), err)
	}
	if err != nil {
		return nil, err
	}
	return selection.End, nil
}

// checkUnindexedWrites refuses a page of rows that has a prepared write which may not maintain the index indexID.
// A fragment's writes under one hash vector come from one request, and thus from one version of the table.
// So if one of them is an entry of the index, each inserted row among them has its entry.
func (s *State) checkUnindexedWrites(page *protocol.Selection, indexID uint32) error {
	vectorLength := int(page.VectorLength)
	for _, fragment := range s.prepared {
		for bounds := (keyBounds{page.Start, page.End, page.Lower, page.Upper}); bounds.start != nil; {
			key := bounds.findWrite(fragment.Writes, vectorLength)
			if key == nil {
				break
			}
			entryPrefix := binary.BigEndian.AppendUint32(bytes.Clone(key[:vectorLength]), indexID)
			position, _ := slices.BinarySearchFunc(fragment.Writes, entryPrefix, compareWriteKey)
			if position == len(fragment.Writes) || !bytes.HasPrefix(fragment.Writes[position].Key, entryPrefix) {
				return newLocked(newLockHolder(fragment, key))
			}
			bounds.start = hashvector.GetPrefixEnd(key[:vectorLength])
		}
	}
	return nil
}
