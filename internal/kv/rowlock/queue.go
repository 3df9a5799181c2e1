package rowlock

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// grantWaiters grants the lock of e in queue order, as far as it can, and deletes e if it is unused.
func (t *Table) grantWaiters(e *entry) {
	for _, waiter := range e.waiters[:e.upgradeCount] {
		if waiter.preemptsIncrements {
			t.revokeWaitingIncrements(waiter)
		}
	}
	isFree := len(e.holders) == 0 && len(e.passedOn) == 0
	if isFree {
		e.hasFailedCommit = false
	}
	for len(e.waiters) > 0 {
		// A waiter under a prefix repeats its request for its own key.
		if first := e.waiters[0]; first.isUnderPrefix && isFree {
			t.wakeWaiter(first)
			t.dropIfIdle(first.owner)
		} else if e.isGrantable(first) {
			t.grantGroup(e)
		} else {
			break
		}
	}
	if len(e.holders) == 0 && len(e.passedOn) == 0 && len(e.waiters) == 0 {
		t.entries.Delete(indexItem{key: e.key})
	}
}

func (t *Table) wakeWaiter(waiter *claim) {
	waiter.entry.removeClaim(waiter)
	t.woken = append(t.woken, waiter.owner.id)
}

func readsRow(mode protocol.LockMode) bool { return mode == Exclusive || mode == Shared }

// grantGroup grants the first waiter. Other modes than Exclusive and Shared do not read the row, so
// those up to the next reader are regrouped by mode. In strict order a mix of both would
// take one log write for every other waiter.
func (t *Table) grantGroup(e *entry) {
	group := []*claim{e.waiters[0]}
	if mode := group[0].mode; !readsRow(mode) {
		for _, waiter := range e.waiters[1:] {
			if readsRow(waiter.mode) {
				break
			}
			if waiter.mode == mode && e.isGrantable(waiter) {
				group = append(group, waiter)
			}
		}
	}
	for _, waiter := range group {
		if waiter.mode != Increment || e.isGrantable(waiter) { // An earlier member may assign another constant.
			t.wakeWaiter(waiter)
			e.addHolder(waiter)
		}
	}
}

// revokeWaitingIncrements lets waiter read a row that it has incremented, although other
// holders wait for it. With exclusive locks that deadlock would not have formed.
func (t *Table) revokeWaitingIncrements(waiter *claim) {
	e := waiter.entry
	isWaiter := func(awaited uint64) bool { return awaited&MaxOwner == waiter.owner.id }
	for index := len(e.holders) - 1; index >= 0; index-- {
		c := e.holders[index]
		if c.mode == Increment && slices.ContainsFunc(c.wait.GetAwaitedOwners(), isWaiter) {
			e.removeClaim(c)
			t.dropIfIdle(c.owner)
		}
	}
}
