package kvclient

import (
	"bytes"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/partitionmap"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowlock"
)

// choosePrimary moves the mutation of a hot row to the front of work, because the first
// key's partition is never prepared. Of about equally contended rows it takes the least
// key, so that concurrent transactions agree.
func (s *lockSet) choosePrimary(work *workload) {
	var maxContention uint32
	for _, m := range work.mutations {
		maxContention = max(maxContention, s.findLock(m.Key).contention)
	}
	chosen := slices.IndexFunc(work.mutations, func(m *protocol.Mutation) bool { return m.MustChange })
	if maxContention > 0 {
		chosen = -1
		for index, m := range work.mutations {
			if s.findLock(m.Key).contention > maxContention/2 && (chosen < 0 || bytes.Compare(m.Key, work.mutations[chosen].Key) < 0) {
				chosen = index
			}
		}
	}
	if chosen > 0 {
		primary := work.mutations[chosen]
		copy(work.mutations[1:], work.mutations[:chosen])
		work.mutations[0] = primary
	}
}

// markRequest names the owner of s, which may be nil, in a request of its commit, and returns request.
func (s *lockSet) markRequest(request *protocol.WriteRequest) *protocol.WriteRequest {
	if s == nil {
		return request
	}
	isUnlocked := func(key []byte) bool { return !s.hasEmptyPrefix(key) && !s.findLock(key).isHeld }
	request.LockOwner = s.owner
	// A commit that can fail validation keeps its locks, or its successors would fail with it.
	request.PassesLocksOn = len(request.RangeChecks) == 0 &&
		!slices.ContainsFunc(request.RowChecks, func(check *protocol.RowCheck) bool { return isUnlocked(check.Key) }) &&
		!slices.ContainsFunc(request.Mutations, func(m *protocol.Mutation) bool { return isUnlocked(m.Key) })
	return request
}

// acquireDuringCommit waits for one lock, and extends the deadline of op by the wait.
func (s *lockSet) acquireDuringCommit(op *operation, key []byte, lock heldLock) error {
	start := time.Now()
	request := &protocol.LockRequest{Keys: [][]byte{key}, Mode: lock.mode, Increments: lock.increments}
	_, err := s.acquireKey(op.ctx, request, getLockWaitTimeout(op.ctx))
	op.deadline, op.isSheddable = op.deadline.Add(time.Since(start)), false
	return err
}

// waitForRow joins the queue of a row whose write was refused, because the commit has no
// lock on it, or has lost that lock.
func (c *Client) waitForRow(op *operation, buffers *commitBuffers, key []byte) error {
	locks := buffers.getLocks(c)
	lock := locks.findLock(key)
	if !lock.isHeld {
		lock.mode = rowlock.Blind
	}
	return locks.acquireDuringCommit(op, key, lock)
}

// acquirePrepareLocks orders the transactions that share an increment lock outside their primary.
// A prepared write excludes the others until it is resolved, and they would poll for that in no order.
func (s *lockSet) acquirePrepareLocks(op *operation, primary *partitionmap.Entry) error {
	var keys [][]byte
	for index := range s.countLocks() {
		if held := &s.locks.Writes[index]; held.Annotation.contention > 0 && held.Annotation.prepareKey != nil && !primary.ContainsKey(held.Key) {
			keys = append(keys, held.Annotation.prepareKey)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		if !s.findLock(key).isHeld {
			if err := s.acquireDuringCommit(op, key, heldLock{mode: rowlock.Exclusive}); err != nil {
				return err
			}
		}
	}
	return nil
}
