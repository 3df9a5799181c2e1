package placement

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
)

// A large value is cut and spread before it is hot, so that its sale has nothing to copy.
// See journal/large-values.md.
const (
	// largeValuePieceCount is kept low, because a list of the value reads every piece.
	largeValuePieceCount = 8
	// spreadBudgetPerStore bounds the partitions that large values add, for each store.
	spreadBudgetPerStore = 100
	largeValueInterval   = time.Second
)

// largeValue is a first-column value that a store has reported or that has partitions of its own.
type largeValue struct {
	prefix, sampleKey []byte
	sizeBytes         uint64
	isSplit           bool
}

// getPriority orders the values within the budget. A split value counts double, so an error
// in an estimate, or a size near the threshold, causes no cycle of splits and merges.
func (v largeValue) getPriority() uint64 {
	if v.isSplit {
		return 2 * v.sizeBytes
	}
	return v.sizeBytes
}

func (set *pieceSet) getLargeValue() largeValue {
	return largeValue{prefix: set.prefix, sizeBytes: set.sizeBytes, isSplit: len(set.partitions) > 1}
}

// isLarge reports whether set, which may be nil, stays spread without load.
func (r *round) isLarge(set *pieceSet) bool {
	return set != nil && r.getLargeValuePieceCount(set.partitions[0].group) > 1 &&
		set.getLargeValue().getPriority() >= r.minSpreadPriority
}

// getLargeValuePieceCount returns 1 if spreading is off, or if every store holds every row anyway.
func (r *round) getLargeValuePieceCount(group Group) int {
	if r.config.SpreadValueBytes == 0 || r.memberStoreCount <= group.ReplicaCount {
		return 1
	}
	return min(largeValuePieceCount, r.memberStoreCount)
}

// splitLargeValues isolates and cuts the largest values that the budget allows.
func (r *round) splitLargeValues() {
	if r.config.SpreadValueBytes == 0 || r.now < r.nextLargeValueTime {
		return
	}
	r.nextLargeValueTime, r.minSpreadPriority = r.now+largeValueInterval, r.config.SpreadValueBytes
	budget := spreadBudgetPerStore * r.memberStoreCount
	for _, v := range r.listLargeValues() {
		// Isolation adds a partition, and size splits would give the value some in any case.
		if budget -= max(0, largeValuePieceCount+1-int(v.sizeBytes/r.config.MaxPartitionBytes)); budget < 0 {
			r.minSpreadPriority = v.getPriority() + 1
			return
		}
		partitions := r.findPartitions(getValueSpan(v.prefix))
		for index := range partitions {
			r.cutLargeValue(v, &partitions[index])
		}
	}
}

// listLargeValues returns the values that reach the threshold, by descending priority.
func (r *round) listLargeValues() []largeValue {
	var values []largeValue
	setIndexes := make(map[string]int, len(r.pieceSets))
	for index, set := range r.pieceSets {
		values, setIndexes[string(set.prefix)] = append(values, set.getLargeValue()), index
	}
	for index := range r.partitions {
		p := &r.partitions[index]
		for _, reported := range p.LargeValues {
			key := reported.SampleKey
			if p.set != nil || len(key) < valuePrefixLength || p.descriptor.Layout.ColumnCount < 2 {
				continue
			}
			if setIndex, hasSet := setIndexes[string(key[:valuePrefixLength])]; hasSet {
				values[setIndex].sizeBytes += reported.SizeBytes
			} else {
				values = append(values, largeValue{key[:valuePrefixLength], key, reported.SizeBytes, false})
			}
		}
	}
	values = slices.DeleteFunc(values, func(v largeValue) bool { return v.getPriority() < r.config.SpreadValueBytes })
	slices.SortFunc(values, func(a, b largeValue) int { return cmp.Compare(b.getPriority(), a.getPriority()) })
	return values
}

func (r *round) cutLargeValue(v largeValue, p *partition) {
	totalCount := r.getLargeValuePieceCount(p.group)
	if totalCount == 1 || v.sizeBytes < r.config.SpreadValueBytes || r.isAtOperatorLimit() {
		return
	}
	pieceCount := int(math.Round(getHashShare(p.descriptor, v.prefix) * float64(totalCount)))
	if (p.set != nil && pieceCount < 2) || !r.canSplit(p, routineClass) {
		return
	}
	keys := divideRange(p.descriptor, v.prefix, 1, pieceCount)
	keys = append(keys, getValueSpan(v.prefix).listInnerKeys(p.descriptor)...)
	slices.SortFunc(keys, bytes.Compare)
	if len(keys) > 0 {
		r.addOperator(p, Operator{Kind: Split, SplitKeys: keys, HotKey: v.sampleKey, HotColumnCount: 1,
			Reason: fmt.Sprintf("one value has about %s, and values above %s are spread",
				humanize.IBytes(v.sizeBytes), humanize.IBytes(r.config.SpreadValueBytes))})
	}
}

// separatesLargeValue reports whether a large value needs the boundary between two neighbours.
func (r *round) separatesLargeValue(left, right *partition) bool {
	if left.set != right.set || !r.isLarge(left.set) {
		return r.isLarge(left.set) || r.isLarge(right.set)
	}
	share := getHashShare(left.descriptor, left.set.prefix) + getHashShare(right.descriptor, left.set.prefix)
	return share*float64(r.getLargeValuePieceCount(left.group)) > 1
}
