package placement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// runRandomEvents mixes sales, store failures, failing operators and planner
// restarts, then heals the cluster. The model checks every operator.
func runRandomEvents(t *testing.T, seed uint64) string {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 2))
	zoneCount, replicaCount := 1+2*random.IntN(2), 3+2*random.IntN(2)
	m := newModel(t, modelOptions{
		storeCount: 6 + 3*random.IntN(3), zoneCount: zoneCount, replicaCount: replicaCount,
		columnCount: 1 + random.IntN(3), seed: seed,
	})
	w := &workload{writesPerSecond: 1000, saleSellers: []uint64{saleSeller}}
	m.startWorkload(w)
	m.shouldFail = func(Operator) bool { return random.IntN(4) == 0 }
	for range 60 {
		switch s := m.getStore(1 + random.Uint64N(2)); random.IntN(6) {
		case 0:
			w.saleSellers, w.saleWriteShare, w.saleOrder = []uint64{random.Uint64N(4)}, random.Float64(), random.Uint64N(2)
		case 1:
			s.State = StoreState(random.IntN(int(StoreLost)))
		case 2:
			s.IsDraining = !s.IsDraining
		case 3:
			m.cluster.Partitions[random.IntN(len(m.partitions))].SizeBytes = random.Uint64N(2 << 30)
		case 4:
			m.planner = NewPlanner(Config{})
		}
		m.runFor(time.Duration(random.IntN(4000)) * time.Millisecond)
	}
	for index := range m.cluster.Stores {
		m.cluster.Stores[index].State, m.cluster.Stores[index].IsDraining = StoreUp, false
	}
	w.writesPerSecond, m.shouldFail = 0, nil
	m.runUntilQuiet(20*time.Minute, 2*time.Minute)
	m.checkMembership(replicaCount, zoneCount)
	return formatOperators(m.takeOperators())
}

func TestRandomEventsEndInAHealthyCluster(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomEvents(t, seed)
		})
	}
}

// Any number of stores fail, fill up or slow down while sellers grow, shrink and have sales.
func TestRandomOutagesLeaveLargeValuesSpread(t *testing.T) {
	statistics := []*protocol.StoreStatistics{
		nil, {CpuUtilization: 0.2}, {Congested: true}, {DiskFull: true}, {SlowReason: "slow disk"},
	}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const storeCount = 12
			m := newModel(t, modelOptions{storeCount: storeCount, zoneCount: 3, config: spreadingConfig, seed: seed})
			w := &workload{writesPerSecond: 1000, saleSellers: []uint64{0}}
			m.startWorkload(w)
			m.sellerBytes = make([]uint64, 3)
			m.shouldFail = func(Operator) bool { return m.random.IntN(4) == 0 }
			for range 60 {
				stores := m.cluster.Stores[:1+m.random.IntN(storeCount)]
				switch m.random.IntN(5) {
				case 0:
					w.saleSellers, w.saleWriteShare = []uint64{m.random.Uint64N(3)}, m.random.Float64()
				case 1:
					m.sellerBytes[m.random.IntN(3)] = m.random.Uint64N(200 << 20)
				case 2:
					stores[len(stores)-1].Statistics = statistics[m.random.IntN(len(statistics))]
				default:
					state := []StoreState{StoreUp, StoreUp, StoreUnavailable}[m.random.IntN(3)]
					for index := range stores {
						stores[index].State = state
					}
				}
				m.runFor(time.Duration(m.random.IntN(3000)) * time.Millisecond)
			}
			for index := range m.cluster.Stores {
				m.cluster.Stores[index].State, m.cluster.Stores[index].Statistics = StoreUp, nil
			}
			w.writesPerSecond, m.shouldFail, m.sellerBytes = 0, nil, []uint64{500 << 20}
			m.runUntilQuiet(20*time.Minute, fullHoldDuration)
			m.checkMembership(3, 3)
			m.checkSpread(1, 1, storeCount)
			pieces := m.listValuePartitions(0)
			voterStoreCount, leaderStoreCount := countStores(pieces)
			// A piece of a hot split stays whole up to 3/16 of the value.
			if len(pieces) < 6 || voterStoreCount < 9 || leaderStoreCount < min(len(pieces), largeValuePieceCount) {
				t.Errorf("%d pieces have voters on %d stores and leaders on %d", len(pieces), voterStoreCount, leaderStoreCount)
			}
		})
	}
}

func TestSaleWithoutAnyActiveStore(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 6})
	for index := range m.cluster.Stores {
		m.cluster.Stores[index].State = StoreUnavailable
	}
	m.startWorkload(&workload{writesPerSecond: 1000, saleSellers: []uint64{saleSeller}, saleWriteShare: 0.5})
	if m.runFor(5 * time.Second); len(m.started) > 0 {
		t.Errorf("operators without a store:%s", formatOperators(m.started))
	}
}

func TestPlannerIsDeterministic(t *testing.T) {
	if first, second := runRandomEvents(t, 1), runRandomEvents(t, 1); first != second || first == "" {
		t.Errorf("two runs of one seed differ or are empty:%s\n%s", first, second)
	}
}

func TestBoundaryArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	for range 2000 {
		layout := &protocol.KeyLayout{ColumnCount: 1 + random.Uint32N(5), LastHashBits: 1 + random.Uint32N(64)}
		groupID := 254 + random.Uint32N(3)
		groupStart, groupEnd := hashvector.GetGroupSpan(groupID)
		prefix, columnCount := groupStart, random.IntN(int(layout.ColumnCount)+1)
		for index := range columnCount {
			prefix = hashvector.AppendHash(bytes.Clone(prefix), layout, index, []uint64{0, 1 << 63, 1<<64 - 1, random.Uint64()}[random.IntN(4)])
		}
		keys := getPrefixSpan(layout, prefix, columnCount)
		if !keys.containsKey(append(bytes.Clone(prefix), 0xff, 0xff)) || !keys.containsKey(prefix) || bytes.Compare(keys.end, groupEnd) > 0 {
			t.Fatalf("span %x of prefix %x with layout %v does not hold the prefix or leaves the group", keys, prefix, layout)
		}

		// Cutting in two steps gives the same boundaries as cutting once.
		var boundaries [][]byte
		start := keys.start
		for _, end := range append(divideRange(&protocol.Descriptor{Start: groupStart, End: groupEnd, Layout: layout}, prefix, columnCount, 4), keys.end) {
			boundaries = append(boundaries, divideRange(&protocol.Descriptor{Start: start, End: end, Layout: layout}, prefix, columnCount, 4)...)
			boundaries, start = append(boundaries, end), end
		}
		if expected := append(hashvector.DividePrefix(layout, prefix, columnCount, 16), keys.end); !slices.EqualFunc(boundaries, expected, bytes.Equal) {
			t.Fatalf("prefix %x with layout %v: got boundaries %x, expected %x", prefix, layout, boundaries, expected)
		}

		group := Group{InitialPartitionCount: 1 + random.IntN(40)}
		initial := hashvector.DividePrefix(layout, groupStart, 0, group.InitialPartitionCount)
		for _, key := range slices.Concat(initial, hashvector.DividePrefix(layout, groupStart, 0, 41)) {
			if expected := slices.ContainsFunc(initial, func(other []byte) bool { return bytes.Equal(key, other) }); isInitialBoundary(layout, group, key) != expected {
				t.Fatalf("isInitialBoundary(%v, %v, %x) is not %v", layout, group, key, expected)
			}
		}
	}
}

func TestMalformedHotPrefixesAreIgnored(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 3})
	m.cluster.Partitions[0].Load = &protocol.PartitionLoad{WritesPerSecond: 100, HotPrefixes: []*protocol.HotPrefix{
		{Load: 100},
		{Load: 100, ColumnCount: 1, Prefix: []byte{0}},
		{Load: 100, ColumnCount: 9, Prefix: m.makeKey(1)},
		{Load: 100, ColumnCount: 1, Prefix: make([]byte, 12)},
	}}
	m.runFor(time.Second)
	if len(m.lastPlan.HotValues) > 0 {
		t.Errorf("got hot values %v, expected none", m.lastPlan.HotValues)
	}
}
