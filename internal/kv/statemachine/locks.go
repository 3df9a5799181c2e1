package statemachine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Locks are the keys and selections of the prepared fragments: exclusive for
// writes, shared for reads and for increments. Nothing waits for a lock in a store; the request is
// refused and the router retries it.

// lockFilter rules out most conflicts with one map lookup, instead of a search
// in each fragment.
type lockFilter struct {
	keyCounts map[uint64]int                             // The number of locks, by the hash of their key.
	ranges    map[string]rangeIndex                      // By transaction id, for the fragments that have read ranges.
	suffixes  map[*protocol.PreparedFragment]suffixIndex // For some large fragments. Used only while applying.
	batches   map[string]incrementBatch                  // By key.
}

// countFragment adds delta, 1 or -1, for each lock of fragment.
func (f *lockFilter) countFragment(fragment *protocol.PreparedFragment, delta int) {
	if f.keyCounts == nil {
		f.keyCounts = map[uint64]int{}
	}
	countKey := func(key []byte) {
		hash := xxh3.Hash(key)
		if f.keyCounts[hash] += delta; f.keyCounts[hash] == 0 {
			delete(f.keyCounts, hash)
		}
	}
	for _, prepared := range fragment.Writes {
		if countKey(prepared.Key); prepared.Increment != nil {
			f.countMember(batchMember{prepared, fragment}, delta)
		}
	}
	for _, key := range fragment.ReadKeys {
		countKey(key)
	}
	if len(f.keyCounts) == 0 {
		f.keyCounts, f.batches = nil, nil // A map never shrinks.
	}
	if delta < 0 {
		delete(f.ranges, string(fragment.Transaction.GetId()))
		delete(f.suffixes, fragment)
	} else if len(fragment.ReadRanges) > 0 {
		if f.ranges == nil {
			f.ranges = map[string]rangeIndex{}
		}
		f.ranges[string(fragment.Transaction.GetId())] = newRangeIndex(fragment.ReadRanges)
	}
}

func (f *lockFilter) mayLock(key []byte) bool { return f.mayExceed(key, 0) }

// mayExceed reports whether key may have more than lockCount locks.
func (f *lockFilter) mayExceed(key []byte, lockCount int) bool {
	if f.keyCounts != nil && f.keyCounts[xxh3.Hash(key)] > lockCount {
		return true
	}
	for _, ranges := range f.ranges {
		if ranges.isAffectedBy(key) {
			return true
		}
	}
	return false
}

func compareWrites(left, right *protocol.PreparedWrite) int {
	return bytes.Compare(left.Key, right.Key)
}

func compareWriteKey(prepared *protocol.PreparedWrite, key []byte) int {
	return bytes.Compare(prepared.Key, key)
}

// findWrite returns the write of key in fragment, or nil.
func findWrite(fragment *protocol.PreparedFragment, key []byte) *protocol.PreparedWrite {
	if index, found := slices.BinarySearchFunc(fragment.Writes, key, compareWriteKey); found {
		return fragment.Writes[index]
	}
	return nil
}

func writesKey(fragment *protocol.PreparedFragment, key []byte) bool {
	return findWrite(fragment, key) != nil
}

// locksKey reports whether fragment has any lock on key.
func (f *lockFilter) locksKey(fragment *protocol.PreparedFragment, key []byte) bool {
	return writesKey(fragment, key) || f.readsKey(fragment, key)
}

// excludesIncrement reports whether fragment has a lock on key other than an increment.
func (f *lockFilter) excludesIncrement(fragment *protocol.PreparedFragment, key []byte) bool {
	write := findWrite(fragment, key)
	return write != nil && write.Increment == nil || f.readsKey(fragment, key)
}

func (f *lockFilter) readsKey(fragment *protocol.PreparedFragment, key []byte) bool {
	_, found := slices.BinarySearchFunc(fragment.ReadKeys, key, bytes.Compare)
	return found || f.ranges[string(fragment.Transaction.GetId())].isAffectedBy(key)
}

// ReadsAnyKey reports whether the checks of request, once prepared, lock one of keys that request does not write.
func ReadsAnyKey(request *protocol.WriteRequest, keys [][]byte) bool {
	isRead := map[string]bool{}
	for _, check := range request.RowChecks {
		isRead[string(check.Key)] = true
	}
	for _, encoded := range request.Mutations {
		isRead[string(encoded.Key)] = false
	}
	var selections []*protocol.Selection
	for _, check := range request.RangeChecks {
		if check.Selection != nil {
			selections = append(selections, check.Selection)
		}
	}
	ranges := newRangeIndex(selections)
	return slices.ContainsFunc(keys, func(key []byte) bool {
		isKeyRead, isInRequest := isRead[string(key)]
		return isKeyRead || !isInRequest && ranges.isAffectedBy(key)
	})
}

// affectsSelection reports whether a write of key may change the rows of
// selection. For a secondary index that is also any row of the table under the
// same hash vectors, because a row can change while its entry does not.
func affectsSelection(key []byte, selection *protocol.Selection) bool {
	if selection.ContainsKey(key) {
		return true
	}
	return getScannedID(selection) != selection.TableId && len(key) >= int(selection.VectorLength)+4 &&
		binary.BigEndian.Uint32(key[selection.VectorLength:]) == selection.TableId &&
		bytes.Compare(key, getFirstVector(selection)) >= 0 && bytes.Compare(key, selection.End) < 0
}

// getScannedID returns the id of the table or index whose keys selection holds.
func getScannedID(selection *protocol.Selection) uint32 {
	if len(selection.Lower) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(selection.Lower)
}

func getFirstVector(selection *protocol.Selection) []byte {
	return selection.Start[:min(len(selection.Start), int(selection.VectorLength))]
}

// findWriteInSelection returns the first key that fragment writes and that affects selection, or nil.
func findWriteInSelection(fragment *protocol.PreparedFragment, selection *protocol.Selection) (first []byte) {
	for _, bounds := range listAffectingRanges(selection) {
		key := bounds.findWrite(fragment.Writes, int(selection.VectorLength))
		if first == nil || key != nil && bytes.Compare(key, first) < 0 {
			first = key
		}
	}
	return first
}

func (e *evaluation) checkLocks(key []byte, conflicts func(*protocol.PreparedFragment, []byte) bool) error {
	if !e.state.locks.mayLock(key) {
		return nil
	}
	// A dead router can leave many locks on one key, which the sender then resolves in parallel.
	var holders []*protocol.LockHolder
	for _, fragment := range e.state.prepared {
		if len(holders) < maxReportedTransactions && conflicts(fragment, key) &&
			!bytes.Equal(fragment.Transaction.Id, e.transactionID) {
			holders = append(holders, newLockHolder(fragment, key))
		}
	}
	if holders == nil {
		return nil
	}
	return newLocked(holders...)
}

func (e *evaluation) checkSelectionLocks(selection *protocol.Selection) error {
	for _, fragment := range e.state.prepared {
		if bytes.Equal(fragment.Transaction.Id, e.transactionID) || !e.mayAffectSelection(fragment, selection) {
			continue
		}
		if key := findWriteInSelection(fragment, selection); key != nil {
			return newLocked(newLockHolder(fragment, key))
		}
	}
	return nil
}

// checkReadLocks refuses a read that a prepared write may affect: the
// transaction may already be committed and acknowledged.
func (s *State) checkReadLocks(partition *protocol.Descriptor, request *protocol.ReadRequest) error {
	if request.Scan == nil && len(request.MoreKeys) == 0 && !s.locks.mayLock(request.Key) {
		return nil
	}
	horizon := request.Horizon
	if request.ReadTimestamp != 0 {
		horizon = nil
	}
	return s.checkLocksUpTo(partition, horizon, func(fragment *protocol.PreparedFragment) []byte {
		if request.ReadTimestamp != 0 && fragment.PrepareTimestamp > request.ReadTimestamp {
			return nil // It commits above the read.
		}
		return findWriteInRead(fragment, request)
	})
}

// checkLocksUpTo refuses a read for the fragments within horizon in which findKey finds a lock.
func (s *State) checkLocksUpTo(
	partition *protocol.Descriptor, horizon *protocol.LockHorizon, findKey func(*protocol.PreparedFragment) []byte,
) error {
	hasHorizon := horizon != nil && horizon.Generation == partition.Generation
	var holders []*protocol.LockHolder
	for _, fragment := range s.prepared {
		if len(holders) == maxReportedTransactions || hasHorizon && isAfterHorizon(fragment, horizon) {
			continue
		}
		if key := findKey(fragment); key != nil {
			holders = append(holders, newLockHolder(fragment, key))
		}
	}
	if holders == nil {
		return nil
	}
	refused := newLocked(holders...)
	if refused.detail.Horizon = horizon; !hasHorizon {
		refused.detail.Horizon = s.newHorizon(partition)
	}
	return refused
}

// newHorizon covers all fragments, of which there must be one, and all batches. A fragment
// that unites two prepares keeps the time of one, so a batch can be newer than its members.
func (s *State) newHorizon(partition *protocol.Descriptor) *protocol.LockHorizon {
	horizon := &protocol.LockHorizon{Generation: partition.Generation, PreparedAt: s.prepared[0].PreparedAt}
	for _, fragment := range s.prepared {
		horizon.PreparedAt = max(horizon.PreparedAt, fragment.PreparedAt)
	}
	for _, batch := range s.locks.batches {
		horizon.PreparedAt = max(horizon.PreparedAt, batch[0].Increment.BatchStartedAt)
	}
	return horizon
}

// isAfterHorizon is false for a late member of an earlier batch, which delays that batch's committed increments.
func isAfterHorizon(fragment *protocol.PreparedFragment, horizon *protocol.LockHorizon) bool {
	return fragment.PreparedAt > horizon.PreparedAt &&
		!slices.ContainsFunc(fragment.Writes, func(write *protocol.PreparedWrite) bool {
			return write.Increment != nil && write.Increment.BatchStartedAt <= horizon.PreparedAt
		})
}

func findWriteInRead(fragment *protocol.PreparedFragment, request *protocol.ReadRequest) []byte {
	if request.Scan != nil {
		return findWriteInSelection(fragment, request.Scan.Selection)
	}
	if writesKey(fragment, request.Key) {
		return request.Key
	}
	for _, key := range request.MoreKeys {
		if writesKey(fragment, key) {
			return key
		}
	}
	return nil
}

func newLockHolder(fragment *protocol.PreparedFragment, key []byte) *protocol.LockHolder {
	return &protocol.LockHolder{Transaction: fragment.Transaction, Key: key, PreparedAt: fragment.PreparedAt}
}

func newLocked(holders ...*protocol.LockHolder) *refusal {
	refused := newRefusal(protocol.FailureCode_LOCKED, "key %x is locked by transaction %x; not applied", holders[0].Key, holders[0].Transaction.Id)
	refused.detail.Holders = holders
	return refused
}

// getAnyKey returns a key that fragment locks, or nil if it is empty.
func getAnyKey(fragment *protocol.PreparedFragment) []byte {
	switch {
	case len(fragment.Writes) > 0:
		return fragment.Writes[0].Key
	case len(fragment.ReadKeys) > 0:
		return fragment.ReadKeys[0]
	case len(fragment.ReadRanges) > 0:
		return fragment.ReadRanges[0].Start
	}
	return nil
}
