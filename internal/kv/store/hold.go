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
)

// holdIfCongested stops the partition's requests while an urgent move copies it from a store that
// cannot keep up with them. The copy then has the CPUs and the network, and leaves nothing to catch
// up. Routers stop sending once their windows are full. A hold only delays requests, so safety does
// not depend on it. See journal/stop-and-stream.md.
func (s *reconfigureStep) holdIfCongested() {
	isCopying := slices.ContainsFunc(s.target.Replicas, func(expected *protocol.Replica) bool {
		member := s.partition.FindReplicaOnStore(expected.StoreId)
		return expected.IsNewVoter() && expected.HasRows() && (member == nil || member.Role == protocol.ReplicaRole_ROLE_LEARNER)
	})
	gates, queues := &s.store.gates, &s.queues
	if s.target.Urgent && isCopying && s.sizeBytes.Load() <= maxHeldBytes &&
		time.Since(queues.holdTime) >= minHoldInterval && gates.isCongested() {
		queues.holdTime = time.Now()
		gates.hold(queues, maxHoldDuration)
		s.store.logger.Info("holding requests during a move", "partition", s.id)
	}
}

// endHold serves the held requests, or redirects them if the leader has changed.
func (r *replica) endHold() {
	if elapsed := time.Since(r.queues.holdTime); elapsed < maxHoldDuration {
		r.queues.holdTime = time.Now().Add(-maxHoldDuration)
		r.store.gates.hold(&r.queues, 0)
		r.store.logger.Info("released the held requests", "partition", r.id, "duration", elapsed)
	}
}

func (g *gates) hold(queues *queues, duration time.Duration) {
	g.writes.Hold(&queues.writes, duration)
	g.reads.Hold(&queues.reads, duration)
}
