package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// firstSpreadMargin applies to the first placement of a new piece, which has
	// no earlier decision to be stable against.
	firstSpreadMargin = 0.02
	// newPeerMargin is the fraction of the mean load by which a store must be less
	// loaded to be worth a new pair of peers. See journal/scatter-width.md.
	newPeerMargin = 0.1
	// A surging partition is moved again only if one of its stores is more than
	// surgeTolerance plus the noise above the mean, and after urgentCooldown.
	surgeTolerance = 0.06
	urgentCooldown = time.Second
	// largeCopyTolerance is added for a copy of largeCopyBytes or more.
	largeCopyTolerance = 0.1
	largeCopyBytes     = 32 << 20
	// A store is crowded if it has more than maxUncrowdedPieceCount pieces of a hot value,
	// and they give it more than crowdedLoadFactor times the mean load.
	maxUncrowdedPieceCount = 8
	crowdedLoadFactor      = 2
	// maxUrgentMovesPerStore bounds the learners, and so the new peers, of a store that may be saturated.
	maxUrgentMovesPerStore = 16
)

// expectPinnedLoad gives the new pieces of a manually split value the load that
// they would have in a sale, so that they are spread like those of a hot value.
func (r *round) expectPinnedLoad() {
	pieceCost := pieceFraction * max(minBalancedLoad, r.meanUsage[currentLoadDimension])
	for _, pin := range r.cluster.Pins {
		pieces := r.findPartitions(span{pin.Start, pin.End})
		for index := range pieces {
			p := &pieces[index]
			if !p.history.isManualPiece || r.now-p.history.creationTime >= settlingTime || len(pieces) < 2 {
				continue
			}
			p.history.isManualPiece, p.history.needsSpreading = false, true
			if p.plannedLoad.getLeaderCost() < pieceCost {
				r.addUsage(p, -1)
				p.plannedLoad = load{write: pieceCost / leaderWriteCost}
				p.history.expectedLoad = p.plannedLoad
				r.addUsage(p, 1)
			}
		}
	}
}

// markCrowdedPieces finds the pieces of a hot value that have not been spread, because their
// moves wait or failed, or another controller planned the split. See journal/failover.md.
func (r *round) markCrowdedPieces(v *value) {
	if len(v.partitions) <= maxUncrowdedPieceCount {
		return
	}
	pieceCounts, costs := map[*store]int{}, map[*store]float64{}
	for index := range v.partitions {
		for _, voter := range v.partitions[index].voters {
			pieceCounts[voter]++
			costs[voter] += v.loads[index].getTotal()
		}
	}
	for index := range v.partitions {
		p := &v.partitions[index]
		p.isCrowded = v.span.containsPartition(p.descriptor) && slices.ContainsFunc(p.voters, func(s *store) bool {
			return pieceCounts[s] > maxUncrowdedPieceCount && min(costs[s], s.usage[currentLoadDimension]) > crowdedLoadFactor*r.meanUsage[currentLoadDimension]
		})
	}
}

// countUrgentMoves returns the number of running urgent moves from each store, by id.
func (r *round) countUrgentMoves() map[uint64]int {
	counts := map[uint64]int{}
	for _, operator := range r.cluster.Operators {
		if operator.IsUrgent && operator.Kind == Move {
			addMoveCounts(counts, operator.Partition)
		}
	}
	return counts
}

func addMoveCounts(counts map[uint64]int, moved *protocol.Descriptor) {
	for _, replica := range moved.Replicas {
		counts[replica.StoreId]++
	}
}

// spreadSurgingPartitions moves the pieces of hot values to the stores with the
// least current load, without the limit on routine copies.
func (r *round) spreadSurgingPartitions() {
	var partitions []*partition
	for index := range r.partitions {
		p := &r.partitions[index]
		if r.now-p.history.creationTime > surgeDuration && !p.isHot {
			p.history.needsSpreading = false
		}
		if p.history.needsSpreading || p.isCrowded || p.isSurging {
			partitions = append(partitions, p)
		}
	}
	slices.SortStableFunc(partitions, func(a, b *partition) int {
		return cmp.Compare(b.plannedLoad.getLeaderCost(), a.plannedLoad.getLeaderCost())
	})
	interimCosts, moveCounts := map[*store]float64{}, r.countUrgentMoves()
	for _, p := range partitions {
		if !r.canStartOperator(p, urgentClass) || len(p.voters) != p.group.ReplicaCount || r.isManuallyPlaced(p) {
			continue
		}
		busiest := slices.MaxFunc(p.voters, func(a, b *store) int {
			return cmp.Compare(a.usage[currentLoadDimension], b.usage[currentLoadDimension])
		})
		if moveCounts[busiest.ID] >= maxUrgentMovesPerStore {
			continue
		}
		if p.history.needsSpreading || p.isCrowded {
			s := r.newUrgentSelector(p, firstSpreadMargin)
			target := s.selectPlacement(nil)
			if s.addUrgentMove(busiest, target, selectInterimLeader(p, target, interimCosts)) {
				addMoveCounts(moveCounts, p.descriptor)
			} else {
				p.history.needsSpreading = false
			}
		} else if r.now >= p.history.lastOperatorEndTime+urgentCooldown {
			r.relieveStore(busiest, p)
		}
	}
}

// selectInterimLeader returns the store that is to lead a new piece until it reaches target,
// or zero for its present leader. A split leaves all pieces with one leader, and a transfer
// relieves that store long before a copy can. costs sums the pieces that each store leads.
func selectInterimLeader(p *partition, target placement, costs map[*store]float64) uint64 {
	leader := p.leader
	for _, voter := range p.voters {
		if voter.isActive() && costs[voter] < costs[leader] {
			leader = voter
		}
	}
	if slices.Contains(p.voters, target.leader) {
		leader = target.leader
	}
	costs[leader] += p.plannedLoad.getLeaderCost()
	if leader == p.leader || !p.isStable {
		return 0
	}
	return leader.ID
}

func (r *round) newUrgentSelector(p *partition, margin float64) selector {
	s := r.newSelector(r.newUrgentObjective(margin), p)
	s.isUrgent = true
	if len(r.activeStores) > peerLimit { // A smaller cluster has few peers anyway.
		s.newPeerCost = newPeerMargin / margin
	}
	return s
}

func (r *round) getLoadRatio(s *store) float64 {
	return s.usage[currentLoadDimension] / max(minBalancedLoad, r.meanUsage[currentLoadDimension])
}

// relieveStore takes a surging partition's leadership, or else its replica, off
// source if source is overloaded. A large copy needs a larger overload, because
// it slows the stores that it is meant to help.
func (r *round) relieveStore(source *store, p *partition) {
	tolerance := surgeTolerance + 2.5/math.Sqrt(max(minBalancedLoad, r.meanUsage[currentLoadDimension]))
	excess := r.getLoadRatio(source) - 1 - tolerance
	if excess < 0 {
		return
	}
	s := r.newUrgentSelector(p, tolerance/2)
	isRelieved := source == p.leader && s.addUrgentMove(source, s.selectPlacement(p.voters), 0)
	if !isRelieved && excess >= largeCopyTolerance*min(1, float64(p.SizeBytes)/largeCopyBytes) {
		s.excluded = source
		isRelieved = s.addUrgentMove(source, s.selectPlacement(removeStore(p.voters, source)), 0)
	}
	if isRelieved {
		source.history.delayRefill(r.now)
	}
}

// addUrgentMove adds the move to target if it is safe and has a gain.
func (s selector) addUrgentMove(busiest *store, target placement, interimLeaderID uint64) bool {
	if !isSafeMove(s.partition, target) || s.getMoveGain(s.objective, s.partition, target) <= 0 {
		return false
	}
	s.addMove(s.partition, target, Operator{IsUrgent: true, InterimLeaderStoreID: interimLeaderID,
		Reason: fmt.Sprintf("piece of a hot value; store %d has %.1f times the mean load", busiest.ID, s.getLoadRatio(busiest))})
	return true
}
