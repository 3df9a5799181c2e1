package barrier

import (
	"context"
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

// unevenFleet has log-normal delays, which are starvedFactor times as long for every twelfth store. Its pauses expire, and are limited like a store's.
type unevenFleet struct {
	starvedFactor float64

	mu          sync.Mutex // Guards the fields below.
	random      *rand.Rand
	pauseStarts map[[2]uint64]time.Time // By store id and pause id.
	nextTimes   map[uint64]time.Time
	totalPause  time.Duration // Of all stores.
}

func (f *unevenFleet) drawDelay(storeID uint64) time.Duration {
	delay := float64(3*time.Millisecond) * math.Exp(0.7*f.random.NormFloat64())
	if storeID%12 == 0 {
		delay *= f.starvedFactor
	}
	return time.Duration(delay)
}

func (f *unevenFleet) sendRound(target transport.Target, request *protocol.BarrierRoundRequest, done func(*protocol.BarrierRoundResponse, error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	replyDelay := f.drawDelay(target.NodeID)
	time.AfterFunc(f.drawDelay(target.NodeID), func() {
		response := f.serveRound(target.NodeID, request)
		time.AfterFunc(replyDelay, func() { done(response, nil) })
	})
}

func (f *unevenFleet) serveRound(storeID uint64, request *protocol.BarrierRoundRequest) *protocol.BarrierRoundResponse {
	f.mu.Lock()
	defer f.mu.Unlock()
	response, key := &protocol.BarrierRoundResponse{IsIntact: true, DelayNanoseconds: int64(max(0, time.Until(f.nextTimes[storeID])))}, [2]uint64{storeID, request.PauseId}
	switch start, isPaused := f.pauseStarts[key]; {
	case request.Round == protocol.BarrierRoundRequest_PAUSE:
		f.pauseStarts[key] = time.Now()
	case request.Round == protocol.BarrierRoundRequest_RESUME && isPaused:
		pause := min(time.Since(start), protocol.MaxBarrierPause)
		f.totalPause, f.nextTimes[storeID], response.IsIntact = f.totalPause+pause, time.Now().Add(min(20*pause, 2*time.Second)), pause < protocol.MaxBarrierPause
	case request.Round == protocol.BarrierRoundRequest_COVER:
		start, end := hashvector.GetGroupSpan(1)
		response.Spans = []*protocol.KeySpan{{Start: start, End: end}}
	}
	return response
}

// measureBarriers returns the sorted durations of the successful barriers, and the mean store's pause for each request.
func measureBarriers(t *testing.T, storeCount int, starvedFactor float64, requestCount int) (durations []time.Duration, meanPause time.Duration) {
	f := &unevenFleet{starvedFactor: starvedFactor, random: rand.New(rand.NewPCG(1, 0)), pauseStarts: map[[2]uint64]time.Time{}, nextTimes: map[uint64]time.Time{}}
	request := &protocol.TakeBarrierRequest{TableGroupIds: []uint32{1}}
	for index := range storeCount {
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
	slices.Sort(durations)
	return durations, f.totalPause / time.Duration(storeCount*requestCount)
}

func TestStarvedStoresDoNotProlongThePauseOfOthers(t *testing.T) {
	const requestCount = 40
	_, evenPause := measureBarriers(t, *fleetStoreCount, 1, requestCount)
	durations, pause := measureBarriers(t, *fleetStoreCount, 6, requestCount)
	require.Len(t, durations, requestCount)
	require.Less(t, pause, 2*evenPause) // One round for all stores gives four times.
}
