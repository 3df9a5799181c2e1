package store

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Limits on what a store keeps for the snapshots that are being taken.
const (
	maxQuerySnapshots = 256
	maxClosedIDs      = 1 << 13
)

// queryPins records which replicas hold writes for which snapshot. See docs/queries.md.
type queryPins struct {
	mu        sync.Mutex
	snapshots map[uint64]*querySnapshot // By id. Guarded by mu, with their fields.
	// closedIDs holds the latest closed snapshots, in two generations. A request that CLOSE has
	// overtaken would otherwise open its snapshot again, until that is idle. Guarded by mu.
	closedIDs, earlierClosedIDs map[uint64]bool
}

type querySnapshot struct {
	held    map[uint64]*replica // By partition id: the replicas whose writes it may be holding.
	lastUse time.Time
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
		q.refuse(protocol.NewFailure(protocol.FailureCode_EXPIRED, "the store keeps no pinned state; read at a timestamp"))
	default:
		pins.updateSnapshot(step)
		q.reply(&protocol.ReadResponse{})
	}
}

func newPinLimitFailure() *protocol.Failure {
	return protocol.NewFailure(protocol.FailureCode_OVERLOADED, "too many large queries are running")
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
	if q.request.RetainsHistory {
		result.TableVersions = r.machine.ListTableVersions()
	}
	return plannedRead{response: &protocol.ReadResponse{Pin: result}}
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
		snapshot = &querySnapshot{held: map[uint64]*replica{}}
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
			delete(p.snapshots, step.SnapshotId)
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
			delete(p.snapshots, id)
		}
	}
}
