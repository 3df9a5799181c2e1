package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The tests of this file apply one trigger to a cluster whose links are 70% utilized. See journal/remedy-budgets.md.
const (
	recoveryStoreCount  = 12
	recoveryRequestRate = 1200
	recoveryWriteShare  = 0.1
	// rowReplyBytes is what the reply to a successful read counts on a link.
	rowReplyBytes      = 4000
	linkBytesPerSecond = recoveryRequestRate * (1 - recoveryWriteShare) * rowReplyBytes / recoveryStoreCount / 0.7
	triggerDuration    = 3 * time.Second
	recoveryLimit      = 10 * time.Second
)

// storeLink sends one store's frames to the routers. As with TCP, the routers get equal shares, and no frame is dropped.
type storeLink struct {
	queues [][]simnet.Frame // One for each router with waiting frames, in the order of their turns.
	isBusy bool
}

func (l *storeLink) enqueueFrame(frame simnet.Frame) {
	if index := slices.IndexFunc(l.queues, func(queue []simnet.Frame) bool { return queue[0].To == frame.To }); index >= 0 {
		l.queues[index] = append(l.queues[index], frame)
	} else {
		l.queues = append(l.queues, []simnet.Frame{frame})
	}
}

func (l *storeLink) sendFrames(getDelay func(simnet.Frame) time.Duration) {
	if l.isBusy = len(l.queues) > 0; !l.isBusy {
		return
	}
	queue := l.queues[0]
	if l.queues = l.queues[1:]; len(queue) > 1 {
		l.queues = append(l.queues, queue[1:])
	}
	frame, byteCount := queue[0], transport.HeaderBytes+len(queue[0].Payload)
	if isResponse(frame, protocol.MethodRead) && decodePayload[protocol.ReadResponse](frame).Failure == nil {
		byteCount = rowReplyBytes
	}
	duration := time.Duration(float64(byteCount) / linkBytesPerSecond * float64(time.Second))
	frame.DeliverAfter(duration + getDelay(frame))
	time.AfterFunc(duration, func() { l.sendFrames(getDelay) })
}

type requestOutcome struct {
	startTime time.Time
	latency   time.Duration
	hasFailed bool
}

// recoveryRun is a cluster with limited links under an open-loop load.
type recoveryRun struct {
	*cluster
	rate         int
	delayedNames []string // Their frames take 100 ms longer in each direction.
	outcomes     []requestOutcome
}

func (r *recoveryRun) getDelay(frame simnet.Frame) time.Duration {
	if slices.Contains(r.delayedNames, frame.From) || slices.Contains(r.delayedNames, frame.To) {
		return 100 * time.Millisecond
	}
	return 0
}

func (r *recoveryRun) limitLinks() {
	// The timers of a link must not belong to a store's process, which a trigger may pause.
	frames, links := make(chan simnet.Frame, 1<<16), map[string]*storeLink{}
	for _, n := range r.stores {
		links[n.name] = &storeLink{}
	}
	go func() {
		for frame := range frames {
			link := links[frame.From]
			if link.enqueueFrame(frame); !link.isBusy {
				link.sendFrames(r.getDelay)
			}
		}
	}()
	r.intercept = func(frame simnet.Frame) bool {
		isLimited := links[frame.From] != nil && strings.HasPrefix(frame.To, "router")
		if isLimited {
			frames <- frame
		} else {
			frame.StallConnection(r.getDelay(frame))
		}
		return isLimited
	}
}

func (r *recoveryRun) sendRequest() {
	router, id := chooseOne(r.routers...).current.router, rowID{"counters", 1000 + rand.Int64N(100000), -2, 0}
	startTime := time.Now()
	var err error
	if rand.Float64() < recoveryWriteShare {
		_, err = router.client.Mutate(context.Background(), router.newMutation(kvclient.Replace, id, 1))
	} else {
		_, err = router.readValue(router.client, id)
	}
	r.outcomes = append(r.outcomes, requestOutcome{startTime, time.Since(startTime), err != nil})
}

// summarizeRequests describes the requests that started in the period of duration from startTime.
func (r *recoveryRun) summarizeRequests(startTime time.Time, duration time.Duration) (failureCount int, median time.Duration) {
	var latencies []time.Duration
	for _, outcome := range r.outcomes {
		if offset := outcome.startTime.Sub(startTime); offset >= 0 && offset < duration {
			if latencies = append(latencies, outcome.latency); outcome.hasFailed {
				failureCount++
			}
		}
	}
	slices.Sort(latencies)
	return failureCount, latencies[len(latencies)/2]
}

// runRecovery requires that, from recoveryLimit after the end of the trigger, no request fails and the median latency has at most doubled.
func runRecovery(t *testing.T, startTrigger func(*recoveryRun) (end func())) {
	t.Parallel()
	runSeeds(t, 1, func() {
		const measuredDuration = 3 * time.Second
		options := newDefaultOptions()
		options.storeCount, options.zoneCount, options.partitionCount = recoveryStoreCount, 3, 20*recoveryStoreCount
		options.routerCount, options.reportsLatencies = chooseOne(2, 24), true
		options.storeConfig.CatchUpRetentionBytes = 16 << 20
		r := &recoveryRun{cluster: startCluster(options), rate: recoveryRequestRate}
		r.limitLinks()
		var requests sync.WaitGroup
		requests.Go(func() {
			for r.rate > 0 {
				requests.Go(r.sendRequest)
				time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(r.rate)))
			}
		})
		time.Sleep(time.Second + measuredDuration)
		triggerTime, endTrigger := time.Now(), startTrigger(r)
		time.Sleep(triggerDuration)
		endTrigger()
		time.Sleep(recoveryLimit + measuredDuration)
		r.rate = 0
		requests.Wait()

		for offset := -time.Second; offset < triggerDuration+recoveryLimit+measuredDuration; offset += time.Second {
			failureCount, median := r.summarizeRequests(triggerTime.Add(offset), time.Second)
			logf("%d routers, %v after the trigger: %d failures, median %v", options.routerCount, offset, failureCount, median)
			r.counts["failed-requests"] += failureCount
		}
		_, earlierMedian := r.summarizeRequests(triggerTime.Add(-measuredDuration), measuredDuration)
		failureCount, median := r.summarizeRequests(triggerTime.Add(triggerDuration+recoveryLimit), measuredDuration)
		if failureCount > 0 || median > 2*earlierMedian {
			failf("%v after the trigger's end, %d requests failed and the median latency is %v; expected none, and at most twice %v (%d failed in all)",
				recoveryLimit, failureCount, median, earlierMedian, r.counts["failed-requests"])
		}
		r.verifyAndReport()
	})
}

func (r *recoveryRun) delayStores(stores []*node) (end func()) {
	r.delayedNames = listNames(stores)
	return func() { r.delayedNames = nil }
}

func (r *recoveryRun) isolateStores(stores []*node) (end func()) {
	var heals []func()
	for _, n := range stores {
		heals = append(heals, r.isolate(n))
	}
	return combineFunctions(heals...)
}

func TestRecoveryFromDelayOfStore(t *testing.T) {
	runRecovery(t, func(r *recoveryRun) func() { return r.delayStores([]*node{chooseOne(r.stores...)}) })
}

func TestRecoveryFromDelayOfZone(t *testing.T) {
	runRecovery(t, func(r *recoveryRun) func() { return r.delayStores(listZone(r.stores, "zone1")) })
}

func TestRecoveryFromLossOfStore(t *testing.T) {
	runRecovery(t, func(r *recoveryRun) func() { return r.isolateStores([]*node{chooseOne(r.stores...)}) })
}

func TestRecoveryFromLossOfZone(t *testing.T) {
	runRecovery(t, func(r *recoveryRun) func() { return r.isolateStores(listZone(r.stores, "zone1")) })
}

func TestRecoveryFromBurst(t *testing.T) {
	runRecovery(t, func(r *recoveryRun) func() {
		r.rate *= 3
		return func() { r.rate /= 3 }
	})
}

// A read that gets no report from its follower in time is repeated, and its row crosses the leader's link twice.
func TestLateFollowersRepeatFewReads(t *testing.T) {
	const readCount = 1000
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		s.network.SetConditions(simnet.Conditions{Delay: time.Millisecond})
		attemptCount := 0
		s.delayFrames(50*time.Millisecond, func(frame simnet.Frame) bool {
			if isResponse(frame, protocol.MethodRead) {
				attemptCount++
			}
			return isResponse(frame, protocol.MethodReportTerm)
		})
		for range readCount {
			_, err := s.router.readValue(s.router.client, drawProbeID())
			requireSuccess("read a row", err)
		}
		if attemptCount <= readCount || attemptCount > readCount*11/10 {
			failf("%d reads took %d attempts, expected some more, and at most a tenth", readCount, attemptCount)
		}
	})
}
