package store

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxHoldDuration is below admission.MaxDelay, so a held request is not refused, and leaves
	// more than half of a request's 2 s for the backlog before and after the hold.
	maxHoldDuration = 800 * time.Millisecond
	// maxHeldBytes is about what one copy transfers during a hold. A larger partition would
	// wait without being relieved.
	maxHeldBytes = 64 << 20
	// minHoldInterval keeps a stuck move from taking more than a tenth of the partition's time.
	minHoldInterval = 10 * maxHoldDuration
	// A hold needs congestion at two checks minCongestedDuration apart, which outlasts the backlog of the preceding split.
	minCongestedDuration = 40 * time.Millisecond
)

// holdIfCongested stops the partition's writes while an urgent move copies it from a store that
// cannot keep up with them. The copy then has the CPUs and the network, and leaves nothing to catch
// up. Routers stop sending once their windows are full. A hold only delays requests, so safety does
// not depend on it. See journal/stop-and-stream.md.
func (s *reconfigureStep) holdIfCongested() {
	isCopying := slices.ContainsFunc(s.target.Replicas, func(expected *protocol.Replica) bool {
		member := s.partition.FindReplicaOnStore(expected.StoreId)
		return expected.IsNewVoter() && expected.HasRows() && (member == nil || member.Role == protocol.ReplicaRole_ROLE_LEARNER)
	})
	gates, queues := &s.store.gates, &s.queues
	switch {
	case !s.target.Urgent || !isCopying || s.sizeBytes.Load() > maxHeldBytes || time.Since(queues.holdTime) < minHoldInterval:
		queues.congestionStart = time.Time{}
	case !gates.isCongested(): // It alternates near its threshold, so this does not restart the wait.
	case queues.congestionStart.IsZero():
		queues.congestionStart = time.Now()
	case time.Since(queues.congestionStart) >= minCongestedDuration:
		queues.holdTime = time.Now()
		gates.writes.Hold(&queues.writes, maxHoldDuration)
		if gates.reads.IsCongested() { // Otherwise they cost little, and have the stricter latency gate.
			gates.reads.Hold(&queues.reads, maxHoldDuration)
		}
		s.store.logger.Info("holding requests during a move", "partition", s.id)
	}
}

// endHold serves the held requests, or redirects them if the leader has changed.
func (r *replica) endHold() {
	if elapsed := time.Since(r.queues.holdTime); elapsed < maxHoldDuration {
		r.queues.holdTime = time.Now().Add(-maxHoldDuration)
		r.store.gates.writes.Hold(&r.queues.writes, 0)
		r.store.gates.reads.Hold(&r.queues.reads, 0)
		r.store.logger.Info("released the held requests", "partition", r.id, "duration", elapsed)
	}
}
