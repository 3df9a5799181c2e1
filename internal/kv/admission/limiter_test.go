package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	storeCapacity = 10 // Requests in each millisecond.
	settledTime   = 4 * time.Second
	modelDuration = 8 * time.Second
)

// storeModel is a store with one FIFO queue, in steps of a millisecond.
type storeModel struct {
	routerCount int
	// getOffered returns the requests of one step. hotShare of them go to one partition.
	getOffered func(elapsed time.Duration) int
	hotShare   float64
	// diskDelay follows the CPU work of a request.
	diskDelay   time.Duration
	parkedCount int

	queue, onDisk []modelRequest
	load          protocol.CpuLoad
	// From settledTime on, except for refusalCount.
	latencies                     []time.Duration
	otherCount, otherRefusalCount int
	refusalCount                  int
}

type modelRouter struct {
	store     *storeModel
	limiter   *Limiter
	counts    transport.CallCounts
	hotWindow Window
}

type modelRequest struct {
	router          *modelRouter
	window          *Window // Nil for a request for the load.
	start, diskDone time.Time
}

func (r *modelRouter) GetCallCounts() transport.CallCounts { return r.counts }
func (r *modelRouter) RequestLoad()                        { r.store.queue = append(r.store.queue, modelRequest{router: r}) }

func (m *storeModel) run(t *testing.T) *storeModel {
	synctest.Test(t, func(*testing.T) {
		random, routers := rand.New(rand.NewPCG(1, 1)), make([]modelRouter, m.routerCount)
		for index := range routers {
			routers[index] = modelRouter{store: m, limiter: NewLimiter()}
		}
		routers[0].counts.UnansweredCount, m.load.ParkedCount = m.parkedCount, uint64(m.parkedCount)
		for start := time.Now(); time.Since(start) < modelDuration; time.Sleep(time.Millisecond) {
			isSettled := time.Since(start) >= settledTime
			for range m.getOffered(time.Since(start)) {
				m.offerRequest(&routers[random.IntN(len(routers))], random.Float64() < m.hotShare, isSettled)
			}
			m.serveRequests(isSettled)
		}
	})
	slices.Sort(m.latencies)
	return m
}

func (m *storeModel) offerRequest(router *modelRouter, isHot, isSettled bool) {
	window := &router.hotWindow
	if !isHot {
		window = &Window{}
	}
	isOther := isSettled && !isHot
	if isOther {
		m.otherCount++
	}
	switch {
	case router.limiter.Admits(router, window):
		window.ForceEnter()
		router.counts.UnansweredCount++
		m.queue = append(m.queue, modelRequest{router: router, window: window, start: time.Now()})
	case isOther:
		m.otherRefusalCount++
		fallthrough
	default:
		m.refusalCount++
	}
}

func (m *storeModel) serveRequests(isSettled bool) {
	servedCount := 0
	for ; len(m.queue) > 0 && servedCount < storeCapacity; m.queue = m.queue[1:] {
		if request := m.queue[0]; request.window == nil {
			request.router.limiter.RecordLoad(m.load.CloneVT())
		} else {
			request.diskDone = time.Now().Add(m.diskDelay)
			m.onDisk, servedCount = append(m.onDisk, request), servedCount+1
		}
	}
	m.load.CpuUtilization += (float64(servedCount)/storeCapacity - m.load.CpuUtilization) / 100
	m.load.RequestsPerSecond = m.load.CpuUtilization * storeCapacity * 1000
	for ; len(m.onDisk) > 0 && !m.onDisk[0].diskDone.After(time.Now()); m.onDisk = m.onDisk[1:] {
		request := m.onDisk[0]
		request.window.Leave(Answered)
		request.router.counts.UnansweredCount--
		if request.router.counts.AnsweredCount++; isSettled {
			m.latencies = append(m.latencies, time.Since(request.start))
		}
	}
}

func (m *storeModel) getServedShare() float64 {
	return float64(len(m.latencies)) / storeCapacity / float64((modelDuration - settledTime).Milliseconds())
}

func offerSteadily(count int) func(time.Duration) int {
	return func(time.Duration) int { return count }
}

func TestLimiterKeepsCapacityAndBoundsTheQueue(t *testing.T) {
	for routerCount, maxLatency := range map[int]time.Duration{1: 60 * time.Millisecond, 48: 60 * time.Millisecond, 1200: 250 * time.Millisecond} {
		m := (&storeModel{routerCount: routerCount, getOffered: offerSteadily(3 * storeCapacity)}).run(t)
		require.Greater(t, m.getServedShare(), 0.95, "%d routers", routerCount)
		require.Less(t, m.latencies[len(m.latencies)*9/10], maxLatency, "%d routers", routerCount)
	}
}

func TestLimiterRefusesTheHotPartitionFirst(t *testing.T) {
	m := (&storeModel{routerCount: 4, getOffered: offerSteadily(3 * storeCapacity), hotShare: 0.9}).run(t)
	require.Greater(t, m.getServedShare(), 0.95)
	require.Less(t, m.otherRefusalCount, m.otherCount/100)
}

func TestLimiterAdaptsToASlowDisk(t *testing.T) {
	m := (&storeModel{routerCount: 4, getOffered: offerSteadily(3 * storeCapacity), diskDelay: 100 * time.Millisecond}).run(t)
	require.Greater(t, m.getServedShare(), 0.7)
}

func TestLimiterRefusesNothingWithoutAnOverload(t *testing.T) {
	offerBurst := func(elapsed time.Duration) int {
		if elapsed > time.Second && elapsed < 1100*time.Millisecond {
			return 2 * storeCapacity
		}
		return storeCapacity * 7 / 10
	}
	for name, m := range map[string]*storeModel{
		"burst":        {getOffered: offerBurst},
		"slow disk":    {getOffered: offerSteadily(storeCapacity / 2), diskDelay: 300 * time.Millisecond},
		"lock waiters": {getOffered: offerSteadily(storeCapacity), parkedCount: 5000},
	} {
		m.routerCount = 1
		require.Zero(t, m.run(t).refusalCount, name)
	}
}

func TestLimiterStopsAfterTheOverload(t *testing.T) {
	m := (&storeModel{routerCount: 4, getOffered: func(elapsed time.Duration) int {
		if elapsed < 2*time.Second {
			return 3 * storeCapacity
		}
		return storeCapacity * 9 / 10
	}}).run(t)
	require.Positive(t, m.refusalCount)
	require.Zero(t, m.otherRefusalCount)
}

// stalledStore has closed-loop clients of one router, and reports the load that it had before its stall.
type stalledStore struct{ counts transport.CallCounts }

func (s *stalledStore) GetCallCounts() transport.CallCounts { return s.counts }
func (s *stalledStore) RequestLoad()                        {}

func TestLimiterAdmitsFewClientsThroughAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 12
		limiter, store := NewLimiter(), &stalledStore{transport.CallCounts{UnansweredCount: clientCount}}
		for step := range 3000 {
			if step < 1000 {
				store.counts.AnsweredCount += storeCapacity
			} else if step%50 == 0 {
				store.counts.AnsweredCount++
			}
			limiter.RecordLoad(&protocol.CpuLoad{CpuUtilization: 1, RequestsPerSecond: storeCapacity * 1000})
			require.True(t, limiter.Admits(store, &Window{}), "after %d ms", step)
			time.Sleep(time.Millisecond)
		}
	})
}

// The requests of one second arrive within a quarter of it, at a store that is 60% utilized.
func TestLimiterRefusesNoneOfAFailoversBacklog(t *testing.T) {
	getOffered := func(elapsed time.Duration) int {
		switch {
		case elapsed < time.Second || elapsed >= 2250*time.Millisecond:
			return 6
		case elapsed < 2*time.Second:
			return 0
		}
		return 30
	}
	for _, expectsBacklog := range []bool{false, true} {
		m := (&storeModel{routerCount: 200, getOffered: getOffered, load: protocol.CpuLoad{ExpectsBacklog: expectsBacklog}}).run(t)
		require.Equal(t, expectsBacklog, m.refusalCount == 0, "%d refusals", m.refusalCount)
	}
}

func TestUnansweredBulkWritesRefuseNoSmallRequest(t *testing.T) {
	router := &modelRouter{store: &storeModel{}, limiter: NewLimiter(), counts: transport.CallCounts{UnansweredCount: 100}}
	router.limiter.isShedding.Store(true)
	router.limiter.nextSample.Store(int64(time.Hour))
	router.limiter.limit = 2
	require.False(t, router.limiter.Admits(router, &Window{}))
	router.limiter.AddBulkWrites(100)
	require.True(t, router.limiter.Admits(router, &Window{}))
}
