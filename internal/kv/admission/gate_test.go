package admission_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// The modelled store serves its admitted requests in order, capacity of them a second.
const (
	capacity    = 2000
	serviceTime = time.Second / capacity
)

var (
	queueLimit = admission.Usage{Count: 32, ByteCount: 1000}
	gateLimits = admission.Limits{
		Running: admission.Usage{Count: 64, ByteCount: 2000}, Waiting: admission.Usage{Count: 8000, ByteCount: 8000}, ReservedCount: 1, UnshedCount: 16,
	}
)

type server struct {
	gate     *admission.Gate
	admitted chan *request
}

type outcome int

const (
	served outcome = iota
	shedBriefly
	shedForOverload
)

type request struct {
	server    *server
	queue     *admission.Queue
	byteCount int
	start     time.Time
	latency   time.Duration
	outcome   outcome
	done      chan struct{}
}

func (r *request) Admit() { r.server.admitted <- r }

func (r *request) Shed(isSustained bool) {
	if r.outcome = shedBriefly; isSustained {
		r.outcome = shedForOverload
	}
	r.finish()
}

func (r *request) finish() {
	r.latency = time.Since(r.start)
	close(r.done)
}

// runServer calls body with a server in which a request takes requestDuration.
func runServer(t *testing.T, requestDuration time.Duration, body func(*testing.T, *server)) {
	runServerWithLimits(t, gateLimits, requestDuration, body)
}

func runServerWithLimits(t *testing.T, limits admission.Limits, requestDuration time.Duration, body func(*testing.T, *server)) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{gate: admission.NewGate(limits), admitted: make(chan *request, 1000)}
		go s.gate.Run(t.Context())
		go func() {
			for r := range s.admitted {
				time.Sleep(requestDuration)
				s.gate.Release(r.queue, r.byteCount)
				r.finish()
			}
		}()
		defer close(s.admitted)
		body(t, s)
		runningCount, waitingCount := s.gate.CountRequests()
		require.Equal(t, [2]int{}, [2]int{runningCount, waitingCount})
	})
}

func (s *server) submit(queue *admission.Queue, options admission.Request) *request {
	r := &request{server: s, queue: queue, byteCount: options.ByteCount, start: time.Now(), done: make(chan struct{})}
	options.Owner = r
	s.gate.Submit(queue, queueLimit, options)
	return r
}

// offerLoad submits rate requests a second, to each of queues in turn.
func (s *server) offerLoad(queues []admission.Queue, rate int, duration time.Duration) (requests []*request) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
		requests = append(requests, s.submit(&queues[len(requests)%len(queues)], admission.Request{}))
	}
	return requests
}

// waitForOutcomes returns the count and the highest latency of each outcome.
func waitForOutcomes(requests []*request) (counts [3]int, maxLatencies [3]time.Duration) {
	for _, r := range requests {
		<-r.done
		counts[r.outcome]++
		maxLatencies[r.outcome] = max(maxLatencies[r.outcome], r.latency)
	}
	return counts, maxLatencies
}

func TestBurstIsServedInOrder(t *testing.T) {
	runServer(t, serviceTime, func(t *testing.T, s *server) {
		queues := make([]admission.Queue, 1)
		requests := append(s.offerLoad(queues, 4*capacity, 300*time.Millisecond), s.offerLoad(queues, capacity*7/10, 4*time.Second)...)
		counts, _ := waitForOutcomes(requests)
		require.Equal(t, len(requests), counts[served])
		for index, r := range requests[1:] {
			require.True(t, r.start.Add(r.latency).After(requests[index].start.Add(requests[index].latency)))
		}
	})
}

func TestSustainedOverloadIsShedAtOnce(t *testing.T) {
	for _, load := range []struct{ queueCount, rate int }{{1, capacity * 5 / 4}, {1, 4 * capacity}, {20, 2 * capacity}, {20, 4 * capacity}} {
		runServer(t, serviceTime, func(t *testing.T, s *server) {
			queues := make([]admission.Queue, load.queueCount)
			s.offerLoad(queues, load.rate, 1500*time.Millisecond)
			requests := s.offerLoad(queues, load.rate, 2*time.Second)
			s.offerLoad(queues, capacity/2, 500*time.Millisecond)
			burst := s.offerLoad(queues, 2*capacity, 200*time.Millisecond)

			counts, maxLatencies := waitForOutcomes(requests)
			require.InDelta(t, 2*capacity, counts[served], capacity/50, "%+v", load)
			require.Zero(t, counts[shedBriefly], "%+v", load)
			require.Zero(t, maxLatencies[shedForOverload], "%+v", load)
			require.Less(t, maxLatencies[served], 100*time.Millisecond, "%+v", load)
			counts, _ = waitForOutcomes(burst)
			require.Equal(t, len(burst), counts[served], "a burst after %+v", load)
		})
	}
}

func TestOverloadedQueuesDelayNoOther(t *testing.T) {
	for _, hotQueueCount := range []int{1, 8} {
		runServer(t, serviceTime, func(t *testing.T, s *server) {
			var hotLoad sync.WaitGroup
			hotLoad.Go(func() {
				waitForOutcomes(s.offerLoad(make([]admission.Queue, hotQueueCount), 4*capacity, 3*time.Second))
			})
			requests := s.offerLoad(make([]admission.Queue, 1), capacity/20, 3*time.Second)
			hotLoad.Wait()
			counts, maxLatencies := waitForOutcomes(requests)
			require.Equal(t, len(requests), counts[served])
			require.Less(t, maxLatencies[served], 50*time.Millisecond)
		})
	}
}

func TestFewSlowClientsAreNotShed(t *testing.T) {
	runServer(t, 40*time.Millisecond, func(t *testing.T, s *server) {
		var queue admission.Queue
		var clients sync.WaitGroup
		for range gateLimits.UnshedCount {
			clients.Go(func() {
				for range 10 {
					if counts, _ := waitForOutcomes([]*request{s.submit(&queue, admission.Request{ByteCount: 250})}); counts[served] != 1 {
						t.Errorf("outcome counts are %v, expected a served request", counts)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestWaitIsBoundedInBytesAndTime(t *testing.T) {
	runServer(t, time.Minute, func(t *testing.T, s *server) {
		var queue admission.Queue
		var requests []*request
		for _, timeout := range []time.Duration{0, 0, 100 * time.Millisecond, 0} {
			requests = append(requests, s.submit(&queue, admission.Request{ByteCount: 3000, Timeout: timeout}))
		}
		counts, _ := waitForOutcomes(requests)
		require.Equal(t, [3]int{served: 1, shedBriefly: 3}, counts)
		for index, expected := range []time.Duration{time.Minute, admission.MaxDelay, 100 * time.Millisecond, 0} {
			require.Equal(t, expected, requests[index].latency)
		}
	})
}

func TestStoppedGateAdmitsItsWaiters(t *testing.T) {
	s, queue := &server{gate: admission.NewGate(gateLimits), admitted: make(chan *request, 101)}, &admission.Queue{}
	for range 100 {
		s.submit(queue, admission.Request{})
	}
	require.Len(t, s.admitted, queueLimit.Count)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.gate.Run(ctx)
	s.submit(queue, admission.Request{})
	require.Len(t, s.admitted, 101)
}

func TestHeldQueueWaitsWhileOthersAreServed(t *testing.T) {
	runServer(t, serviceTime, func(t *testing.T, s *server) {
		var expiring, released, other admission.Queue
		s.gate.Hold(&expiring, 500*time.Millisecond)
		s.gate.Hold(&released, 500*time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { s.gate.Hold(&released, 0) })
		var requests []*request
		for _, queue := range []*admission.Queue{&expiring, &released, &other} {
			requests = append(requests, s.submit(queue, admission.Request{}))
		}
		waitForOutcomes(requests)
		for index, expected := range []time.Duration{500 * time.Millisecond, 100 * time.Millisecond, 0} {
			require.Equal(t, expected+serviceTime, requests[index].latency)
		}
	})
}

func TestSheddingQueueRefusesOnlyNewWork(t *testing.T) {
	runServer(t, serviceTime, func(t *testing.T, s *server) {
		queues := make([]admission.Queue, 1)
		requests := s.offerLoad(queues, 4*capacity, 2*time.Second)
		continuation := s.submit(&queues[0], admission.Request{IsContinuation: true})
		require.True(t, s.gate.RefusesNewWork(&queues[0]))
		require.False(t, s.gate.RefusesNewWork(&admission.Queue{}))
		waitForOutcomes(append(requests, continuation))
		require.Equal(t, served, continuation.outcome)
		require.False(t, s.gate.RefusesNewWork(&queues[0]))
	})
}

func TestScaledLimitShortensTheWaitOfOtherQueues(t *testing.T) {
	runServer(t, serviceTime, func(t *testing.T, s *server) {
		s.gate.ScaleQueueLimits(1.0 / 8)
		require.False(t, s.gate.IsCongested())
		hot := s.offerLoad(make([]admission.Queue, 1), 4*capacity, 200*time.Millisecond)
		require.True(t, s.gate.IsCongested())
		_, maxLatencies := waitForOutcomes([]*request{s.submit(&admission.Queue{}, admission.Request{})})
		require.LessOrEqual(t, maxLatencies[served], 6*serviceTime)
		waitForOutcomes(hot)
		require.False(t, s.gate.IsCongested())
	})
}

func TestExpectedBacklogIsNotShed(t *testing.T) {
	var startTime time.Time
	limits := gateLimits
	limits.ExpectsBacklog = func() bool { return time.Since(startTime) < 3*time.Second }
	runServerWithLimits(t, limits, serviceTime, func(t *testing.T, s *server) {
		startTime = time.Now()
		queues := make([]admission.Queue, 1)
		backlog := s.offerLoad(queues, capacity*6/5, 2*time.Second)
		overload := s.offerLoad(queues, capacity*6/5, 2*time.Second)
		backlogCounts, _ := waitForOutcomes(backlog)
		overloadCounts, _ := waitForOutcomes(overload)
		require.Equal(t, len(backlog), backlogCounts[served])
		require.NotZero(t, overloadCounts[shedForOverload])
	})
}
