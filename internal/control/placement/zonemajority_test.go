package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *model) hasZoneMajority(storeIDs []uint64) bool {
	zoneCounts := map[string]int{}
	return slices.ContainsFunc(storeIDs, func(storeID uint64) bool {
		zone := m.getStore(storeID).Zone
		zoneCounts[zone]++
		return zoneCounts[zone] > max(1, len(storeIDs)/2)
	})
}

func (m *model) setReplicaCount(replicaCount int) {
	group := m.cluster.Groups[modelGroupID]
	m.minReplicaCount = min(cmp.Or(m.minReplicaCount, group.ReplicaCount), replicaCount)
	group.ReplicaCount = replicaCount
	m.cluster.Groups[modelGroupID] = group
}

func (m *model) requireNoZoneMajority() {
	m.t.Helper()
	for _, operator := range m.takeOperators() {
		require.False(m.t, m.hasZoneMajority(operator.Voters), "voters %v replace %v: %s", operator.Voters, operator.Partition.Replicas, operator.Reason)
	}
}

// Stores 1, 4, 7 and 10 are in zone0.
func TestRepairGivesNoZoneAMajority(t *testing.T) {
	setZoneState := func(state StoreState) func(*model) { return func(m *model) { m.setZoneState("zone0", state) } }
	for _, outage := range []StoreState{StoreUnavailable, StoreAbsent} {
		for _, test := range []struct {
			name                     string
			initialCount, finalCount int
			injectFault              func(*model)
		}{
			{"outage", 5, 5, setZoneState(outage)},
			{"one to three", 1, 3, setZoneState(outage)},
			{"three to five", 3, 5, setZoneState(outage)},
			{"five to three", 5, 3, setZoneState(outage)},
			{"dead store", 3, 3, func(m *model) { m.setZoneState("zone0", outage); m.getStore(1).State = StoreDead }},
			{"lost store", 3, 3, func(m *model) { m.setZoneState("zone0", outage); m.getStore(1).State = StoreLost }},
			{"drain", 3, 3, func(m *model) {
				m.setZoneState("zone0", outage)
				m.getStore(1).State, m.getStore(1).IsDraining = StoreUp, true
			}},
		} {
			t.Run(fmt.Sprint(test.name, " in state ", outage), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, replicaCount: test.initialCount})
				test.injectFault(m)
				m.setReplicaCount(test.finalCount)
				m.runFor(time.Minute)
				for _, storeID := range []uint64{4, 7, 10} {
					m.getStore(storeID).State = StoreUp
				}
				if first := m.getStore(1); first.State == outage {
					first.State = StoreUp
				}
				m.runUntilQuiet(10*time.Minute, time.Minute)
				m.requireNoZoneMajority()
				m.checkMembership(test.finalCount, 3)
			})
		}
	}
}

// A cancelled move has left a learner in the zone of a surviving voter.
func TestRepairPromotesNoLearnerIntoAZoneMajority(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3, partitionCount: 1})
	setMembership(m.cluster.Partitions[0].Route.Partition, []uint64{1, 2, 3}, []uint64{5})
	m.cluster.Partitions[0].Route.LeaderStoreId, m.getStore(1).State = 2, StoreDead
	m.runFor(10 * time.Second)
	m.requireNoZoneMajority()
	m.checkMembership(3, 3)
}

func TestRepairPrefersARecentlyFullStoreToAZoneMajority(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3})
	m.runRound()
	m.planner.storeHistories[4].fullHoldEndTime, m.getStore(1).State = fullHoldDuration, StoreDead
	m.runFor(10 * time.Second)
	m.requireNoZoneMajority()
	m.checkMembership(3, 3)
}

func TestDrainOfOneStoreOfAnAbsentZoneEnds(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3})
	m.setZoneState("zone0", StoreAbsent)
	m.getStore(1).State, m.getStore(1).IsDraining = StoreDead, true
	m.runFor(10 * time.Second)
	for _, p := range m.cluster.Partitions {
		require.Nil(t, p.Route.Partition.FindReplicaOnStore(1))
	}
}

func TestDrainOfAWholeZoneEnds(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3})
	m.getStore(1).IsDraining, m.getStore(4).IsDraining = true, true
	m.runFor(10 * time.Second)
	m.checkMembership(3, 2)
}

// One store of each zone drains or fails at random, beside outages of a zone, sales and changes of the replication factor.
func TestRandomEventsGiveNoZoneAMajority(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, modelOptions{storeCount: 12, zoneCount: 3, seed: seed})
			w := &workload{writesPerSecond: 1000, saleSellers: []uint64{saleSeller}}
			m.startWorkload(w)
			m.shouldFail = func(Operator) bool { return m.random.IntN(4) == 0 }
			for range 60 {
				switch s := m.getStore(1 + m.random.Uint64N(3)); m.random.IntN(6) {
				case 0:
					w.saleSellers, w.saleWriteShare = []uint64{m.random.Uint64N(4)}, m.random.Float64()
				case 1:
					s.State, s.IsDraining = StoreState(m.random.IntN(int(StoreLost))), false
				case 2:
					s.State, s.IsDraining = StoreUp, !s.IsDraining
				case 3:
					m.cluster.Partitions[m.random.IntN(len(m.partitions))].SizeBytes = m.random.Uint64N(1 << 30)
				case 4:
					m.getStore(1).IsDraining = false
					m.setZoneState("zone0", StoreState(m.random.IntN(int(StoreDead))))
				case 5:
					m.setReplicaCount(3 + 2*m.random.IntN(2))
				}
				m.runFor(time.Duration(m.random.IntN(4000)) * time.Millisecond)
				m.requireNoZoneMajority()
			}
		})
	}
}

// Zone0 is down, and zone1 has one running store, so each further voter would be in zone2.
func TestRepairWithoutASpareInTheSmallerZoneAwaitsTheAbsentZone(t *testing.T) {
	for _, initialCount := range []int{3, 5} {
		m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3, replicaCount: initialCount})
		if initialCount == 3 {
			m.getStore(2).State = StoreDead
			m.runFor(time.Minute)
		}
		m.setZoneState("zone0", StoreAbsent)
		m.runFor(time.Minute)
		m.getStore(2).State = StoreDead
		m.setReplicaCount(5)
		m.runFor(time.Minute)
		m.requireNoZoneMajority()
		m.setZoneState("zone0", StoreUp)
		m.runFor(time.Minute)
		m.checkMembership(5, 3)
	}
}

// Stores 1 and 4 are in zone0. Each partition is left with three running voters, two of which share a zone.
func TestLostVotersOfFiveGiveNoZoneAMajority(t *testing.T) {
	for _, storeCount := range []int{6, 12} {
		for name, injectFault := range map[string]func(*model){
			"in an outage": func(m *model) {
				m.setZoneState("zone0", StoreAbsent)
				m.runFor(time.Minute)
				m.getStore(1).State = StoreLost
			},
			"two at once": func(m *model) { m.getStore(1).State, m.getStore(2).State = StoreLost, StoreLost },
		} {
			t.Run(fmt.Sprint(name, " of ", storeCount), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, modelOptions{storeCount: storeCount, zoneCount: 3, replicaCount: 5})
				injectFault(m)
				m.runFor(time.Minute)
				for _, storeID := range []uint64{4, 7, 10}[:storeCount/3-1] {
					m.getStore(storeID).State = StoreUp
				}
				m.runUntilQuiet(10*time.Minute, time.Minute)
				m.requireNoZoneMajority()
				for _, p := range m.cluster.Partitions {
					require.Nil(t, p.Route.Partition.FindReplicaOnStore(1))
				}
			})
		}
	}
}

func TestQuorumOfFiveReplicasStaysThree(t *testing.T) {
	for _, state := range []StoreState{StoreUnavailable, StoreAbsent, StoreDead} {
		for _, zoneCount := range []int{1, 5} {
			m := newModel(t, modelOptions{storeCount: 5, zoneCount: zoneCount, replicaCount: 5})
			for _, next := range []StoreState{state, StoreDead, StoreUp} {
				m.getStore(1).State, m.getStore(2).State = next, next
				m.runUntilQuiet(10*time.Minute, time.Minute)
			}
			for _, operator := range m.takeOperators() {
				require.Greater(t, len(operator.Voters), 3, operator.Reason)
			}
			m.checkMembership(5, zoneCount)
		}
	}
}

// Stores 1 and 4 are in zone0, and stores 2 and 5 in zone1.
func TestNewGroupBesideTwoDownStoresHasFiveVoters(t *testing.T) {
	for _, state := range []StoreState{StoreUnavailable, StoreAbsent, StoreDead} {
		m := newModel(t, modelOptions{storeCount: 6, zoneCount: 3, replicaCount: 5})
		m.getStore(1).State, m.getStore(4).State, m.getStore(6).State = state, state, StoreLost
		initial, err := PlaceGroup(&m.cluster, modelGroupID+1, m.layout, m.cluster.Groups[modelGroupID])
		require.NoError(t, err)
		for _, p := range initial {
			require.ElementsMatch(t, []uint64{2, 3, 5}, p.StoreIDs[:3])
			require.ElementsMatch(t, []uint64{1, 4}, p.StoreIDs[3:])
		}
	}
}
