package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	sparseConnectionCount = 100
	sparseMeanPause       = 60 * time.Millisecond
	// sparseWarmUp lets the store count the reads of a heartbeat interval, and tell the router.
	sparseWarmUp = 500 * time.Millisecond
)

// read sends a point read as a cached plan does, so one that follows a pause is deferrable.
func (c *sqlConnection) read(r *router, id rowID) (int64, error) {
	c.bind(r)
	if !c.call.StartGet(r.getSchema(id.table), r.encodeKey(id)) {
		return r.readValue(r.client, id)
	}
	<-c.notified
	encoded, err := c.call.FinishGet(context.Background())
	if err != nil || encoded == nil {
		return absent, err
	}
	_, value := r.decodeRow(id.table, encoded)
	return value, nil
}

// sparseLoad is many connections that pause between their requests. Each checks its own row.
type sparseLoad struct {
	readLatencies, writeLatencies []time.Duration
	stop                          func()
}

func (s *scenario) startSparseLoad(readPercent int) *sparseLoad {
	s.workloads.stop()
	var connections sync.WaitGroup
	isStopped := false
	load := &sparseLoad{stop: func() {
		isStopped = true
		connections.Wait()
	}}
	for index := range sparseConnectionCount {
		connections.Go(func() {
			var connection sqlConnection
			id, written := s.watchedID, absent
			id.id -= 1 + int64(index) // The workloads use no negative ids.
			for time.Sleep(rand.N(sparseMeanPause)); !isStopped; time.Sleep(sparseMeanPause/2 + rand.N(sparseMeanPause)) {
				start := time.Now()
				if rand.IntN(100) >= readPercent {
					written = max(written, 0) + 1
					if _, err := connection.mutate(s.router, s.router.newMutation(kvclient.Replace, id, written)); err != nil {
						failf("write %v: %v", id, err)
					}
					load.writeLatencies = append(load.writeLatencies, time.Since(start))
				} else if value, err := connection.read(s.router, id); err != nil || value != written {
					failf("a read of %v returned %d, %v; expected %d", id, value, err, written)
				} else {
					load.readLatencies = append(load.readLatencies, time.Since(start))
				}
			}
		})
	}
	time.Sleep(sparseWarmUp)
	load.readLatencies, load.writeLatencies = nil, nil
	return load
}

// getNinetiethPercentile leaves out the requests that a simulated process has stalled.
func getNinetiethPercentile(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*9/10]
}

func configureSparseLoad(o *clusterOptions) {
	o.storeConfig.MemoryBytes, o.storeConfig.LogSegmentBytes = 64<<20, 1<<20
	o.storeConfig.LogFlushBytes, o.storeConfig.LogRetentionBytes = 4<<20, 4<<20
}

// countFrames counts the requests and one-way messages of each method during duration.
func (c *cluster) countFrames(duration time.Duration, isSelected func(simnet.Frame) bool) map[protocol.Method]int {
	counts := map[protocol.Method]int{}
	c.intercept = func(frame simnet.Frame) bool {
		if (frame.Kind == transport.KindRequest || frame.Kind == transport.KindOneWay) && isSelected(frame) {
			counts[frame.Method]++
		}
		return false
	}
	time.Sleep(duration)
	c.intercept = nil
	return counts
}

func isAnyFrame(simnet.Frame) bool { return true }

func TestSparseRequestsShareFramesAndDelayNoOtherReader(t *testing.T) {
	runScenario(t, 1, configureSparseLoad, func(s *scenario) {
		measureClosedLoop := func() time.Duration {
			var connection sqlConnection
			start := time.Now()
			for range 200 {
				if _, err := connection.read(s.router, s.watchedID); err != nil {
					failf("read: %v", err)
				}
			}
			return time.Since(start)
		}
		s.workloads.stop()
		aloneDuration := measureClosedLoop()
		load := s.startSparseLoad(80)
		defer load.stop()
		counts, exchangeCount := s.countFrames(time.Second, isAnyFrame), int(time.Second/s.options.storeConfig.MinConfirmInterval)
		if counts[protocol.MethodReportTerm]+counts[protocol.MethodConfirm] > 0 || counts[protocol.MethodRaft] > 2*exchangeCount*5/4 {
			failf("the frames by method were %v, expected only about two for each of %d exchanges between the stores", counts, exchangeCount)
		}
		if latency := getNinetiethPercentile(load.readLatencies); latency > 3*time.Millisecond {
			failf("the 90th percentile of the reads was %v, expected at most 3ms", latency)
		}
		if duration := measureClosedLoop(); duration > aloneDuration*5/4 {
			failf("closed-loop reads took %v, expected about the %v that they take alone", duration, aloneDuration)
		}
	})
}

func TestDistantFollowersAreAskedByTheRouter(t *testing.T) {
	runScenario(t, 1, configureSparseLoad, func(s *scenario) {
		const roundTrip = 4 * time.Millisecond
		s.workloads.stop()
		s.delayFrames(roundTrip/2, isAnyFrame)
		s.getStore(1).kill() // It forgets the round trips that it has measured.
		s.getStore(1).start()
		s.move(s.parentID, 1, 2, 3)
		load := s.startSparseLoad(100)
		time.Sleep(time.Second)
		load.stop()
		if latency := getNinetiethPercentile(load.readLatencies); latency > roundTrip*5/4 {
			failf("the 90th percentile of the reads was %v, expected about one round trip of %v", latency, roundTrip)
		}
	})
}

func TestSecondFollowerGetsFewBatches(t *testing.T) {
	runScenario(t, 1, configureSparseLoad, func(s *scenario) {
		defer s.startSparseLoad(0).stop()
		countBatches := func(storeName string) int {
			return s.countFrames(time.Second/2, isRaftTo(storeName))[protocol.MethodRaft]
		}
		if firstCount, secondCount := countBatches("store2"), countBatches("store3"); secondCount*4 > firstCount {
			failf("the followers got %d and %d batches, expected a quarter as many for the second", firstCount, secondCount)
		}
	})
}

func TestSilentFirstFollowerDelaysSparseRequestsBriefly(t *testing.T) {
	for name, readPercent := range map[string]int{"writes": 0, "mixed": 80} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, configureSparseLoad, func(s *scenario) {
				load := s.startSparseLoad(readPercent)
				resume := s.getStore(2).pause()
				time.Sleep(2 * peerSilence)
				resume()
				time.Sleep(peerSilence)
				load.stop()
				if latency := slices.Max(append(load.readLatencies, 0)); latency > 8*time.Millisecond {
					failf("a read took %v, expected at most 8ms", latency)
				}
				if latency := slices.Max(load.writeLatencies); latency > 20*time.Millisecond {
					failf("a write took %v, expected at most 20ms", latency)
				}
			})
		})
	}
}

// peerSilence is longer than a silent store counts as live.
const peerSilence = time.Second

func TestReadsAreConfirmedWhileRaftBatchesStall(t *testing.T) {
	runScenario(t, 1, configureSparseLoad, func(s *scenario) {
		load := s.startSparseLoad(100)
		held := s.holdFrames(func(frame simnet.Frame) bool { return frame.Method == protocol.MethodRaft })
		time.Sleep(peerSilence / 4)
		held.release()
		load.stop()
		if latency := slices.Max(load.readLatencies); latency > 12*time.Millisecond {
			failf("a read took %v, expected at most 12ms", latency)
		}
	})
}

// Store 1 is deposed, and gets only the batches that answered its earlier confirmations, again and again.
func TestOldSharedResponsesConfirmNoNewRead(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		s.defersDirectReads = true
		var responses []simnet.Frame
		s.intercept = func(frame simnet.Frame) bool {
			isResponse := isRaftTo("store1")(frame) && decodePayload[protocol.RaftBatch](frame).ConfirmResponse != nil
			if isResponse {
				responses = append(responses, frame)
			}
			return isResponse
		}
		s.readDirectly(20*time.Millisecond, 1)
		if len(responses) == 0 {
			failf("no confirmation shared a batch, so the scenario tests nothing")
		}
		heal := s.isolateUnnoticed("store1", isAnyFrame)
		s.waitForLeader(s.parentID, 1)
		s.writeWatchedRow()
		s.requireStillLeading(1, s.parentID)
		stop := runInBackground(func() {
			for _, frame := range responses {
				frame.Deliver()
			}
		})
		s.readDirectly(200*time.Millisecond, 1)
		stop()
		heal()
	})
}

// Store 1 learns of the new term only from the refusals of its confirmations.
func TestSharedRefusalExposesDeposedLeader(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		s.defersDirectReads = true
		heal := s.isolateUnnoticed("store1", isAnyFrame)
		s.waitForLeader(s.parentID, 1)
		s.writeWatchedRow()
		isIsolated, refusalCount := s.intercept, 0
		s.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRaft {
				batch := decodePayload[protocol.RaftBatch](frame)
				if batch.ConfirmResponse != nil {
					refusalCount++
				}
				if (batch.ConfirmRequest != nil || batch.ConfirmResponse != nil) && len(batch.Messages)+len(batch.Notices) == 0 {
					return false
				}
			}
			return isIsolated(frame)
		}
		s.readDirectly(200*time.Millisecond, 1)
		if s.requireStillLeading(1, s.parentID); refusalCount == 0 {
			failf("no follower answered a confirmation, so the scenario tests nothing")
		}
		heal()
	})
}

// Some connections increment a row each. The others read them, and must see every increment that was acknowledged or seen.
func TestSparseRequestsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		const connectionCount, period = 40, faultPeriod / 2
		options := drawOptions()
		options.storeConfig.MinConfirmInterval = 5 * time.Millisecond // Few reads then suffice for sharing.
		options.storeConfig.MaxConfirmRoundTrip = time.Second
		j := startInjector(options)
		client := j.createNode("client", runRouter)
		client.start()
		waitUntil("start the client", recoveryTimeout, client.checkReady)
		r, deadline := client.current.router, time.Now().Add(period)
		getID := func(index int) rowID { return rowID{table: "counters", seller: hotSeller, id: -1 - int64(index)} }
		var acknowledgedCounts, seenValues [connectionCount / 8]int64
		var connections sync.WaitGroup
		for index := range connectionCount {
			connections.Go(func() {
				var connection sqlConnection
				for ; time.Now().Before(deadline); time.Sleep(sparseMeanPause/2 + rand.N(sparseMeanPause)) {
					if index < len(acknowledgedCounts) {
						if _, err := connection.mutate(r, r.newMutation(kvclient.Upsert, getID(index), 1)); r.classify(err) == acknowledged {
							acknowledgedCounts[index]++
						}
						continue
					}
					rowIndex := rand.IntN(len(seenValues))
					minValue := max(acknowledgedCounts[rowIndex], seenValues[rowIndex])
					if value, err := connection.read(r, getID(rowIndex)); err == nil && max(value, 0) < minValue {
						failf("a read of %v returned %d, expected at least %d", getID(rowIndex), value, minValue)
					} else if err == nil {
						seenValues[rowIndex] = max(seenValues[rowIndex], value)
					}
				}
			})
		}
		counts := j.countFrames(sparseWarmUp, func(frame simnet.Frame) bool {
			return frame.Method == protocol.MethodRaft && decodePayload[protocol.RaftBatch](frame).ConfirmRequest != nil
		})
		j.counts["shared-confirmations"] = counts[protocol.MethodRaft]
		j.injectFaults(drawFaults(), period)
		j.forgetLostDisksIfBlocked()
		connections.Wait()
		j.verifyAndReport()
	})
}
