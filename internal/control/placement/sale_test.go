package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	saleSeller = 500
	// maxLoadRatio is the product's target for the busiest store during a sale.
	maxLoadRatio = 1.25
)

// startSteadyModel returns a model that has run Zipf traffic for 30 s.
func startSteadyModel(t testing.TB, options modelOptions, w *workload) *model {
	t.Helper()
	m := newModel(t, options)
	m.startWorkload(w)
	m.runFor(30 * time.Second)
	m.takeOperators()
	return m
}

// rampSale changes the write share of saleSeller linearly to 35%.
func rampSale(m *model, w *workload, duration time.Duration, afterRound func()) {
	m.t.Helper()
	w.saleSellers = []uint64{saleSeller}
	for elapsed := roundInterval; elapsed <= duration; elapsed += roundInterval {
		w.saleWriteShare = 0.35 * elapsed.Seconds() / duration.Seconds()
		m.runRound()
		afterRound()
	}
}

func startSale(m *model, w *workload) {
	m.t.Helper()
	rampSale(m, w, time.Second, func() {})
}

func checkLoadRatio(m *model, duration time.Duration) {
	m.t.Helper()
	ratio := m.measureLoadRatio(duration)
	m.t.Logf("busiest store has %.2f times the mean load on %d partitions", ratio, len(m.partitions))
	if ratio > maxLoadRatio {
		m.t.Errorf("busiest store has %.2f times the mean load, expected at most %.2f", ratio, maxLoadRatio)
	}
}

func TestStepIsSpreadWithinThreeSeconds(t *testing.T) {
	for _, test := range []struct {
		storeCount, zoneCount, minStoreCount int
		writesPerSecond                      float64
	}{
		{3, 1, 3, 1000}, {6, 1, 6, 1000}, {12, 1, 8, 1000}, {12, 3, 8, 2000},
		{12, 1, 8, 20_000}, {24, 3, 16, 20_000}, {96, 3, 64, 40_000},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprintf("%+v seed %d", test, seed), func(t *testing.T) {
				t.Parallel()
				w := &workload{writesPerSecond: test.writesPerSecond, readsPerSecond: test.writesPerSecond / 2}
				m := startSteadyModel(t, modelOptions{storeCount: test.storeCount, zoneCount: test.zoneCount, seed: seed}, w)
				startSale(m, w)
				m.runFor(2 * time.Second)
				if count, _ := countStores(m.listValuePartitions(saleSeller)); count < test.minStoreCount {
					t.Errorf("seller is on %d stores, expected at least %d", count, test.minStoreCount)
				}
				checkLoadRatio(m, 3*time.Second)
				m.runFor(20 * time.Second)
				checkLoadRatio(m, 5*time.Second)
				m.checkMembership(3, test.zoneCount)
				if peerCount := getMean(m.getPeerCounts()); peerCount > balancingPeerLimit {
					t.Errorf("a store has %.1f peers on average, expected at most %d", peerCount, balancingPeerLimit)
				}
				if hottest := m.lastPlan.HotValues[0]; !slices.Equal(hottest.Prefix, m.makeKey(saleSeller)) || !hottest.IsHot ||
					hottest.WritesPerSecond < 0.28*w.writesPerSecond || hottest.WritesPerSecond > 0.42*w.writesPerSecond || len(hottest.SampleKey) == 0 {
					t.Errorf("hottest value is %+v, expected the seller with 35%% of the writes", hottest)
				}
				operators := m.takeOperators()
				t.Logf("%d splits, %d moves, %d transfers", countOperators(operators, Split), countOperators(operators, Move), countOperators(operators, TransferLeader))
			})
		}
	}
}

// runUntilHotSplit starts a sale at its full share, and returns before the planner has seen its pieces.
func runUntilHotSplit(t *testing.T) *model {
	w := &workload{writesPerSecond: 40_000, readsPerSecond: 20_000, saleSellers: []uint64{saleSeller}}
	m := startSteadyModel(t, modelOptions{storeCount: 96, zoneCount: 3}, w)
	w.saleWriteShare, w.saleReadShare = 0.35, 0.35
	m.runUntil(3*time.Second, "a split", func() bool { return countOperators(m.lastPlan.Operators, Split) > 0 })
	m.takeOperators()
	return m
}

func TestAllPiecesMoveInTheRoundAfterTheSplit(t *testing.T) {
	m := runUntilHotSplit(t)
	m.runFor(2 * roundInterval)
	m.checkSpread(saleSeller, 64, 96)
	m.checkSinglePlan(0)
}

func TestNewControllerSpreadsPiecesInsteadOfCuttingThem(t *testing.T) {
	m := runUntilHotSplit(t)
	m.planner = NewPlanner(Config{})
	m.runFor(3 * time.Second)
	if count, _ := countStores(m.listValuePartitions(saleSeller)); count < 64 {
		t.Errorf("seller is on %d stores, expected at least 64", count)
	}
	m.runFor(7 * time.Second)
	checkLoadRatio(m, 3*time.Second)
	if count := countOperators(m.takeOperators(), Split); count > 0 {
		t.Errorf("%d further splits, expected none", count)
	}
}

func TestRampIsSpreadBeforeItsPeak(t *testing.T) {
	for _, writesPerSecond := range []float64{1000, 10_000} {
		w := &workload{writesPerSecond: writesPerSecond}
		m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
		splitShare := 1.0
		rampSale(m, w, time.Minute, func() {
			if len(m.listValuePartitions(saleSeller)) > 1 {
				splitShare = min(splitShare, w.saleWriteShare)
			}
		})
		if count, _ := countStores(m.listValuePartitions(saleSeller)); splitShare > 0.2 || count < 8 {
			t.Errorf("seller was split at a share of %.2f and is on %d stores, expected at most 0.2 and at least 8", splitShare, count)
		}
		checkLoadRatio(m, 5*time.Second)
	}
}

func TestOrdinaryTrafficCausesNoChurn(t *testing.T) {
	for _, storeCount := range []int{3, 12} {
		w := &workload{writesPerSecond: 1000, readsPerSecond: 1000}
		m := newModel(t, modelOptions{storeCount: storeCount})
		m.startWorkload(w)
		m.runFor(time.Minute)
		if operators := m.takeOperators(); countOperators(operators, Split) > 0 || len(operators) > 2*storeCount {
			t.Errorf("%d stores: too many operators in the first minute:%s", storeCount, formatOperators(operators))
		}
		checkLoadRatio(m, 5*time.Minute)
		if operators := m.takeOperators(); len(operators) > 2 {
			t.Errorf("%d stores: operators in steady state:%s", storeCount, formatOperators(operators))
		}
	}
}

func TestReadHotSellerSpreadsItsLeaders(t *testing.T) {
	w := &workload{writesPerSecond: 500, readsPerSecond: 20_000, saleSellers: []uint64{saleSeller}}
	m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
	w.saleReadShare = 0.5
	m.runFor(3 * time.Second)
	if _, leaderStoreCount := countStores(m.listValuePartitions(saleSeller)); leaderStoreCount < 8 {
		t.Errorf("seller's leaders are on %d stores, expected at least 8", leaderStoreCount)
	}
	checkLoadRatio(m, 3*time.Second)
}

func TestSeveralAndChangingHotSellers(t *testing.T) {
	w := &workload{writesPerSecond: 10_000}
	m := startSteadyModel(t, modelOptions{storeCount: 24, zoneCount: 3}, w)
	for _, sellers := range [][]uint64{{500, 501, 502}, {600}, {700, 701, 702, 703, 704}, {800}} {
		w.saleSellers, w.saleWriteShare = sellers, 0.35
		m.runFor(3 * time.Second)
		checkLoadRatio(m, 3*time.Second)
		m.runFor(10 * time.Second)
	}
}

func TestHotRowIsIsolatedOnce(t *testing.T) {
	for _, columnCount := range []int{1, 2} {
		w := &workload{writesPerSecond: 2000, saleOrder: 7}
		m := startSteadyModel(t, modelOptions{storeCount: 12, columnCount: columnCount}, w)
		startSale(m, w)
		m.runFor(4 * time.Minute)
		rowKey := m.makeKey(saleSeller, 7)
		splits := slices.DeleteFunc(m.takeOperators(), func(operator Operator) bool {
			return operator.Kind != Split || !operator.Partition.ContainsKey(rowKey)
		})
		if len(splits) != 1 || len(splits[0].SplitKeys) != 2 {
			t.Errorf("%d columns: expected one split at two keys, got %+v", columnCount, splits)
		}
		if !slices.ContainsFunc(m.lastPlan.HotValues, func(v HotValue) bool { return v.IsHot && v.IsUnsplittable && slices.Equal(v.Prefix, rowKey) }) {
			t.Errorf("%d columns: the row is not reported as unsplittable in %+v", columnCount, m.lastPlan.HotValues)
		}
		m.runUntilQuiet(time.Minute, time.Minute)
	}
}

func TestHotPrefixOfTwoColumnsIsCutOnTheThird(t *testing.T) {
	w := &workload{writesPerSecond: 4000, saleOrder: 7}
	m := startSteadyModel(t, modelOptions{storeCount: 12, columnCount: 3}, w)
	startSale(m, w)
	m.runFor(2 * time.Second)
	if count, _ := countStores(m.listValuePartitions(saleSeller, 7)); count < 8 {
		t.Errorf("prefix is on %d stores, expected at least 8", count)
	}
	checkLoadRatio(m, 3*time.Second)
	m.runFor(3 * time.Minute)
	if operators := m.takeOperators(); countOperators(operators, Split) != 1 {
		t.Errorf("expected one split, got:%s", formatOperators(operators))
	}
	checkLoadRatio(m, 3*time.Second)
}

func TestLoadSplitsFallBetweenValues(t *testing.T) {
	m := newModel(t, modelOptions{storeCount: 12, partitionCount: 1})
	m.sendRequests = func() {
		for range 1000 {
			m.sendRequest(m.makeKey(m.random.Uint64(), 1), true)
		}
	}
	m.runFor(30 * time.Second)
	checkLoadRatio(m, 3*time.Second)
	for _, p := range m.cluster.Partitions {
		if len(p.Route.Partition.Start) > valuePrefixLength {
			t.Errorf("boundary %x is inside a first-column value", p.Route.Partition.Start)
		}
	}
	m.runUntilQuiet(5*time.Minute, 3*time.Minute)
	checkLoadRatio(m, 3*time.Second)
}

// A dump or a restore spends up to 20 s on each large seller.
func TestScanAndBulkLoadCauseNoHotSplit(t *testing.T) {
	for _, isWrite := range []bool{false, true} {
		m := newModel(t, modelOptions{storeCount: 12})
		m.requestBytes = 256 << 10
		seller := uint64(0)
		m.sendRequests = func() {
			for range 100 {
				key := m.makeKey(seller, m.random.Uint64())
				if tracker := m.partitions[m.findPartitionIndex(key)].tracker; isWrite {
					m.sendRequest(key, true)
					tracker.RecordBatchedRows(slices.Repeat([]*protocol.Mutation{{Key: key}}, 100))
				} else {
					tracker.RecordScan(m.makeKey(seller), 1000, m.requestBytes)
				}
			}
		}
		for ; seller < 30; seller++ {
			m.runFor(time.Duration(1+seller%20) * time.Second)
		}
		if operators := m.takeOperators(); countOperators(operators, Split) > 0 || (isWrite && len(operators) > 0) {
			t.Errorf("isWrite %v: expected no split, and no operator for writes; got:%s", isWrite, formatOperators(operators))
		}
	}
}

func TestSellerIsNotSplitWhileRowLocksLimitItsLoad(t *testing.T) {
	for _, test := range []struct {
		urgentRate, otherRate float64
		expectsSplit          bool
	}{{1000, 0, false}, {1000, 1000, true}, {5000, 0, true}} {
		m := newModel(t, modelOptions{storeCount: 12})
		hotKey := m.makeKey(saleSeller, 1)
		m.sendRequests = func() {
			for range int(test.urgentRate * m.interval.Seconds()) {
				m.sendRequest(hotKey, false)
				m.sendRequest(m.makeKey(saleSeller, m.random.Uint64()), false)
				m.sendRequest(hotKey, true)
				m.partitions[m.findPartitionIndex(hotKey)].tracker.RecordUrgency()
			}
			for range int(test.otherRate * m.interval.Seconds()) {
				m.sendRequest(m.makeKey(saleSeller, m.random.Uint64()), true)
			}
		}
		m.runFor(20 * time.Second)
		if operators := m.takeOperators(); countOperators(operators, Split) > 0 != test.expectsSplit {
			t.Errorf("%+v: got:%s", test, formatOperators(operators))
		}
		if !m.lastPlan.HotValues[0].IsHot {
			t.Errorf("%+v: the seller is not reported as hot", test)
		}
	}
}

func TestPiecesOfALargeSellerAreCutAtOnce(t *testing.T) {
	w := &workload{writesPerSecond: 4000}
	m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
	m.splitPartition(m.findPartitionIndex(m.makeKey(saleSeller)), hashvector.DividePrefix(m.layout, m.makeKey(saleSeller), 1, 2))
	m.runFor(10 * time.Second)
	startSale(m, w)
	m.runFor(2 * time.Second)
	checkLoadRatio(m, 3*time.Second)
}

func TestDisableLoadSplits(t *testing.T) {
	w := &workload{writesPerSecond: 4000}
	m := startSteadyModel(t, modelOptions{storeCount: 12, config: Config{DisableLoadSplits: true}}, w)
	startSale(m, w)
	m.runFor(time.Minute)
	if count := countOperators(m.takeOperators(), Split); count > 0 || !m.lastPlan.HotValues[0].IsHot {
		t.Errorf("%d splits and hottest value %+v, expected no split and a reported hot value", count, m.lastPlan.HotValues[0])
	}
	m.cluster.Partitions[0].SizeBytes = DefaultMaxPartitionBytes + 1
	m.runUntil(time.Minute, "the oversized partition is split", func() bool { return len(m.partitions) == 25 })
}

// The seller's own partition is being copied slowly when its sale starts.
func TestSaleDuringRebalanceIsNotDelayed(t *testing.T) {
	measureSplitDelay := func(isRebalancing bool) time.Duration {
		w := &workload{writesPerSecond: 4000}
		m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
		for index := range m.cluster.Partitions {
			m.cluster.Partitions[index].SizeBytes = 900 << 20
		}
		m.copyBytesPerSecond = 20e6
		if isRebalancing {
			for index := range 6 {
				m.addStore("zone0", fmt.Sprint("added", index))
			}
			descriptor := m.listValuePartitions(saleSeller)[0].Route.Partition
			m.startOperators([]Operator{{Kind: Move, Partition: descriptor, Voters: append(listVoters(descriptor)[1:], 13), Reason: "test"}})
			m.runFor(2 * time.Second)
			if count := len(m.cluster.Operators); count < 8 {
				t.Fatalf("%d operators are running, expected a rebalance", count)
			}
		}
		startSale(m, w)
		delay := m.runUntil(10*time.Second, "the seller is on 8 stores", func() bool {
			count, _ := countStores(m.listValuePartitions(saleSeller))
			return count >= 8
		})
		m.runUntilQuiet(20*time.Minute, 20*time.Second)
		m.checkMembership(3, 1)
		return delay
	}
	if quiet, busy := measureSplitDelay(false), measureSplitDelay(true); busy > quiet+roundInterval {
		t.Errorf("spread took %v during a rebalance and %v on a quiet cluster", busy, quiet)
	}
}

func TestPartitionCountComesDownAfterSale(t *testing.T) {
	for _, test := range []struct {
		storeCount        int
		remainingFraction float64
	}{{3, 1}, {12, 1}, {12, 0}} {
		w := &workload{writesPerSecond: 2000}
		m := startSteadyModel(t, modelOptions{storeCount: test.storeCount}, w)
		// The largest Zipf seller may be split meanwhile, so only the sale's range is counted.
		initialCount, parent := len(m.partitions), m.listValuePartitions(saleSeller)[0].Route.Partition
		isMerged := func() bool { return m.findPartitionIndex(parent.End)-m.findPartitionIndex(parent.Start) <= 2 }
		startSale(m, w)
		m.runFor(3 * time.Minute)
		if count := countOperators(m.takeOperators(), Merge); count > 0 || len(m.partitions) <= initialCount {
			t.Errorf("%+v: %d merges and %d partitions during the sale", test, count, len(m.partitions))
		}
		w.saleWriteShare, w.writesPerSecond = 0, w.writesPerSecond*test.remainingFraction
		elapsed := m.runUntil(3*time.Minute, "the seller is merged", isMerged)
		t.Logf("%+v: merged after %v", test, elapsed)
		m.runUntilQuiet(3*time.Minute, 2*time.Minute)
		if len(m.partitions) < initialCount {
			t.Errorf("%+v: %d partitions, expected at least the initial %d", test, len(m.partitions), initialCount)
		}
	}
}

func TestNoiseAndTogglingSaleDieDown(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkNoiseAndToggling(t, seed)
		})
	}
}

func checkNoiseAndToggling(t *testing.T, seed uint64) {
	w := &workload{writesPerSecond: 2000, noise: 0.3, saleSellers: []uint64{saleSeller}}
	m := startSteadyModel(t, modelOptions{storeCount: 12, seed: seed}, w)
	m.runFor(15 * time.Minute)
	t.Logf("%d operators in the first 15 minutes of noise", len(m.takeOperators()))
	checkLoadRatio(m, 15*time.Minute)
	if operators := m.takeOperators(); len(operators) > 5 {
		t.Errorf("operators in the last 15 minutes of noise:%s", formatOperators(operators))
	}
	toggle := func(cycleCount int) []Operator {
		for range cycleCount {
			w.saleWriteShare = 0.35
			m.runFor(20 * time.Second)
			w.saleWriteShare = 0
			m.runFor(20 * time.Second)
		}
		return m.takeOperators()
	}
	early, late := toggle(30), toggle(15)
	t.Logf("%d and %d operators in the first 20 and last 10 minutes of toggling", len(early), len(late))
	if splitCount, mergeCount := countOperators(early, Split)+countOperators(late, Split), countOperators(late, Merge); splitCount > 2 || mergeCount > 0 || len(late) > 10 {
		t.Errorf("%d splits in all; operators in the last 10 minutes:%s", splitCount, formatOperators(late))
	}
}

func TestPreSplitSurvivesUntilItsSale(t *testing.T) {
	w := &workload{writesPerSecond: 2000}
	m := startSteadyModel(t, modelOptions{storeCount: 12}, w)
	sellerSpan := m.splitSeller(saleSeller, 16)
	m.cluster.Pins = []Pin{{sellerSpan.start, sellerSpan.end}}
	// The controller refuses operators until it has finished the statement.
	statementEndTime := m.cluster.Now.Add(2 * roundInterval)
	m.shouldFail = func(Operator) bool { return !m.cluster.Now.After(statementEndTime) }
	m.runFor(time.Second)
	if count, _ := countStores(m.listValuePartitions(saleSeller)); count < 10 {
		t.Errorf("seller is on %d stores after its split, expected at least 10", count)
	}
	m.runFor(10 * time.Minute)
	partitions := m.listValuePartitions(saleSeller)
	if count, _ := countStores(partitions); len(partitions) != 16 || count < 8 {
		t.Fatalf("seller has %d partitions on %d stores before its sale, expected 16 on at least 8", len(partitions), count)
	}
	startSale(m, w)
	m.runFor(2 * time.Second)
	checkLoadRatio(m, 20*time.Second)
	w.saleWriteShare = 0
	m.runUntil(4*time.Minute, "the seller is merged", func() bool { return len(m.listValuePartitions(saleSeller)) == 1 })
}
