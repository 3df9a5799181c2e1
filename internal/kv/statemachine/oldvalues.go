package statemachine

import "github.com/hotsplit/hotsplit/internal/kv/storage"

// A small request can replace a gigabyte of rows. It keeps only the first of those in memory. The history and
// the change records read the others again, and save them in early batches, which precede the batch of the run.
//
// Invariant: an early batch has only records that are true before and after its request. An undo record repeats
// the stored value, a change record is not read before its entry is applied, and the feed accepts repetitions.
// So a concurrent read, or a crash before the batch of the run, shows no part of the request.
// See journal/bugs/apply_keeps_old_rows.md.

// maxRetainedOldBytes limits the old values that one request holds.
const maxRetainedOldBytes = 8 << 20

// mayRetainOldValue reports whether the write of key may hold byteCount bytes of its old value.
func (a *Applier) mayRetainOldValue(key []byte, byteCount int) bool {
	if a.current.oldValueBytes += byteCount; a.current.oldValueBytes <= maxRetainedOldBytes {
		a.memory.addBytes(byteCount)
		return true
	}
	return byteCount == 0 || a.writeSet.Find(key) >= 0 // The run holds the latter value anyway.
}

// loadOldValue returns the value that change replaces. It is valid until the next call.
func (a *Applier) loadOldValue(change *Change) ([]byte, error) {
	if !change.LacksOldValue {
		return change.OldValue, nil
	}
	if a.earlyBatch != nil && a.earlyBatch.Len() >= fullRunBytes {
		if err := a.commitEarlyBatch(); err != nil {
			return nil, err
		}
	}
	return a.writeSet.reader.GetValue(change.Key)
}

// selectBatch returns the early batch or that of the run. The result is valid until the next call of loadOldValue.
func (a *Applier) selectBatch(isEarly bool) *storage.Batch {
	if !isEarly {
		return a.metadata.batch
	} else if a.earlyBatch == nil {
		a.earlyBatch = a.writeSet.reader.Database.NewBatch()
	}
	return a.earlyBatch
}

func (a *Applier) commitEarlyBatch() error {
	batch := a.earlyBatch
	if a.earlyBatch = nil; batch == nil {
		return nil
	}
	return a.writeSet.reader.Database.CommitBatch(batch)
}
