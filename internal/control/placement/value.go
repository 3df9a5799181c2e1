package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

const (
	// A value is tracked from trackedFraction of the hot threshold.
	trackedFraction = 0.2
	// Many orders of a seller share each narrow last hash. Such an inner value is tracked
	// only from innerValueFactor times an even share of the seller's load.
	innerValueFactor = 4
	// A value's writes are a bulk load if a statement has minBulkRowCount batched rows on average.
	minBulkRowCount       = 16
	maxReportedValueCount = 100
	// serializedWriteCost is a commit and three lock requests. One row allows fewer than
	// maxSerializedWriteRate commits a second, so a higher rate comes from many rows and can rise further.
	serializedWriteCost    = leaderWriteCost + 3*hotspot.ReadCost
	maxSerializedWriteRate = 3000
)

// value is a hash vector prefix with noticeable load, within one round.
type value struct {
	prefix      []byte
	columnCount int
	span        span
	history     *valueHistory
	// partitions hold the value's rows, and loads has its load on each.
	partitions []partition
	loads      []load
	totalLoad  load
	// growthPerSecond is the reported relative slope of a surge, or zero.
	growthPerSecond float64
	isBulkLoad      bool
	// isSerialized is set if row locks limit the load to what its stores can serve. A split would then
	// only add a two-phase commit to the time for which each transaction holds its lock.
	isSerialized bool
	// hotCost is the divisible cost from which this value is hot.
	hotCost float64
	// isUrgent is set if the value is above the full threshold, or about to be.
	isUrgent bool
	// isMinor is set if its load is too small a share of the cluster's, or of the enclosing value's, to trust its surge.
	isMinor bool
}

// measureValues sums the load of each noticeable value over its partitions.
func (r *round) measureValues() {
	minTrackedLoad := trackedFraction * r.getHotCost() / leaderWriteCost
	valuesByPrefix := map[string]*value{}
	track := func(layout *protocol.KeyLayout, prefix []byte, columnCount int) {
		if valuesByPrefix[string(prefix)] != nil {
			return
		}
		v, minLoad := r.measureValue(layout, prefix, columnCount), minTrackedLoad
		valuesByPrefix[string(prefix)] = v
		if outer := valuesByPrefix[string(prefix[:hashvector.GetPrefixLength(layout, columnCount-1)])]; outer != nil {
			evenShare := math.Ldexp(outer.totalLoad.getTotal(), -hashvector.GetHashBits(layout, columnCount-1))
			minLoad = max(minLoad, min(innerValueFactor*evenShare, outer.totalLoad.getTotal()/2))
			v.isMinor = v.totalLoad.getTotal() < outer.totalLoad.getTotal()/2
		}
		if v.totalLoad.getTotal() >= minLoad {
			r.values = append(r.values, v)
		}
	}
	for _, set := range r.pieceSets {
		if set.totalLoad >= minTrackedLoad {
			track(set.partitions[0].descriptor.Layout, set.prefix, 1)
		}
	}
	for index := range r.partitions {
		p := &r.partitions[index]
		for _, hot := range p.Load.GetHotPrefixes() {
			// A value that is split on its third column or later is found by any piece.
			start := p.descriptor.Start
			isSplit := hot.ColumnCount > 1 && len(start) > len(hot.Prefix) && bytes.HasPrefix(start, hot.Prefix)
			if (hot.Load >= minTrackedLoad || isSplit) && isValidPrefix(p.descriptor, hot) {
				track(p.descriptor.Layout, hot.Prefix, int(hot.ColumnCount))
			}
		}
	}
	slices.SortStableFunc(r.values, func(a, b *value) int {
		return cmp.Compare(b.totalLoad.getTotal(), a.totalLoad.getTotal())
	})
	r.classifyValues()
	for _, v := range r.values[:min(len(r.values), maxReportedValueCount)] {
		r.plan.HotValues = append(r.plan.HotValues, r.describeValue(v))
	}
}

func isValidPrefix(descriptor *protocol.Descriptor, hot *protocol.HotPrefix) bool {
	return hot.ColumnCount >= 1 && hot.ColumnCount <= descriptor.Layout.ColumnCount &&
		len(hot.Prefix) == hashvector.GetPrefixLength(descriptor.Layout, int(hot.ColumnCount)) &&
		hashvector.GetGroupID(hot.Prefix) == hashvector.GetGroupID(descriptor.Start)
}

func (r *round) measureValue(layout *protocol.KeyLayout, prefix []byte, columnCount int) *value {
	v := &value{prefix: prefix, columnCount: columnCount, span: getPrefixSpan(layout, prefix, columnCount)}
	v.partitions = r.findPartitions(v.span)
	var writeRate, urgentWriteRate, batchedRowRate, slope float64
	for index := range v.partitions {
		p := &v.partitions[index]
		valueLoad := p.currentLoad
		if !v.span.containsPartition(p.descriptor) {
			valueLoad = getPrefixLoad(p, findHotPrefix(p, prefix))
		}
		v.loads, v.totalLoad = append(v.loads, valueLoad), v.totalLoad.add(valueLoad)
		slope += valueLoad.getTotal() * p.growthPerSecond
		writeRate += p.Load.GetWritesPerSecond()
		urgentWriteRate += p.Load.GetUrgentWritesPerSecond()
		batchedRowRate += p.Load.GetBatchedRowsPerSecond()
	}
	v.growthPerSecond = slope / max(1, v.totalLoad.getTotal())
	// A large statement becomes one write for each partition.
	v.isBulkLoad = batchedRowRate*float64(len(v.partitions)) > minBulkRowCount*writeRate &&
		v.totalLoad.write > v.totalLoad.read
	v.isSerialized = urgentWriteRate*serializedWriteCost > v.totalLoad.getDivisibleCost() &&
		urgentWriteRate < maxSerializedWriteRate && !v.hasStore((*store).isBusy)
	return v
}

// getPrefixLoad returns the load of hot, which may be nil. It assumes the partition's ratio of writes to reads.
func getPrefixLoad(p *partition, hot *protocol.HotPrefix) load {
	divisibleLoad := max(0, hot.GetLoad()-hot.GetScanLoad())
	prefixLoad := p.currentLoad.scale(divisibleLoad / max(1, divisibleLoad, p.currentLoad.write+p.currentLoad.read))
	prefixLoad.scan = hot.GetScanLoad()
	return prefixLoad
}

func findHotPrefix(p *partition, prefix []byte) *protocol.HotPrefix {
	for _, hot := range p.Load.GetHotPrefixes() {
		if bytes.Equal(hot.Prefix, prefix) {
			return hot
		}
	}
	return nil
}

// hasStore reports whether any store with a voter of the value matches.
func (v *value) hasStore(matches func(*store) bool) bool {
	for index := range v.partitions {
		if slices.ContainsFunc(v.partitions[index].voters, matches) {
			return true
		}
	}
	return false
}

func (r *round) describeValue(v *value) HotValue {
	description := HotValue{
		Prefix: v.prefix, ColumnCount: v.columnCount, SampleKey: v.history.sampleKey,
		Load: v.totalLoad.getTotal(), Share: v.totalLoad.getTotal() / r.totalLoad,
		IsHot: v.history.isHot, PartitionCount: len(v.partitions),
	}
	storeIDs := map[uint64]bool{}
	for index, p := range v.partitions {
		description.IsUnsplittable = v.columnCount == int(p.descriptor.Layout.ColumnCount)
		if total := p.currentLoad.getTotal(); total > 0 {
			description.WritesPerSecond += p.Load.GetWritesPerSecond() * v.loads[index].getTotal() / total
			description.ReadsPerSecond += p.Load.GetReadsPerSecond() * v.loads[index].getTotal() / total
		}
		for _, replica := range p.descriptor.ListDataReplicas() {
			if replica.IsNewVoter() {
				storeIDs[replica.StoreId] = true
			}
		}
	}
	description.StoreCount = len(storeIDs)
	return description
}
