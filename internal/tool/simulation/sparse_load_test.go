package simulation

import (
	"context"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/slowness"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The tests of this file have the traffic of a large cluster: each router sends each store a few requests a second,
// hosts pause, and a store's link is limited in packets. See journal/election-waits.md.

const (
	// sparseRequestRate is what one router sends to one store in a second.
	sparseRequestRate = 3.5
	// A store's link carries packetsPerRouter a second for each router. The load takes about half of that.
	packetsPerRouter = 9 * sparseRequestRate
	// A link drops the packets that would wait longer than maxLinkDelay.
	maxLinkDelay    = 300 * time.Millisecond
	propagationTime = 2 * time.Millisecond
	// A host pauses for up to maxHostPause, once in meanPauseInterval.
	maxHostPause      = 120 * time.Millisecond
	meanPauseInterval = 2 * time.Second
)

// packetNetwork gives each store one queue for the packets that it sends and receives, and recovers lost ones as TCP does.
type packetNetwork struct {
	packetTime time.Duration
	hosts      map[string]*packetHost
	flows      map[flowID]*packetFlow
	// requestCount counts the reads and writes that routers have sent.
	requestCount, dropCount int
}

type packetHost struct{ idleTime, pauseStart, pauseEnd time.Time }

type flowID struct {
	from, to string
	isRaft   bool
}

type packetFlow struct {
	flowID
	backlog     []simnet.Frame // They share the next packet.
	arrivalTime time.Time
	// timeout is the next retransmission timeout.
	timeout time.Duration
}

// reserve returns when a packet that reaches the host at startTime has passed it.
func (n *packetNetwork) reserve(name string, startTime time.Time, cost time.Duration) (endTime time.Time, isDropped bool) {
	host, now := n.hosts[name], time.Now()
	if host == nil {
		host = &packetHost{pauseEnd: now}
		n.hosts[name] = host
	}
	for !now.Before(host.pauseEnd) {
		host.pauseStart = host.pauseEnd.Add(time.Duration(rand.ExpFloat64() * float64(meanPauseInterval)))
		host.pauseEnd = host.pauseStart.Add(rand.N(maxHostPause))
	}
	if !now.Before(host.pauseStart) {
		startTime = getLater(startTime, host.pauseEnd)
	}
	if !strings.HasPrefix(name, "store") {
		return startTime, false
	}
	// The limit varies, or the first packet after each departure would be favored whatever its size.
	if time.Until(host.idleTime) > maxLinkDelay-rand.N(maxLinkDelay/10) {
		return startTime, true
	}
	host.idleTime = getLater(host.idleTime, now).Add(cost)
	return getLater(startTime, host.idleTime), false
}

func getLater(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

func (n *packetNetwork) transmit(flow *packetFlow) {
	cost := n.packetTime
	if flow.isRaft {
		cost /= 8 // Frames of one busy connection share their packets.
	}
	arrivalTime, isDropped := n.reserve(flow.from, time.Now(), cost)
	if !isDropped {
		arrivalTime, isDropped = n.reserve(flow.to, arrivalTime, cost)
	}
	if isDropped {
		n.dropCount++
		time.AfterFunc(flow.timeout, func() { n.transmit(flow) })
		flow.timeout *= 2
		return
	}
	flow.timeout = retransmissionTimeout + time.Until(arrivalTime)
	flow.arrivalTime = getLater(flow.arrivalTime, arrivalTime.Add(propagationTime))
	for _, frame := range flow.backlog {
		frame.DeliverAfter(time.Until(flow.arrivalTime))
	}
	flow.backlog = flow.backlog[:0]
}

// sparseRun is a cluster under such load, a fifth of it writes.
type sparseRun struct {
	recoveryRun
	packets  packetNetwork
	requests sync.WaitGroup
}

func startSparseRun(options clusterOptions) *sparseRun {
	options.zoneCount, options.routerCount = 3, 32
	if os.Getenv("HOTSPLIT_FULL_SIZE") != "" { // The rate of probes is fixed, so only faster links can carry it.
		options.routerCount, options.reportsLatencies = 192, true
	}
	options.partitionCount = uint32(options.storeCount * options.routerCount / 6)
	options.storeConfig.CatchUpRetentionBytes = 16 << 20
	r := &sparseRun{recoveryRun: recoveryRun{cluster: startCluster(options)}}
	r.rate = int(sparseRequestRate * float64(options.storeCount*options.routerCount))
	r.packets = packetNetwork{
		packetTime: time.Duration(float64(time.Second) / packetsPerRouter / float64(options.routerCount)),
		hosts:      map[string]*packetHost{}, flows: map[flowID]*packetFlow{},
	}
	// The timers of a flow must not belong to a store's process, which a fault may stop.
	frames := make(chan simnet.Frame, 1<<16)
	go func() {
		for frame := range frames {
			id := flowID{frame.From, frame.To, frame.Method == protocol.MethodRaft}
			if r.packets.flows[id] == nil {
				r.packets.flows[id] = &packetFlow{flowID: id, timeout: retransmissionTimeout}
			}
			flow := r.packets.flows[id]
			if flow.backlog = append(flow.backlog, frame); len(flow.backlog) == 1 {
				r.packets.transmit(flow)
			}
		}
	}()
	isPinged := map[flowID]bool{}
	r.intercept = func(frame simnet.Frame) bool {
		isData := frame.Method == protocol.MethodRead || frame.Method == protocol.MethodWrite
		if isData && frame.Kind == transport.KindRequest && len(frame.Payload) > 0 {
			r.packets.requestCount++
		}
		switch {
		case strings.HasPrefix(frame.From, "controller") || strings.HasPrefix(frame.To, "controller"):
			return false // That traffic is negligible in a large cluster.
		case frame.Kind == transport.KindPing:
			isPinged[flowID{from: frame.To, to: frame.From}] = true
		case frame.Kind == transport.KindPong:
			// A clock frame arrives ahead of its request here, and so causes a pong that TCP would not.
			id := flowID{from: frame.From, to: frame.To}
			if !isPinged[id] && strings.HasPrefix(frame.To, "router") {
				return true
			}
			delete(isPinged, id)
		case frame.Method == 0:
			return false
		}
		frames <- frame
		return true
	}
	r.requests.Go(func() {
		for r.rate > 0 {
			r.requests.Go(r.sendRequest)
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(r.rate)))
		}
	})
	return r
}

func (r *sparseRun) sendRequest() {
	router, id := chooseOne(r.routers...).current.router, rowID{"counters", 1000 + rand.Int64N(100000), -2 - rand.Int64N(4096), 0}
	startTime := time.Now()
	call, notified := &txn.PendingCall{}, make(chan struct{})
	call.Initialize(router.client, func() { close(notified) })
	var err error
	if schema, key := router.getSchema(id.table), router.encodeKey(id); rand.IntN(5) == 0 {
		_, err = router.client.Mutate(context.Background(), router.newMutation(kvclient.Replace, id, 1))
	} else if call.StartGet(schema, key) {
		<-notified
		_, err = call.FinishGet(context.Background())
	} else {
		_, err = router.client.Get(context.Background(), schema, key)
	}
	r.outcomes = append(r.outcomes, requestOutcome{startTime, time.Since(startTime), err != nil})
}

// runFor logs each second of duration, and returns the attempts for each request.
func (r *sparseRun) runFor(duration time.Duration) (attemptsPerRequest float64) {
	initialCount := r.packets.requestCount
	for range duration / time.Second {
		requestCount, dropCount := r.packets.requestCount, r.packets.dropCount
		time.Sleep(time.Second)
		logf("%d attempts for %d requests, %d packets dropped", r.packets.requestCount-requestCount, r.rate, r.packets.dropCount-dropCount)
	}
	return float64(r.packets.requestCount-initialCount) / float64(r.rate) / duration.Seconds()
}

// finish ends the load, and counts the failed requests from startTime on.
func (r *sparseRun) finish(startTime time.Time) (failureCount int) {
	endTime, longest := time.Now(), time.Duration(0)
	r.rate = 0
	r.requests.Wait()
	for second := startTime; second.Before(endTime); second = second.Add(time.Second) {
		count, median := r.summarizeRequests(second, time.Second)
		logf("from %v: %d failures, median %v", second.Sub(startTime), count, median)
		failureCount += count
	}
	for _, outcome := range r.outcomes {
		if !outcome.startTime.Before(startTime) {
			longest = max(longest, outcome.latency)
		}
	}
	r.counts["failed-requests"], r.counts["longest-ms"] = failureCount, int(longest.Milliseconds())
	for _, n := range r.routers[3:] { // The final check runs every workload on each router.
		n.kill()
	}
	r.routers = r.routers[:3]
	return failureCount
}

func TestSparseRoutersDoNotPollDuringLossOfZone(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.settings.AutoSplitDisabled = 6, false
		r := startSparseRun(options)
		time.Sleep(2*time.Second + rand.N(time.Second))
		startTime := time.Now()
		heal := r.isolateStores(slices.Concat(listZone(r.stores, "zone0"), listZone(r.controllers, "zone0")))
		attemptsPerRequest := r.runFor(3 * time.Second)
		r.counts["attempts-percent"] = int(100 * attemptsPerRequest)
		if failureCount := r.finish(startTime); failureCount*1000 > len(r.outcomes) || attemptsPerRequest > 1.45 {
			failf("%d of %d requests failed, after %.2f attempts each; expected at most 0.1%% and 1.45", failureCount, len(r.outcomes), attemptsPerRequest)
		}
		heal()
		r.verifyAndReport()
	})
}

// The round trips between the stores are 400 to 500 ms, and the leader's packets are lost twice in a row.
func TestLeaderIsNotDeposedForLostPacketsOnCongestedLinks(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		s.workloads.stop()
		term, stallTime := s.waitForLeader(s.parentID).LeaderTerm, time.Now().Add(3*time.Second)
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft && strings.HasPrefix(frame.From, "store") {
				frame.StallConnection(200*time.Millisecond + rand.N(50*time.Millisecond))
				if frame.From == "store1" && time.Now().After(stallTime) {
					frame.StallConnection(time.Until(stallTime) + 1200*time.Millisecond)
				}
			}
			return false
		}
		time.Sleep(6 * time.Second)
		if route := s.waitForLeader(s.parentID); route.LeaderTerm != term || route.LeaderStoreId != 1 {
			failf("store %d leads in term %d, expected store 1 in term %d", route.LeaderStoreId, route.LeaderTerm, term)
		}
	})
}

func TestOnlyTheSilenceOfSeveralStoresEndsLeadershipsEarly(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.zoneCount, options.partitionCount = 6, 3, 24
		c := startCluster(options)
		// countElections keeps stores from sending for 550 ms, from heartbeatAge after their last heartbeat.
		countElections := func(stores []*node, heartbeatAge time.Duration) (count int) {
			time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(slowness.Period).Add(heartbeatAge)))
			c.intercept = func(frame simnet.Frame) bool {
				if hasMessage(frame, func(m *protocol.RaftMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgVote }) {
					count++
				}
				return false
			}
			heal := c.cut(stores, c.listNodes())
			time.Sleep(550 * time.Millisecond)
			heal()
			c.intercept = nil
			return count
		}
		zone := listZone(c.stores, "zone0")
		if storeCount, zoneCount := countElections(zone[:1], 195*time.Millisecond), countElections(zone, 50*time.Millisecond); storeCount > 0 || zoneCount == 0 {
			failf("a store's silence caused %d vote requests, and a zone's %d; expected none, and some", storeCount, zoneCount)
		}
		for _, expected := range []bool{true, false} {
			load := &protocol.CpuLoad{}
			requireSuccess("get the load", c.pool.Call(context.Background(), transport.Target{Address: c.stores[1].address}, protocol.MethodGetLoad, transport.Bytes(nil), load))
			if load.ExpectsBacklog != expected {
				failf("ExpectsBacklog is %t, expected true only for 5 s after the failure of peers", load.ExpectsBacklog)
			}
			time.Sleep(5 * time.Second)
		}
		c.verifyAndReport()
	})
}
