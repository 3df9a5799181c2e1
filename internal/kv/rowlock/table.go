// Package rowlock holds the row locks of one store: who has each key, and who waits for it.
//
// The locks only order transactions. Each commit is still validated in the Raft log, so a
// lock that is lost or granted twice causes a conflict, never a wrong result. See
// docs/transactions.md and journal/row-locks.md.
//
// A Table is a deterministic state machine without I/O, clock or goroutine. It is not safe
// for concurrent use. A lock covers every key that starts with its key; no whole row key is
// the prefix of another.
package rowlock

import (
	"bytes"
	"slices"
	"time"

	"github.com/google/btree"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Lease is the time after its last request at which a claim expires.
const Lease = 1500 * time.Millisecond

// MaxOwner is the largest owner id. In a list of awaited owners, the bit above it marks one that
// is awaited only for a revocable increment, and so is never the victim of that deadlock.
const MaxOwner = 1<<63 - 1

// The modes of a lock.
const (
	Exclusive = protocol.LockMode_LOCK_EXCLUSIVE
	Shared    = protocol.LockMode_LOCK_SHARED
	Increment = protocol.LockMode_LOCK_INCREMENT
	Blind     = protocol.LockMode_LOCK_BLIND
	Batch     = protocol.LockMode_LOCK_BATCH
)

// Table holds the locks of all partitions of a store, by key, so a split moves none.
type Table struct {
	// Invariant: no entry's key is the prefix of another's. findEntry relies on it.
	entries *btree.BTreeG[indexItem]
	owners  map[uint64]*owner
	woken   []uint64
}

type indexItem struct {
	key   []byte
	entry *entry
}

// owner is a transaction that has claims in the table.
type owner struct {
	id      uint64
	claims  []*claim // Held or passed on.
	waiting *claim
}

func (o *owner) addClaim(c *claim) { c.ownerIndex, o.claims = len(o.claims), append(o.claims, c) }

func (o *owner) removeClaim(c *claim) {
	lastIndex := len(o.claims) - 1
	moved := o.claims[lastIndex]
	o.claims[c.ownerIndex], moved.ownerIndex = moved, c.ownerIndex
	o.claims = slices.Delete(o.claims, lastIndex, lastIndex+1)
}

// NewTable returns an empty table.
func NewTable() *Table {
	isLess := func(left, right indexItem) bool { return bytes.Compare(left.key, right.key) < 0 }
	return &Table{entries: btree.NewG(8, isLess), owners: map[uint64]*owner{}}
}

// CountLocks returns the number of locked keys.
func (t *Table) CountLocks() int { return t.entries.Len() }

// TakeWoken returns the waiters whose request should be repeated now. The result is valid until the next call of t.
func (t *Table) TakeWoken() []uint64 {
	woken := t.woken
	t.woken = t.woken[:0]
	return woken
}

// findEntry returns the entry that covers key, or nil.
func (t *Table) findEntry(key []byte) (found *entry) {
	t.entries.DescendLessOrEqual(indexItem{key: key}, func(item indexItem) bool {
		if bytes.HasPrefix(key, item.key) {
			found = item.entry
		}
		return false
	})
	return found
}

// addEntry returns a new entry for a key that none covers, or nil if it would cover another.
func (t *Table) addEntry(key []byte) *entry {
	isPrefix := false
	t.entries.AscendGreaterOrEqual(indexItem{key: key}, func(item indexItem) bool {
		isPrefix = bytes.HasPrefix(item.key, key)
		return false
	})
	if isPrefix {
		return nil
	}
	e := &entry{key: bytes.Clone(key)}
	e.holders = e.firstHolder[:0]
	t.entries.ReplaceOrInsert(indexItem{e.key, e})
	return e
}

func (t *Table) getOwner(id uint64) *owner {
	o := t.owners[id]
	if o == nil {
		o = &owner{id: id}
		t.owners[id] = o
	}
	return o
}

func (t *Table) dropIfIdle(o *owner) {
	if len(o.claims) == 0 && o.waiting == nil {
		delete(t.owners, o.id)
	}
}

// Acquire grants key, or queues the request if it has a poll timeout. It is idempotent:
// a waiter repeats it to renew its position, and to learn that it has the lock.
func (t *Table) Acquire(request *protocol.LockRequest, key []byte, now time.Duration) *protocol.LockOutcome {
	e := t.findEntry(key)
	if e == nil {
		if e = t.addEntry(key); e == nil {
			return &protocol.LockOutcome{}
		}
	}
	o := t.getOwner(request.Owner)
	defer t.dropIfIdle(o)
	requested, held := newClaim(e, o, request, now), e.findClaim(o)
	requested.isUnderPrefix = len(key) > len(e.key)
	isWaiting := o.waiting != nil && o.waiting.entry == e
	switch {
	case held != nil && held.includes(requested) && (held.state == passedOn || e.isReadableBy(requested)):
		if isWaiting { // Import has added the lock since the owner joined the queue.
			t.Withdraw(o.id)
		}
	case isWaiting && (held == nil || held.mode != Increment && e.waiters[0] == o.waiting):
		requested.waitStart = o.waiting.waitStart
		*o.waiting = *requested
		t.grantWaiters(e)
	case isWaiting: // The waiters before it may wait for its own lock, and deadlock detection has no such edge.
		t.enqueue(requested, held)
	case (len(e.waiters) == 0 || held != nil && held.mode != Increment) && e.isGrantable(requested):
		e.addHolder(requested)
		t.grantWaiters(e) // Its mode may have changed.
	case request.PollTimeoutMs == 0:
		return &protocol.LockOutcome{
			IsHolderPrepared: len(e.waiters) == 0 && len(e.holders) == 1 && e.holders[0].isPrepared,
		}
	default:
		t.enqueue(requested, held)
	}
	// Invariant: a cycle that describeWait marks as revocable has no victim, so revocation must end it,
	// also for a waiter that is not among the upgrades because a leader change lost its increment.
	if o.waiting != nil && o.waiting.entry == e && requested.preemptsIncrements {
		t.revokeWaitingIncrements(o.waiting)
		t.grantWaiters(e)
	}
	t.owners[o.id] = o // Revoking its increment may have dropped it.
	if o.waiting != nil && o.waiting.entry == e {
		return e.describeWait(o.waiting)
	}
	if held = e.findClaim(o); held == nil { // The prefix that it waited for is free.
		return t.Acquire(request, key, now)
	}
	// Invariant: only a grant or Renew extends a lease. A lock that its router does not know
	// publishes no wait, so it would hide a deadlock for as long as polls renewed it.
	held.expiry = max(held.expiry, requested.expiry)
	return e.describeGrant(held)
}

// enqueue adds a waiter. One that already has a weaker lock goes before the others, which
// may be waiting for it. It gives up an increment, so two such upgrades do not deadlock.
func (t *Table) enqueue(waiter, held *claim) {
	e := waiter.entry
	if previous := waiter.owner.waiting; previous != nil && previous.entry == e {
		e.removeClaim(previous) // Withdraw would let the waiters behind it pass.
	}
	t.Withdraw(waiter.owner.id)
	position := len(e.waiters)
	for position > e.upgradeCount && e.waiters[position-1].waitStart > waiter.waitStart {
		position--
	}
	if held != nil {
		if position = 0; held.mode == Increment {
			position = e.upgradeCount
		}
		e.upgradeCount++
	}
	e.waiters, waiter.owner.waiting = slices.Insert(e.waiters, position, waiter), waiter
	if held != nil && held.mode == Increment {
		e.removeClaim(held)
	}
	t.grantWaiters(e)
}

// Renew extends the owner's lock on key, or takes it again, ahead of the waiters, if it was lost.
func (t *Table) Renew(request *protocol.LockRequest, key []byte, now time.Duration) {
	e := t.findEntry(key)
	if e == nil {
		e = t.addEntry(key)
	}
	if e == nil || len(e.key) != len(key) {
		return
	}
	o := t.getOwner(request.Owner)
	defer t.dropIfIdle(o)
	held := e.findClaim(o)
	if held == nil {
		if held = newClaim(e, o, request, now); o.waiting != nil && o.waiting.entry == e || !e.isGrantable(held) {
			return
		}
		e.addHolder(held)
	}
	t.extendClaim(held, request.Wait, now)
}

// Extend renews the locks that extension describes and publishes their owner's wait. It reports whether all are held.
func (t *Table) Extend(extension *protocol.LockExtension, key []byte, partition *protocol.Descriptor, now time.Duration) (isHeld bool) {
	claims := []*claim{t.findLock(extension.Owner, key)}
	if claims[0] == nil {
		return false
	}
	if extension.FurtherLockCount > 0 {
		claims = t.appendClaims(nil, extension.Owner, partition)
	}
	for _, held := range claims {
		if held.state != ended { // A published wait can revoke an increment.
			t.extendClaim(held, extension.Wait, now)
		}
	}
	return len(claims) > int(extension.FurtherLockCount)
}

func (t *Table) extendClaim(held *claim, wait *protocol.LockWait, now time.Duration) {
	isNewWait := wait != nil && !wait.EqualVT(held.wait)
	if held.expiry, held.wait = now+Lease, wait; isNewWait {
		for _, waiter := range held.entry.waiters {
			if waiter.hasOtherLocks {
				t.woken = append(t.woken, waiter.owner.id)
			}
		}
		t.grantWaiters(held.entry)
	}
}

// Withdraw removes the owner from the queue in which it waits.
func (t *Table) Withdraw(ownerID uint64) {
	if o := t.owners[ownerID]; o != nil && o.waiting != nil {
		t.endClaim(o.waiting, false)
	}
}

// CancelUpgrade is Withdraw for an owner that gave up the increment lock of request to wait. It takes that
// lock again before the waiters behind it are granted theirs, which must count its amounts.
func (t *Table) CancelUpgrade(request *protocol.LockRequest, now time.Duration) {
	if o := t.owners[request.Owner]; o != nil && o.waiting != nil {
		e := o.waiting.entry
		if held := newClaim(e, o, request, now); bytes.Equal(e.key, request.Keys[0]) && e.isGrantable(held) {
			e.addHolder(held)
		}
	}
	t.Withdraw(request.Owner)
}

// findLock returns the owner's lock on exactly key, or nil.
func (t *Table) findLock(ownerID uint64, key []byte) *claim {
	if e := t.findEntry(key); e != nil && len(e.key) == len(key) {
		return e.findClaim(t.owners[ownerID])
	}
	return nil
}

// Unlock ends the owner's lock on key.
func (t *Table) Unlock(ownerID uint64, key []byte) {
	if held := t.findLock(ownerID, key); held != nil {
		t.endClaim(held, false)
	}
}

// Release ends the owner's locks in partition, and its wait.
func (t *Table) Release(ownerID uint64, partition *protocol.Descriptor) {
	t.Withdraw(ownerID)
	for _, c := range t.appendClaims(nil, ownerID, partition) {
		t.endClaim(c, false)
	}
}

func (t *Table) appendClaims(claims []*claim, ownerID uint64, partition *protocol.Descriptor) []*claim {
	if o := t.owners[ownerID]; o != nil {
		for _, c := range o.claims {
			if partition.ContainsKey(c.entry.key) {
				claims = append(claims, c)
			}
		}
	}
	return claims
}

// endClaim removes c, if it has not ended yet, and grants its lock to the next waiters.
func (t *Table) endClaim(c *claim, isCommitted bool) {
	if c.state == ended {
		return
	}
	e := c.entry
	e.hasFailedCommit = e.hasFailedCommit || c.state == passedOn && !isCommitted
	t.wakeSuccessor(c)
	if e.removeClaim(c); c.owner != nil {
		t.dropIfIdle(c.owner)
	}
	t.grantWaiters(e)
}

// Expire ends the claims whose lease has passed, and returns their number.
func (t *Table) Expire(now time.Duration) int {
	var expired []*claim
	t.entries.Ascend(func(item indexItem) bool {
		for c := range item.entry.iterateClaims {
			if c.expiry <= now && c.writeCount == 0 {
				expired = append(expired, c)
			}
		}
		return true
	})
	// Waiters go first, so that none of them is granted the lock of an expired holder.
	for _, c := range slices.Backward(expired) {
		t.endClaim(c, false)
	}
	return len(expired)
}
