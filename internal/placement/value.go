package placement

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// The thresholds compare the load on a value's leader with the mean load of a
// store. See journal/hot-split.md.
const (
	// hotFraction makes a value hot at 15% of the writes of 12 stores.
	hotFraction = 0.75
	// A smaller cluster is judged as if it had minStoreCount stores, so that a
	// hot value's leadership is spread even where its replicas cannot be.
	minStoreCount = 12
	// minHotCost is the least leader cost worth a split: 100 writes/s.
	minHotCost = 150
	// A value whose share of the load is risingFactor times its average share, and
	// which overloads a store, is hot from risingFraction of the threshold. Several
	// simultaneous sales are each of this size.
	risingFactor   = 3
	risingFraction = 0.33
	// On stores above busyUtilization any value is hot from risingFraction: they would have
	// no CPU time left for the copies if it grew. It stays warm down to warmFraction of both.
	busyUtilization = 0.5
	// A value is tracked from trackedFraction of the hot threshold, and keeps its
	// partitions from merging from warmFraction.
	trackedFraction = 0.2
	warmFraction    = 0.7

	// confirmationTime makes a split wait for a second report.
	confirmationTime = 200 * time.Millisecond
	// A value surges for surgeDuration once it is hot and at surgeFactor times
	// its average. Only surging partitions are moved urgently, so noise on a
	// steady load never is.
	surgeFactor   = 1.5
	surgeDuration = 5 * time.Second
	// saleDuration is how long a value is hot before its pins are released.
	saleDuration = 10 * time.Second

	// Requests of more than minBulkBytes are a scan or a bulk load, which must stay
	// on one value for bulkConfirmationTime to split it. The size rises in proportion
	// above bulkRate requests/s, so that a backup does not hide a sale.
	minBulkBytes         = 16 << 10
	bulkRate             = 1000
	bulkConfirmationTime = 10 * time.Second

	maxReportedValueCount = 100
)

// valueHistory is what the planner remembers about one hash vector prefix.
type valueHistory struct {
	lastSeenTime time.Duration
	sampleKey    []byte
	averageLoad  load
	// hotStartTime and hotStartCost are valid while isHot is set.
	isHot        bool
	hotStartTime time.Duration
	hotStartCost float64
	surgeEndTime time.Duration
}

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
	// hotCost is the leader cost from which this value is hot.
	hotCost float64
	isBulk  bool
}

// getHotCost returns the leader cost from which a value is hot.
func (r *round) getHotCost() float64 {
	storeCount := float64(len(r.activeStores))
	return max(minHotCost, hotFraction*r.meanUsage[currentLoadDimension]*storeCount/max(storeCount, minStoreCount))
}

func (r *round) getAveragingWeight() float64 {
	return min(1, float64(r.interval)/float64(averagingTime))
}

// measureValues sums the load of each noticeable value over its partitions.
func (r *round) measureValues() {
	r.averageTotalLoad += (r.totalLoad - r.averageTotalLoad) * r.getAveragingWeight()
	hotCost := r.getHotCost()
	minTrackedLoad := trackedFraction * hotCost / leaderWriteCost
	valuesByPrefix := map[string]*value{}
	track := func(layout *protocol.KeyLayout, prefix []byte, columnCount int) {
		if valuesByPrefix[string(prefix)] == nil {
			v := r.measureValue(layout, prefix, columnCount)
			valuesByPrefix[string(prefix)] = v
			if v.totalLoad.getTotal() >= minTrackedLoad {
				r.values = append(r.values, v)
			}
		}
	}
	for index := range r.partitions {
		p := &r.partitions[index]
		if prefix := getEnclosingValue(p.descriptor); prefix != nil && p.measuredLoad != (load{}) {
			track(p.descriptor.Layout, prefix, 1)
		}
		for _, hot := range p.Load.GetHotPrefixes() {
			// A value that is split on its third column or later is found by any piece.
			isSplit := len(p.descriptor.Start) > len(hot.Prefix) && bytes.HasPrefix(p.descriptor.Start, hot.Prefix)
			if (hot.Load >= minTrackedLoad || isSplit) && isValidPrefix(p.descriptor, hot) {
				track(p.descriptor.Layout, hot.Prefix, int(hot.ColumnCount))
			}
		}
	}
	slices.SortStableFunc(r.values, func(a, b *value) int { return cmp.Compare(b.totalLoad.getTotal(), a.totalLoad.getTotal()) })
	for _, v := range r.values {
		r.updateValueHistory(v, hotCost)
		if len(r.plan.HotValues) < maxReportedValueCount {
			r.plan.HotValues = append(r.plan.HotValues, r.describeValue(v))
		}
	}
	maps.DeleteFunc(r.valueHistories, func(_ string, history *valueHistory) bool {
		if history.lastSeenTime != r.now {
			history.isHot, history.averageLoad = false, history.averageLoad.blend(load{}, r.getAveragingWeight())
		}
		return r.now-history.lastSeenTime > averagingTime
	})
}

func isValidPrefix(descriptor *protocol.Descriptor, hot *protocol.HotPrefix) bool {
	return hot.ColumnCount >= 1 && hot.ColumnCount <= descriptor.Layout.ColumnCount &&
		len(hot.Prefix) == hashvector.GetPrefixLength(descriptor.Layout, int(hot.ColumnCount)) &&
		hashvector.GetGroupID(hot.Prefix) == hashvector.GetGroupID(descriptor.Start)
}

func (r *round) measureValue(layout *protocol.KeyLayout, prefix []byte, columnCount int) *value {
	v := &value{prefix: prefix, columnCount: columnCount, span: getPrefixSpan(layout, prefix, columnCount)}
	v.partitions = r.findPartitions(v.span)
	var requestRate, byteRate float64
	for index := range v.partitions {
		p := &v.partitions[index]
		share := 0.0
		if v.span.containsPartition(p.descriptor) {
			share = 1
		} else if hot := findHotPrefix(p, prefix); hot != nil && hot.Load > 0 {
			share = hot.Load / max(hot.Load, p.measuredLoad.getTotal())
		}
		v.loads = append(v.loads, p.measuredLoad.scale(share))
		v.totalLoad = v.totalLoad.add(p.measuredLoad.scale(share))
		requestRate += share * (p.Load.GetWritesPerSecond() + p.Load.GetReadsPerSecond())
		byteRate += share * (p.Load.GetWriteBytesPerSecond() + p.Load.GetReadBytesPerSecond())
	}
	v.isBulk = byteRate > requestRate*minBulkBytes*max(1, requestRate/bulkRate)
	return v
}

func findHotPrefix(p *partition, prefix []byte) *protocol.HotPrefix {
	for _, hot := range p.Load.GetHotPrefixes() {
		if bytes.Equal(hot.Prefix, prefix) {
			return hot
		}
	}
	return nil
}

// updateValueHistory also marks the value's partitions as warm or surging.
func (r *round) updateValueHistory(v *value, hotCost float64) {
	history := r.valueHistories[string(v.prefix)]
	if history == nil {
		history = &valueHistory{}
		r.valueHistories[string(v.prefix)] = history
	}
	v.history, history.lastSeenTime = history, r.now
	history.averageLoad = history.averageLoad.blend(v.totalLoad, r.getAveragingWeight())

	cost := v.totalLoad.getCertainLeaderCost()
	v.hotCost = hotCost
	earlyCost, utilization := max(minHotCost, risingFraction*hotCost), r.getRelievableUtilization(v)
	if utilization > busyUtilization || (cost*r.averageTotalLoad > risingFactor*history.averageLoad.getLeaderCost()*r.totalLoad && r.hasOverloadedStore(v)) {
		v.hotCost = earlyCost
	}
	isWarm := cost >= warmFraction*hotCost || (cost >= warmFraction*earlyCost && utilization > warmFraction*busyUtilization)
	if cost >= v.hotCost && !history.isHot {
		history.hotStartTime, history.hotStartCost = r.now, v.totalLoad.getLeaderCost()
	}
	history.isHot = cost >= v.hotCost
	if history.isHot && !v.isBulk && cost > surgeFactor*history.averageLoad.getLeaderCost() {
		history.surgeEndTime = r.now + surgeDuration
	}
	if history.isHot && !v.isBulk && r.now-history.hotStartTime >= saleDuration {
		r.releasePins(v.span)
	}
	for index := range v.partitions {
		p := &v.partitions[index]
		if hot := findHotPrefix(p, v.prefix); hot != nil && len(hot.SampleKey) > len(history.sampleKey) {
			history.sampleKey = hot.SampleKey
		}
		if history.isHot || isWarm {
			p.history.lastWarmTime = r.now
		}
		if history.isHot && len(v.partitions) > 1 {
			r.saleEndTime = r.now + coldDuration
			p.isHot, p.history.holdEndTime = true, r.saleEndTime
		}
		p.isSurging = p.isSurging || (r.now < history.surgeEndTime && v.span.containsPartition(p.descriptor))
	}
	if history.isHot {
		r.markCrowdedPieces(v)
	}
	if r.now < history.surgeEndTime || (history.isHot && len(v.partitions) > 1) {
		r.rescaleAverages(v)
	}
}

// getRelievableUtilization returns the CPU utilization of the busiest store that holds
// v, or zero if the cluster is too small to take v's load elsewhere.
func (r *round) getRelievableUtilization(v *value) float64 {
	utilization := 0.0
	for _, p := range v.partitions {
		for _, s := range p.voters {
			if len(r.activeStores) >= 2*len(p.voters) {
				utilization = max(utilization, s.history.averageUtilization)
			}
		}
	}
	return utilization
}

func (r *round) hasOverloadedStore(v *value) bool {
	return slices.ContainsFunc(v.partitions, func(p partition) bool {
		return slices.ContainsFunc(p.voters, func(s *store) bool {
			return s.usage[currentLoadDimension] > overloadFactor*r.meanUsage[currentLoadDimension]
		})
	})
}

// rescaleAverages makes the average loads of a hot value's pieces follow their
// current sum, which has little noise. With lagging averages, routine balancing
// would undo the urgent moves and fall behind a ramp.
func (r *round) rescaleAverages(v *value) {
	var pieces []*partition
	var averageSum, measuredSum float64
	for index := range v.partitions {
		if p := &v.partitions[index]; v.span.containsPartition(p.descriptor) {
			pieces = append(pieces, p)
			averageSum += p.history.averageLoad.getTotal()
			measuredSum += p.measuredLoad.getTotal()
		}
	}
	if averageSum == 0 {
		return
	}
	for _, p := range pieces {
		r.addUsage(p, -1)
		average := &p.history.averageLoad
		*average = average.blend(average.scale(measuredSum/averageSum), min(1, r.interval.Seconds()))
		r.addUsage(p, 1)
	}
}

func (r *round) releasePins(hot span) {
	for _, pin := range r.cluster.Pins {
		isReleased := slices.ContainsFunc(r.plan.ReleasedPins, func(other Pin) bool {
			return bytes.Equal(pin.Start, other.Start) && bytes.Equal(pin.End, other.End)
		})
		if !isReleased && bytes.Compare(pin.Start, hot.end) <= 0 && bytes.Compare(hot.start, pin.End) <= 0 {
			r.plan.ReleasedPins = append(r.plan.ReleasedPins, pin)
		}
	}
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
		if total := p.measuredLoad.getTotal(); total > 0 {
			description.WritesPerSecond += p.Load.GetWritesPerSecond() * v.loads[index].getTotal() / total
			description.ReadsPerSecond += p.Load.GetReadsPerSecond() * v.loads[index].getTotal() / total
		}
		for _, replica := range p.descriptor.Replicas {
			if replica.IsNewVoter() {
				storeIDs[replica.StoreId] = true
			}
		}
	}
	description.StoreCount = len(storeIDs)
	return description
}
