package store

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// promotionTimeout is how long after its start a store's readiness waits for promotions. The
// controllers may be down or have other plans, and a move's learners must not affect it later.
const promotionTimeout = 30 * time.Second

// isAwaitingPromotion reports whether the store has just started, and is the learner of a partition that has only two voters.
func (s *Store) isAwaitingPromotion() bool {
	if time.Since(s.start) > promotionTimeout {
		return false
	}
	isMissingVoter := func(partition *protocol.Descriptor) bool {
		member := partition.FindReplicaOnStore(s.config.Identity.StoreId)
		return member.GetRole() == protocol.ReplicaRole_ROLE_LEARNER && member.HasRows() && len(partition.ListVoterStoreIDs()) == 2
	}
	// The pulls come first, because one ends after its replica has been loaded.
	return s.pulls.isCopying(func(notice *protocol.RaftNotice) bool { return isMissingVoter(notice.Partition) }) ||
		slices.ContainsFunc(s.replicas.list(), func(r *replica) bool { return isMissingVoter(r.getPartition()) })
}

// hasLaggingVoter reports whether a voter on this store still needs log entries from before its start, or a snapshot.
func (s *Store) hasLaggingVoter() bool {
	return s.node.HasLaggingVoter() ||
		s.pulls.isCopying(func(notice *protocol.RaftNotice) bool { return notice.Partition.FindReplica(notice.To).IsNewVoter() })
}

func (p *snapshotPulls) isCopying(matches func(*protocol.RaftNotice) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pull := range p.active {
		if matches(pull.notice.Load()) {
			return true
		}
	}
	return false
}
