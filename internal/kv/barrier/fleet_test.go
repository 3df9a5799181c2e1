package barrier

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

var fleetStoreCount = flag.Int("stores", 300, "the number of stores of a fleet")

// fleet models healthy stores whose round trips are log-normal, and their limit on the rate of pauses.
type fleet struct {
	median, p99 time.Duration

	mu                   sync.Mutex // Guards the fields below.
	random               *rand.Rand
	stalledStoreID       uint64 // Answers only probes.
	silentStoreID        uint64 // Answers nothing.
	pauseStart, nextTime time.Time
	pauses               []time.Duration // Of store 1.
}

func (f *fleet) sendRound(target transport.Target, request *protocol.BarrierRoundRequest, done func(*protocol.BarrierRoundResponse, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	const p99Deviations = 2.326
	roundTrip := float64(f.median) * math.Pow(float64(f.p99)/float64(f.median), f.random.NormFloat64()/p99Deviations)
	response := &protocol.BarrierRoundResponse{IsIntact: true}
	switch {
	case target.NodeID == f.silentStoreID:
		return
	case request.Round == protocol.BarrierRoundRequest_PROBE:
		response.DelayNanoseconds = int64(max(0, time.Until(f.nextTime)))
	case target.NodeID == f.stalledStoreID:
		return
	case target.NodeID != 1:
	case request.Round == protocol.BarrierRoundRequest_PAUSE:
		f.pauseStart = time.Now()
	case request.Round == protocol.BarrierRoundRequest_RESUME:
		pause := time.Since(f.pauseStart)
		f.pauses, f.nextTime = append(f.pauses, pause), time.Now().Add(min(20*pause, 2*time.Second))
	case request.Round == protocol.BarrierRoundRequest_COVER:
		start, end := hashvector.GetGroupSpan(1)
		response.Spans = []*protocol.KeySpan{{Start: start, End: end}}
	}
	time.AfterFunc(time.Duration(roundTrip), func() { done(response, nil) })
}

// requestBarriers sends requestCount requests, 3 s apart, and returns the durations of those that succeed.
func (f *fleet) requestBarriers(t *testing.T, requestCount int) (durations []time.Duration) {
	f.random = rand.New(rand.NewPCG(1, 0))
	request := &protocol.TakeBarrierRequest{TableGroupIds: []uint32{1}}
	for index := range *fleetStoreCount {
		request.Stores = append(request.Stores, &protocol.Replica{StoreId: uint64(index + 1), Address: "address"})
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		coordinator := NewCoordinator(f.sendRound)
		go coordinator.Run(ctx)
		for range requestCount {
			startTime := time.Now()
			if _, err := coordinator.ServeRequest(ctx, request); err == nil {
				durations = append(durations, time.Since(startTime))
			}
			time.Sleep(3 * time.Second)
		}
	})
	return durations
}

// The slowest of many round trips is far above their p99.
func TestLargeFleetNeedsOnePauseForEachBarrier(t *testing.T) {
	const requestCount = 40
	for _, f := range []*fleet{{median: 300 * time.Microsecond, p99: 5 * time.Millisecond}, {median: 6 * time.Millisecond, p99: 38 * time.Millisecond}} {
		t.Run(f.p99.String(), func(t *testing.T) {
			durations := f.requestBarriers(t, requestCount)
			var totalPause time.Duration
			for _, pause := range f.pauses {
				totalPause += pause
			}
			slices.Sort(durations)
			t.Logf("%d of %d succeed, median %v, longest %v; %d pauses, %v for each request", len(durations), requestCount,
				durations[len(durations)/2], slices.Max(durations), len(f.pauses), totalPause/requestCount)
			require.Len(t, durations, requestCount)
			require.LessOrEqual(t, len(f.pauses), requestCount*5/4)
		})
	}
}

func TestStalledStoreDelaysWritesBrieflyOnAFastNetwork(t *testing.T) {
	f := &fleet{median: 300 * time.Microsecond, p99: time.Millisecond, stalledStoreID: 7}
	require.Empty(t, f.requestBarriers(t, 1))
	require.Equal(t, firstPauseTimeout, f.pauses[0])
}

// A router still lists a store that was removed, so no peer reports it.
func TestSilentStoreWithoutPeersDelaysABarrierBriefly(t *testing.T) {
	f := &fleet{median: 300 * time.Microsecond, p99: time.Millisecond, silentStoreID: 7}
	durations := f.requestBarriers(t, 3)
	require.Len(t, durations, 3)
	require.Less(t, slices.Max(durations), probeTimeout/3)
}
