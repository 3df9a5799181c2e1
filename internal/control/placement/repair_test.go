package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func TestPlaceGroupIsEven(t *testing.T) {
	for _, options := range []modelOptions{
		{storeCount: 3, zoneCount: 1, replicaCount: 3},
		{storeCount: 4, zoneCount: 1, replicaCount: 3},
		{storeCount: 12, zoneCount: 3, replicaCount: 3},
		{storeCount: 12, zoneCount: 1, replicaCount: 3, storesPerMachine: 4},
		{storeCount: 15, zoneCount: 3, replicaCount: 5},
		{storeCount: 60, zoneCount: 1, replicaCount: 3, partitionCount: 3000},
		{storeCount: 300, zoneCount: 3, replicaCount: 3, storesPerMachine: 5},
	} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			m := newModel(t, options)
			m.checkMembership(options.replicaCount, options.zoneCount)
			for name, counts := range map[string][]float64{"replica": m.getReplicaCounts(), "leader": m.getLeaderCounts()} {
				if slices.Max(counts)-slices.Min(counts) > max(2, getMean(counts)/10) {
					t.Errorf("%s counts are uneven: %v", name, counts)
				}
			}
			if peerCount := slices.Max(m.getPeerCounts()); peerCount > peerLimit {
				t.Errorf("a store has %v peers, expected at most %d", peerCount, peerLimit)
			}
			m.runFor(2 * time.Minute)
			if operators := m.takeOperators(); len(operators) > options.storeCount/10 {
				t.Errorf("operators on a new, idle group:%s", formatOperators(operators))
			}
		})
	}
}

func TestPlaceGroupUsesTheEmptiestStores(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, partitionCount: 1})
	placed, err := PlaceGroup(&m.cluster, modelGroupID+1, m.layout, Group{ReplicaCount: 3, InitialPartitionCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, storeID := range placed[0].StoreIDs {
		if m.cluster.Partitions[0].Route.Partition.FindReplicaOnStore(storeID) != nil {
			t.Errorf("second group is on store %d, which holds the first", storeID)
		}
	}
}

func TestPlaceGroupNeedsAMajority(t *testing.T) {
	cluster := &Cluster{Stores: []Store{{ID: 1}, {ID: 2}, {ID: 3, State: StoreDead}}}
	group := Group{ReplicaCount: 3, InitialPartitionCount: 2}
	if placed, err := PlaceGroup(cluster, modelGroupID, hashvector.NewLayout(1), group); err != nil || len(placed[0].StoreIDs) != 2 {
		t.Errorf("two stores: got %v, %v; expected two replicas", placed, err)
	}
	cluster.Stores[1].IsDraining = true
	if _, err := PlaceGroup(cluster, modelGroupID, hashvector.NewLayout(1), group); err == nil || !strings.Contains(err.Error(), "only 1 stores") {
		t.Errorf("one store: got error %v, expected one that counts the stores", err)
	}
}

func TestReplicasLeaveUnusableStores(t *testing.T) {
	for name, change := range map[string]func(*Store){
		"dead":     func(s *Store) { s.State = StoreDead },
		"lost":     func(s *Store) { s.State = StoreLost },
		"draining": func(s *Store) { s.IsDraining = true },
	} {
		for _, replicaCount := range []int{3, 5} {
			m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, partitionCount: 120, replicaCount: replicaCount})
			change(m.getStore(2))
			m.runUntilQuiet(time.Minute, 5*time.Second)
			m.checkMembership(replicaCount, 3)
			if reason := m.takeOperators()[0].Reason; reason != "store 2 is "+name {
				t.Errorf("reason is %q, expected that store 2 is %s", reason, name)
			}
		}
	}
}

func TestSingleReplicasAreSpreadAndDrained(t *testing.T) {
	w := &workload{writesPerSecond: 2000}
	m := startSteadyModel(t, modelOptions{storeCount: 4, replicaCount: 1}, w)
	startSale(m, w)
	m.runFor(2 * time.Second)
	checkLoadRatio(m, 3*time.Second)
	m.getStore(1).IsDraining = true
	m.runFor(10 * time.Second)
	m.checkMembership(1, 1)
}

func TestUnavailableStoreKeepsItsReplicas(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6})
	m.getStore(2).State = StoreUnavailable
	m.runFor(time.Minute)
	if operators := m.takeOperators(); countOperators(operators, Move) > 0 {
		t.Errorf("expected no move, got:%s", formatOperators(operators))
	}
}

func TestDeadVoterIsDemotedAndPromoted(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: 30})
	m.getStore(2).State = StoreDead
	m.runUntilQuiet(5*time.Second, time.Minute)
	for _, p := range m.cluster.Partitions {
		if replica := p.Route.Partition.FindReplicaOnStore(2); replica.GetRole() != protocol.ReplicaRole_ROLE_LEARNER || len(listVoters(p.Route.Partition)) != 2 {
			t.Fatalf("expected two voters and a learner on store 2, got %v", p.Route.Partition.Replicas)
		}
	}
	m.getStore(2).State = StoreUp
	m.runUntilQuiet(2*time.Minute, time.Minute)
	m.checkMembership(3, 1)
	if counts := m.getLeaderCounts(); slices.Max(counts)-slices.Min(counts) > 2 {
		t.Errorf("leader counts are %v after the store returned", counts)
	}
}

func TestLostStoreIsReplacedOnceThereIsASpare(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3})
	m.getStore(2).State = StoreLost
	m.runUntilQuiet(5*time.Second, 10*time.Second)
	m.checkMembership(2, 1)
	m.addStore("zone0", "replacement")
	m.runUntilQuiet(time.Minute, 10*time.Second)
	m.checkMembership(3, 1)
}

func TestLostVoterIsDemotedWithoutWaitingForCopies(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 4, partitionCount: 40})
	m.getStore(2).State = StoreLost
	expectedCount := 0
	for _, p := range m.cluster.Partitions {
		if p.Route.Partition.FindReplicaOnStore(2) != nil {
			expectedCount++
		}
	}
	m.runFor(roundInterval)
	demotions := slices.DeleteFunc(m.takeOperators(), func(operator Operator) bool { return !slices.Equal(operator.Learners, []uint64{2}) })
	if len(demotions) != expectedCount {
		t.Errorf("the first round demoted store 2 in %d partitions, expected %d", len(demotions), expectedCount)
	}
}

func TestFailedMergesDoNotDelayARepair(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: 1})
	m.cluster.Partitions[0].SizeBytes = DefaultMaxPartitionBytes + 1
	m.runUntil(time.Minute, "the partition is split", func() bool { return len(m.partitions) > 1 })
	for index := range m.cluster.Partitions {
		m.cluster.Partitions[index].SizeBytes = 0
	}
	failureCount := 0
	m.shouldFail = func(operator Operator) bool {
		if operator.Kind == Merge {
			failureCount++
		}
		return operator.Kind == Merge
	}
	m.runUntil(time.Hour, "the retry delay of the merges is long", func() bool { return failureCount >= 20 })
	m.getStore(2).State = StoreLost
	m.runUntil(time.Second, "store 2 votes nowhere", func() bool {
		return !slices.ContainsFunc(m.cluster.Partitions, func(p Partition) bool { return slices.Contains(p.Route.Partition.ListVoterStoreIDs(), 2) })
	})
}

func TestSurvivorOfTwoVotersIsRepaired(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3})
	m.getStore(2).State = StoreDead
	m.runUntilQuiet(5*time.Second, 5*time.Second)
	m.takeOperators()
	m.getStore(3).State = StoreDead
	m.addStore("zone0", "first spare")
	m.addStore("zone0", "second spare")
	m.runFor(10 * time.Second)
	if operators := m.takeOperators(); len(operators) > 0 {
		t.Errorf("operators without a quorum:%s", formatOperators(operators))
	}
	m.getStore(3).State = StoreLost
	m.runUntilQuiet(time.Minute, 5*time.Second)
	m.checkMembership(3, 1)
}

func TestDrainWaitsForASpareStore(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3})
	m.getStore(2).IsDraining = true
	m.runFor(10 * time.Second)
	if operators := m.takeOperators(); countOperators(operators, Move) > 0 {
		t.Errorf("expected no move, got:%s", formatOperators(operators))
	}
	m.addStore("zone0", "spare")
	m.runUntilQuiet(time.Minute, 10*time.Second)
	m.checkMembership(3, 1)
}

func TestZoneIsLostAndReturns(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 9, zoneCount: 3, partitionCount: 60})
	for _, test := range []struct {
		state     StoreState
		zoneCount int
	}{{StoreDead, 2}, {StoreUp, 3}} {
		for _, storeID := range []uint64{1, 4, 7} {
			m.getStore(storeID).State = test.state
		}
		m.runUntilQuiet(2*time.Minute, 40*time.Second)
		m.checkMembership(3, test.zoneCount)
	}
}

func TestReplicationFactorChanges(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 9, zoneCount: 3})
	for _, replicaCount := range []int{5, 3} {
		m.cluster.Groups[modelGroupID] = Group{ReplicaCount: replicaCount, InitialPartitionCount: len(m.partitions)}
		m.runUntilQuiet(2*time.Minute, 40*time.Second)
		m.checkMembership(replicaCount, 3)
	}
}

func TestMoveToAStoreThatFailsIsCancelled(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3})
	m.cluster.Partitions[0].SizeBytes, m.copyBytesPerSecond = 1<<30, 1e6
	m.addStore("zone0", "added")
	m.startOperators([]Operator{{Kind: Move, Partition: m.cluster.Partitions[0].Route.Partition, Voters: []uint64{1, 2, 4}, Reason: "test"}})
	m.getStore(4).State, m.copyBytesPerSecond = StoreLost, 1e9
	m.runUntilQuiet(10*time.Second, 5*time.Second)
	m.checkMembership(3, 1)
}

// One store's partitions grow until its disk is nearly full.
func TestFullStoreIsRelievedAndReceivesNothing(t *testing.T) {
	const capacity = 4 << 30
	m := newModel(t, modelOptions{storeCount: 6})
	m.planner.RecordManualMove(m.cluster.Partitions[0].Route.Partition.PartitionId, m.cluster.Now)
	for index := range m.cluster.Partitions {
		m.cluster.Partitions[index].SizeBytes = 500 << 20
	}
	otherBytes := capacity - uint64(m.getStoreSizes()[0]) - 1<<20
	getAvailableBytes := func() uint64 { return capacity - otherBytes - uint64(m.getStoreSizes()[0]) }
	for range time.Minute * 2 / roundInterval {
		m.getStore(1).Statistics = &protocol.StoreStatistics{DiskCapacityBytes: capacity, DiskAvailableBytes: getAvailableBytes()}
		m.runRound()
	}
	if operators := m.takeOperators(); getAvailableBytes() < capacity/40 || countOperators(operators, Move) != 1 || !strings.Contains(operators[0].Reason, "disk space") {
		t.Errorf("store has %d bytes available; expected one move for disk space, got:%s", getAvailableBytes(), formatOperators(operators))
	}
	m.checkMembership(3, 1)
}

func TestFullStoreLeadsOnlyIfAllVotersAreFull(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: 12})
	m.startWorkload(&workload{writesPerSecond: 2000})
	isLeading := func() bool {
		return slices.ContainsFunc(m.cluster.Partitions, func(p Partition) bool { return p.Route.LeaderStoreId == 1 })
	}
	m.getStore(1).Statistics = &protocol.StoreStatistics{DiskFull: true}
	m.runUntil(time.Second, "store 1 leads nothing", func() bool { return !isLeading() })
	m.takeOperators()
	m.runFor(2 * time.Minute)
	if operators := m.takeOperators(); slices.ContainsFunc(operators, func(operator Operator) bool { return operator.LeaderStoreID == 1 }) {
		t.Errorf("the full store 1 received a leader:%s", formatOperators(operators))
	}

	m.getStore(2).Statistics, m.getStore(3).Statistics = m.getStore(1).Statistics, m.getStore(1).Statistics
	m.runFor(time.Minute)
	if operators := m.takeOperators(); countOperators(operators, TransferLeader) > 0 {
		t.Errorf("leaders moved between full stores:%s", formatOperators(operators))
	}
	for storeID := range uint64(3) {
		m.getStore(storeID + 1).Statistics = nil
	}
	m.runUntil(2*time.Minute, "store 1 leads again", isLeading)
}

func TestFailingOperatorsBackOff(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: 1})
	m.cluster.Partitions[0].SizeBytes = 40 << 30
	m.shouldFail = func(operator Operator) bool { return operator.PieceBytes > 0 }
	m.runFor(time.Hour)
	if count := len(m.takeOperators()); count < 2 || count > 16 {
		t.Errorf("%d attempts in an hour, expected 2 to 16", count)
	}
	w := &workload{writesPerSecond: 2000}
	m.startWorkload(w)
	startSale(m, w)
	m.runUntil(time.Second, "the hot seller is split despite the failures", func() bool { return len(m.listValuePartitions(saleSeller)) > 1 })
}

func TestSizeSplitsAndMergesKeepTheirLimits(t *testing.T) {
	const limit = 64 << 20
	m := newModel(t, modelOptions{storeCount: 4, config: Config{MaxPartitionBytes: limit}})
	initialCount := len(m.partitions)
	m.cluster.Partitions[0].SizeBytes, m.cluster.Partitions[1].SizeBytes = 10*limit, limit+1
	m.runUntilQuiet(2*time.Minute, 3*time.Minute)
	if operators := m.takeOperators(); len(m.partitions) != initialCount+20 || countOperators(operators, Merge) > 0 {
		t.Errorf("%d partitions, expected 20 more than %d and no merge:%s", len(m.partitions), initialCount, formatOperators(operators))
	}
	for index := range m.cluster.Partitions {
		m.cluster.Partitions[index].SizeBytes = 0
	}
	m.runUntilQuiet(2*time.Minute, time.Minute)
	if len(m.partitions) != initialCount {
		t.Errorf("%d partitions after the rows were deleted, expected the initial %d", len(m.partitions), initialCount)
	}
}

func TestManualMoveIsRespected(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: 30})
	for _, p := range m.cluster.Partitions {
		m.planner.RecordManualMove(p.Route.Partition.PartitionId, m.cluster.Now)
	}
	m.addStore("zone0", "added")
	m.runFor(manualHoldDuration - time.Second)
	if operators := m.takeOperators(); len(operators) > 0 {
		t.Errorf("operators during the hold:%s", formatOperators(operators))
	}
	m.runFor(2 * time.Minute)
	if counts := m.getReplicaCounts(); getMaxDeviation(counts) > 0.1 {
		t.Errorf("replica counts are %v after the hold", counts)
	}
}

func TestStoreRunsFewMergesAtOnce(t *testing.T) {
	const partitionCount = 32
	m := newModel(t, modelOptions{storeCount: 3, partitionCount: partitionCount})
	setSizes := func(sizeBytes uint64) {
		for index := range m.cluster.Partitions {
			m.cluster.Partitions[index].SizeBytes = sizeBytes
		}
	}
	setSizes(DefaultMaxPartitionBytes + 1)
	m.runUntil(time.Minute, "all partitions are split", func() bool { return len(m.partitions) >= 2*partitionCount })
	setSizes(0)
	m.runUntil(time.Hour, "all are merged again", func() bool {
		merges := slices.DeleteFunc(slices.Clone(m.cluster.Operators), func(o Operator) bool { return o.Kind != Merge })
		if 2*len(merges) > maxMergingReplicas {
			t.Fatalf("%d merges run at once", len(merges))
		}
		return len(m.partitions) == partitionCount
	})
}

func TestOversizedPartitionIsRepairedDespiteItsScan(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, partitionCount: 1})
	m.shouldFail = func(operator Operator) bool { return operator.Kind == Split } // Its scan outlasts a round.
	p := &m.cluster.Partitions[0]
	p.SizeBytes = 2 * DefaultMaxPartitionBytes
	failedID := p.Route.Partition.Replicas[1].StoreId
	m.getStore(failedID).State = StoreDead
	if operators := m.planner.PlanRound(&m.cluster).Operators; len(operators) != 1 || !slices.Contains(operators[0].Learners, failedID) {
		t.Fatalf("expected the demotion of store %d, got:%s", failedID, formatOperators(operators))
	}
	m.runUntil(5*time.Minute, "the repair", func() bool {
		return m.cluster.Partitions[0].Route.Partition.FindReplicaOnStore(failedID) == nil
	})
}

func TestRoutineCopyOutlastsAPauseOfItsTarget(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, partitionCount: 1})
	m.cluster.Partitions[0].SizeBytes, m.copyBytesPerSecond = 200<<20, 8<<20
	source := m.cluster.Partitions[0].Route.Partition
	m.getStore(source.Replicas[1].StoreId).IsDraining = true
	m.runFor(5 * time.Second)
	voters := m.cluster.Operators[0].Voters
	target := m.getStore(voters[slices.IndexFunc(voters, func(storeID uint64) bool { return source.FindReplicaOnStore(storeID) == nil })])
	target.State = StoreUnavailable
	m.runFor(5 * time.Second)
	target.State = StoreUp
	m.runFor(time.Minute)
	if m.copiedBytes != 200<<20 {
		t.Errorf("copied %.0f bytes, expected one copy:%s", m.copiedBytes, formatOperators(m.takeOperators()))
	}
}

// A cancelled move has left a learner in the zone of a voter that stays.
func TestDrainPromotesNoLearnerOfAnotherZone(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3, partitionCount: 1})
	descriptor := m.cluster.Partitions[0].Route.Partition
	setMembership(descriptor, []uint64{1, 2, 3}, []uint64{4})
	m.getStore(2).IsDraining = true
	m.runRound()
	if operators := m.takeOperators(); len(operators) != 1 || !slices.Equal(slices.Sorted(slices.Values(operators[0].Voters)), []uint64{1, 3, 5}) {
		t.Errorf("expected one move to stores 1, 3 and 5, got:%s", formatOperators(operators))
	}
}
