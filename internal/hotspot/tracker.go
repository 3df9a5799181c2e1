// Package hotspot measures the load offered to one partition and finds the hash
// vector prefixes that cause most of it.
//
// Every request is counted; only a sample enters the heavy-hitter sketches, one
// for each prefix length. Measurements decay exponentially, so a step in load
// is visible in the next report. Callers record refused requests too: the load
// that a saturated partition serves understates the load that it is offered.
package hotspot

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// DecayTime is the time in which a measurement loses 63% of its weight.
	DecayTime = time.Second
	// firstInterval is the assumed age of a tracker at its first report.
	firstInterval = 250 * time.Millisecond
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

// Tracker measures one partition. It is safe for concurrent use.
type Tracker struct {
	layout *protocol.KeyLayout

	// mu guards the fields below.
	mu sync.Mutex
	// Counts and seconds decay together, so their quotient is a rate without
	// the bias toward zero that a new moving average has.
	writeCount, readCount, writeBytes, readBytes, seconds float64
	lastReportTime                                        time.Time
	// requestCount is the number of requests since the last report.
	requestCount uint64
	randomState  uint64
	// sketches is nil unless the last report had enough load for a hot prefix
	// or enough requests arrived since.
	sketches []sketch
}

// NewTracker returns an idle tracker for keys with the given layout.
func NewTracker(layout *protocol.KeyLayout) *Tracker {
	return &Tracker{layout: layout}
}

// Record counts one request. key may be shorter than a hash vector and is not
// retained.
func (t *Tracker) Record(key []byte, isWrite bool, byteCount int) {
	weight := getUnitCount(1, float64(byteCount))
	t.mu.Lock()
	if isWrite {
		t.writeCount++
		t.writeBytes += float64(byteCount)
	} else {
		t.readCount++
		t.readBytes += float64(byteCount)
		weight *= ReadCost
	}
	t.requestCount++
	// A random choice, unlike every nth request, has no bias on periodic traffic.
	t.randomState = t.randomState*6364136223846793005 + 1442695040888963407
	if shift := bits.Len64(t.requestCount / samplesPerPeriod / 2); t.randomState>>(64-shift) == 0 {
		t.addSample(key, weight*float64(uint64(1)<<shift))
	}
	t.mu.Unlock()
}

func (t *Tracker) addSample(key []byte, weight float64) {
	if t.sketches == nil {
		if t.writeCount+t.readCount < minHotLoad/2 {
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

// Report returns the current load, or nil if the partition is idle. The first
// call assumes that the tracker is 250 ms old. To measure the first interval
// exactly, call Report once right after NewTracker.
func (t *Tracker) Report(now time.Time) *protocol.PartitionLoad {
	t.mu.Lock()
	defer t.mu.Unlock()
	interval := firstInterval
	if !t.lastReportTime.IsZero() {
		interval = max(0, now.Sub(t.lastReportTime))
	} else if t.requestCount == 0 {
		interval = 0
	}
	t.lastReportTime = now
	t.seconds += interval.Seconds()
	t.requestCount = 0

	// A very short first interval would turn one request into a high rate.
	seconds := max(t.seconds, 0.05)
	load := protocol.PartitionLoad{
		WritesPerSecond:     t.writeCount / seconds,
		ReadsPerSecond:      t.readCount / seconds,
		WriteBytesPerSecond: t.writeBytes / seconds,
		ReadBytesPerSecond:  t.readBytes / seconds,
	}
	totalLoad := GetLoad(&load)
	if totalLoad < minHotLoad/4.0 {
		t.sketches = nil
	}
	var report *protocol.PartitionLoad
	if totalLoad >= idleLoad {
		report = load.CloneVT()
		report.HotPrefixes = t.listHotPrefixes(seconds, max(minHotLoad, minHotShare*totalLoad))
	}
	t.scaleWeights(math.Exp(-float64(interval) / float64(DecayTime)))
	return report
}

// listHotPrefixes returns the prefixes that certainly have minLoad, the shortest
// first and then the hottest first.
func (t *Tracker) listHotPrefixes(seconds, minLoad float64) []*protocol.HotPrefix {
	var prefixes []*protocol.HotPrefix
	for index := range t.sketches {
		sketch, firstIndex := &t.sketches[index], len(prefixes)
		for _, counter := range sketch.counters {
			if load := counter.certainWeight / seconds; load >= minLoad {
				key := bytes.Clone(counter.key)
				prefixes = append(prefixes, &protocol.HotPrefix{
					Prefix:      key[:sketch.prefixLength:sketch.prefixLength],
					ColumnCount: uint32(index + 1),
					Load:        load,
					SampleKey:   key,
				})
			}
		}
		slices.SortStableFunc(prefixes[firstIndex:], func(a, b *protocol.HotPrefix) int { return cmp.Compare(b.Load, a.Load) })
		prefixes = prefixes[:min(len(prefixes), firstIndex+maxPrefixesPerLength)]
	}
	return prefixes
}

func (t *Tracker) scaleWeights(factor float64) {
	t.writeCount *= factor
	t.readCount *= factor
	t.writeBytes *= factor
	t.readBytes *= factor
	t.seconds *= factor
	for index := range t.sketches {
		t.sketches[index].scaleWeights(factor)
	}
}
