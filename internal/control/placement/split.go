package placement

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// Fractions of the mean store load, compared with the divisible cost of a partition.
const (
	// A partition of ordinary values is split above maxRangeFraction, or above
	// blockingFraction if its store is overloaded, and is busy or no move helps.
	maxRangeFraction = 1.25
	blockingFraction = 0.45
)

func (r *round) canSplit(p *partition, class operatorClass) bool {
	return r.canStartOperator(p, class) && !p.descriptor.IsJoint()
}

// splitLargePartitions splits the partitions that are above the size limit or
// have more load than a store should.
func (r *round) splitLargePartitions() {
	for index := range r.partitions {
		p := &r.partitions[index]
		if r.isAtOperatorLimit() {
			return
		}
		if p.SizeBytes > r.config.MaxPartitionBytes && r.canSplit(p, sizeSplitClass) {
			// Pieces have about half the limit, and a size just above it gives two.
			pieceCount := min(maxPieceCount, 2*p.SizeBytes/r.config.MaxPartitionBytes)
			r.addOperator(p, Operator{Kind: Split, PieceBytes: p.SizeBytes/pieceCount + 1,
				Reason: fmt.Sprintf("size %s is above the limit of %s",
					humanize.IBytes(p.SizeBytes), humanize.IBytes(r.config.MaxPartitionBytes))})
		} else if p.set == nil && p.leader != nil && p.leader.isBusy() && r.isOverloaded(p.leader) {
			r.splitByLoad(p, blockingFraction)
		} else if p.set == nil {
			r.splitByLoad(p, maxRangeFraction)
		}
	}
}

// splitByLoad splits a partition whose lasting load is above maxFraction of the mean store load.
func (r *round) splitByLoad(p *partition, maxFraction float64) {
	meanLoad := max(r.meanUsage[loadDimension], r.meanCurrentLoad)
	cost := min(p.history.averageLoad.getDivisibleCost(), p.currentLoad.getDivisibleCost())
	if cost <= max(minHotCost, maxFraction*meanLoad) || r.config.DisableLoadSplits ||
		r.now < r.loadChangeTime+settlingTime || !r.isSettled(p) || !r.canSplit(p, routineClass) {
		return
	}
	// Any two of the pieces are too warm to merge again.
	getPieceCount := func(cost float64) int {
		return int(min(maxPieceCount, math.Ceil(cost/max(minHotCost/2, coldFraction*meanLoad))))
	}
	// Cutting the range is of no use if one value has most of the load. The value is cut
	// instead, up to one piece for each store.
	if v, valueLoad := r.findDominantValue(p); v != nil {
		pieceCount := min(getPieceCount(valueLoad.getDivisibleCost()), len(r.activeStores)-len(v.partitions)+1)
		c := planCut(v, p, valueLoad, pieceCount)
		isLeftToHotSplit := v.history.isHot && len(v.partitions) == 1
		if len(c.keys) > 0 && !v.isBulkLoad && !v.isSerialized && !isLeftToHotSplit {
			r.addValueSplit(p, []cut{c}, false)
		}
		return
	}
	groupPrefix := p.descriptor.Start[:hashvector.GroupPrefixLength]
	if keys := divideRange(p.descriptor, groupPrefix, 0, getPieceCount(cost)); len(keys) > 0 {
		r.addOperator(p, Operator{Kind: Split, SplitKeys: keys,
			Reason: fmt.Sprintf("load on the leader is %.1f times the mean load of a store", cost/meanLoad)})
	}
}

// findDominantValue returns the innermost value with most of the partition's divisible cost, or nil.
func (r *round) findDominantValue(p *partition) (dominant *value, dominantLoad load) {
	for _, v := range r.values {
		for index := range v.partitions {
			if &v.partitions[index] == p && v.loads[index].getDivisibleCost() > p.currentLoad.getDivisibleCost()/2 &&
				(dominant == nil || v.columnCount > dominant.columnCount) {
				dominant, dominantLoad = v, v.loads[index]
			}
		}
	}
	return dominant, dominantLoad
}
