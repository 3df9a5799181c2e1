// Package hotspot measures the load offered to one partition and finds the hash
// vector prefixes that cause most of it.
//
// Every request is counted; only a sample enters the heavy-hitter sketches, one
// for each prefix length. Measurements decay exponentially, and a surge discards them,
// so that a report during a step shows the present load. Callers record refused requests
// too: the load that a saturated partition serves understates the load that it is offered.
package hotspot

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// decayTime is the time in which a measurement loses 63% of its weight.
	decayTime = time.Second
	// usualInterval is the time between reports, and the assumed age of a tracker at its first.
	usualInterval = 250 * time.Millisecond
	// MinInterval is the length of an interval during a surge. A shorter one would turn a few requests into a high rate.
	MinInterval = 35 * time.Millisecond
	minSeconds  = float64(MinInterval) / float64(time.Second)
	// fullUnitCountGrowth spaces the clock readings of an interval that is full before MinInterval.
	fullUnitCountGrowth = 1.0 / 16
	// minAge applies to the first report, since a new leader starts with a backlog of requests.
	minAge = 200 * time.Millisecond
	// idleLoad is the load below which a partition reports nothing.
	idleLoad = 0.2
	// The sampling period doubles after each samplesPerPeriod samples in an
	// interval, so the sample count grows with the logarithm of the rate.
	samplesPerPeriod = 128
	// A prefix is reported if it has minHotShare of the partition's load and
	// minHotLoad load units per second.
	minHotShare = 0.05
	minHotLoad  = 10
	// maxPrefixesPerLength bounds the size of a report.
	maxPrefixesPerLength = 6
)

// counts are the requests of a period. In a moving average all fields decay together, so a
// quotient by seconds is a rate without the bias toward zero that a new average has.
type counts struct {
	writeCount, readCount, scanCount, batchedRowCount float64
	urgentWriteCount                                  float64
	writeBytes, readBytes                             float64
	// unitCount is the cost of all requests in load units, and scanUnitCount that of the scans.
	unitCount, scanUnitCount float64
	seconds                  float64
}

// addDecayed returns c plus factor times older.
func (c counts) addDecayed(older counts, factor float64) counts {
	return counts{
		writeCount:       c.writeCount + factor*older.writeCount,
		readCount:        c.readCount + factor*older.readCount,
		scanCount:        c.scanCount + factor*older.scanCount,
		batchedRowCount:  c.batchedRowCount + factor*older.batchedRowCount,
		urgentWriteCount: c.urgentWriteCount + factor*older.urgentWriteCount,
		writeBytes:       c.writeBytes + factor*older.writeBytes,
		readBytes:        c.readBytes + factor*older.readBytes,
		unitCount:        c.unitCount + factor*older.unitCount,
		scanUnitCount:    c.scanUnitCount + factor*older.scanUnitCount,
		seconds:          c.seconds + factor*older.seconds,
	}
}

// Tracker measures one partition. It is safe for concurrent use. It retains no key, and
// accepts keys that are shorter than a hash vector.
type Tracker struct {
	layout *protocol.KeyLayout

	// mu guards the fields below.
	mu sync.Mutex
	// recent covers the current interval, and average the time before it.
	recent, average counts
	lastInterval    counts
	intervalStart   time.Time
	age             time.Duration
	// requestCount is the number of requests in the current interval.
	requestCount uint64
	randomState  uint64
	// sketches is nil unless the last report had enough load for a hot prefix
	// or enough requests arrived since.
	sketches []sketch
	surges   surgeDetector
	// slope is the result of surges.addInterval for the last interval.
	slope float64
	// If alarm is not nil, requests end the interval once recent has fullUnitCount. So intervals get
	// shorter as the load rises, without a timer, and without a clock reading for most requests.
	alarm         chan struct{}
	fullUnitCount float64
}

// NewTracker returns an idle tracker for keys with the given layout.
func NewTracker(layout *protocol.KeyLayout) *Tracker {
	return &Tracker{layout: layout}
}

// Record counts one write, or one read that a split would leave to a single piece.
func (t *Tracker) Record(key []byte, isWrite bool, byteCount int) {
	weight := getUnitCount(1, float64(byteCount))
	t.mu.Lock()
	if isWrite {
		t.recent.writeCount++
		t.recent.writeBytes += float64(byteCount)
	} else {
		t.recent.readCount++
		t.recent.readBytes += float64(byteCount)
		weight *= ReadCost
	}
	t.addRequest(key, weights{total: weight})
	t.mu.Unlock()
}

// RecordScan counts one read of keyCount keys that every piece of prefix would receive.
func (t *Tracker) RecordScan(prefix []byte, keyCount, byteCount int) {
	weight := ReadCost*getUnitCount(1, float64(byteCount)) + scannedKeyCost*float64(min(keyCount, maxCountedKeyCount))
	t.mu.Lock()
	t.recent.scanCount++
	t.recent.scanUnitCount += weight
	t.addRequest(prefix, weights{total: weight, scan: weight})
	t.mu.Unlock()
}

// RecordBatchedRows counts the rows that make a recorded write a batch; see
// protocol.PartitionLoad.BatchedRowsPerSecond.
func (t *Tracker) RecordBatchedRows(mutations []*protocol.Mutation) {
	// One transaction of an application writes few rows, under one hash vector.
	const maxTransactionRowCount = 16
	length, changeCount := hashvector.GetVectorLength(t.layout), 0
	for index := 1; index < len(mutations); index++ {
		if key := mutations[index].Key; len(key) >= length && !bytes.HasPrefix(mutations[index-1].Key, key[:length]) {
			changeCount++
		}
	}
	if rowCount := max(changeCount, len(mutations)-maxTransactionRowCount); rowCount > 0 {
		t.mu.Lock()
		t.recent.batchedRowCount += float64(rowCount)
		t.mu.Unlock()
	}
}

// RecordUrgency counts a recorded write in protocol.PartitionLoad.UrgentWritesPerSecond.
func (t *Tracker) RecordUrgency() {
	t.mu.Lock()
	t.recent.urgentWriteCount++
	t.mu.Unlock()
}

func (t *Tracker) addRequest(key []byte, weight weights) {
	t.requestCount++
	t.recent.unitCount += weight.total
	// A random choice, unlike every nth request, has no bias on periodic traffic.
	t.randomState = t.randomState*6364136223846793005 + 1442695040888963407
	if shift := bits.Len64(t.requestCount / samplesPerPeriod / 2); t.randomState>>(64-shift) == 0 {
		t.addSample(key, weight.scale(float64(uint64(1)<<shift)))
	}
	if t.alarm != nil && t.recent.unitCount >= t.fullUnitCount {
		if !t.endInterval(time.Now()) {
			t.fullUnitCount = t.recent.unitCount * (1 + fullUnitCountGrowth)
		} else if t.slope > 0 {
			wait.Notify(t.alarm)
		}
	}
}

func (t *Tracker) addSample(key []byte, weight weights) {
	if t.sketches == nil {
		if t.recent.unitCount+t.average.unitCount < minHotLoad/2 {
			return
		}
		t.sketches = make([]sketch, t.layout.GetColumnCount())
		for index := range t.sketches {
			t.sketches[index].prefixLength = hashvector.GetPrefixLength(t.layout, index+1)
		}
	}
	for index := range t.sketches {
		if len(key) >= t.sketches[index].prefixLength {
			t.sketches[index].addKey(key, weight)
		}
	}
}

// NotifyOnSurge makes the tracker notify alarm, without blocking, after each interval of a surge.
// The tracker then reads the clock, so Report must get the current time.
func (t *Tracker) NotifyOnSurge(alarm chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.alarm = alarm
}

// Report returns the current load, or nil if the partition is idle or the tracker is new. The first
// call assumes that the tracker is 250 ms old. To measure the first interval
// exactly, call Report once right after NewTracker.
func (t *Tracker) Report(now time.Time) *protocol.PartitionLoad {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endInterval(now)
	average, seconds := &t.average, max(t.average.seconds, minSeconds)
	totalLoad := average.unitCount / seconds
	if totalLoad < minHotLoad/4.0 {
		t.sketches = nil
	}
	if totalLoad < idleLoad || t.age < minAge {
		return nil
	}
	return &protocol.PartitionLoad{
		WritesPerSecond:       average.writeCount / seconds,
		ReadsPerSecond:        (average.readCount + average.scanCount) / seconds,
		WriteBytesPerSecond:   average.writeBytes / seconds,
		ReadBytesPerSecond:    average.readBytes / seconds,
		ScansPerSecond:        average.scanCount / seconds,
		ScanLoad:              average.scanUnitCount / seconds,
		BatchedRowsPerSecond:  average.batchedRowCount / seconds,
		UrgentWritesPerSecond: average.urgentWriteCount / seconds,
		GrowthPerSecond:       t.slope / totalLoad,
		HotPrefixes:           t.listHotPrefixes(seconds, max(minHotLoad, minHotShare*totalLoad)),
	}
}

// GetLastClusterLoad is GetClusterLoad for the last interval alone, which does not lag like the average of Report.
func (t *Tracker) GetLastClusterLoad(replicaCount int) float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := &t.lastInterval
	return addReplicationLoad(last.unitCount, getUnitCount(last.writeCount, last.writeBytes), replicaCount) / max(last.seconds, minSeconds)
}

// endInterval folds the recent requests into the averages. It does nothing, and returns false, before MinInterval.
func (t *Tracker) endInterval(now time.Time) (hasEnded bool) {
	interval := usualInterval
	if !t.intervalStart.IsZero() {
		if interval = now.Sub(t.intervalStart); interval < MinInterval {
			return false
		}
	} else if t.requestCount == 0 {
		interval = 0
	}
	t.recent.seconds, t.age = interval.Seconds(), t.age+interval
	decayFactor := math.Exp(-float64(interval) / float64(decayTime))
	var value valueRise
	if t.sketches != nil {
		value = t.sketches[0].findLargestRise(t.recent.seconds, max(t.average.seconds, minSeconds))
	}
	if t.slope = t.surges.addInterval(t.recent.unitCount, t.recent.seconds, decayFactor, value); t.slope > 0 {
		decayFactor = 0
	}
	t.average = t.recent.addDecayed(t.average, decayFactor)
	t.lastInterval, t.recent, t.requestCount, t.intervalStart = t.recent, counts{}, 0, now
	t.fullUnitCount = getElevatedUnitCount(t.surges.getAverageLoad(), minSeconds)
	for index := range t.sketches {
		t.sketches[index].endInterval(decayFactor)
	}
	return true
}

// listHotPrefixes returns the prefixes that certainly have minLoad, the shortest
// first and then the hottest first.
func (t *Tracker) listHotPrefixes(seconds, minLoad float64) []*protocol.HotPrefix {
	var prefixes []*protocol.HotPrefix
	for index := range t.sketches {
		sketch, firstIndex := &t.sketches[index], len(prefixes)
		for _, counter := range sketch.counters {
			if load := counter.average.total / seconds; load >= minLoad {
				key := bytes.Clone(counter.key)
				prefixes = append(prefixes, &protocol.HotPrefix{
					Prefix:      key[:sketch.prefixLength:sketch.prefixLength],
					ColumnCount: uint32(index + 1),
					Load:        load,
					ScanLoad:    counter.average.scan / seconds,
					SampleKey:   key,
				})
			}
		}
		slices.SortStableFunc(prefixes[firstIndex:], func(a, b *protocol.HotPrefix) int {
			return cmp.Compare(b.Load, a.Load)
		})
		prefixes = prefixes[:min(len(prefixes), firstIndex+maxPrefixesPerLength)]
	}
	return prefixes
}
