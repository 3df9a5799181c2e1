package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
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
			if s.findLock(m.Key).contention > maxContention/2 &&
				(chosen < 0 || bytes.Compare(m.Key, work.mutations[chosen].Key) < 0) {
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
	s.hasRenewed.Store(false)
	request.LockOwner, request.HasPredecessor, request.IsUrgent = s.owner, s.hasPredecessor, s.isUrgent
	request.PassesLocksOn = s.isPipelined && s.coversWorkload(&workload{
		mutations: request.Mutations, rowChecks: request.RowChecks, rangeChecks: request.RangeChecks,
	})
	return request
}

// coversWorkload reports whether work depends only on locked rows. A commit that can fail
// validation keeps its locks to the end, or its successors would fail with it.
func (s *lockSet) coversWorkload(work *workload) bool {
	isUnlocked := func(key []byte) bool { return !s.hasEmptyPrefix(key) && !s.findLock(key).isHeld }
	return len(work.rangeChecks) == 0 &&
		!slices.ContainsFunc(work.rowChecks, func(check *protocol.RowCheck) bool { return isUnlocked(check.Key) }) &&
		!slices.ContainsFunc(work.mutations, func(m *protocol.Mutation) bool { return isUnlocked(m.Key) })
}

// passPrimaryOn lets the next owner lock a hot primary row while the other partitions of work
// prepare, if nothing can block or fail those. The message is only a hint, and has no answer.
func (s *lockSet) passPrimaryOn(op *kvclient.Operation, work *workload, primary *partitionmap.Entry) {
	key := work.getFirstKey()
	if s.findLock(key).contention == 0 || !s.isPipelined || len(work.mutations) == 0 || !s.coversWorkload(work) {
		return
	}
	var last *protocol.Mutation
	for _, m := range work.mutations {
		if s.findLock(m.Key).mode != rowlock.Exclusive {
			return
		} else if bytes.Equal(m.Key, key) {
			last = m
		}
	}
	if last.Kind == kvclient.Put {
		request := &protocol.LockRequest{
			Action: protocol.LockRequest_PASS_ON,
			Owner:  s.owner,
			Keys:   [][]byte{key},
			Row:    last.Row,
		}
		leader, _ := primary.GetLeader()
		s.client.Config.Pool.Send(leader.GetTarget(), protocol.MethodLock, request)
		op.IsSheddable = false
	}
}

// acquireDuringCommit waits for one lock, and extends the deadline of op by the wait.
func (s *lockSet) acquireDuringCommit(op *kvclient.Operation, key []byte, lock heldLock) error {
	start := time.Now()
	request := &protocol.LockRequest{Keys: [][]byte{key}, Mode: lock.mode, Increments: lock.increments}
	_, err := s.acquireKey(op.Ctx, request, getLockWaitTimeout(op.Ctx))
	op.Deadline, op.IsSheddable = op.Deadline.Add(time.Since(start)), false
	return err
}

// waitForRow joins the queue of a row whose write was refused, because the commit has no
// lock on it, or has lost that lock.
func (c *Client) waitForRow(op *kvclient.Operation, buffers *commitBuffers, key []byte) error {
	locks := buffers.getLocks(c)
	lock := locks.findLock(key)
	if !lock.isHeld {
		lock.mode = rowlock.Blind
	}
	return locks.acquireDuringCommit(op, key, lock)
}

// acquirePrepareLocks orders the transactions that share an increment lock outside their primary.
// Those that commute prepare in batches. Any other prepared write excludes the rest until it is
// resolved, and they would poll for that in no order.
func (s *lockSet) acquirePrepareLocks(op *kvclient.Operation, work *workload, primary *partitionmap.Entry) error {
	var requested []heldLock
	for _, m := range work.mutations {
		if key := s.findLock(m.Key).prepareKey; key != nil && !primary.ContainsKey(m.Key) && !s.findLock(key).isHeld {
			lock := heldLock{mode: rowlock.Exclusive, prepareKey: key}
			if m.Increments != nil {
				lock.mode, lock.increments = rowlock.Batch, m.Increments
			}
			requested = append(requested, lock)
		}
	}
	slices.SortFunc(requested, func(left, right heldLock) int { return bytes.Compare(left.prepareKey, right.prepareKey) })
	for _, lock := range requested {
		if err := s.acquireDuringCommit(op, lock.prepareKey, lock); err != nil {
			return err
		}
	}
	return nil
}
