package rowlock

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func (t *Table) listEntries(start, end []byte) (entries []*entry) {
	t.entries.AscendRange(indexItem{key: start}, indexItem{key: end}, func(item indexItem) bool {
		entries = append(entries, item.entry)
		return true
	})
	return entries
}

// HasWrites reports whether a write with locks in [start, end) is unfinished.
func (t *Table) HasWrites(start, end []byte) bool {
	for _, e := range t.listEntries(start, end) {
		for c := range e.iterateClaims {
			if c.writeCount > 0 {
				return true
			}
		}
	}
	return false
}

// Export removes and returns the claims in [start, end), and wakes their waiters.
func (t *Table) Export(start, end []byte, now time.Duration) (exported []*protocol.LockClaim) {
	for _, e := range t.listEntries(start, end) {
		for _, c := range slices.Collect(e.iterateClaims) {
			state, isUpgrade := c.state, c.state == waiting && e.upgradeCount > 0
			if e.removeClaim(c); c.owner == nil {
				continue
			}
			exported = append(exported, &protocol.LockClaim{
				State: state, Key: e.key, Owner: c.owner.id, Mode: c.mode, Increments: c.increments,
				RemainingLeaseMs: uint32(max(c.expiry-now, 0).Milliseconds()), IsUpgrade: isUpgrade,
			})
			if t.dropIfIdle(c.owner); state == waiting {
				t.woken = append(t.woken, c.owner.id)
			}
		}
		t.entries.Delete(indexItem{key: e.key})
	}
	return exported
}

// Import adds the claims from another table's Export, except those that conflict with a present one.
func (t *Table) Import(claims []*protocol.LockClaim, now time.Duration) {
	for _, imported := range claims {
		e := t.findEntry(imported.Key)
		if e == nil {
			e = t.addEntry(imported.Key)
		}
		if e == nil || len(e.key) != len(imported.Key) {
			continue
		}
		o := t.getOwner(imported.Owner)
		c := &claim{
			entry: e, owner: o, state: imported.State, mode: imported.Mode, increments: imported.Increments,
			expiry: now + min(time.Duration(imported.RemainingLeaseMs)*time.Millisecond, Lease),
		}
		switch isNew := e.findClaim(o) == nil; {
		case c.state == passedOn && isNew && len(e.holders) == 0:
			// Its proposal ended with the former leader's term.
			e.passedOn, e.hasFailedCommit = append(e.passedOn, c), true
			o.addClaim(c)
		case c.state == holding && isNew && (len(e.holders) == 0 || c.mode == e.holders[0].mode && c.mode != Exclusive):
			e.addHolder(c)
		case c.state == waiting && o.waiting == nil:
			if imported.IsUpgrade && e.upgradeCount == len(e.waiters) {
				e.upgradeCount++
			}
			e.waiters, o.waiting = append(e.waiters, c), c
		}
		t.dropIfIdle(o)
		t.grantWaiters(e)
	}
}
