package store

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Limits on what the holds of one replica delay. Further writes pass.
const (
	maxHoldCount      = 64
	maxHeldWriteBytes = 8 << 20
)

// writeHolds delays the writes that keep a list from finding an instant at which its
// rows were all current. No result depends on a hold: it is not replicated, and the list
// still checks its rows. See docs/queries.md.
type writeHolds struct {
	isActive atomic.Bool

	mu        sync.Mutex
	holds     []*writeHold // Guarded by mu, with their fields.
	heldBytes int          // Guarded by mu.
}

type writeHold struct {
	request *protocol.ReadRequest // The latest ListStep.
	keys    [][]byte              // Its keys, sorted.
	timer   *time.Timer
	writes  []*write
}

// update starts, renews or ends the hold of a ListStep.
func (h *writeHolds) update(request *protocol.ReadRequest) {
	id := request.List.GetHoldId()
	if id == 0 {
		return
	}
	if !request.List.IsHolding {
		h.release(id)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	index := h.findHold(id)
	if index < 0 {
		if index = len(h.holds); index == maxHoldCount {
			return
		}
		h.holds = append(h.holds, &writeHold{timer: time.AfterFunc(protocol.MaxHoldDuration, func() { h.release(id) })})
		h.isActive.Store(true)
	}
	h.holds[index].request = request
	h.holds[index].keys = slices.SortedFunc(slices.Values(request.List.Keys), bytes.Compare)
}

func (h *writeHolds) findHold(id uint64) int {
	return slices.IndexFunc(h.holds, func(hold *writeHold) bool { return hold.request.List.HoldId == id })
}

// release submits the writes of a hold. No other hold delays them again.
func (h *writeHolds) release(id uint64) {
	var writes []*write
	h.mu.Lock()
	if index := h.findHold(id); index >= 0 {
		h.holds[index].timer.Stop()
		writes, h.holds = h.holds[index].writes, slices.Delete(slices.Clone(h.holds), index, index+1)
	}
	for _, w := range writes {
		h.heldBytes -= len(w.proposal.Write)
	}
	h.isActive.Store(len(h.holds) > 0)
	h.mu.Unlock()
	for _, w := range writes {
		w.submit()
	}
}

// delayWrite reports whether a hold has taken w.
func (h *writeHolds) delayWrite(w *write) bool {
	if !h.isActive.Load() {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	index := slices.IndexFunc(h.holds, func(hold *writeHold) bool { return hold.coversWrite(&w.request) })
	if index < 0 || h.heldBytes > maxHeldWriteBytes {
		return false
	}
	h.holds[index].writes, h.heldBytes = append(h.holds[index].writes, w), h.heldBytes+len(w.proposal.Write)
	return true
}

// coversWrite excludes a write that is close to its router's deadline.
func (h *writeHold) coversWrite(request *protocol.WriteRequest) bool {
	step, span := h.request.List, h.request.Scan.GetSelection()
	transaction := request.GetStep().GetTransaction()
	if request.QueueTimeoutMs != 0 || transaction != nil && transaction.StartedAt < int64(step.HoldId) {
		return false
	}
	coversAllRows := slices.ContainsFunc(step.PhantomChecks, func(r *protocol.ListRange) bool { return !r.OmitsSingleWrites })
	return slices.ContainsFunc(request.Mutations, func(m *protocol.Mutation) bool {
		if coversAllRows {
			return m.TableId == span.GetTableId() &&
				bytes.Compare(span.GetStart(), m.Key) <= 0 && bytes.Compare(m.Key, span.GetEnd()) < 0
		}
		_, isWatched := slices.BinarySearchFunc(h.keys, m.Key, bytes.Compare)
		return isWatched
	})
}
