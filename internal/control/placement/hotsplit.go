package placement

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// confirmationTime makes a split wait for one more report of a surge. The other
	// stores report meanwhile, which shows whether the whole cluster's load has risen.
	confirmationTime = 30 * time.Millisecond
	// riseConfirmationTime replaces it while much load is unreported. The first interval that shows that began before the rise.
	riseConfirmationTime = 300 * time.Millisecond
	// minorConfirmationTime replaces it for a minor value. It outlasts the backlog of a failover in the reports.
	minorConfirmationTime = 1500 * time.Millisecond
	// pieceFraction of the mean store load is the target for the leader of a piece.
	pieceFraction = 0.15
	// A surge is cut for the load that its slope gives after stepDuration, but for at most
	// maxGrowthFactor times its current load. A slower rise is extrapolated over rampDuration.
	stepDuration    = time.Second
	rampDuration    = time.Minute
	maxGrowthFactor = 8
	// A spread value is cut early if routers see a queue at the leaders of minQueuedFraction of its pieces.
	minQueuedFraction = 0.25
	// Below saturatingLoadRatio times the mean load, a store's larger batches may absorb a piece.
	saturatingLoadRatio = 5
	// A list of a value reads every piece. So a cut gives a value at most usualMaxPieceCount
	// pieces, or up to maxFirstPieceCount if that puts two replicas on each store.
	usualMaxPieceCount = 32
	maxFirstPieceCount = 128
	maxPieceCount      = 256
)

// cut is the part of a split that concerns one value.
type cut struct {
	value *value
	// load is the value's load on the partition.
	load       load
	keys       [][]byte
	pieceCount int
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
		if v.isSerialized || !r.needsCut(v, ownLoad) {
			continue
		}
		totalCount := r.getPieceCount(v, ownLoad.getDivisibleCost()*r.getGrowthFactor(v))
		for index := range v.partitions {
			p := &v.partitions[index]
			share := v.getKeyShare(p)
			pieceCount := int(share*float64(totalCount) + 0.25) // Narrow hashes divide unevenly.
			if c := planCut(v, p, ownLoad.scale(share), pieceCount); len(c.keys) > 0 {
				if cuts[p] == nil {
					partitions = append(partitions, p)
				}
				cuts[p] = append(cuts[p], c)
			}
		}
	}
	for _, p := range partitions {
		copiesNothing := p.history.pendingClass == repairClass && len(p.history.repairTargetIDs) == 0
		if p.operator != nil && !p.operator.IsUrgent && !copiesNothing && p.operator.isSlow() {
			r.cancelOperator(p)
		}
		if r.canSplit(p, urgentClass) {
			r.addValueSplit(p, cuts[p], slices.ContainsFunc(cuts[p], func(c cut) bool { return c.value.isUrgent }))
		}
	}
}

// getKeyShare returns the fraction of the value's hash vectors that p owns. Times the value's
// load, it estimates the load of a piece with less noise than the piece's own report has.
func (v *value) getKeyShare(p *partition) float64 {
	if len(v.partitions) == 1 {
		return 1
	}
	return getHashShare(p.descriptor, v.prefix)
}

// needsCut reports whether one partition has too much of a hot value's ownLoad.
func (r *round) needsCut(v *value, ownLoad load) bool {
	if r.isLoadUnderreported(v) && r.now-v.history.hotStartTime < riseConfirmationTime {
		return false
	}
	if v.isMinor && r.now-v.history.hotStartTime < minorConfirmationTime {
		return false
	}
	if r.now-v.history.hotStartTime < confirmationTime {
		r.plan.NeedsNextRound = r.plan.NeedsNextRound || (v.isUrgent && len(v.partitions) == 1)
		return false
	}
	if len(v.partitions) == 1 {
		return ownLoad.getCertainCost() >= v.hotCost
	}
	// Twice the pieces would add more load for lists than the cut can divide.
	if len(v.partitions) >= usualMaxPieceCount && ownLoad.scan > ownLoad.getDivisibleCost() {
		return false
	}
	largestShare := 0.0
	for index := range v.partitions {
		p := &v.partitions[index]
		if r.now < p.history.measurementStartTime {
			return false
		}
		largestShare = max(largestShare, v.getKeyShare(p))
	}
	pieceCost, maxPieceCost := ownLoad.scale(largestShare).getCertainCost(), r.getValueHotCost(v)
	// A spread value may be large, so its rows are copied again only if they must be.
	if len(v.partitions) >= largeValuePieceCount && !v.hasStore((*store).mayBeBusy) && !r.willSaturateLeader(pieceCost*r.getStepFactor(v)/maxPieceCost) {
		return false
	}
	if v.hasWidespreadRouterQueue() {
		maxPieceCost = min(maxPieceCost, v.hotCost) // A network may saturate well below twice the mean load.
	}
	return pieceCost >= maxPieceCost
}

// willSaturateLeader takes the predicted load of a piece, in multiples of the mean load. A store shows
// that it is busy only a second later, and its copies are slow from then on. See journal/planner-at-rest.md.
func (r *round) willSaturateLeader(loadRatio float64) bool {
	return loadRatio >= saturatingLoadRatio && (1+loadRatio)*r.meanUtilization > busyUtilization
}

// hasWidespreadRouterQueue ignores a few leaders of many pieces, since a large cluster always has some queue.
func (v *value) hasWidespreadRouterQueue() bool {
	queuedCount := 0
	for index := range v.partitions {
		if leader := v.partitions[index].leader; leader != nil && leader.HasRouterQueue {
			queuedCount++
		}
	}
	return float64(queuedCount) >= minQueuedFraction*float64(len(v.partitions))
}

// getStepFactor predicts by how much a surge raises the value's share of the load.
func (r *round) getStepFactor(v *value) float64 {
	if v.isMinor {
		return 1
	}
	seconds := stepDuration.Seconds()
	return max(1, min((1+v.growthPerSecond*seconds)/(1+r.growthPerSecond*seconds), maxGrowthFactor))
}

// getGrowthFactor predicts the value's final share of the load over its current share.
func (r *round) getGrowthFactor(v *value) float64 {
	// A moving average lags a ramp by its slope times the time constant.
	rise := 1 - r.getUsualCost(v)/v.totalLoad.getDivisibleCost()
	rampFactor := 1 + rise*float64(rampDuration)/float64(averagingTime)
	if history := v.history; v.isMinor { // Its confirmation has shown whether it still rises.
		measuredRise := 1 - history.settledCost/v.totalLoad.getCertainCost()
		rampFactor = min(rampFactor, 1+measuredRise*float64(rampDuration)/float64(r.now-history.settledTime))
	}
	return min(max(r.getStepFactor(v), rampFactor), max(1, r.totalLoad/v.totalLoad.getTotal())) // No share exceeds 1.
}

// getPieceCount returns the number of pieces for a whole value with the given divisible cost.
func (r *round) getPieceCount(v *value, cost float64) int {
	storeCount, replicaCount := max(1, len(r.activeStores)), v.partitions[0].group.ReplicaCount
	meanLoad := max(r.averageMeanLoad, r.meanCurrentLoad+max(0, v.getUnreportedLoad()))
	count := int(math.Ceil(cost / (pieceFraction * max(minBalancedLoad, meanLoad))))
	// Each layerSize pieces give every store one replica, which keeps the stores even at any load.
	layerSize := storeCount / replicaCount
	if storeCount < 2*replicaCount {
		layerSize = storeCount // Only the leaders can be spread.
	}
	if 2*count > layerSize {
		count = min((count+layerSize-1)/layerSize, max(2, usualMaxPieceCount/layerSize)) * layerSize
	}
	// On a large, quiet cluster, each further piece must be worth a split by itself.
	count = min(count, maxFirstPieceCount, max(minStoreCount, int(cost/minHotCost)))
	return min(max(count, 2*len(v.partitions)), storeCount, maxPieceCount)
}

// planCut isolates the value within p, and cuts that part pieceCount ways.
func planCut(v *value, p *partition, valueLoad load, pieceCount int) cut {
	keys := divideRange(p.descriptor, v.prefix, v.columnCount, pieceCount)
	return cut{
		value: v, load: valueLoad, pieceCount: len(keys) + 1,
		keys: append(keys, v.span.listInnerKeys(p.descriptor)...),
	}
}

// addValueSplit adds one split for all cuts, which are ordered innermost first.
func (r *round) addValueSplit(p *partition, cuts []cut, isUrgent bool) {
	var keys [][]byte
	for _, c := range cuts {
		keys = append(keys, c.keys...)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	r.plan.NeedsNextRound = r.plan.NeedsNextRound || isUrgent
	p.history.pieceLoads = estimatePieceLoads(p, cuts, keys)

	largest := slices.MaxFunc(cuts, func(a, b cut) int { return cmp.Compare(a.load.getTotal(), b.load.getTotal()) })
	action := fmt.Sprintf("cut %d ways on column %d", largest.pieceCount, largest.value.columnCount+1)
	if largest.pieceCount == 1 {
		action = "isolated; it cannot be cut"
	}
	percent := 100 * largest.value.totalLoad.getTotal() / r.totalLoad
	r.addOperator(p, Operator{
		Kind: Split, SplitKeys: keys, IsUrgent: isUrgent,
		HotKey: largest.value.history.sampleKey, HotColumnCount: largest.value.columnCount,
		Reason: fmt.Sprintf("one value has %.0f%% of the cluster's load: %s", percent, action),
	})
}

// estimatePieceLoads divides the load of p among the partitions that a split at keys creates.
func estimatePieceLoads(p *partition, cuts []cut, keys [][]byte) []load {
	otherLoad := p.currentLoad
	for _, c := range cuts {
		otherLoad = otherLoad.subtract(c.load)
	}
	loads := make([]load, len(keys)+1)
	var otherIndexes []int
	for index, start := range append([][]byte{p.descriptor.Start}, keys...) {
		if cutIndex := slices.IndexFunc(cuts, func(c cut) bool { return c.value.span.containsKey(start) }); cutIndex >= 0 {
			loads[index] = cuts[cutIndex].load.scale(1 / float64(cuts[cutIndex].pieceCount))
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	for _, index := range otherIndexes {
		loads[index] = otherLoad.scale(1 / float64(len(otherIndexes)))
	}
	return loads
}
