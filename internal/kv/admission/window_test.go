package admission_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

const requestTimeout = 1900 * time.Millisecond

// routerTally counts the requests that started after a given time.
type routerTally struct {
	mu                                                   sync.Mutex
	answeredCount, refusedCount, shedCount, expiredCount int
	maxAnswerLatency, maxHoldDuration                    time.Duration
}

// offerThroughWindows starts rate requests a second, through each of windows in turn.
func offerThroughWindows(
	windows []admission.Window, rate int, onset, duration time.Duration, send func() admission.Outcome,
) *routerTally {
	var requests sync.WaitGroup
	measured := &routerTally{}
	for index, loadStart := 0, time.Now(); time.Since(loadStart) < onset+duration; index++ {
		tally, window, start := measured, &windows[index%len(windows)], time.Now()
		if start.Sub(loadStart) < onset {
			tally = &routerTally{}
		}
		requests.Go(func() {
			var err error
			if !window.TryEnter() {
				err = window.Enter(context.Background(), start.Add(requestTimeout))
			}
			outcome, holdDuration := admission.Unanswered, time.Since(start)
			if err == nil {
				outcome = send()
				window.Leave(outcome)
			}
			tally.mu.Lock()
			defer tally.mu.Unlock()
			switch tally.maxHoldDuration = max(tally.maxHoldDuration, holdDuration); {
			case errors.Is(err, admission.ErrShed):
				tally.shedCount++
			case err != nil:
				tally.expiredCount++
			case outcome == admission.Refused:
				tally.refusedCount++
			default:
				tally.answeredCount++
				tally.maxAnswerLatency = max(tally.maxAnswerLatency, time.Since(start))
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	requests.Wait()
	return measured
}

func TestWindowHoldsNothingForDistantStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		send := func() admission.Outcome {
			time.Sleep(120 * time.Millisecond)
			return admission.Answered
		}
		tally := offerThroughWindows(make([]admission.Window, 1), capacity, 2*time.Second, time.Second, send)
		require.Equal(t, capacity, tally.answeredCount)
		require.Zero(t, tally.maxHoldDuration)
	})
}

func TestWindowHoldsRequestsForStoppedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentCount atomic.Int64
		resumeTime := time.Now().Add(1500 * time.Millisecond)
		tally := offerThroughWindows(make([]admission.Window, 1), capacity, 0, 3*time.Second, func() admission.Outcome {
			if time.Now().Before(resumeTime) {
				sentCount.Add(1)
			}
			time.Sleep(max(time.Until(resumeTime), 5*time.Millisecond))
			return admission.Answered
		})
		require.EqualValues(t, 32, sentCount.Load())
		require.Equal(t, 3*capacity, tally.answeredCount)
		require.Less(t, tally.maxAnswerLatency, 1600*time.Millisecond)
	})
}

func TestWindowRefusesInPlaceOfOverloadedStore(t *testing.T) {
	for _, routerCount := range []int{1, 4, 16} {
		runServer(t, serviceTime, func(t *testing.T, s *server) {
			var queue admission.Queue
			send := func() admission.Outcome {
				counts, _ := waitForOutcomes([]*request{s.submit(&queue, admission.Request{})})
				if counts[served] == 1 {
					return admission.Answered
				}
				return admission.Refused
			}
			tally := offerThroughWindows(make([]admission.Window, routerCount), 8*capacity, 2*time.Second, 2*time.Second, send)
			require.InDelta(t, 2*capacity, tally.answeredCount, capacity/10, "%d routers", routerCount)
			require.Less(t, tally.refusedCount, tally.answeredCount/4, "%d routers", routerCount)
			require.Zero(t, tally.maxHoldDuration, "%d routers", routerCount)
		})
	}
}

// The requests wait in the store's sockets, where its Gate does not see them.
func TestWindowBoundsQueueOfStoreThatCannotRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := make(chan struct{}, 1)
		send := func() admission.Outcome {
			turn <- struct{}{}
			time.Sleep(serviceTime)
			<-turn
			return admission.Answered
		}
		tally := offerThroughWindows(make([]admission.Window, 2), 4*capacity, 2*time.Second, 2*time.Second, send)
		require.InDelta(t, 2*capacity, tally.answeredCount, capacity/10)
		require.Zero(t, tally.expiredCount)
		require.Less(t, tally.maxAnswerLatency, 500*time.Millisecond)
	})
}
