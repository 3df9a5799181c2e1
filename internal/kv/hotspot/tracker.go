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
	// minSeconds keeps a very short interval from turning a few requests into a high rate.
	minSeconds = 0.05
	// minAge applies to the first report, since a new leader starts with a backlog of requests.
	minAge = 200 * time.Millisecond
	// idleLoad is the load below which a partition reports nothing.
	idleLoad = 0.2
	// The sampling period doubles after each samplesPerPeriod samples since the
	// last report, so the sample count grows with the logarithm of the rate.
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
	writeBytes, readBytes                             float64
	// unitCount is the cost of all requests in load units, and scanUnitCount that of the scans.
	unitCount, scanUnitCount float64
	seconds                  float64
}

// addDecayed returns c plus factor times older.
func (c counts) addDecayed(older counts, factor float64) counts {
	return counts{
		writeCount:      c.writeCount + factor*older.writeCount,
		readCount:       c.readCount + factor*older.readCount,
		scanCount:       c.scanCount + factor*older.scanCount,
		batchedRowCount: c.batchedRowCount + factor*older.batchedRowCount,
		writeBytes:      c.writeBytes + factor*older.writeBytes,
		readBytes:       c.readBytes + factor*older.readBytes,
		unitCount:       c.unitCount + factor*older.unitCount,
		scanUnitCount:   c.scanUnitCount + factor*older.scanUnitCount,
		seconds:         c.seconds + factor*older.seconds,
	}
}

// Tracker measures one partition. It is safe for concurrent use. It retains no key, and
// accepts keys that are shorter than a hash vector.
type Tracker struct {
	layout *protocol.KeyLayout

	// mu guards the fields below.
	mu sync.Mutex
	// recent covers the time since the last report, and average the time before it.
	recent, average counts
	lastReportTime  time.Time
	age             time.Duration
	// requestCount is the number of requests since the last report.
	requestCount uint64
	randomState  uint64
	// sketches is nil unless the last report had enough load for a hot prefix
	// or enough requests arrived since.
	sketches []sketch
	surges   surgeDetector
	// alarm, if not nil, is notified once recent has alarmUnitCount.
	alarm          chan struct{}
	alarmUnitCount float64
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

func (t *Tracker) addRequest(key []byte, weight weights) {
	t.requestCount++
	if t.recent.unitCount += weight.total; t.alarm != nil && t.recent.unitCount >= t.alarmUnitCount {
		wait.Notify(t.alarm)
		t.alarm = nil
	}
	// A random choice, unlike every nth request, has no bias on periodic traffic.
	t.randomState = t.randomState*6364136223846793005 + 1442695040888963407
	if shift := bits.Len64(t.requestCount / samplesPerPeriod / 2); t.randomState>>(64-shift) == 0 {
		t.addSample(key, weight.scale(float64(uint64(1)<<shift)))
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

// NotifyOnSurge makes the tracker notify alarm once, without blocking, as soon as an early
// report could start or confirm a surge. Call it after each Report.
func (t *Tracker) NotifyOnSurge(alarm chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.alarm, t.alarmUnitCount = alarm, 0
	if t.surges.elevatedSeconds == 0 {
		t.alarmUnitCount = t.surges.getElevatedUnitCount(usualInterval.Seconds())
	}
}

// Report returns the current load, or nil if the partition is idle or the tracker is new. The first
// call assumes that the tracker is 250 ms old. To measure the first interval
// exactly, call Report once right after NewTracker.
func (t *Tracker) Report(now time.Time) *protocol.PartitionLoad {
	t.mu.Lock()
	defer t.mu.Unlock()
	slope := t.endInterval(now)
	average, seconds := &t.average, max(t.average.seconds, minSeconds)
	totalLoad := average.unitCount / seconds
	if totalLoad < minHotLoad/4.0 {
		t.sketches = nil
	}
	if totalLoad < idleLoad || t.age < minAge {
		return nil
	}
	return &protocol.PartitionLoad{
		WritesPerSecond:      average.writeCount / seconds,
		ReadsPerSecond:       (average.readCount + average.scanCount) / seconds,
		WriteBytesPerSecond:  average.writeBytes / seconds,
		ReadBytesPerSecond:   average.readBytes / seconds,
		ScansPerSecond:       average.scanCount / seconds,
		ScanLoad:             average.scanUnitCount / seconds,
		BatchedRowsPerSecond: average.batchedRowCount / seconds,
		GrowthPerSecond:      slope / totalLoad,
		HotPrefixes:          t.listHotPrefixes(seconds, max(minHotLoad, minHotShare*totalLoad)),
	}
}

// endInterval folds the recent requests into the averages. It returns the slope of a surge.
func (t *Tracker) endInterval(now time.Time) (slope float64) {
	interval := usualInterval
	if !t.lastReportTime.IsZero() {
		interval = max(0, now.Sub(t.lastReportTime))
	} else if t.requestCount == 0 {
		interval = 0
	}
	t.recent.seconds, t.age = interval.Seconds(), t.age+interval
	decayFactor := math.Exp(-float64(interval) / float64(decayTime))
	if t.recent.seconds >= minSeconds {
		if slope = t.surges.addInterval(t.recent.unitCount, t.recent.seconds, decayFactor); slope > 0 {
			decayFactor = 0
		}
	}
	t.average = t.recent.addDecayed(t.average, decayFactor)
	t.recent, t.requestCount, t.lastReportTime = counts{}, 0, now
	for index := range t.sketches {
		t.sketches[index].endInterval(decayFactor)
	}
	return slope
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
