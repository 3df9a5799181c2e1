package placement

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// workload is Zipf traffic over sellers, some of which may have a sale.
type workload struct {
	writesPerSecond, readsPerSecond float64
	// saleSellers share saleWriteShare of the writes and saleReadShare of the reads.
	saleSellers                   []uint64
	saleWriteShare, saleReadShare float64
	// saleOrder makes a sale's requests go to one order, if it is not zero.
	saleOrder uint64
	// noise varies each ordinary seller's rate by up to this fraction, anew in
	// every second.
	noise float64
	// isUniform gives every ordinary request a seller of its own.
	isUniform bool
}

// zipfWeights gives the largest of 10,000 sellers 10% of the traffic.
var zipfWeights = func() []float64 {
	cumulative := make([]float64, 10_000)
	sum := 0.0
	for index := range cumulative {
		sum += 1 / float64(index+1)
		cumulative[index] = sum
	}
	return cumulative
}()

// startWorkload sends w in every round. The test may change w between rounds.
func (m *model) startWorkload(w *workload) {
	send := func(rate, saleShare float64, isWrite bool) {
		for range int(rate * (1 + w.noise) * m.interval.Seconds()) {
			seller := uint64(sort.SearchFloat64s(zipfWeights, m.random.Float64()*zipfWeights[len(zipfWeights)-1]))
			if w.isUniform {
				seller = m.random.Uint64()
			}
			order := m.random.Uint64()
			if m.random.Float64() < saleShare {
				seller, order = w.saleSellers[m.random.IntN(len(w.saleSellers))], cmp.Or(w.saleOrder, order)
			}
			variation := 2*float64(rand.NewPCG(seller, uint64(m.cluster.Now.Unix())*0x9e3779b97f4a7c15).Uint64())/math.MaxUint64 - 1
			if m.random.Float64()*(1+w.noise) <= 1+w.noise*variation {
				m.sendRequest(m.makeKey(seller, order, m.random.Uint64()), isWrite)
			}
		}
	}
	m.sendRequests = func() {
		send(w.writesPerSecond, w.saleWriteShare, true)
		send(w.readsPerSecond, w.saleReadShare, false)
	}
}

// sumByStore sums getAmount over the voters of each active store.
func (m *model) sumByStore(getAmount func(index int, isLeader bool) float64) []float64 {
	sums := make([]float64, len(m.cluster.Stores)+1)
	for index, p := range m.cluster.Partitions {
		for _, replica := range p.Route.Partition.Replicas {
			if replica.IsNewVoter() {
				sums[replica.StoreId] += getAmount(index, replica.StoreId == p.Route.LeaderStoreId)
			}
		}
	}
	var activeSums []float64
	for _, s := range m.cluster.Stores {
		if s.State == StoreUp && !s.IsDraining {
			activeSums = append(activeSums, sums[s.ID])
		}
	}
	return activeSums
}

// getStoreLoads returns the load offered in the last round, which the planner
// does not see, or else the reported load.
func (m *model) getStoreLoads() []float64 {
	return m.sumByStore(func(index int, isLeader bool) float64 {
		partitionLoad := m.partitions[index].offeredLoad
		if m.sendRequests == nil {
			partitionLoad = convertLoad(m.cluster.Partitions[index].Load)
		}
		if isLeader {
			return partitionLoad.getLeaderCost()
		}
		return partitionLoad.write
	})
}

func (m *model) getStoreSizes() []float64 {
	return m.sumByStore(func(index int, _ bool) float64 { return float64(m.cluster.Partitions[index].SizeBytes) })
}

func (m *model) getReplicaCounts() []float64 {
	return m.sumByStore(func(int, bool) float64 { return 1 })
}

func (m *model) getLeaderCounts() []float64 {
	return m.sumByStore(func(_ int, isLeader bool) float64 {
		if isLeader {
			return 1
		}
		return 0
	})
}

// measureLoadRatio runs for duration and returns the busiest store's load over
// the mean in that time.
func (m *model) measureLoadRatio(duration time.Duration) float64 {
	m.t.Helper()
	sums := make([]float64, len(m.getStoreLoads()))
	for range duration / roundInterval {
		m.runRound()
		for index, storeLoad := range m.getStoreLoads() {
			sums[index] += storeLoad
		}
	}
	return slices.Max(sums) / getMean(sums)
}

func getMean(amounts []float64) float64 {
	sum := 0.0
	for _, amount := range amounts {
		sum += amount
	}
	return sum / float64(len(amounts))
}

// getMaxDeviation returns the largest distance from the mean, over the mean.
func getMaxDeviation(amounts []float64) float64 {
	mean := getMean(amounts)
	return max(slices.Max(amounts)-mean, mean-slices.Min(amounts)) / mean
}

// listValuePartitions returns the partitions that hold rows of a key prefix.
func (m *model) listValuePartitions(values ...uint64) []Partition {
	valueSpan := getPrefixSpan(m.layout, m.makeKey(values...), len(values))
	return slices.DeleteFunc(slices.Clone(m.cluster.Partitions), func(p Partition) bool {
		return bytes.Compare(p.Route.Partition.End, valueSpan.start) <= 0 || bytes.Compare(valueSpan.end, p.Route.Partition.Start) <= 0
	})
}

// countStores returns the number of stores with a voter and with a leader of
// the partitions.
func countStores(partitions []Partition) (replicaStoreCount, leaderStoreCount int) {
	members, leaders := map[uint64]bool{}, map[uint64]bool{}
	for _, p := range partitions {
		leaders[p.Route.LeaderStoreId] = true
		for _, replica := range p.Route.Partition.Replicas {
			members[replica.StoreId] = true
		}
	}
	return len(members), len(leaders)
}

func (m *model) getPeerCounts() []float64 {
	peers := make([]map[uint64]bool, len(m.cluster.Stores))
	for index := range peers {
		peers[index] = map[uint64]bool{uint64(index + 1): true}
	}
	for _, p := range m.cluster.Partitions {
		for _, first := range p.Route.Partition.Replicas {
			for _, second := range p.Route.Partition.Replicas {
				peers[first.StoreId-1][second.StoreId] = true
			}
		}
	}
	var counts []float64
	for _, storePeers := range peers {
		counts = append(counts, float64(len(storePeers)-1))
	}
	return counts
}

// checkMembership requires voterCount voters on active stores in each partition,
// in zoneCount zones and on different machines, and no other replica.
func (m *model) checkMembership(voterCount, zoneCount int) {
	m.t.Helper()
	for _, p := range m.cluster.Partitions {
		zones, machines := map[string]bool{}, map[string]bool{}
		for _, storeID := range listVoters(p.Route.Partition) {
			if s := m.getStore(storeID); s.State == StoreUp && !s.IsDraining {
				zones[s.Zone], machines[s.Machine] = true, true
			}
		}
		if len(p.Route.Partition.Replicas) != voterCount || len(machines) != voterCount || len(zones) != zoneCount {
			m.t.Fatalf("expected %d voters on active stores of different machines in %d zones, got %v", voterCount, zoneCount, p.Route.Partition.Replicas)
		}
	}
}
