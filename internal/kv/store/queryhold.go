package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// maxSnapshotHold leaves a held write more than half of its 2 s.
	maxSnapshotHold = 800 * time.Millisecond
	// A hold that delays writes for some time incurs a debt of holdDebtFactor times that, which passing time
	// repays. No hold starts above maxHoldDebt, so holds take at most a fifth of a partition's time.
	holdDebtFactor = 5
	maxHoldDebt    = time.Second
	// Queries wait until the debt is targetHoldDebt. All that have waited can then hold, also if some are late.
	targetHoldDebt = maxHoldDebt / 4
)

// snapshotHold delays a leader's new writes while large queries look for an instant at which all their
// partitions are unchanged. Concurrent queries share it. No result depends on it: the queries compare
// change indexes.
type snapshotHold struct {
	isActive atomic.Bool

	mu              sync.Mutex // Guards the fields below.
	snapshotIDs     []uint64
	start           time.Time
	duration        time.Duration
	timer           *time.Timer
	exemptStartedAt int64
	writes          []*write
	firstDelayTime  time.Time // Zero until a write is held.
	debtEnd         time.Time
}

// join starts or shares the hold, and returns zero. Otherwise it returns how long the query should wait.
// A step without HoldNanoseconds starts none.
func (h *snapshotHold) join(step *protocol.PinStep) (delay time.Duration) {
	var exempt []*write
	defer func() { proposeHeldWrites(exempt) }()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isActive.Load() {
		if debt := time.Until(h.debtEnd); debt > maxHoldDebt || step.HoldNanoseconds == 0 {
			return max(debt, targetHoldDebt) - targetHoldDebt
		}
		start := time.Now()
		h.start, h.duration, h.exemptStartedAt = start, 0, math.MinInt64
		h.timer = time.AfterFunc(maxSnapshotHold, func() { h.endIf(func() bool { return h.start.Equal(start) }) })
		h.isActive.Store(true)
	}
	if !slices.Contains(h.snapshotIDs, step.SnapshotId) {
		h.snapshotIDs = append(h.snapshotIDs, step.SnapshotId)
	}
	if duration := min(time.Duration(step.HoldNanoseconds), maxSnapshotHold); duration > h.duration {
		h.duration = duration
		h.timer.Reset(duration - time.Since(h.start))
	}
	h.exemptStartedAt = max(h.exemptStartedAt, step.ExemptStartedAt)
	h.writes = slices.DeleteFunc(h.writes, func(w *write) bool {
		if h.isExempt(w) {
			exempt = append(exempt, w)
		}
		return h.isExempt(w)
	})
	return 0
}

// leave ends the hold if no other snapshot shares it.
func (h *snapshotHold) leave(snapshotID uint64) {
	h.endIf(func() bool {
		h.snapshotIDs = slices.DeleteFunc(h.snapshotIDs, func(id uint64) bool { return id == snapshotID })
		return len(h.snapshotIDs) == 0
	})
}

// endIf calls isDue under mu, and proposes the held writes if it returns true.
func (h *snapshotHold) endIf(isDue func() bool) {
	var writes []*write
	h.mu.Lock()
	if h.isActive.Load() && isDue() {
		if now := time.Now(); !h.firstDelayTime.IsZero() {
			debt := max(h.debtEnd.Sub(h.firstDelayTime), 0) + holdDebtFactor*now.Sub(h.firstDelayTime)
			h.debtEnd = h.firstDelayTime.Add(debt)
		}
		h.timer.Stop()
		h.isActive.Store(false)
		writes, h.writes, h.snapshotIDs, h.firstDelayTime = h.writes, nil, nil, time.Time{}
	}
	h.mu.Unlock()
	proposeHeldWrites(writes)
}

func proposeHeldWrites(writes []*write) {
	for _, w := range writes {
		w.propose()
	}
}

// isExempt reports whether w belongs to a transaction that must finish before its prepared writes can be pinned.
func (h *snapshotHold) isExempt(w *write) bool {
	transaction := w.request.GetStep().GetTransaction()
	return transaction != nil && transaction.StartedAt <= h.exemptStartedAt
}

// delayWrite reports whether the hold has taken w. It takes no write twice, and none that is close to its deadline.
func (h *snapshotHold) delayWrite(w *write) bool {
	if !h.isActive.Load() || w.wasHeldForSnapshot || w.request.QueueTimeoutMs != 0 || statemachine.IsCleanup(&w.request) {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isActive.Load() || h.isExempt(w) {
		return false
	}
	if h.firstDelayTime.IsZero() {
		h.firstDelayTime = time.Now()
	}
	w.wasHeldForSnapshot, h.writes = true, append(h.writes, w)
	return true
}
