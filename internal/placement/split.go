package placement

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/hotspot"
)

// Fractions of the mean store load, compared with the load on a leader.
const (
	// pieceFraction is the target for a piece of a hot value. Pieces of this size
	// can be placed so that no store is far from the mean.
	pieceFraction = 0.125
	// maxPieceFraction is where a piece of a hot value is cut again, and maxHotPieceFraction
	// if a hot split made it. Those reach the limit together, and cutting and moving them all
	// at the peak of a sale costs more than it gains. See journal/hot-split.md.
	maxPieceFraction    = 0.4
	maxHotPieceFraction = 0.8
	// A partition of ordinary values is split above maxRangeFraction, or above
	// blockingFraction if its store is overloaded and no move helps.
	maxRangeFraction = 1.0
	blockingFraction = 0.5
	// rangeFraction is the target for its pieces.
	rangeFraction = 0.25
)

const (
	// A rising value is cut for the load that its slope predicts after
	// projectionFactor times averagingTime, but at most maxRampFactor times its
	// current load, or maxStepFactor times during a step.
	projectionFactor = 2
	maxRampFactor    = 2.5
	maxStepFactor    = 4
	maxPieceCount    = 256
	// minPieceCost keeps a small value on a large cluster from being cut into
	// pieces that have almost no load.
	minPieceCost = 10
	// Above maxLightPieceCount, each piece must be worth a split by itself: on a large,
	// quiet cluster a bulk load would otherwise cut an ordinary seller 256 ways.
	maxLightPieceCount = 32
)

// cut is the part of a split that concerns one value.
type cut struct {
	value *value
	// currentLoad and projectedLoad are the value's load on the partition.
	currentLoad, projectedLoad load
	keys                       [][]byte
	pieceCount                 int
}

// splitHotValues isolates each hot value and cuts it on the next column. All
// hot values of a partition are handled by one split.
func (r *round) splitHotValues() {
	if r.config.DisableLoadSplits {
		return
	}
	hotValues := slices.DeleteFunc(slices.Clone(r.values), func(v *value) bool { return !v.history.isHot })
	slices.SortStableFunc(hotValues, func(a, b *value) int { return cmp.Compare(b.columnCount, a.columnCount) })
	cuts := map[*partition][]cut{}
	var partitions []*partition
	for valueIndex, v := range hotValues {
		// A seller is not hot if one of its orders explains the load.
		ownLoad := v.totalLoad
		for _, inner := range hotValues[:valueIndex] {
			if inner.columnCount == v.columnCount+1 && bytes.HasPrefix(inner.prefix, v.prefix) {
				ownLoad = ownLoad.subtract(inner.totalLoad)
			}
		}
		hotDuration := r.now - v.history.hotStartTime
		if hotDuration < confirmationTime || (v.isBulk && hotDuration < bulkConfirmationTime) || ownLoad.getCertainLeaderCost() < v.hotCost {
			continue
		}
		for index := range v.partitions {
			p := &v.partitions[index]
			if !r.needsCut(v, index) {
				continue
			}
			if c := r.planCut(v, index, v.loads[index].scale(ownLoad.getTotal()/v.totalLoad.getTotal()), r.getGrowthFactor(v), pieceFraction); len(c.keys) > 0 {
				if cuts[p] == nil {
					partitions = append(partitions, p)
				}
				cuts[p] = append(cuts[p], c)
			}
		}
	}
	for _, p := range partitions {
		if p.operator != nil && !p.operator.IsUrgent {
			r.cancelMove(p)
		}
		if r.canSplit(p, urgentClass) {
			r.addValueSplit(p, cuts[p], true)
		}
	}
}

// needsCut reports whether too much of a hot value's load is on its partition
// at index.
func (r *round) needsCut(v *value, index int) bool {
	if len(v.partitions) == 1 {
		return true
	}
	history, cost := v.partitions[index].history, v.loads[index].getCertainLeaderCost()
	// The pieces of a seller that was split by size are cut at once. Those of a hot
	// split are small, so a burst or a passing scan must not cut them again.
	if history.isHotPiece || v.isBulk {
		cost = min(cost, history.averageLoad.getCertainLeaderCost())
	}
	maxFraction, minCost := maxPieceFraction, float64(minHotCost)
	if history.isHotPiece {
		// Both halves receive every scan of the value, so a lighter piece would be halved again and again.
		maxFraction, minCost = maxHotPieceFraction, 2*minHotCost
	}
	return r.now-history.creationTime >= 2*settlingTime && cost > max(minCost, maxFraction*r.meanUsage[currentLoadDimension]) &&
		!v.partitions[index].isCrowded
}

func (r *round) canSplit(p *partition, class operatorClass) bool {
	return r.canStartOperator(p, class) && !p.descriptor.IsJoint()
}

// getGrowthFactor predicts the value's load over its current load. A moving
// average lags by the slope times its time constant. That gives the slope of a
// ramp from the planner's average, and the height of a step from two reports.
func (r *round) getGrowthFactor(v *value) float64 {
	cost := v.totalLoad.getLeaderCost()
	rampGrowth := projectionFactor * (cost - v.history.averageLoad.getLeaderCost())
	stepGrowth := (cost - v.history.hotStartCost) * float64(hotspot.DecayTime) / float64(r.now-v.history.hotStartTime)
	// A value that was caught early is cut for the ordinary threshold at least.
	return max(1, r.getHotCost()/cost, min(1+rampGrowth/cost, maxRampFactor), min(1+stepGrowth/cost, maxStepFactor))
}

// planCut cuts the value's partition at index so that, once currentLoad has grown
// by growthFactor, no piece has more than targetFraction of the mean store load.
func (r *round) planCut(v *value, index int, currentLoad load, growthFactor, targetFraction float64) cut {
	descriptor := v.partitions[index].descriptor
	c := cut{value: v, currentLoad: currentLoad, projectedLoad: currentLoad.scale(growthFactor)}
	// A power of two divides a narrow last hash evenly.
	pieceCost := max(minPieceCost, targetFraction*r.meanUsage[currentLoadDimension])
	neededCount := uint(min(maxPieceCount, math.Ceil(c.projectedLoad.getLeaderCost()/pieceCost)))
	neededCount = min(neededCount, max(maxLightPieceCount/uint(len(v.partitions)), uint(c.projectedLoad.getLeaderCost()/minHotCost)))
	// A scan of the value reads all its pieces, so their total stays near the store
	// count. Otherwise each cut adds the load that justifies the next.
	allowedCount := 1 << max(1, bits.Len(uint(len(r.activeStores)))-bits.Len(uint(len(v.partitions)-1)))
	pieceCount := min(1<<bits.Len(max(2, neededCount)-1), allowedCount)
	if r.config.HalveHotValues {
		pieceCount = 2
	}
	c.keys = divideRange(descriptor, v.prefix, v.columnCount, pieceCount)
	c.pieceCount = len(c.keys) + 1
	for _, key := range [][]byte{v.span.start, v.span.end} {
		if isInnerKey(descriptor, key) {
			c.keys = append(c.keys, key)
		}
	}
	return c
}

// addValueSplit adds one split for all cuts, which are ordered innermost first.
func (r *round) addValueSplit(p *partition, cuts []cut, isUrgent bool) {
	var keys [][]byte
	otherLoad := p.measuredLoad
	for _, c := range cuts {
		keys = append(keys, c.keys...)
		otherLoad = otherLoad.subtract(c.currentLoad)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)

	pieces := make([]pieceEstimate, len(keys)+1)
	var otherPieces []*pieceEstimate
	for index, start := range append([][]byte{p.descriptor.Start}, keys...) {
		if cutIndex := slices.IndexFunc(cuts, func(c cut) bool { return c.value.span.containsKey(start) }); cutIndex >= 0 {
			c, share := cuts[cutIndex], 1/float64(cuts[cutIndex].pieceCount)
			pieces[index] = pieceEstimate{c.currentLoad.scale(share), c.projectedLoad.scale(share), isUrgent}
		} else {
			otherPieces = append(otherPieces, &pieces[index])
		}
	}
	for _, piece := range otherPieces {
		piece.currentLoad = otherLoad.scale(1 / float64(len(otherPieces)))
		piece.projectedLoad = piece.currentLoad
	}
	p.history.pieces = pieces

	largest := slices.MaxFunc(cuts, func(a, b cut) int { return cmp.Compare(a.currentLoad.getTotal(), b.currentLoad.getTotal()) })
	action := fmt.Sprintf("cut %d ways on column %d", largest.pieceCount, largest.value.columnCount+1)
	if largest.pieceCount == 1 {
		action = "isolated; it cannot be cut"
	}
	r.addOperator(p, Operator{
		Kind: Split, SplitKeys: keys, IsUrgent: isUrgent,
		HotKey: largest.value.history.sampleKey, HotColumnCount: largest.value.columnCount,
		Reason: fmt.Sprintf("one value has %.0f%% of the cluster's load: %s", 100*largest.value.totalLoad.getTotal()/r.totalLoad, action),
	})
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
				Reason: fmt.Sprintf("size %s is above the limit of %s", humanize.IBytes(p.SizeBytes), humanize.IBytes(r.config.MaxPartitionBytes))})
		} else {
			r.splitByLoad(p, maxRangeFraction)
		}
	}
}

// splitByLoad splits a partition whose average load on its leader is above
// maxFraction of the mean store load. It reports whether it added an operator.
func (r *round) splitByLoad(p *partition, maxFraction float64) bool {
	meanLoad := max(r.meanUsage[averageLoadDimension], r.meanUsage[currentLoadDimension])
	cost := min(p.history.averageLoad.getLeaderCost(), p.measuredLoad.getLeaderCost())
	if cost <= max(minHotCost, maxFraction*meanLoad) || r.config.DisableLoadSplits ||
		r.now-p.history.creationTime < settlingTime || !r.canSplit(p, routineClass) {
		return false
	}
	// Cutting the range is of no use if one value has most of the load. The
	// innermost such value is cut instead.
	var dominant *value
	var dominantIndex int
	for _, v := range r.values {
		for index := range v.partitions {
			if &v.partitions[index] == p && v.loads[index].getTotal() > p.measuredLoad.getTotal()/2 &&
				(dominant == nil || v.columnCount > dominant.columnCount) {
				dominant, dominantIndex = v, index
			}
		}
	}
	if dominant != nil {
		// A value that has just become hot is left to splitHotValues.
		c := r.planCut(dominant, dominantIndex, dominant.loads[dominantIndex], 1, rangeFraction)
		if len(c.keys) == 0 || dominant.isBulk || r.now < dominant.history.surgeEndTime {
			return false
		}
		r.addValueSplit(p, []cut{c}, false)
		return true
	}
	pieceCount := min(maxPieceCount, math.Ceil(cost/max(minHotCost/2, rangeFraction*meanLoad)))
	keys := divideRange(p.descriptor, p.descriptor.Start[:hashvector.GroupPrefixLength], 0, int(pieceCount))
	if len(keys) > 0 {
		r.addOperator(p, Operator{Kind: Split, SplitKeys: keys,
			Reason: fmt.Sprintf("load on the leader is %.1f times the mean load of a store", cost/meanLoad)})
	}
	return len(keys) > 0
}
