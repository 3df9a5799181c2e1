package loadhistory

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const firstTime = 1_800_000_000_000

// recorder applies each Change to a map, as the controller does to its records.
type recorder struct {
	series Series
	saved  map[int64]*protocol.LoadSample
	time   int64
}

func newRecorder() *recorder {
	return &recorder{saved: map[int64]*protocol.LoadSample{}, time: firstTime}
}

func (r *recorder) addSample(milliseconds int64, share float32, events ...*protocol.ClusterEvent) {
	sample := &protocol.LoadSample{
		StartTime: r.time, EndTime: r.time + milliseconds, HasLoad: true, WritesPerSecond: 100,
		Values: []*protocol.ValueLoad{{Share: share}},
	}
	RecordEvents(sample, events)
	var change Change
	r.series, change = r.series.Append(sample)
	for _, deleted := range change.Deleted {
		delete(r.saved, deleted.StartTime)
	}
	for _, saved := range change.Saved {
		r.saved[saved.StartTime] = saved
	}
	r.time = sample.EndTime
}

func (r *recorder) requireConsistent(t *testing.T) {
	require.Len(t, r.saved, len(r.series))
	for index, sample := range r.series {
		require.Same(t, sample, r.saved[sample.StartTime])
		require.True(t, index == 0 || r.series[index-1].EndTime <= sample.StartTime)
	}
}

func TestSaleKeepsItsDetailThroughANoisyDay(t *testing.T) {
	const hour, step, saleTime = 3_600_000, 20_000, firstTime + 2*3_600_000
	r, random := newRecorder(), rand.New(rand.NewPCG(1, 1))
	saleSplit := &protocol.ClusterEvent{Kind: "split", IsValueSplit: true}
	for r.time < firstTime+25*hour {
		share := float32(r.time/minuteMilliseconds%2) * 0.15 * random.Float32()
		events := []*protocol.ClusterEvent{{Kind: "split"}, {Kind: "store"}, {Kind: "router"}}
		if r.time >= saleTime && r.time < saleTime+hour {
			share = 0.35
		}
		if r.time == saleTime {
			events = append(events, saleSplit)
		}
		r.addSample(step, share, events...)
	}
	r.requireConsistent(t)
	require.InDelta(t, r.time-Retention.Milliseconds(), r.series[0].StartTime, 2*minuteMilliseconds)
	require.Less(t, len(r.series), 1442+(recentMinuteCount+detailedMinuteCount+1)*(minuteMilliseconds/step-1))
	request := &protocol.ListLoadSamplesRequest{StartTime: saleTime - 60_000, EndTime: saleTime + 120_000}
	require.Len(t, r.series.List(request), 180_000/step)
	day := r.series.List(&protocol.ListLoadSamplesRequest{EndTime: math.MaxInt64, Step: hour})
	require.Contains(t, day.ListMajorEvents(3), saleSplit)
}

func TestMergingPreservesGapsAndTotals(t *testing.T) {
	r, random := newRecorder(), rand.New(rand.NewPCG(2, 2))
	const sampleCount = 3000
	for range sampleCount {
		if random.IntN(100) == 0 {
			r.time += random.Int64N(100_000)
		}
		r.addSample(1001, 0, &protocol.ClusterEvent{Kind: "move"})
	}
	r.requireConsistent(t)
	for _, step := range []int64{0, 7000, 600_000, math.MaxInt64} {
		var milliseconds, moveCount int64
		for _, sample := range r.series.List(&protocol.ListLoadSamplesRequest{EndTime: math.MaxInt64, Step: step}) {
			milliseconds, moveCount = milliseconds+sample.EndTime-sample.StartTime, moveCount+int64(sample.MoveCount)
			require.InDelta(t, 100, sample.WritesPerSecond, 0.01)
		}
		require.EqualValues(t, sampleCount*1001, milliseconds)
		require.EqualValues(t, sampleCount, moveCount)
	}
	r.time -= 90_000 // The clock is set back.
	r.addSample(1000, 0)
	r.requireConsistent(t)
}
