package rowlock

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxImplicitLocks limits the locks that one write takes by itself. A transaction that
// locks a further row of a write in progress gets a conflict instead of waiting.
const maxImplicitLocks = 64

// maxPassedOn limits the unfinished commits on one row, and so those that one failure can fail.
const maxPassedOn = 128

// Write is a write request between its proposal and its outcome. The zero value has not started.
type Write struct {
	claims     []*claim
	isPrepare  bool
	firstClaim [2]*claim // Saves an allocation for claims.
}

// Verdict says whether a write may be proposed.
type Verdict int

// The verdicts of StartWrite.
const (
	Admitted Verdict = iota
	// RowLocked means that another owner holds or waits for the key of a mutation.
	RowLocked
	// OutOfOrder means that a commit whose row the owner has read must be proposed again first.
	OutOfOrder
)

// StartWrite checks request, and takes a Blind lock on each key that its owner lacks. After
// Admitted, the caller proposes it before it answers the woken waiters, and later calls FinishWrite.
func (t *Table) StartWrite(
	w *Write, request *protocol.WriteRequest, partition *protocol.Descriptor,
) (verdict Verdict, mutationIndex int) {
	w.isPrepare = request.GetStep().GetAction() == protocol.TransactionStep_PREPARE
	w.claims = t.appendClaims(w.firstClaim[:0], request.LockOwner, partition)
	if slices.ContainsFunc(w.claims, (*claim).hasUnproposedPredecessor) {
		w.claims = nil
		return OutOfOrder, 0
	}
	o, ownedCount := t.owners[request.LockOwner], len(w.claims)
	passesOn := request.PassesLocksOn && !w.isPrepare
	for index, m := range request.Mutations {
		e := t.findEntry(m.Key)
		if e == nil && len(w.claims)-ownedCount < maxImplicitLocks {
			e = t.addEntry(m.Key)
		}
		if e == nil {
			continue
		}
		if held := e.findClaim(o); held != nil {
			passesOn = held.recordMutation(m) && passesOn
		} else if !w.takeBlindLock(e) && !request.IgnoresLocks {
			for _, c := range w.claims[ownedCount:] {
				t.endClaim(c, false)
			}
			w.claims = nil
			return RowLocked, index
		}
	}
	for _, c := range w.claims {
		if c.writeCount++; passesOn {
			t.passOn(c)
		}
		t.wakeSuccessor(c)
	}
	return Admitted, 0
}

func (w *Write) takeBlindLock(e *entry) bool {
	c := &claim{entry: e, mode: Blind}
	if len(e.waiters) > 0 || !e.isGrantable(c) {
		return false
	}
	e.addHolder(c)
	w.claims = append(w.claims, c)
	return true
}

// recordMutation returns false if the next holder of an exclusive lock could not be told the row.
func (c *claim) recordMutation(m *protocol.Mutation) bool {
	c.isWritten, c.row = true, m.Row
	return c.mode != Exclusive || m.Kind == protocol.MutationKind_MUTATION_PUT ||
		m.Kind == protocol.MutationKind_MUTATION_INSERT ||
		m.Kind == protocol.MutationKind_MUTATION_DELETE && len(m.Filter) == 0
}

// PassOn gives the owner's exclusive lock on key to the next one, before the commit that writes row is proposed.
func (t *Table) PassOn(ownerID uint64, key, row []byte) {
	if held := t.findLock(ownerID, key); held != nil && held.writeCount == 0 {
		held.isWritten, held.row = true, row
		t.passOn(held)
	}
}

// IsOutOfOrder reports whether a write of the owner must wait for the proposal of a previous
// holder's commit. The owner is woken when that may have changed.
func (t *Table) IsOutOfOrder(ownerID uint64, partition *protocol.Descriptor) bool {
	return slices.ContainsFunc(t.appendClaims(nil, ownerID, partition), func(c *claim) bool {
		c.isWriteDelayed = c.hasUnproposedPredecessor()
		return c.isWriteDelayed
	})
}

func (t *Table) wakeSuccessor(c *claim) {
	if c.state != passedOn {
		return
	}
	successors := c.entry.holders
	if later := c.entry.passedOn[len(c.listPredecessors())+1:]; len(later) > 0 {
		successors = later[:1]
	}
	for _, successor := range successors {
		if successor.owner != nil && successor.isWriteDelayed {
			t.woken = append(t.woken, successor.owner.id)
		}
	}
}

// passOn lets the next owner have the lock of c while its commit is being replicated.
func (t *Table) passOn(c *claim) {
	if e := c.entry; c.state == holding && c.mode == Exclusive && !e.hasFailedCommit && len(e.passedOn) < maxPassedOn {
		c.state, e.holders, e.passedOn = passedOn, deleteClaim(e.holders, c), append(e.passedOn, c)
		t.grantWaiters(e)
	}
}

// listPredecessors returns the unfinished commits on whose rows c depends.
func (c *claim) listPredecessors() []*claim {
	if index := slices.Index(c.entry.passedOn, c); index >= 0 {
		return c.entry.passedOn[:index]
	}
	return c.entry.passedOn
}

func (c *claim) hasUnproposedPredecessor() bool {
	return slices.ContainsFunc(c.listPredecessors(), func(other *claim) bool { return other.writeCount == 0 })
}

// FinishWrite releases the locks of an applied commit. After any other outcome the owner keeps
// its locks, for a retry. isOutOfOrder says that a predecessor was not applied, and may yet be.
func (t *Table) FinishWrite(w *Write, isApplied bool) (isOutOfOrder bool) {
	for _, c := range slices.Backward(w.claims) {
		switch c.writeCount--; {
		case c.state == ended:
		case c.owner == nil || isApplied && !w.isPrepare:
			t.endClaim(c, true)
		case isApplied:
			c.isPrepared, c.entry.isBatchClosed = true, true
		default:
			isOutOfOrder = isOutOfOrder || len(c.listPredecessors()) > 0
			c.entry.hasFailedCommit = c.entry.hasFailedCommit || c.state == passedOn
		}
	}
	w.claims = nil
	return isOutOfOrder
}

// HasLocks reports whether FinishWrite has anything to do.
func (w *Write) HasLocks() bool { return len(w.claims) > 0 }

// HasWaiters reports whether another owner waits for one of the write's locks.
func (w *Write) HasWaiters() bool {
	return slices.ContainsFunc(w.claims, func(c *claim) bool { return len(c.entry.waiters) > 0 })
}
