package placement

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// store is a Store within one round.
type store struct {
	Store
	// awaitsCatchUp keeps leaderships from a store that has returned, unless the others cannot carry the load.
	// A leader hands over only a partition whose replica has caught up.
	awaitsCatchUp bool
	history       *storeHistory
	// index is the position in round.stores. Equal zone or machine numbers mean
	// equal names.
	index, zoneNumber, machineNumber int
	// usage counts every running and planned move as complete.
	usage usage
	// leaderShare is the leader count that a choice among each partition's voters, by their leaderWeight, would give.
	leaderShare, leaderWeight float64
	// hasSlowPeer is set if it shares a partition with a store whose leaderWeight is below 1, which may be itself.
	hasSlowPeer bool
	// currentLoad is the load by the latest reports. usage holds its average.
	currentLoad float64
	// availableBytes counts arriving replicas, but not leaving ones, whose space
	// is freed late. It is infinite if the store has not reported its disk.
	availableBytes float64
	// isReleasing is set if a replica is leaving.
	isReleasing bool
	// isOnProbation is set while the store is slow, or may well be again.
	isOnProbation bool
	// wasFull is set for fullHoldDuration after a move for disk space.
	wasFull bool
	// Below reservedBytes a store receives no replica. Below a quarter of it,
	// replicas are moved away.
	reservedBytes float64
	// copyCount is the number of running snapshots that it sends or receives.
	copyCount int
	// mergingCount is the number of its replicas that are in a merge.
	mergingCount int
	// logVoterAdditionCount is the number of log-only replicas that operators are adding to it.
	logVoterAdditionCount int

	// These are set by round.indexReplicas.
	partitions []*partition
	peerCount  int
	// copysets caches listCopysets.
	copysets [][]*store
}

// storeHistory is what the planner remembers about one store.
type storeHistory struct {
	// imbalanceSigns holds the side of the mean on which the store is out of
	// balance in each dimension, or zero; imbalanceStartTimes holds since when.
	imbalanceSigns      [dimensionCount]float64
	imbalanceStartTimes [dimensionCount]time.Duration
	// isFilling is set from when the store has no replica until its load is in balance.
	isFilling bool
	// nextSearchTime follows a search for a balancing move that found none.
	// overloadCount counts the consecutive ones during an overload.
	nextSearchTime time.Duration
	overloadCount  int

	// See round.restoreLeaderCounts.
	hasUnevenLeaders     bool
	nextLeaderSearchTime time.Duration
	fullWeightTime       time.Duration
	// See round.recordSlowness.
	wasSlow                     bool
	probation, probationEndTime time.Duration

	// See round.recordDisruption.
	disruptionEndTime time.Duration

	nextReliefTime, fullHoldEndTime, stallHoldEndTime time.Duration

	// See round.applyCPUPenalties.
	utilization, congestion, cpuPenalty float64
}

const (
	// maxCopiesPerStore limits the snapshots of moves that are not urgent.
	maxCopiesPerStore = 4
	// maxPromotionsPerStore replaces it for learners, which catch up with or without an operator.
	maxPromotionsPerStore = 16
)

func (r *round) addStore(reported Store) *store {
	s := &store{Store: reported, index: len(r.stores), availableBytes: math.Inf(1)}
	s.IsDraining = s.IsDraining || s.Fault != ""
	s.awaitsCatchUp = s.Statistics.GetIsCatchingUp() && !r.cluster.LacksCapacity
	s.zoneNumber = internName(r.zoneNumbers, s.Zone)
	if s.Machine == "" {
		s.Machine = "store " + strconv.FormatUint(s.ID, 10)
	}
	s.machineNumber = internName(r.machineNumbers, s.Machine)
	if capacity := s.Statistics.GetDiskCapacityBytes(); capacity > 0 {
		s.availableBytes = float64(s.Statistics.DiskAvailableBytes)
		s.reservedBytes = min(float64(capacity)/10, 4*float64(r.config.MaxPartitionBytes))
	}
	if s.history = r.storeHistories[s.ID]; s.history == nil {
		s.history = &storeHistory{}
		r.storeHistories[s.ID] = s.history
	}
	if s.State != StoreUp || len(s.Statistics.GetUnreachableStoreIds()) > 0 {
		r.recordDisruption(s)
	}
	r.setLeaderWeight(s)
	r.recordSlowness(s)
	s.wasFull = r.now < s.history.fullHoldEndTime
	r.stores = append(r.stores, s)
	r.storesByID[s.ID] = s
	if s.isActive() {
		r.activeStores = append(r.activeStores, s)
	}
	if s.canKeepReplicas() {
		r.memberStoreCount++
	}
	if s.canLead() {
		r.leaderStoreCount++
	}
	if s.canLead() && s.isOnProbation {
		r.probationStoreCount++
	}
	return s
}

func internName(numbers map[string]int, name string) int {
	number, exists := numbers[name]
	if !exists {
		number = len(numbers)
		numbers[name] = number
	}
	return number
}

func (r *round) getStore(storeID uint64) *store {
	if s := r.storesByID[storeID]; s != nil {
		return s
	}
	return r.addStore(Store{ID: storeID, State: StoreLost})
}

// isActive reports whether the store takes part in balancing.
func (s *store) isActive() bool {
	return s.State == StoreUp && !s.IsDraining
}

// canLead reports whether the store may receive leaderships.
func (s *store) canLead() bool {
	return s.isActive() && !s.refusesWrites() && !s.isSlow() && !s.awaitsCatchUp
}

func (s *store) isCutFrom(peer *store) bool {
	return slices.Contains(s.Statistics.GetUnreachableStoreIds(), peer.ID)
}

// isSlow reports whether the store is handing over its leaderships by itself.
func (s *store) isSlow() bool { return s.Statistics.GetSlowReason() != "" }

// canKeepReplicas reports whether the store's voters may stay.
func (s *store) canKeepReplicas() bool {
	return s.State <= StoreAbsent && !s.IsDraining
}

func (s *store) canReceive(sizeBytes uint64) bool { return !s.wasFull && s.hasSpaceFor(sizeBytes) }

func (s *store) hasSpaceFor(sizeBytes uint64) bool {
	return s.isActive() && !s.Statistics.GetDiskFull() && s.availableBytes-float64(sizeBytes) >= s.reservedBytes
}

func (s *store) isFull() bool {
	return s.Statistics.GetDiskFull() || s.availableBytes < s.reservedBytes/4
}

func listStoreIDs(stores []*store) []uint64 {
	var storeIDs []uint64
	for _, s := range stores {
		storeIDs = append(storeIDs, s.ID)
	}
	return storeIDs
}
