package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// Limits on what a store keeps for large queries. A pin keeps replaced table files on the disk.
const (
	maxQuerySnapshots = 256
	maxQueryPins      = 1 << 16
	maxClosedIDs      = 1 << 13
)

// queryPins keeps states of partitions for large queries. See docs/queries.md.
type queryPins struct {
	mu        sync.Mutex
	snapshots map[uint64]*querySnapshot // By id. Guarded by mu, with their fields.
	pinCount  int                       // Guarded by mu.
	// closedIDs holds the latest closed snapshots, in two generations. A request that CLOSE has
	// overtaken would otherwise open its snapshot again, until that is idle. Guarded by mu.
	closedIDs, earlierClosedIDs map[uint64]bool
}

type querySnapshot struct {
	pins    map[uint64]*queryPin // By partition id.
	held    map[uint64]*replica  // By partition id: the replicas whose writes it may be holding.
	lastUse time.Time
}

// queryPin is a partition's state at changeIndex. It outlasts the replica.
type queryPin struct {
	replica     *replica
	changeIndex uint64
	state       *statemachine.FrozenState
	rows        *spanSnapshot
}

// startPinStep starts a request that has a PinStep.
func (q *read) startPinStep() {
	step, pins := q.request.Pin, &q.store.exports.queries
	switch step.Action {
	case protocol.PinStep_PIN:
		r, failure := q.store.findLeader(q.request.Key)
		if failure == nil && !pins.addHold(step.SnapshotId, r) {
			failure = newPinLimitFailure()
		}
		if failure != nil {
			q.refuse(failure)
			return
		}
		if q.request.RetainsHistory {
			q.store.addLease(&r.history.leases, q.confirmation.Timestamp, readLeaseDuration)
		}
		q.replica, q.confirmation.Owner, q.holdDelay = r, q, r.snapshotHold.join(step)
		q.submit() // It holds the partition's writes, so it waits for no quota.
	case protocol.PinStep_READ, protocol.PinStep_COPY:
		if q.replica = pins.findReplica(step); q.replica == nil {
			q.replica = q.store.replicas.get(step.PartitionId)
		}
		switch {
		case q.replica == nil || q.replica.isLogOnly:
			q.refuse(newPinLostFailure())
		case step.Action == protocol.PinStep_COPY:
			q.Confirm(step.ChangeIndex)
		default:
			q.submitWithinShare()
		}
	default:
		pins.updateSnapshot(step)
		q.reply(&protocol.ReadResponse{})
	}
}

func newPinLostFailure() *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_EXPIRED, "the store does not have the pinned state")
}

func newPinLimitFailure() *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_OVERLOADED, "too many large queries are running")
}

// readsPin reports whether the read needs no leader, because it names the state that it reads.
func (q *read) readsPin() bool {
	return q.request.Pin != nil && q.request.Pin.Action != protocol.PinStep_PIN
}

// planPinnedRead is plan for a read that names its state.
func (q *read) planPinnedRead() plannedRead {
	r, step, pins := q.replica, q.request.Pin, &q.store.exports.queries
	q.changeIndex = step.ChangeIndex
	if pins.findReplica(step) == nil && !r.stopped.Load() && r.changeIndex == step.ChangeIndex && r.partialWriteCount == 0 {
		if r.committingIndex != 0 {
			return plannedRead{}
		}
		pins.addPin(step.SnapshotId, r) // The leader has checked the prepared writes of this state.
	}
	if step.Action == protocol.PinStep_COPY {
		return plannedRead{response: &protocol.ReadResponse{}}
	}
	return pins.planRead(&q.request)
}

// planPin is plan for PinStep_PIN, at a replica that serves the key.
func (q *read) planPin() plannedRead {
	r := q.replica
	if r.committingIndex != 0 {
		return plannedRead{}
	}
	result := &protocol.PinResult{
		Partition: r.getPartition(), StoreId: r.store.config.Identity.StoreId, HoldDelayNanoseconds: int64(q.holdDelay),
	}
	r.machine.AddPreparedWriters(q.request.Pin.SpanBounds, result)
	if q.request.RetainsHistory { // The router reads at a timestamp, and needs no pin.
		result.TableVersions = r.machine.ListTableVersions()
	} else if len(result.Holders) == 0 && !r.store.exports.queries.addPin(q.request.Pin.SnapshotId, r) {
		return plannedRead{response: &protocol.ReadResponse{Failure: newPinLimitFailure()}}
	}
	return plannedRead{response: &protocol.ReadResponse{Pin: result, ChangeCursor: r.machine.GetChangeCursor()}}
}

// useSnapshot returns the snapshot of id, which it creates if needed, or nil at the limit or after CLOSE.
// The caller holds mu.
func (p *queryPins) useSnapshot(id uint64) *querySnapshot {
	snapshot := p.snapshots[id]
	if snapshot == nil {
		if len(p.snapshots) >= maxQuerySnapshots || p.closedIDs[id] || p.earlierClosedIDs[id] {
			return nil
		}
		if p.snapshots == nil {
			p.snapshots = map[uint64]*querySnapshot{}
		}
		snapshot = &querySnapshot{pins: map[uint64]*queryPin{}, held: map[uint64]*replica{}}
		p.snapshots[id] = snapshot
	}
	snapshot.lastUse = time.Now()
	return snapshot
}

func (p *queryPins) addHold(snapshotID uint64, r *replica) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	snapshot := p.useSnapshot(snapshotID)
	if snapshot != nil {
		snapshot.held[r.id] = r
	}
	return snapshot != nil
}

// addPin pins the state of r, or returns false at a limit. The caller holds replica.mu, and no run is being committed.
func (p *queryPins) addPin(snapshotID uint64, r *replica) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	snapshot := p.useSnapshot(snapshotID)
	if snapshot == nil {
		return false
	}
	switch previous := snapshot.pins[r.id]; {
	case previous == nil && p.pinCount >= maxQueryPins:
		return false
	case previous == nil:
		p.pinCount++
	case previous.changeIndex == r.changeIndex:
		return true
	default:
		_ = previous.rows.Close() // Only releases references.
	}
	rows := r.store.openSnapshot([]pebble.KeyRange{getRowSpan(r.getPartition())})
	snapshot.pins[r.id] = &queryPin{replica: r, changeIndex: r.changeIndex, state: r.machine.Freeze(r.getPartition()), rows: rows}
	return true
}

// findPin returns the pin that step names, or nil. The caller holds mu.
func (p *queryPins) findPin(step *protocol.PinStep) *queryPin {
	if snapshot := p.snapshots[step.SnapshotId]; snapshot != nil {
		if pin := snapshot.pins[step.PartitionId]; pin != nil && pin.changeIndex == step.ChangeIndex {
			snapshot.lastUse = time.Now()
			return pin
		}
	}
	return nil
}

// findReplica returns the replica of the pin that step names, or nil.
func (p *queryPins) findReplica(step *protocol.PinStep) *replica {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pin := p.findPin(step); pin != nil {
		return pin.replica
	}
	return nil
}

// planRead returns a plan whose iterator stays valid when the pin is closed.
func (p *queryPins) planRead(request *protocol.ReadRequest) (planned plannedRead) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pin := p.findPin(request.Pin)
	if pin == nil {
		return plannedRead{response: &protocol.ReadResponse{Failure: newPinLostFailure()}}
	}
	if planned.plan, planned.response = pin.state.PlanRead(request); planned.response == nil {
		planned.iterator, planned.err = storage.NewIterator(pin.rows)
	}
	return planned
}

// updateSnapshot renews a snapshot, releases the writes that it holds, or closes it.
func (p *queryPins) updateSnapshot(step *protocol.PinStep) {
	var held map[uint64]*replica
	p.mu.Lock()
	if step.Action == protocol.PinStep_CLOSE {
		if p.closedIDs == nil || len(p.closedIDs) == maxClosedIDs {
			p.earlierClosedIDs, p.closedIDs = p.closedIDs, map[uint64]bool{}
		}
		p.closedIDs[step.SnapshotId] = true
	}
	if snapshot := p.snapshots[step.SnapshotId]; snapshot != nil {
		if snapshot.lastUse = time.Now(); step.Action != protocol.PinStep_RENEW {
			held, snapshot.held = snapshot.held, map[uint64]*replica{}
		}
		if step.Action == protocol.PinStep_CLOSE {
			p.closeSnapshot(step.SnapshotId)
		}
	}
	p.mu.Unlock()
	for _, r := range held {
		r.snapshotHold.leave(step.SnapshotId)
	}
}

// closeIdle closes the snapshots that have had no request for timeout.
func (p *queryPins) closeIdle(timeout time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, snapshot := range p.snapshots {
		if time.Since(snapshot.lastUse) >= timeout {
			p.closeSnapshot(id)
		}
	}
}

// closeSnapshot requires mu.
func (p *queryPins) closeSnapshot(id uint64) {
	for _, pin := range p.snapshots[id].pins {
		_ = pin.rows.Close() // Only releases references.
		p.pinCount--
	}
	delete(p.snapshots, id)
}
