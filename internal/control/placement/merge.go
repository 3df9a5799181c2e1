package placement

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// The gaps between these limits and those of splits keep a merge from being
// followed by a split.
const (
	// coldDuration is how long two partitions must have been cold.
	coldDuration = 90 * time.Second
	// coldFraction limits the load on the merged leader, as a fraction of the
	// mean store load. It is below blockingFraction.
	coldFraction = 0.35
	// The merged size is at most 1/mergedSizeDivisor of the size limit.
	mergedSizeDivisor = 2
	// maxMergingReplicas applies to each store. A merge flushes its memtable, and each flush slows all seeks until a compaction.
	maxMergingReplicas = 8
)

// mergeColdPartitions merges cold neighbours that are on the same stores, and
// moves the smaller of other cold pairs to the stores of the larger.
func (r *round) mergeColdPartitions() {
	maxCost := r.getMaxColdCost()
	var pairIndexes []int
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.history.averageLoad.getDivisibleCost() > maxCost {
			p.history.lastWarmTime = r.now
		}
		if index > 0 && r.canMerge(&r.partitions[index-1], p) {
			pairIndexes = append(pairIndexes, index-1)
		}
	}
	// isPaired keeps a partition in place while its neighbour moves toward it.
	isPaired := map[int]bool{}
	for _, needsColocation := range []bool{false, true} {
		for _, index := range pairIndexes {
			left, right := &r.partitions[index], &r.partitions[index+1]
			if isPaired[index] || isPaired[index+1] || isColocated(left, right) == needsColocation {
				continue
			}
			isPaired[index], isPaired[index+1] = true, true
			if r.isAtOperatorLimit() || !r.canStartMerge(left) || !r.canStartMerge(right) {
				// Balancing must not separate them.
				for _, p := range []*partition{left, right} {
					p.history.cooldownEndTime = max(p.history.cooldownEndTime, r.now+minCooldown)
				}
			} else if needsColocation {
				r.colocatePair(left, right)
			} else {
				r.addMerge(left, right)
			}
		}
	}
}

func (r *round) getMaxColdCost() float64 {
	return max(minHotCost/2, coldFraction*r.meanUsage[loadDimension])
}

// getMergedCost leaves out the scans of two pieces of one value, which a merge only makes cheaper.
func getMergedCost(left, right *partition) float64 {
	merged := left.history.averageLoad.add(right.history.averageLoad)
	if left.set != nil && left.set == right.set {
		return merged.getDivisibleCost()
	}
	return merged.getLeaderCost()
}

// canMerge reports whether two partitions should become one, now or once their
// running operators have ended.
func (r *round) canMerge(left, right *partition) bool {
	boundary := right.descriptor.Start
	if left.SizeBytes+right.SizeBytes > r.config.MaxPartitionBytes/mergedSizeDivisor ||
		r.now-max(left.history.lastWarmTime, right.history.lastWarmTime) < coldDuration ||
		getMergedCost(left, right) > r.getMaxColdCost() ||
		len(boundary) == hashvector.GroupPrefixLength || !bytes.Equal(left.descriptor.End, boundary) ||
		isInitialBoundary(right.descriptor.Layout, right.group, boundary) ||
		r.isManuallyPlaced(left) || r.isManuallyPlaced(right) || r.separatesLargeValue(left, right) {
		return false
	}
	return !slices.ContainsFunc(r.cluster.Pins, func(pin Pin) bool {
		return bytes.Compare(pin.Start, boundary) <= 0 && bytes.Compare(boundary, pin.End) <= 0
	})
}

// canStartMerge requires every replica to be up, because a merge freezes the
// right partition until all its replicas have applied the freeze.
func (r *round) canStartMerge(p *partition) bool {
	return p.isStable && !p.isDegraded() && r.canMergeLogVoters(p) && r.canStartOperator(p, routineClass) &&
		!slices.ContainsFunc(p.voters, func(s *store) bool { return s.mergingCount >= maxMergingReplicas })
}

func (p *partition) countMerge() {
	for _, s := range p.voters {
		s.mergingCount++
	}
}

func (r *round) colocatePair(left, right *partition) {
	moved, fixed := right, left
	if left.SizeBytes < right.SizeBytes {
		moved, fixed = left, right
	}
	target := fixed.placement
	lacksSpace := slices.ContainsFunc(target.voters, func(s *store) bool {
		return !slices.Contains(moved.voters, s) && !s.canReceive(moved.SizeBytes)
	})
	if !lacksSpace && isSafeMove(moved, target) && canStartCopies(moved, target) {
		r.addMove(moved, target, Operator{
			LogVoters: fixed.descriptor.ListLogOnlyStoreIDs(),
			Reason:    fmt.Sprintf("colocation for a merge with partition %d", fixed.descriptor.PartitionId),
		})
		fixed.history.cooldownEndTime = max(fixed.history.cooldownEndTime, r.now+minCooldown)
	}
}

func (r *round) addMerge(left, right *partition) {
	mergedLoad := left.history.averageLoad.add(right.history.averageLoad)
	left.history.pieceLoads = []load{mergedLoad}
	r.addOperator(left, Operator{Kind: Merge, Right: right.descriptor,
		Reason: fmt.Sprintf("cold for %.0f s, and %s together with partition %d",
			(r.now - max(left.history.lastWarmTime, right.history.lastWarmTime)).Seconds(),
			humanize.IBytes(left.SizeBytes+right.SizeBytes), right.descriptor.PartitionId)})
	right.operator = left.operator
	left.countMerge()
	right.countMerge()
}
