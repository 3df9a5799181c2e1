package admission_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// Each request costs 100 bytes and takes 20 ms, so the waiting limit alone would hold 20 s of them.
const bulkBytes, bulkDuration = 100, 20 * time.Millisecond

var throughputLimits = admission.Limits{
	Running: admission.Usage{ByteCount: 2 * bulkBytes}, Waiting: admission.Usage{Count: 1000, ByteCount: 1000 * bulkBytes},
	UnshedCount: 16, ActiveQueueCount: 2,
}

func (s *server) submitBulk(queue *admission.Queue) *request {
	r := &request{server: s, queue: queue, byteCount: bulkBytes, start: time.Now(), done: make(chan struct{})}
	s.gate.Submit(queue, admission.Usage{}, admission.Request{Owner: r, ByteCount: bulkBytes})
	return r
}

func TestThroughputGateRefusesOverloadAtOnce(t *testing.T) {
	for _, queueCount := range []int{1, 100} {
		runServerWithLimits(t, throughputLimits, bulkDuration, func(t *testing.T, s *server) {
			const onsetCount, measuredCount = 450, 750
			queues, requests, others := make([]admission.Queue, queueCount), []*request{}, []*request{}
			for index := range onsetCount + measuredCount {
				if requests = append(requests, s.submitBulk(&queues[index%queueCount])); index%50 == 0 && index >= onsetCount && queueCount == 1 {
					others = append(others, s.submitBulk(&admission.Queue{}))
				}
				time.Sleep(bulkDuration / 3)
			}
			servedCount := len(others)
			for _, r := range requests[onsetCount:] {
				if <-r.done; r.outcome == served {
					servedCount++
					require.Less(t, r.latency, 600*time.Millisecond)
				} else {
					require.Equal(t, shedForOverload, r.outcome)
					require.Zero(t, r.latency)
				}
			}
			require.Greater(t, servedCount, measuredCount/3*95/100)
			for _, r := range others {
				<-r.done
				require.Equal(t, served, r.outcome)
			}
		})
	}
}

// Their requests wait 0.8 s.
func TestThroughputGateRefusesNoClientThatIsServedInTime(t *testing.T) {
	runServerWithLimits(t, throughputLimits, bulkDuration, func(t *testing.T, s *server) {
		var clients sync.WaitGroup
		var queue admission.Queue
		for range 40 {
			clients.Go(func() {
				for range 10 {
					r := s.submitBulk(&queue)
					if <-r.done; r.outcome != served {
						t.Errorf("a request had outcome %d after %v", r.outcome, r.latency)
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestStalledQueueDoesNotStopThroughputGate(t *testing.T) {
	runServerWithLimits(t, throughputLimits, bulkDuration, func(t *testing.T, s *server) {
		var stalled admission.Queue
		s.gate.AddRunning(&stalled, 100*bulkBytes)
		defer s.gate.Release(&stalled, 100*bulkBytes)
		r := s.submitBulk(&admission.Queue{})
		<-r.done
		require.Equal(t, bulkDuration, r.latency)
	})
}
