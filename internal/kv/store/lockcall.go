package store

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// lockCall is a LockRequest in progress. It writes no log entry, and has no goroutine while it waits.
type lockCall struct {
	store        *Store
	replica      *replica
	call         transport.Call
	request      protocol.LockRequest
	response     protocol.LockResponse
	confirmation multiraft.Read
	queue        *admission.Queue // Nil unless the call passes gates.locks.
	pollTimer    *time.Timer      // Set once the call is in rowLocks.polls.
	rows         read
	// startTime starts the lease. The end of a poll does not show that the router is alive.
	startTime time.Duration
}

func (s *Store) handleLock(call transport.Call) {
	s.rowLocks.requestCount.Add(1)
	c := &lockCall{store: s, call: call}
	switch err := c.request.UnmarshalVTUnsafe(call.Payload); {
	case err != nil:
		c.refuse(newInvalidFailure(err))
	case len(c.request.Keys) == 0 || len(c.request.Keys) > 1 && c.request.PollTimeoutMs > 0:
		c.refuse(protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST,
			"the lock request has %d keys and a poll timeout of %d ms", len(c.request.Keys), c.request.PollTimeoutMs))
	case c.request.Action == protocol.LockRequest_EXTEND && len(c.request.Extensions) != len(c.request.Keys):
		c.refuse(protocol.NewFailure(protocol.FailureCode_INVALID_REQUEST,
			"the lock request has %d keys and %d extensions", len(c.request.Keys), len(c.request.Extensions)))
	default:
		if c.request.Mode == rowlock.Increment && s.GetClusterVersion() < clusterversion.V5 {
			// Earlier routers send each ON UPDATE time as a constant, which would serialize all increments of such a row.
			for _, increment := range c.request.Increments {
				increment.Constant = nil
			}
		}
		c.submit()
	}
}

// start follows a wait, during which the partition may have split or lost its leader.
func (c *lockCall) start() {
	if r, failure := c.store.findLeader(c.request.Keys[0]); failure != nil {
		c.refuse(failure)
	} else {
		c.startOn(r)
	}
}

func (c *lockCall) startOn(r *replica) {
	switch c.replica, c.confirmation.Owner, c.confirmation.IsUrgent = r, c, c.request.IsUrgent; {
	case !r.hasRowLocks():
		r.fetchRowLocks(c.start)
	case !c.request.ConfirmsLeadership:
		c.Confirm(0)
	case !r.group.ConfirmLeadership(&c.confirmation):
		c.Reject()
	}
}

// Reject implements multiraft.ReadOwner.
func (c *lockCall) Reject() { c.refuse(c.replica.newRefusal(false)) }

// Confirm implements multiraft.ReadOwner.
func (c *lockCall) Confirm(uint64) {
	l, action := &c.store.rowLocks, c.request.Action
	c.startTime = time.Since(c.store.start)
	l.mu.Lock()
	// The router has given up any earlier poll, which would otherwise join the queue again.
	if abandoned, isPolling := l.polls[c.request.Owner].(*lockCall); isPolling && action != protocol.LockRequest_RENEW {
		delete(l.polls, c.request.Owner)
		defer abandoned.call.Reply(&abandoned.response)
	}
	c.executeAndUnlock(false)
}

func (c *lockCall) resume(isPollOver bool) {
	if c.store.rowLocks.removePoll(c.request.Owner, c) {
		c.executeAndUnlock(isPollOver)
	}
}

func (c *lockCall) executeAndUnlock(isPollOver bool) {
	l, request := &c.store.rowLocks, &c.request
	failure := c.applyToTable()
	mayWait := failure == nil && request.PollTimeoutMs > 0 && !isPollOver && l.polls[request.Owner] == nil
	if outcomes := c.response.Outcomes; mayWait && len(outcomes) == 1 &&
		!outcomes[0].IsGranted && slices.Equal(outcomes[0].AwaitedOwners, request.KnownAwaitedOwners) {
		c.waitAndUnlock()
		return
	}
	defer resumeLockCalls(l.unlock())
	if c.pollTimer != nil {
		c.pollTimer.Stop()
	}
	if failure != nil {
		c.refuse(failure)
	} else {
		c.readRows()
	}
}

func (c *lockCall) waitAndUnlock() {
	l := &c.store.rowLocks
	if l.polls[c.request.Owner] = c; c.pollTimer == nil {
		l.waitCount.Add(1)
		c.response.HasWaited = true
		timeout := min(time.Duration(c.request.PollTimeoutMs)*time.Millisecond, rowlock.Lease/2)
		c.pollTimer = time.AfterFunc(timeout, func() { c.resume(true) })
	}
	resumeLockCalls(l.unlock())
}

// applyToTable fills c.response, except for the rows. The caller holds rowLocks.mu, so no
// lock is granted after this store has exported the partition's locks to a new leader.
func (c *lockCall) applyToTable() (failure *protocol.Failure) {
	table, request, now := c.store.rowLocks.table, &c.request, c.startTime
	if c.pollTimer != nil { // The partition may have split.
		c.replica = c.store.replicas.find(request.Keys[0])
	}
	if c.replica == nil {
		return c.store.newNotOwnerFailure(request.Keys[0])
	} else if !c.replica.group.GetStatus().Leading {
		return c.replica.newRefusal(false)
	}
	partition := c.replica.getPartition()
	if failure := c.replica.checkServing(request.Keys[0]); failure != nil {
		return failure
	}
	c.response.KeyCount, c.response.Outcomes = 0, nil
	for index, key := range request.Keys {
		if !partition.ContainsKey(key) {
			break
		}
		switch c.response.KeyCount++; request.Action {
		case protocol.LockRequest_ACQUIRE:
			c.response.Outcomes = append(c.response.Outcomes, table.Acquire(request, key, now))
		case protocol.LockRequest_RENEW:
			table.Renew(request, key, now)
		case protocol.LockRequest_EXTEND:
			isHeld := table.Extend(request.Extensions[index], key, partition, now)
			c.response.Outcomes = append(c.response.Outcomes, &protocol.LockOutcome{IsGranted: isHeld})
		case protocol.LockRequest_UNLOCK:
			table.Unlock(request.Owner, key)
		case protocol.LockRequest_PASS_ON:
			table.PassOn(request.Owner, key, request.Row)
		default:
		}
	}
	switch outcomes := c.response.Outcomes; {
	case request.Action == protocol.LockRequest_RELEASE:
		table.Release(request.Owner, partition)
	case request.Action == protocol.LockRequest_WITHDRAW && request.Mode == rowlock.Increment:
		table.CancelUpgrade(request, now)
	case request.Action == protocol.LockRequest_WITHDRAW:
		table.Withdraw(request.Owner)
	case len(outcomes) == 1 && outcomes[0].IsGranted && partition.ContainsKey(request.Prefix):
		if table.Acquire(&protocol.LockRequest{Owner: request.Owner}, request.Prefix, now).IsGranted {
			c.rows.request.ProbedPrefix = request.Prefix
		}
	}
	return nil
}

func lacksRow(outcome *protocol.LockOutcome) bool { return outcome.IsGranted && !outcome.HasRow }

// readRows completes the outcomes from the applied state and answers the call.
func (c *lockCall) readRows() {
	q := &c.rows
	for index, outcome := range c.response.Outcomes {
		if key := c.request.Keys[index]; lacksRow(outcome) && q.request.Key == nil {
			q.request.Key = key
		} else if lacksRow(outcome) {
			q.request.MoreKeys = append(q.request.MoreKeys, key)
		}
	}
	if q.request.Key == nil || c.request.TableId == 0 {
		c.reply(&c.response)
		return
	}
	q.store, q.replica, q.lockCall = c.store, c.replica, c
	q.request.TableId, q.request.TableVersion = c.request.TableId, c.request.TableVersion
	q.request.IgnoresIncrements = c.request.Mode == rowlock.Increment
	q.Confirm(c.replica.group.GetStatus().ReadIndex)
}

// finishRead answers the call. The router reads any row that is missing, as after a refusal.
func (c *lockCall) finishRead(response *protocol.ReadResponse) {
	packed, remainingCount := response.Rows, response.RowCount
	for _, outcome := range c.response.Outcomes {
		if lacksRow(outcome) && remainingCount > 0 {
			var row protocol.PackedRow
			row, packed, _ = protocol.ReadPackedRow(packed) // This store has encoded it.
			outcome.HasRow, outcome.Row = true, row.Value
			remainingCount--
		}
	}
	c.response.IsPrefixEmpty = response.IsPrefixEmpty
	c.reply(&c.response)
}

func (c *lockCall) refuse(failure *protocol.Failure) {
	if len(c.request.Keys) > 0 {
		c.store.completeFailure(failure, c.request.Keys[0])
	}
	c.reply(&protocol.LockResponse{Failure: failure})
}
