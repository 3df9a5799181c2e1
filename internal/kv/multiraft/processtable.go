package multiraft

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
)

// processNumberSpread bounds the random part of a process number, which tells two copies of one disk apart.
const processNumberSpread = 1 << 20

// ErrSuperseded stops a process whose address has belonged to another one with a higher number.
var ErrSuperseded = errors.New("another process has run at this address with a copy of this data directory; " +
	"stop that one and start this one again, which then catches up")

// processTable holds the highest number of a process that has been at each store's address.
//
// A process that was paused or cut off while a copy ran in its place does not know of the copy's votes and
// acknowledgements, and does not recover, since it has not restarted.
//
// Invariant: a store reports to a process only after it has recorded its number, and from then on ignores those
// with lower ones. The copy needs reports that intersect every quorum, so its number is above the original's, and
// the original completes no quorum. The numbers are in the restart marker and in the log. A replica that recovers
// or becomes a voter also gets those of its group. The controllers record the numbers for the quorums of a substitution.
// See journal/bugs/displaced_store_outlasts_its_record.md.
type processTable struct {
	ownNumber uint64 // Immutable.
	// numbers is by store id, and includes the local store. It is replaced under Node.mu.
	numbers atomic.Pointer[map[uint64]uint64]
	// hasUnsavedNumber is set if the log may lack one of numbers. It is guarded by Node.mu.
	hasUnsavedNumber bool
}

func (t *processTable) getNumber(storeID uint64) uint64 { return (*t.numbers.Load())[storeID] }

func (t *processTable) isSuperseded(storeID, number uint64) bool {
	return protocol.IsSuperseded(number, t.getNumber(storeID))
}

// restoreProcessNumbers also chooses ownNumber. The wall time only spares an old disk one ErrSuperseded.
func (n *Node) restoreProcessNumbers() {
	t, storeID, numbers := &n.processes, n.config.Identity.StoreId, n.config.Log.GetProcessNumbers()
	for storeID, number := range n.config.Marker.GetProcessNumbers() {
		numbers[storeID] = max(numbers[storeID], number)
	}
	t.numbers.Store(&numbers)
	t.ownNumber = max(numbers[storeID], uint64(max(0, n.config.Now().UnixNano()))) + 1 + n.bootID%processNumberSpread
	n.recordProcessNumber(storeID, t.ownNumber)
}

// recordProcessNumber raises the number of storeID. It does not wait for the log, so that a store with a stalled disk still reports.
func (n *Node) recordProcessNumber(storeID, number uint64) {
	t := &n.processes
	if number <= t.getNumber(storeID) {
		return
	}
	n.config.Marker.SetProcessNumber(storeID, number)
	numbers := maps.Clone(*t.numbers.Load())
	numbers[storeID], t.hasUnsavedNumber = number, true
	t.numbers.Store(&numbers)
	// The store's own number waits for the next write, as do all on a full disk, where a write could stall the store.
	if storeID != n.config.Identity.StoreId && !n.performance.disk.IsFull && n.canSaveProcessNumbers() {
		n.requestLogWrite()
	}
}

func (n *Node) canSaveProcessNumbers() bool {
	return n.config.GetClusterVersion != nil && n.config.GetClusterVersion() >= clusterversion.V5
}

// saveProcessNumbers adds the numbers that the log lacks to batch.
func (n *Node) saveProcessNumbers(batch *raftlog.Batch) {
	if !n.processes.hasUnsavedNumber || !n.canSaveProcessNumbers() {
		return
	}
	n.processes.hasUnsavedNumber = false
	numbers, saved := *n.processes.numbers.Load(), n.config.Log.GetProcessNumbers()
	for _, storeID := range slices.Sorted(maps.Keys(numbers)) {
		if numbers[storeID] > saved[storeID] {
			batch.SetProcessNumber(storeID, numbers[storeID])
		}
	}
}

// GetProcessNumber returns the number of this process.
func (n *Node) GetProcessNumber() uint64 { return n.processes.ownNumber }

// ReceiveSupersedingNumber stops the Node with ErrSuperseded. number is that of a later process of its store.
func (n *Node) ReceiveSupersedingNumber(number uint64) {
	n.mu.Lock()
	defer n.unlock()
	if !n.halted {
		n.recordProcessNumber(n.config.Identity.StoreId, number)
		n.exitSuperseded()
	}
}

// exitSuperseded halts the Node, and fails its Host once the log has the number that the next start must exceed.
func (n *Node) exitSuperseded() {
	var batch raftlog.Batch
	n.processes.hasUnsavedNumber = true
	n.saveProcessNumbers(&batch)
	n.halt()
	n.stopped.Go(func() { n.config.Host.Fail(errors.Join(ErrSuperseded, n.config.Log.Write(&batch))) })
}

// sendProcessNumber adds the number of storeID to the next batch for p.
func (n *Node) sendProcessNumber(p *peer, storeID uint64) {
	index := slices.IndexFunc(p.output.KnownProcesses, func(process *protocol.StoreProcess) bool { return process.StoreId == storeID })
	if number := n.processes.getNumber(storeID); index >= 0 {
		p.output.KnownProcesses[index].Number = number
	} else if number != 0 {
		p.output.KnownProcesses = append(p.output.KnownProcesses, &protocol.StoreProcess{StoreId: storeID, Number: number})
	}
}

// shareProcessNumbers sends p the numbers of the group's other stores, which it may not reach.
func (g *Group) shareProcessNumbers(p *peer) {
	for _, m := range g.members {
		if m.peer != nil && m.peer != p {
			g.node.sendProcessNumber(p, m.StoreId)
		}
	}
}
