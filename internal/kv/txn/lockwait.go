package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

const (
	// DefaultLockWaitTimeout is that of InnoDB.
	DefaultLockWaitTimeout = 50 * time.Second
	// deadlockCheckDelay is how long an owner of other locks waits before it publishes its
	// wait. Most waits end sooner, and then cost no further message.
	deadlockCheckDelay = 5 * time.Millisecond
	// minBulkKeyCount is the smallest lock request that stores pace although its owner has other locks.
	minBulkKeyCount = 16
)

// WaitPolicy says what a locking read does with a row that another transaction has locked.
type WaitPolicy uint8

// The policies of no clause, NOWAIT and SKIP LOCKED.
const (
	Wait WaitPolicy = iota
	NoWait
	SkipLocked
)

var (
	errDeadlock error = sqlerror.New(sqlerror.Retryable,
		"Deadlock found when trying to get lock; try restarting transaction")
	errLockWaitTimeout error = sqlerror.New(sqlerror.LockWaitTimeout,
		"Lock wait timeout exceeded; try restarting transaction")
	errLockUnavailable error = sqlerror.New(sqlerror.LockUnavailable,
		"Statement aborted because lock(s) could not be acquired immediately and NOWAIT is set.")
)

type lockWaitTimeoutKey struct{}

// WithLockWaitTimeout returns a context under which each wait for a row lock ends after timeout,
// with error 1205. Zero keeps DefaultLockWaitTimeout.
func WithLockWaitTimeout(ctx context.Context, timeout time.Duration) context.Context {
	if timeout == 0 {
		return ctx
	}
	return context.WithValue(ctx, lockWaitTimeoutKey{}, timeout)
}

func getLockWaitTimeout(ctx context.Context) time.Duration {
	timeout, _ := ctx.Value(lockWaitTimeoutKey{}).(time.Duration)
	return cmp.Or(timeout, DefaultLockWaitTimeout)
}

func (s *lockSet) recordOutcome(request *protocol.LockRequest, key []byte, outcome *protocol.LockOutcome) {
	previous := s.findLock(key)
	switch {
	case outcome.GetIsGranted():
		lock := heldLock{
			isHeld: true, isProposed: outcome.IsProposed, mode: request.Mode, contention: outcome.Contention,
			increments: request.Increments, otherIncrements: outcome.OtherIncrements,
			wasAbsent: outcome.HasRow && len(outcome.Row) == 0,
		}
		if previous.includes(rowlock.Exclusive, true) {
			lock.mode = rowlock.Exclusive
		}
		s.setLock(key, lock)
		s.hasPredecessor = s.hasPredecessor || lock.isProposed
		s.isUrgent = s.isUrgent || lock.mode == rowlock.Exclusive && (lock.contention > 0 || s.waitCount > 0)
	case outcome == nil:
		s.setLock(key, previous) // The release must reach this key.
	}
}

// acquireKey waits up to timeout for the only key of request, in the order of arrival.
//
// A deadlock is found by edge chasing. Each waiter publishes, on the locks that it holds, the
// owners that it waits for, and its own waiters learn those above its id. So only the largest
// id of a cycle returns to its owner, which is the one victim.
func (s *lockSet) acquireKey(
	ctx context.Context, request *protocol.LockRequest, timeout time.Duration,
) (outcome *protocol.LockOutcome, err error) {
	key, deadline, waitCount := request.Keys[0], time.Now().Add(timeout), s.waitCount
	previous := s.findLock(key)
	if previous.mode == rowlock.Increment {
		s.setLock(key, heldLock{}) // An upgrade gives it up, so a renewal must not restore it.
	}
	s.initializePoll(request, timeout)
	for {
		if outcome, err = s.pollKey(ctx, request); err != nil || outcome.IsGranted {
			break
		}
		awaited, remaining := outcome.AwaitedOwners, time.Until(deadline)
		if outcome = nil; slices.Contains(awaited, s.owner) {
			s.client.deadlocks.Inc()
			err = errDeadlock
			break
		} else if remaining <= 0 {
			err = errLockWaitTimeout
			break
		}
		s.publishWait(&protocol.LockWait{AwaitedOwners: awaited})
		// One confirmation after the statement began makes its read linearizable.
		request.ConfirmsLeadership, request.KnownAwaitedOwners, request.IsRepeatedPoll = false, awaited, true
		request.PollTimeoutMs = toPollTimeout(min(remaining, renewalInterval))
	}
	if s.publishWait(nil); s.waitCount != waitCount {
		s.waitDuration += timeout - time.Until(deadline)
	}
	if s.recordOutcome(request, key, outcome); err != nil && !sqlerror.HasCode(err, sqlerror.Retryable) {
		withdrawal := &protocol.LockRequest{Action: protocol.LockRequest_WITHDRAW, Keys: [][]byte{key}}
		if previous.mode == rowlock.Increment {
			withdrawal.Mode, withdrawal.Increments = previous.mode, previous.increments
		}
		if s.sendUntilRenewal(withdrawal); previous.mode == rowlock.Increment { // The transaction continues.
			s.setLock(key, previous)
			s.restoreLocks()
		}
	}
	return outcome, err
}

func toPollTimeout(timeout time.Duration) uint32 { return uint32(max(timeout.Milliseconds(), 1)) }

// initializePoll keeps the first poll shorter than AttemptTimeout, because most requests do
// not wait, and a dead leader should delay them no longer than a read.
func (s *lockSet) initializePoll(request *protocol.LockRequest, timeout time.Duration) {
	// Batch locks are taken last and in key order, so they deadlock only after a lost lock.
	if request.HasOtherLocks = s.countLocks() > 0; request.HasOtherLocks && request.Mode != rowlock.Batch {
		timeout = min(timeout, deadlockCheckDelay)
	}
	if !s.scanStart.IsZero() {
		request.EarlierWaitUs = uint64(time.Since(s.scanStart).Microseconds())
	}
	request.Owner, request.PollTimeoutMs = s.owner, toPollTimeout(min(timeout, kvclient.AttemptTimeout/2))
}

func (s *lockSet) pollKey(ctx context.Context, request *protocol.LockRequest) (*protocol.LockOutcome, error) {
	op := s.client.NewOperation(ctx)
	if s.started != nil {
		op, s.started = s.started.NewOperation(ctx), nil
	}
	response, err := s.client.ExchangeLockRequest(op, request)
	if err != nil {
		return nil, err
	}
	if response.HasWaited {
		s.waitCount++
	}
	outcome := response.Outcomes[0]
	switch {
	case request.Prefix == nil || !outcome.IsGranted:
	case response.IsPrefixEmpty && len(outcome.Row) == 0:
		s.setLock(request.Prefix, heldLock{isHeld: true})
		s.emptyPrefix = request.Prefix
	case !s.findLock(request.Prefix).isHeld: // The leader has locked the prefix before it read the rows.
		s.sendCancellation(protocol.LockRequest_UNLOCK, request.Prefix)
	}
	return outcome, nil
}

// sendCancellation leaves the queue of key, or unlocks it. If that fails, the claim expires.
func (s *lockSet) sendCancellation(action protocol.LockRequest_Action, key []byte) {
	s.sendUntilRenewal(&protocol.LockRequest{Action: action, Keys: [][]byte{key}})
}

// sendUntilRenewal sends request for the owner, and gives up after renewalInterval.
func (s *lockSet) sendUntilRenewal(request *protocol.LockRequest) {
	ctx, cancel := context.WithTimeout(s.client.Background, renewalInterval)
	defer cancel()
	request.Owner = s.owner
	_, _ = s.client.ExchangeLockRequest(s.client.NewOperation(ctx), request)
}

// acquireKeys locks the distinct keys of request, which it sorts, and returns their outcomes.
// The key columns start at suffixOffset. Only SkipLocked leaves a key unlocked without an error.
func (s *lockSet) acquireKeys(
	ctx context.Context, request *protocol.LockRequest, policy WaitPolicy, suffixOffset int,
) ([]*protocol.LockOutcome, error) {
	if request.IsUrgent = s.isUrgent; len(request.Keys) == 1 && policy == Wait {
		outcome, err := s.acquireKey(ctx, request, getLockWaitTimeout(ctx))
		return []*protocol.LockOutcome{outcome}, err
	}
	request.Owner, request.HasOtherLocks = s.owner, s.countLocks() > 0
	request.StartsBulkWrite = s.startsBulkWrite(len(request.Keys))
	keys := request.Keys
	outcomes, err := s.client.sendLockRequest(ctx, request)
	var remaining []int
	if err == nil {
		remaining, err = s.listKeysToAwait(ctx, keys, outcomes, policy, suffixOffset)
	}
	for index, outcome := range outcomes {
		s.recordOutcome(request, keys[index], outcome)
	}
	defer func() { request.Keys = keys }()
	// NoWait and SkipLocked wait only for prepared holders, which may have been told of their commit.
	preparedDeadline := time.Now().Add(min(getLockWaitTimeout(ctx), s.client.Config.Timeout+kvclient.MaxExtension))
	for ; len(remaining) > 0 && err == nil; remaining = remaining[1:] {
		index, timeout := remaining[0], getLockWaitTimeout(ctx)
		if policy != Wait {
			timeout = time.Until(preparedDeadline)
		}
		request.Keys, request.ConfirmsLeadership, request.KnownAwaitedOwners = keys[index:index+1], false, nil
		if outcomes[index], err = s.acquireKey(ctx, request, timeout); policy != Wait &&
			errors.Is(err, errLockWaitTimeout) {
			err = nil
		}
	}
	if err == nil && policy == NoWait && slices.ContainsFunc(outcomes, isRefused) {
		err = errLockUnavailable
	}
	return outcomes, err
}

// startsBulkWrite reports whether most of the owner's work lies in a request for keyCount keys.
// An urgent owner never waits for admission: its queue would wait too, and its lock already limits the concurrency.
func (s *lockSet) startsBulkWrite(keyCount int) bool {
	return keyCount >= minBulkKeyCount && keyCount > 2*s.countLocks() && !s.isUrgent
}

func isRefused(outcome *protocol.LockOutcome) bool { return !outcome.GetIsGranted() }

// listKeysToAwait returns the indexes of the keys that must be acquired one at a time. Like
// InnoDB, a statement that waits holds only the rows before that one in primary key order,
// so two such statements cannot deadlock. It gives the later ones back.
func (s *lockSet) listKeysToAwait(
	ctx context.Context, keys [][]byte, outcomes []*protocol.LockOutcome, policy WaitPolicy, suffixOffset int,
) (indexes []int, err error) {
	if !slices.ContainsFunc(outcomes, isRefused) {
		return nil, nil
	}
	for index, outcome := range outcomes {
		if policy == Wait || outcome.IsHolderPrepared {
			indexes = append(indexes, index)
		}
	}
	if policy != Wait {
		return indexes, nil
	}
	slices.SortFunc(
		indexes,
		func(a, b int) int { return bytes.Compare(keys[a][suffixOffset:], keys[b][suffixOffset:]) },
	)
	indexes = indexes[slices.IndexFunc(indexes, func(index int) bool { return isRefused(outcomes[index]) }):]
	unlock := &protocol.LockRequest{Action: protocol.LockRequest_UNLOCK, Owner: s.owner}
	for _, index := range indexes {
		if outcomes[index].IsGranted && !s.findLock(keys[index]).isHeld {
			unlock.Keys, outcomes[index] = append(unlock.Keys, keys[index]), nil
		}
	}
	if unlock.Keys != nil {
		_, err = s.client.sendLockRequest(ctx, unlock)
	}
	return indexes, err
}
