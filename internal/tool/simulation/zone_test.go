package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
)

func useThreeZones(o *clusterOptions) {
	shortenDeadTimeout(o)
	o.storeCount, o.zoneCount, o.partitionCount = 6, 3, 12
	o.storeConfig.LogRetentionBytes, o.storeConfig.CatchUpRetentionBytes = 0, 0
}

func listZone(nodes []*node, zone string) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.zone != zone })
}

// cutZonePower stops the stores and the controller of a zone.
func (c *cluster) cutZonePower(zone string) (restore func()) {
	var restores []func()
	for _, n := range listZone(c.listServers(), zone) {
		restores = append(restores, n.cutPower())
	}
	return combineFunctions(restores...)
}

func (c *cluster) checkStop(stores, zones []string) (status *protocol.ClusterStatus) {
	waitUntil("get the status", stepTimeout, func() (err error) {
		ctx, cancel := newCallContext()
		defer cancel()
		status, err = c.control.CheckStop(ctx, stores, zones)
		return err
	})
	return status
}

func (c *cluster) getStatus() *protocol.ClusterStatus { return c.checkStop(nil, nil) }

// mapNextReplicaIDs returns values that grow with each replica that is added to a partition.
func (c *cluster) mapNextReplicaIDs() map[uint64]uint64 {
	nextIDs := map[uint64]uint64{}
	for _, status := range c.listPartitions() {
		nextIDs[status.Route.Partition.PartitionId] = status.Route.Partition.NextReplicaId
	}
	return nextIDs
}

// requireNoCopies fails if action adds a replica or makes a store copy one.
func (c *cluster) requireNoCopies(action func()) {
	before, chunkCount := c.mapNextReplicaIDs(), c.counts["snapshot-chunks"]
	action()
	if after := c.mapNextReplicaIDs(); !maps.Equal(before, after) || c.counts["snapshot-chunks"] > chunkCount {
		failf("%d snapshot chunks were sent, and the next replica ids changed from %v to %v", c.counts["snapshot-chunks"]-chunkCount, before, after)
	}
}

// requireRisk fails unless expectedCount partitions depend on one store, on one zone, and on the given zone.
func (c *cluster) requireRisk(zone string, expectedCount uint32) {
	status := c.checkStop(nil, []string{zone})
	counts := []uint32{status.StoreRiskCount, status.ZoneRiskCount, status.StopCheck.BlockingCount}
	if slices.Min(counts) != expectedCount || slices.Max(counts) != expectedCount || status.UnavailableCount > 0 {
		failf("the risk counts are %v and %d partitions are unavailable, expected %d and none", counts, status.UnavailableCount, expectedCount)
	}
}

func TestZonesRebootInTurnWithoutCopies(t *testing.T) {
	runWithControllers(t, 1, useThreeZones, func(s *scenario) {
		s.workloads.stop()
		defer s.probeWrites(50*time.Millisecond, drawProbeID)()
		s.requireNoCopies(func() {
			for index := range 3 {
				nextZone := fmt.Sprint("zone", (index+1)%3)
				restore := s.cutZonePower(fmt.Sprint("zone", index))
				time.Sleep(20 * time.Second)
				s.requireRisk(nextZone, s.getStatus().PartitionCount)
				restore()
				waitUntil("recover", recoveryTimeout, s.checkHealth)
				s.requireRisk(nextZone, 0)
			}
		})
	})
}

// The zone has the coordinator, and falls silent for longer than a client remembers a failure.
func TestBarriersAreQuickWhileAZoneIsSilent(t *testing.T) {
	runWithControllers(t, 1, useThreeZones, func(s *scenario) {
		s.workloads.stop()
		r, w := s.routers[0].current.router, new(commitOrderWorkload)
		var targets []transport.Target
		for _, n := range s.stores {
			targets = append(targets, transport.Target{NodeID: n.current.identity.StoreId, Address: n.address})
		}
		w.routers, w.clients = []*router{r}, []*barrier.Client{barrier.NewClient(r.client.Config.Pool, func() []transport.Target { return targets })}
		requireBarriers := func(duration, limit time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second) {
				startTime := time.Now()
				requireSuccess("take a barrier", w.takeBarrier(r))
				if elapsed := time.Since(startTime); elapsed > limit {
					failf("a barrier took %v, expected at most %v", elapsed, limit)
				}
			}
		}
		requireBarriers(time.Second, time.Second)
		first := slices.IndexFunc(targets, func(target transport.Target) bool { return target.NodeID == 1 })
		restore := s.cutZonePower(s.stores[first].zone)
		requireBarriers(2*time.Second, 2*time.Second)
		requireBarriers(35*time.Second, 500*time.Millisecond)
		// A store that has handed over its leaderships is now needed for each of its quorums.
		slow := s.stores[(first+1)%len(s.stores)]
		restoreDisk := slowFaults["disk"](s.cluster, []*node{slow})
		stopWrites := s.probeWrites(20*time.Millisecond, drawProbeID)
		waitFor("hand over", func() bool {
			return s.getStatus().Stores[targets[(first+1)%len(targets)].NodeID-1].Statistics.GetSlowReason() != ""
		})
		stopWrites()
		time.Sleep(2 * time.Second)
		requireBarriers(3*time.Second, 500*time.Millisecond)
		restoreDisk()
		restore()
		requireBarriers(10*time.Second, 2*time.Second)
	})
}

func TestZoneIsRebuiltAfterItsTimeoutDespiteFailovers(t *testing.T) {
	const zoneTimeout = 40 * time.Second
	runWithControllers(t, 1, func(o *clusterOptions) {
		useThreeZones(o)
		o.settings.ZoneDeadTimeoutNanoseconds = int64(zoneTimeout)
	}, func(s *scenario) {
		s.workloads.stop()
		s.requireNoCopies(func() {
			for _, n := range listZone(s.stores, "zone0") {
				n.kill()
			}
			for _, n := range s.controllers {
				time.Sleep(zoneTimeout / 4)
				n.cutPower()()
			}
			time.Sleep(zoneTimeout / 8)
		})
		time.Sleep(zoneTimeout / 4)
		if status := s.getStatus(); status.UnderReplicatedCount > 0 || status.ZoneRiskCount != status.PartitionCount {
			failf("%d of %d partitions are under-replicated and %d depend on one zone", status.UnderReplicatedCount, status.PartitionCount, status.ZoneRiskCount)
		}
	})
}

// The planner spreads the pieces of a manual split like those of a hot value.
func TestPiecesAreSpreadWhileAZoneIsDown(t *testing.T) {
	runWithControllers(t, 1, useThreeZones, func(s *scenario) {
		defer s.cutZonePower("zone0")()
		time.Sleep(10 * time.Second)
		defer s.probeWrites(20*time.Millisecond, func() rowID { return rowID{table: "counters", seller: hotSeller, id: drawProbeID().id} })()
		before := s.mapNextReplicaIDs()
		requireSuccess("split", s.changePartitions(s.newHotSplitRequest(hotSeller, 8), stepTimeout))
		time.Sleep(3 * time.Second)
		leaders := map[uint64]bool{}
		for _, status := range s.listPartitions() {
			partition := status.Route.Partition
			if before[partition.PartitionId] == 0 {
				leaders[status.Route.LeaderStoreId] = true
			}
			if len(partition.Replicas) != 3 || len(partition.ListVoterStoreIDs()) != 2 {
				failf("expected two voters and a learner: %s", formatRoute(status.Route))
			}
		}
		if len(leaders) != 4 {
			failf("the pieces have the leaders %v, expected all four running stores", leaders)
		}
	})
}

func TestCutBetweenZonesStartsNoRepair(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { useThreeZones(o); o.storeCount, o.partitionCount = 9, 36 }, func(s *scenario) {
		s.workloads.stop()
		defer s.probeWrites(50*time.Millisecond, drawProbeID)()
		s.requireNoCopies(func() {
			first, second, third := listZone(s.listServers(), "zone0"), listZone(s.listServers(), "zone1"), listZone(s.stores, "zone2")
			for _, sides := range [][2][]*node{{first, second}, {third, slices.Concat(first[1:], second[1:])}} {
				heal := s.cut(sides[0], sides[1])
				time.Sleep(20 * time.Second)
				if status := s.getStatus(); status.UnavailableCount > 0 {
					failf("the status calls %v unavailable", status.UnavailablePartitions)
				}
				heal()
				waitUntil("recover", recoveryTimeout, s.checkHealth)
			}
		})
	})
}

// With a spare store, the repair never ends.
func TestRebootBesideADeadStoreNeedsNoOperator(t *testing.T) {
	runWithControllers(t, 4, func(o *clusterOptions) { o.storeCount = chooseOne(3, 4) }, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 1, 2, 3)
		s.intercept = isSnapshotChunk
		defer s.getStore(3).cutPower()()
		for _, delay := range []time.Duration{12 * time.Second, 25 * time.Second} {
			time.Sleep(delay)
			s.getStore(chooseOne[uint64](1, 2)).cutPower()()
			requireWithin("a write after the reboot", restartTimeout, s.writeWatchedRow)
		}
	})
}

// stopZone takes all servers if the cluster has no zones.
func (j *injector) stopZone() {
	var restores []func()
	for _, n := range listZone(j.listServers(), chooseOne(j.stores...).zone) {
		if !j.isBusy[n.name] {
			j.isBusy[n.name] = true
			restores = append(restores, n.cutPower(), func() { j.isBusy[n.name] = false })
		}
	}
	time.Sleep(chooseOne(0, 5*time.Second))
	holdFault(combineFunctions(restores...))
}

func (j *injector) cutZones() {
	holdFault(j.cut(listZone(j.listServers(), "zone0"), listZone(j.listServers(), chooseOne("zone1", "zone2"))))
}

func (j *injector) crashRepeatedly() {
	j.withNode(j.stores, func(n *node) {
		for range 4 {
			n.kill()
			time.Sleep(chooseOne(0, time.Second, 3*time.Second))
			n.start()
			time.Sleep(chooseOne(100*time.Millisecond, time.Second))
		}
	})
}

// rebootBesideDeadStore reboots a store before, during or after the demotion of another.
func (j *injector) rebootBesideDeadStore() {
	j.withNode(j.stores, func(dead *node) {
		restore := dead.cutPower()
		time.Sleep(chooseOne(time.Second, 4*time.Second, 11*time.Second))
		j.withNode(j.stores, func(rebooted *node) { rebooted.cutPower()() })
		holdFault(restore)
	})
}

// The planner evens out the leaders of hot pieces while a silent zone's replicas still vote.
func TestReadsFollowATransferBesideASilentVoter(t *testing.T) {
	runScenario(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 1, 2, 3)
		defer s.getStore(3).cutPower()()
		time.Sleep(2 * time.Second)
		var reads sync.WaitGroup
		stop := runInBackground(func() {
			reads.Go(func() {
				startTime := time.Now()
				if s.readWatchedValue(s.router); time.Since(startTime) > 500*time.Millisecond {
					failf("a read took %v, expected at most 500ms", time.Since(startTime))
				}
			})
		})
		for range 3 {
			s.move(s.parentID, 2, 1, 3)
			s.move(s.parentID, 1, 2, 3)
		}
		stop()
		reads.Wait()
	})
}

func TestTableCreatedInAZoneOutageHasNoMajorityInOneZone(t *testing.T) {
	runWithControllers(t, 2, func(o *clusterOptions) {
		useThreeZones(o)
		o.settings.ReplicationFactor = chooseOne[uint32](3, 5)
		o.storeCount = 9
	}, func(s *scenario) {
		s.workloads.stop()
		restore := s.cutZonePower("zone0")
		time.Sleep(chooseOne(4*time.Second, 13*time.Second))
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
		defer cancel()
		requireSuccess("create a table", s.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{
			Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: &protocol.CreateTable{Table: newTable("late"), PartitionCount: 6}},
		}))
		s.counts["creation-ms"] = int(time.Since(startTime).Milliseconds())
		time.Sleep(2 * time.Second)
		partitions, err := s.control.ListPartitions(ctx, s.router.getSchema("late").Table.GroupId)
		if err != nil || len(partitions) != 6 {
			failf("got %d partitions and error %v, expected 6", len(partitions), err)
		}
		for _, status := range partitions {
			partition, zoneCounts := status.Route.Partition, map[string]int{}
			for _, storeID := range partition.ListVoterStoreIDs() {
				zone := s.getStore(storeID).zone
				if zoneCounts[zone]++; 2*zoneCounts[zone] > len(partition.ListVoterStoreIDs()) {
					failf("%s has a majority of the replicas %v", zone, partition.Replicas)
				}
			}
		}
		restore()
	})
}
