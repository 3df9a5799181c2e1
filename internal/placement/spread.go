package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// firstSpreadMargin applies to the first placement of a new piece, which has
	// no earlier decision to be stable against.
	firstSpreadMargin = 0.02
	// A surging partition is moved again only if one of its stores is more than
	// surgeTolerance plus the noise above the mean, and after urgentCooldown.
	surgeTolerance = 0.06
	urgentCooldown = time.Second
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

// spreadSurgingPartitions moves the pieces of hot values to the stores with the
// least current load, all at once and without the limit on copies.
func (r *round) spreadSurgingPartitions() {
	var partitions []*partition
	for index := range r.partitions {
		p := &r.partitions[index]
		if r.now-p.history.creationTime > surgeDuration {
			p.history.needsSpreading = false
		}
		if p.history.needsSpreading || p.isSurging {
			partitions = append(partitions, p)
		}
	}
	slices.SortStableFunc(partitions, func(a, b *partition) int {
		return cmp.Compare(b.plannedLoad.getLeaderCost(), a.plannedLoad.getLeaderCost())
	})
	meanLoad := max(minBalancedLoad, r.meanUsage[currentLoadDimension])
	tolerance := surgeTolerance + 2.5/math.Sqrt(meanLoad)
	for _, p := range partitions {
		if !r.canStartOperator(p, urgentClass) || len(p.voters) != p.group.ReplicaCount || r.isManuallyPlaced(p) {
			continue
		}
		busiest := slices.MaxFunc(p.voters, func(a, b *store) int {
			return cmp.Compare(a.usage[currentLoadDimension], b.usage[currentLoadDimension])
		})
		loadRatio, margin := busiest.usage[currentLoadDimension]/meanLoad, firstSpreadMargin
		if !p.history.needsSpreading {
			if loadRatio < 1+tolerance || r.now < p.history.lastOperatorEndTime+urgentCooldown {
				continue
			}
			margin = tolerance / 2
		}
		s := r.newSelector(r.newUrgentObjective(margin), p)
		s.isUrgent = true
		target := s.selectPlacement(nil)
		p.history.needsSpreading = false
		if !isSafeMove(p, target) || r.getMoveGain(s.objective, p, target) <= 0 {
			continue
		}
		if margin != firstSpreadMargin {
			busiest.history.delayRefill(r.now)
		}
		r.addMove(p, target, Operator{IsUrgent: true,
			Reason: fmt.Sprintf("piece of a hot value; store %d has %.1f times the mean load", busiest.ID, loadRatio)})
	}
}
