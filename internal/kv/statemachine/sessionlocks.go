package statemachine

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// This file keeps the records of LOCK TABLES; see package tablelock.
//
// Invariant: while a partition has an unbroken record of a lock, it has applied or prepared no other session's mutation of
// a locked table since the lock was acquired for its keys. A split copies the records, and a merge breaks one that a side lacks.

// The holder's router renews a lock in the first partition of each table group. These limits apply once it has stopped,
// and Lock.Verify does not depend on them.
const (
	// tableLockLease is how long the lock still makes a conflicting one wait.
	tableLockLease = 10 * time.Second
	// publicationLease is how long the lock is still listed for its owner.
	publicationLease = time.Minute
)

func isRenewedWithin(lock *protocol.TableLock, lease time.Duration, now int64) bool {
	return time.Duration(now-lock.RenewedAt).Abs() < lease
}

func (s *State) findSessionLock(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.sessionLocks, id, func(lock *protocol.TableLock, id uint64) int { return cmp.Compare(lock.Id, id) })
}

func (s *State) requireSessionLock(id uint64) error {
	if index, found := s.findSessionLock(id); !found || s.sessionLocks[index].IsBroken {
		return newRefusal(protocol.FailureCode_TABLE_LOCK_BROKEN, "the partition does not have table lock %x; not applied", id)
	}
	return nil
}

// putSessionLock retains lock, which must not change afterwards.
func (a *Applier) putSessionLock(state *State, lock *protocol.TableLock) {
	if index, found := state.findSessionLock(lock.Id); found {
		state.sessionLocks[index] = lock
	} else {
		state.sessionLocks = slices.Insert(state.sessionLocks, index, lock)
	}
	a.metadata.set(state, kindSessionLock, binary.BigEndian.AppendUint64(nil, lock.Id), encodeMessage(lock))
}

func (a *Applier) deleteSessionLocks(state *State, isDeleted func(*protocol.TableLock) bool) {
	state.sessionLocks = slices.DeleteFunc(state.sessionLocks, func(lock *protocol.TableLock) bool {
		if !isDeleted(lock) {
			return false
		}
		a.metadata.delete(state, kindSessionLock, binary.BigEndian.AppendUint64(nil, lock.Id))
		return true
	})
}

// breakSessionLocks keeps the records, because their owners must still find them.
func (a *Applier) breakSessionLocks(state *State, isBroken func(*protocol.TableLock) bool) {
	for _, lock := range state.sessionLocks {
		if !lock.IsBroken && isBroken(lock) {
			broken := lock.CloneVT()
			broken.IsBroken = true
			a.putSessionLock(state, broken)
		}
	}
}

func coversTable(lock *protocol.TableLock, database, name string) bool {
	return len(lock.Tables) == 0 || slices.ContainsFunc(lock.Tables, func(table *protocol.LockedTable) bool {
		return strings.EqualFold(table.Name, name) && strings.EqualFold(table.Database, database)
	})
}

func excludesLock(lock, other *protocol.TableLock) bool {
	return slices.ContainsFunc(lock.Tables, func(table *protocol.LockedTable) bool {
		return table.IsExclusive && coversTable(other, table.Database, table.Name)
	})
}

func newTableLocked(ids ...uint64) error {
	refused := newRefusal(protocol.FailureCode_TABLE_LOCKED, "another session has locked the table; not applied")
	refused.detail.TableLockIds = ids
	return refused
}

func (a *Applier) evaluateLockStep(key []byte, step *protocol.TableLockStep) error {
	state, lock := a.current.state, &protocol.TableLock{}
	if step.Lock.GetId() == 0 || lock.UnmarshalVT(encodeMessage(step.Lock)) != nil { // The copy shares no string with the request.
		return newInvalidRequest("table lock has no id")
	}
	hasSameID := func(other *protocol.TableLock) bool { return other.Id == lock.Id }
	switch step.Action {
	case protocol.TableLockStep_ACQUIRE:
		return a.acquireSessionLock(lock, len(key) == hashvector.GroupPrefixLength)
	case protocol.TableLockStep_PUBLISH:
		if err := state.requireSessionLock(lock.Id); err != nil {
			return err
		}
		fallthrough
	case protocol.TableLockStep_RENEW:
		if index, found := state.findSessionLock(lock.Id); found {
			renewed := state.sessionLocks[index].CloneVT()
			renewed.RenewedAt, renewed.Owner, renewed.Check = a.current.timestamp, cmp.Or(lock.Owner, renewed.Owner), cmp.Or(lock.Check, renewed.Check)
			a.putSessionLock(state, renewed)
		}
	case protocol.TableLockStep_BREAK:
		a.breakSessionLocks(state, hasSameID)
	case protocol.TableLockStep_RELEASE:
		a.deleteSessionLocks(state, hasSameID)
	default:
		return newInvalidRequest("table lock action %d is unknown", step.Action)
	}
	return nil
}

// acquireSessionLock breaks the locks that conflict with lock. With isGroupStart, it is refused while one is being renewed.
func (a *Applier) acquireSessionLock(lock *protocol.TableLock, isGroupStart bool) error {
	state, now := a.current.state, a.current.timestamp
	hasConflict := func(other *protocol.TableLock) bool {
		return other.Id != lock.Id && !other.IsBroken && (excludesLock(lock, other) || excludesLock(other, lock))
	}
	for _, other := range state.sessionLocks {
		if isGroupStart && hasConflict(other) && isRenewedWithin(other, tableLockLease, now) {
			return newTableLocked(other.Id)
		}
	}
	a.breakSessionLocks(state, hasConflict)
	a.deleteSessionLocks(state, func(other *protocol.TableLock) bool {
		return other.IsBroken && !isRenewedWithin(other, publicationLease, now)
	})
	lock.RenewedAt = now
	a.putSessionLock(state, lock)
	return nil
}

// checkSessionLocks returns the ids of the locks that the mutations of request break if they succeed.
func (s *State) checkSessionLocks(request *protocol.WriteRequest) (ids []uint64, err error) {
	if request.TableLockId != 0 {
		if err := s.requireSessionLock(request.TableLockId); err != nil {
			return nil, err
		}
	}
	for _, lock := range s.sessionLocks {
		var previousID uint32
		if !lock.IsBroken && lock.Id != request.TableLockId && slices.ContainsFunc(request.Mutations, func(m *protocol.Mutation) bool {
			table, isChecked := s.tables[m.TableId].definition, m.TableId == previousID
			previousID = m.TableId
			return !isChecked && coversTable(lock, table.GetDatabase(), table.GetName())
		}) {
			ids = append(ids, lock.Id)
		}
	}
	if ids != nil && !request.BreaksTableLocks {
		return nil, newTableLocked(ids...)
	}
	return ids, nil
}

// breakRenamedLocks precedes the installation of next. A lock would not cover the writes under another name.
func (a *Applier) breakRenamedLocks(state *State, next *protocol.Table) {
	if previous := state.tables[next.Id].definition; previous != nil && next.Version != droppedVersion && previous.FormatName() != next.FormatName() {
		a.breakSessionLocks(state, func(lock *protocol.TableLock) bool { return coversTable(lock, previous.Database, previous.Name) })
	}
}

func (s *State) listPublishedChecks(owner string) (checks []*protocol.TableLockCheck) {
	for _, lock := range s.sessionLocks {
		if (lock.Owner == owner || lock.Owner == protocol.AnyTableLockOwner) && isRenewedWithin(lock, publicationLease, time.Now().UnixNano()) {
			checks = append(checks, lock.Check)
		}
	}
	return checks
}

// answerLockCheck answers a request with a protocol.TableLockCheck.
func (s *State) answerLockCheck(partition *protocol.Descriptor, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	check := request.TableLock
	if check.Owner != "" {
		return &protocol.ReadResponse{TableLockChecks: s.listPublishedChecks(check.Owner)}, nil
	} else if len(check.TableIds) != len(check.TableVersions) {
		return nil, newInvalidRequest("table lock check has %d tables and %d versions", len(check.TableIds), len(check.TableVersions))
	} else if err := s.requireSessionLock(check.LockId); err != nil {
		return nil, err
	}
	for index, tableID := range check.TableIds {
		if version := check.TableVersions[index]; s.tables[tableID].definition.GetVersion() > version {
			_, err := s.getSchema(tableID, version)
			return nil, err
		}
	}
	return &protocol.ReadResponse{ResumeKey: partition.End}, s.checkLocksUpTo(partition, nil, func(fragment *protocol.PreparedFragment) []byte {
		for _, prepared := range fragment.Writes {
			if id, _ := rowcodec.GetIndexID(partition.Layout, prepared.Key); slices.Contains(check.TableIds, id) {
				return prepared.Key
			}
		}
		return nil
	})
}
