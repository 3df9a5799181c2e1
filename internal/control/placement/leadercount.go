package placement

import (
	"fmt"
	"math"
	"time"
)

// A store's share of leaderships is one for each n replicas that it has in partitions with n voters.
// Its leader count is restored from leaderShareTolerance off that share, until it is within leaderShareGoal.
const (
	leaderShareTolerance = 0.25
	leaderShareGoal      = 0.1
	// A slow store has no share, and regains it over leaderReturnDuration. So a relapse, which often
	// follows within seconds, has few leaderships to hand over. Overloaded peers cannot wait for that. See journal/slow-store-limit.md.
	leaderReturnDuration = 30 * time.Second
)

func (r *round) setLeaderWeight(s *store) {
	if s.isSlow() {
		s.history.fullWeightTime = r.now + leaderReturnDuration
	} else if r.cluster.LacksCapacity {
		s.history.fullWeightTime = 0
	}
	s.leaderWeight = min(1, 1-float64(s.history.fullWeightTime-r.now)/float64(leaderReturnDuration))
}

// addLeaderShares divides factor leaderships among the voters of p.
func (p *partition) addLeaderShares(factor float64) {
	totalWeight := 0.0
	for _, s := range p.voters {
		totalWeight += s.leaderWeight
	}
	for _, s := range p.voters {
		s.leaderShare += factor * s.leaderWeight / max(totalWeight, 1e-9)
		s.hasSlowPeer = s.hasSlowPeer || totalWeight < float64(len(p.voters))
	}
}

// acceptsRoutineLeader reports whether balancing may give the store a leadership.
func (s *store) acceptsRoutineLeader() bool {
	return s.canLead() && (s.leaderWeight == 1 || s.getLeaderSurplus(0) < 0)
}

// getLeaderSurplus returns the distance of the store's leader count from its share, as a fraction of the share.
func (s *store) getLeaderSurplus(addedCount float64) float64 {
	return (s.usage[leaderCountDimension] + addedCount - s.leaderShare) / max(s.leaderShare, minBalancedLeaderCount)
}

// restoreLeaderCounts returns leaderships to stores that have lost them in an outage. Load balancing does so
// only until the loads are within its tolerance, and a store that leads most partitions makes its own failure
// delay most requests. No transfer worsens the loads by enough for load balancing to undo it.
func (r *round) restoreLeaderCounts() {
	hasDeficit := false
	for _, s := range r.activeStores {
		distance := math.Abs(s.getLeaderSurplus(0))
		exceedsGoal := (s.history.hasUnevenLeaders || r.isLeaderReturnUrgent(s)) && distance > leaderShareGoal
		s.history.hasUnevenLeaders = s.canLead() && s.leaderShare >= s.leaderWeight*minBalancedLeaderCount &&
			(distance > leaderShareTolerance || exceedsGoal || s.HasRouterQueue && s.getLeaderSurplus(-1) >= 0)
		hasDeficit = hasDeficit || s.lacksLeaders()
	}
	for _, source := range r.activeStores {
		if source.getLeaderSurplus(0) <= 0 || !hasDeficit && !source.history.hasUnevenLeaders ||
			r.now < source.history.nextLeaderSearchTime && !r.isLeaderReturnUrgent(source) {
			continue
		}
		if r.transferSurplusLeaders(source) == 0 {
			source.history.nextLeaderSearchTime = r.now + balanceSearchInterval
		}
	}
}

// isLeaderReturnUrgent reports whether the requests of s queue while it leads more than its share.
func (r *round) isLeaderReturnUrgent(s *store) bool {
	return (r.cluster.LacksCapacity || s.HasRouterQueue) && s.getLeaderSurplus(0) > 0
}

func (s *store) lacksLeaders() bool { return s.history.hasUnevenLeaders && s.getLeaderSurplus(0) < 0 }

func (r *round) transferSurplusLeaders(source *store) (transferCount int) {
	r.indexReplicas()
	for _, p := range source.partitions {
		if transferCount == maxOperatorsPerStore || r.isAtOperatorLimit() {
			break
		}
		if p.leader != source || !r.canBalance(p) {
			continue
		}
		if receiver := r.findLeaderReceiver(p); receiver != nil {
			reason := fmt.Sprintf("store %d leads %.0f partitions and store %d leads %.0f",
				source.ID, source.usage[leaderCountDimension], receiver.ID, receiver.usage[leaderCountDimension])
			p.history.startCooldown(r.now)
			r.addMove(p, placement{p.voters, receiver}, Operator{Reason: reason})
			transferCount++
		}
	}
	return transferCount
}

// findLeaderReceiver returns the voter that is furthest below its share, or nil if no transfer helps.
func (r *round) findLeaderReceiver(p *partition) (best *store) {
	source, leadership := p.leader, getLeadershipUsage(r.getReplicaUsage(p))
	maxLoad := source.usage[loadDimension] + r.objective.margins[loadDimension]/2 - leadership[loadDimension]
	for _, s := range p.voters {
		// The load of a store with a queue lacks the requests that routers hold.
		hasLessLoad := s.usage[loadDimension] <= maxLoad || source.HasRouterQueue && !s.HasRouterQueue
		isEligible := (source.history.hasUnevenLeaders || s.lacksLeaders()) && s.acceptsRoutineLeader() &&
			s.getLeaderSurplus(1) <= source.getLeaderSurplus(-1) && hasLessLoad
		if isEligible && (best == nil || s.getLeaderSurplus(0) < best.getLeaderSurplus(0)) &&
			r.keepsPiecesSpread(p, placement{p.voters, s}) {
			best = s
		}
	}
	return best
}
