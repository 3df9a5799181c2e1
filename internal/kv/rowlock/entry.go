package rowlock

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The states of a claim.
const (
	waiting  = protocol.LockClaim_WAITING
	holding  = protocol.LockClaim_HOLDING
	passedOn = protocol.LockClaim_PASSED_ON
	ended    = protocol.LockClaim_State(-1)
)

// maxBatchSize bounds the work of a prepare, which checks the other members of its batch.
const maxBatchSize = 256

// claim is one owner's lock on an entry, or its position in the queue.
type claim struct {
	entry      *entry
	owner      *owner // Nil for the Blind lock that a Write takes by itself.
	ownerIndex int    // Into owner.claims.
	state      protocol.LockClaim_State
	mode       protocol.LockMode
	increments []*protocol.ColumnIncrement
	expiry     time.Duration

	// Of a waiter; see protocol.LockRequest.
	acceptsProposed, preemptsIncrements, hasOtherLocks bool
	isUnderPrefix                                      bool          // It asked for a longer key than the entry's.
	waitStart                                          time.Duration // Orders the waiters that are no upgrades.

	wait           *protocol.LockWait // Set while the owner waits for another lock.
	writeCount     int                // The owner's writes that are proposed and not finished.
	isPrepared     bool
	isWriteDelayed bool // See IsOutOfOrder.
	// If isWritten, the commit that passed the lock on writes row, or deletes it if that is nil.
	isWritten bool
	row       []byte
}

func newClaim(e *entry, o *owner, request *protocol.LockRequest, now time.Duration) *claim {
	return &claim{
		entry: e, owner: o, mode: request.Mode, increments: request.Increments, expiry: now + Lease,
		acceptsProposed: request.AcceptsProposed, preemptsIncrements: request.PreemptsIncrements,
		hasOtherLocks: request.HasOtherLocks, waitStart: now - time.Duration(request.EarlierWaitUs)*time.Microsecond,
	}
}

func (c *claim) includes(other *claim) bool { return c.mode == other.mode || c.mode == Exclusive }

// entry is the state of one locked key.
type entry struct {
	key []byte
	// Invariant: the commits of passedOn are proposed in this order, and before those of
	// holders. Each has read the row of its predecessor, so in any other order it would fail.
	passedOn []*claim
	holders  []*claim // All have the same mode.
	waiters  []*claim // The first upgradeCount had a weaker lock when they arrived.

	upgradeCount int
	// incrementSums holds the sums of the holders' increments.
	incrementSums []*protocol.ColumnIncrement
	// hasFailedCommit stops passing the lock on until it is free. Otherwise each new holder
	// would read a row that descends from the failed commit, and fail in turn.
	hasFailedCommit bool
	// isBatchClosed is set once a holder has prepared or left. Reads of the row wait for the end of
	// a batch, so it must not be extended indefinitely.
	isBatchClosed bool

	firstHolder [1]*claim // Saves an allocation for holders.
}

// iterateClaims yields all claims in queue order.
func (e *entry) iterateClaims(yield func(*claim) bool) {
	for _, claims := range [...][]*claim{e.passedOn, e.holders, e.waiters} {
		for _, c := range claims {
			if !yield(c) {
				return
			}
		}
	}
}

// findClaim returns the lock that o, which may be nil, holds or has passed on.
func (e *entry) findClaim(o *owner) *claim {
	if o == nil {
		return nil
	}
	lists := [...][]*claim{e.holders, e.passedOn}
	if len(o.claims) < len(e.holders)+len(e.passedOn) {
		lists = [...][]*claim{o.claims, nil}
	}
	for _, claims := range lists {
		for _, c := range claims {
			if c.owner == o && c.entry == e {
				return c
			}
		}
	}
	return nil
}

// isReadableBy reports whether c can start from the row as the commits of passedOn leave it. A
// commit that does not validate the row cannot: it would succeed before one of them is retried.
func (e *entry) isReadableBy(c *claim) bool {
	return len(e.passedOn) == 0 || c.acceptsProposed && !e.hasFailedCommit && (c.mode == Exclusive || c.mode == Shared)
}

// isGrantable reports whether c is compatible with the locks of other owners.
func (e *entry) isGrantable(c *claim) bool {
	isFree := len(e.holders) == 0 || len(e.holders) == 1 && c.owner != nil && e.holders[0].owner == c.owner
	return !c.isUnderPrefix && e.isReadableBy(c) && (isFree || e.isShareableWith(c))
}

// isShareableWith reports whether c may join the holders, of which there is at least one.
func (e *entry) isShareableWith(c *claim) bool {
	first := e.holders[0]
	if c.mode == Increment && slices.ContainsFunc(c.increments, isConstant) && slices.ContainsFunc(e.holders, func(holder *claim) bool {
		return holder.owner != c.owner && protocol.HaveConflictingConstants(c.increments, holder.increments)
	}) {
		return false
	}
	return c.mode == first.mode && c.mode != Exclusive && (c.mode != Batch ||
		!e.isBatchClosed && len(e.holders) < maxBatchSize && protocol.HaveEqualConstants(c.increments, first.increments))
}

func isConstant(increment *protocol.ColumnIncrement) bool { return len(increment.Constant) > 0 }

// addHolder replaces any lock that the owner of c already holds.
func (e *entry) addHolder(c *claim) {
	if weaker := e.findClaim(c.owner); weaker != nil {
		if weaker.includes(c) {
			return
		}
		e.removeClaim(weaker)
	}
	c.state, e.holders = holding, append(e.holders, c)
	if c.owner != nil {
		c.owner.addClaim(c)
	}
	e.incrementSums = protocol.AddIncrements(e.incrementSums, c.increments, 1)
}

func (e *entry) removeClaim(c *claim) {
	switch c.state {
	case waiting:
		if slices.Contains(e.waiters[:e.upgradeCount], c) {
			e.upgradeCount--
		}
		e.waiters, c.owner.waiting = deleteClaim(e.waiters, c), nil
	case holding:
		e.holders = deleteClaim(e.holders, c)
		e.incrementSums, e.isBatchClosed = protocol.AddIncrements(e.incrementSums, c.increments, -1), len(e.holders) > 0
	case passedOn:
		e.passedOn = deleteClaim(e.passedOn, c)
	}
	if c.state != waiting && c.owner != nil {
		c.owner.removeClaim(c)
	}
	c.state = ended
}

// deleteClaim takes constant time for the first and the last element.
func deleteClaim(claims []*claim, c *claim) []*claim {
	index := len(claims) - 1
	if claims[index] != c {
		if index = slices.Index(claims, c); index == 0 {
			claims[0] = nil
			return claims[1:]
		}
	}
	return slices.Delete(claims, index, index+1)
}

func (e *entry) describeGrant(held *claim) *protocol.LockOutcome {
	outcome := &protocol.LockOutcome{
		IsGranted: true, IsProposed: len(e.passedOn) > 0,
		Contention: uint32(len(e.passedOn) + len(e.holders) + len(e.waiters) - 1),
	}
	for _, c := range slices.Backward(e.passedOn) {
		if c.isWritten {
			outcome.HasRow, outcome.Row = true, c.row
			break
		}
	}
	if held.mode == Increment && len(e.holders) > 1 {
		sums := protocol.AddIncrements(nil, e.incrementSums, 1)
		outcome.OtherIncrements = protocol.AddIncrements(sums, held.increments, -1)
	}
	return outcome
}

// describeWait omits the holders that do not wait, because they are in no cycle.
func (e *entry) describeWait(waiter *claim) *protocol.LockOutcome {
	outcome := &protocol.LockOutcome{}
	if waiter.hasOtherLocks {
		for _, c := range slices.Concat(e.passedOn, e.holders) {
			switch awaited := c.wait.GetAwaitedOwners(); {
			case c.wait == nil || c.owner == waiter.owner:
			case c.mode == Increment && waiter.preemptsIncrements:
				outcome.AwaitedOwners = append(append(outcome.AwaitedOwners, c.owner.id|(MaxOwner+1)), awaited...)
			default:
				firstLarger, _ := slices.BinarySearch(awaited, c.owner.id)
				outcome.AwaitedOwners = append(append(outcome.AwaitedOwners, c.owner.id), awaited[firstLarger:]...)
			}
		}
	}
	slices.Sort(outcome.AwaitedOwners)
	outcome.AwaitedOwners = slices.Compact(outcome.AwaitedOwners)
	return outcome
}
