package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// runListsBesideInserts inserts 1,000 rows of the sale's seller a second during action, and returns the latencies of the lists between them.
func (c *cluster) runListsBesideInserts(insertsPerList int, action func()) (latencies []time.Duration) {
	return c.runCheckedLists(insertsPerList, func(err error) { requireSuccess("list the seller", err) }, action)
}

// runCheckedLists is runListsBesideInserts for lists that may fail. It passes the error of each to checkOutcome.
func (c *cluster) runCheckedLists(insertsPerList int, checkOutcome func(error), action func()) (latencies []time.Duration) {
	var requests sync.WaitGroup
	var insertCount int64
	stop := runInBackground(func() {
		r := chooseOne(c.routers...).current.router
		insertCount++
		mutation := r.newMutation(kvclient.Replace, rowID{table: "counters", seller: saleSeller, id: insertCount}, 1)
		requests.Go(func() { _, _ = r.client.Mutate(context.Background(), mutation) })
		if rand.IntN(insertsPerList) > 0 {
			return
		}
		requests.Go(func() {
			startTime := time.Now()
			checkOutcome(r.listSaleSeller())
			latencies = append(latencies, time.Since(startTime))
		})
	})
	action()
	stop()
	requests.Wait()
	return latencies
}

func (r *router) listSaleSeller() error {
	schema := r.getSchema("counters")
	keys := schema.NewRange(schema.Primary, []rowcodec.Value{rowcodec.NewInt(saleSeller)}, rowcodec.Bound{}, rowcodec.Bound{})
	return r.client.RunQuery(context.Background(), func(ctx context.Context, _ *scan.ReadSet) error {
		scanner := r.client.Scan(ctx, scan.Scan{Schema: schema, Range: keys, Order: scan.Descending, Limit: 20})
		defer scanner.Close()
		for _, isValid := scanner.Next(); isValid; _, isValid = scanner.Next() {
			r.cluster.counts["listed-rows"]++
		}
		return scanner.Err()
	})
}

// runSlowLists lists a seller of 32 pieces through relays. For 3 s, one store's answers take up to delay,
// and transferCount random pieces change their leaders.
func runSlowLists(delay time.Duration, transferCount int, maxLatency time.Duration) {
	options := newDefaultOptions()
	options.storeCount, options.routerCount = 6, 24
	s := &scenario{cluster: startCluster(options)}
	requireSuccess("split the seller", s.changePartitions(s.newHotSplitRequest(saleSeller, 32), stepTimeout))
	time.Sleep(3 * time.Second)
	pieces := s.listPartitions()
	for _, n := range s.controllers {
		n.kill()
	}
	s.runListsBesideInserts(1, func() { time.Sleep(time.Second / 2) }) // Makes the routers forward their lists.
	s.network.SetConditions(simnet.Conditions{Delay: 3 * time.Millisecond})
	latencies := s.runListsBesideInserts(5, func() {
		time.Sleep(time.Second / 2)
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRelayList {
				s.counts["relayed-lists"]++
			}
			if frame.From == "store5" && frame.Method == protocol.MethodRead {
				frame.StallConnection(delay/2 + rand.N(delay/2))
			}
			return false
		}
		const duration = 3 * time.Second
		s.scheduleTransfers(pieces, transferCount, duration)
		time.Sleep(duration)
		s.intercept = nil
	})
	logf("longest-list-ms=%d", slices.Max(latencies).Milliseconds())
	if slices.Max(latencies) > maxLatency || s.counts["relayed-lists"] == 0 {
		failf("the longest list took %v and %d were relayed, expected at most %v and some", slices.Max(latencies), s.counts["relayed-lists"], maxLatency)
	}
}

func TestListsBesideASlowPieceLeader(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowLists(400*time.Millisecond, 0, failoverLimit) })
}

// scheduleTransfers makes count random pieces change their leaders within duration.
func (s *scenario) scheduleTransfers(pieces []*protocol.PartitionStatus, count int, duration time.Duration) {
	for range count {
		time.AfterFunc(rand.N(duration), func() {
			route := s.waitForLeader(chooseOne(pieces...).Route.Partition.PartitionId)
			storeIDs := route.Partition.ListVoterStoreIDs()
			if storeIDs[0] == route.LeaderStoreId {
				slices.Reverse(storeIDs)
			}
			_ = s.tryAdminister(route.Partition.PartitionId, s.newReconfiguration(storeIDs...)) // It is not done before the transfer.
		})
	}
}

// runSlowWideLists lists a seller of 40 pieces. For 3 s, one store answers after 900 ms, and transferCount random pieces change their leaders.
func runSlowWideLists(transferCount int) {
	options := newDefaultOptions()
	options.storeCount = 6
	s := &scenario{cluster: startCluster(options)}
	requireSuccess("split the seller", s.changePartitions(s.newHotSplitRequest(saleSeller, 40), stepTimeout))
	time.Sleep(3 * time.Second)
	s.runListsBesideInserts(50, func() { time.Sleep(time.Second) })
	if transferCount > 0 {
		s.scheduleTransfers(s.listPartitions(), transferCount, 3*time.Second)
	}
	s.intercept = func(frame simnet.Frame) bool {
		if isResponse(frame, protocol.MethodRead) && frame.From == "store5" {
			frame.StallConnection(900 * time.Millisecond)
		}
		return false
	}
	latencies := s.runListsBesideInserts(50, func() { time.Sleep(3 * time.Second) })
	logf("longest-list-ms=%d", slices.Max(latencies).Milliseconds())
}

func TestWideListsOutlastSlowPieces(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowWideLists(0) })
}

func TestWideListsOutlastSlowPiecesAndTransfers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowWideLists(10) })
}

func TestWideListsOutlastSlowPiecesAndManyTransfers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowWideLists(60) })
}

// The relay may lose all its pieces during the transfers, and a router with stale routes selects another. Each polls all pieces.
func TestWideListsShareTheirReadsDuringTransfers(t *testing.T) {
	const pieceCount, symptom = 64, "the lists took too many reads"
	t.Parallel()
	expectSymptom(t, "late_wide_lists_multiply_reads", symptom, func() {
		options := newDefaultOptions()
		options.storeCount, options.routerCount = 6, 48
		s := &scenario{cluster: startCluster(options)}
		requireSuccess("split the seller", s.changePartitions(s.newHotSplitRequest(saleSeller, pieceCount), stepTimeout))
		time.Sleep(3 * time.Second)
		s.network.SetConditions(simnet.Conditions{Delay: 10 * time.Millisecond})
		s.scheduleTransfers(s.listPartitions(), 300, time.Second)
		readCount := 0
		s.intercept = func(frame simnet.Frame) bool {
			if isResponse(frame, protocol.MethodRead) {
				readCount++
			}
			return false
		}
		listCount := len(s.runListsBesideInserts(10, func() { time.Sleep(time.Second) }))
		logf("%d lists took %d reads", listCount, readCount)
		if maxCount := listCount * pieceCount * 2 / 3; readCount > maxCount {
			failf("%s: %d, expected at most %d", symptom, readCount, maxCount)
		}
	})
}

// Most rounds lose the cursor of some piece.
func TestListsDuringWavesOfTransfers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowLists(100*time.Millisecond, 50, 2*kvclient.DefaultTimeout) })
}

func TestListsAreTimelyDuringWavesOfTransfers(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runSlowLists(100*time.Millisecond, 100, failoverLimit) })
}

// Each router has too few lists to share their rounds. For 3 s, one store answers too late for any list. See journal/wide-lists.md.
func TestWideListsShareTheirReads(t *testing.T) {
	const pieceCount = 64
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount, options.routerCount = 6, 48
		c := startCluster(options)
		requireSuccess("split the seller", c.changePartitions(c.newHotSplitRequest(saleSeller, pieceCount), stepTimeout))
		time.Sleep(3 * time.Second)
		c.network.SetConditions(simnet.Conditions{Delay: 10 * time.Millisecond})
		var readCount int
		var delay time.Duration
		c.intercept = func(frame simnet.Frame) bool {
			if isResponse(frame, protocol.MethodRead) {
				if readCount++; frame.From == "store5" {
					frame.StallConnection(delay)
				}
			}
			return false
		}
		runLists := func(duration time.Duration) {
			readCount = 0
			listCount := len(c.runCheckedLists(10, func(err error) {
				if delay == 0 || !sqlerror.HasCode(err, sqlerror.Retryable) {
					requireSuccess("list the seller", err)
				}
			}, func() { time.Sleep(duration) }))
			if logf("%d lists took %d reads", listCount, readCount); readCount > listCount*pieceCount*2/3 {
				failf("%d lists took %d reads, expected fewer than two for three pieces each", listCount, readCount)
			}
		}
		runLists(time.Second)
		delay = 900 * time.Millisecond
		runLists(3 * time.Second)
		delay = 0
		runLists(time.Second)
	})
}

// One store leads all pieces that select a relay, as after a split, and stops answering.
func TestWideListsOutlastTheirOnlyRelay(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount = 3
		s := &scenario{cluster: startCluster(options)}
		requireSuccess("split the seller", s.changePartitions(s.newHotSplitRequest(saleSeller, 40), stepTimeout))
		time.Sleep(3 * time.Second)
		pieces := s.listPartitions()
		for _, n := range s.controllers {
			n.kill() // The planner would spread the leaders again.
		}
		for _, piece := range pieces {
			s.move(piece.Route.Partition.PartitionId, 1, 2, 3)
		}
		latencies := s.runListsBesideInserts(50, func() {
			time.Sleep(time.Second) // The inserts tell the routers of the leaders.
			heal := s.isolate(s.getStore(1))
			time.Sleep(3 * kvclient.DefaultTimeout)
			heal()
		})
		if logf("longest-list-ms=%d", slices.Max(latencies).Milliseconds()); slices.Max(latencies) > failoverLimit {
			failf("the longest list took %v, expected at most %v", slices.Max(latencies), failoverLimit)
		}
	})
}

// The first router gets no route updates. It misses the moves of all pieces, and their old stores then drop its packets.
func TestWideListsOutlastMissedMoves(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.storeCount = 6
		s := &scenario{cluster: startCluster(options)}
		requireSuccess("split the seller", s.changePartitions(s.newHotSplitRequest(saleSeller, 40), stepTimeout))
		time.Sleep(3 * time.Second)
		pieces, r := s.listPartitions(), s.routers[0].current.router
		movePieces := func(storeIDs ...uint64) {
			var moves sync.WaitGroup
			for _, piece := range pieces {
				moves.Go(func() { s.move(piece.Route.Partition.PartitionId, storeIDs...) })
			}
			moves.Wait()
		}
		for _, n := range s.controllers {
			n.kill()
		}
		movePieces(1, 2, 3)
		for _, piece := range pieces {
			r.client.UpdateRoutes([]*protocol.Route{s.waitForLeader(piece.Route.Partition.PartitionId)})
		}
		requireSuccess("list the seller", r.listSaleSeller())
		movePieces(4, 5, 6)
		s.cut(s.stores[:3], slices.Concat(s.stores[3:], s.controllers, s.routers))
		for _, n := range s.controllers {
			n.start()
		}
		waitUntil("report the moves", stepTimeout, func() error {
			ctx, cancel := newCallContext()
			defer cancel()
			routes, err := r.client.Config.Directory.ListRoutes(ctx, pieces[0].Route.Partition.Start, pieces[len(pieces)-1].Route.Partition.End, protocol.MaxRoutePageSize)
			if slices.ContainsFunc(routes, func(route *protocol.Route) bool { return route.LeaderStoreId < 4 }) {
				return errors.New("a route has an old leader")
			}
			return err
		})
		startTime := time.Now()
		requireSuccess("list the seller", r.listSaleSeller())
		if latency := time.Since(startTime); latency > failoverLimit {
			failf("the list took %v, expected at most %v", latency, failoverLimit)
		}
	})
}
