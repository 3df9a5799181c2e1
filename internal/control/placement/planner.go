package placement

import (
	"cmp"
	"time"
)

// Planner plans one round at a time. It is not safe for concurrent use.
type Planner struct {
	config Config

	startTime, lastRoundTime time.Time
	roundNumber              uint64
	// averageTotalLoad is the moving average of round.totalLoad.
	averageTotalLoad float64
	// averageMeanLoad is that of round.meanCurrentLoad.
	averageMeanLoad float64
	// referenceLoad is round.totalLoad at loadChangeTime.
	referenceLoad  float64
	loadChangeTime time.Duration
	// routineStartTime is when spreading, merges and balancing may start operators again.
	routineStartTime   time.Duration
	partitionHistories map[uint64]*partitionHistory
	valueHistories     map[string]*valueHistory
	storeHistories     map[uint64]*storeHistory
	// minSpreadPriority is the least largeValue.getPriority that the budget admits.
	minSpreadPriority  uint64
	nextLargeValueTime time.Duration
	// manualHoldTimes holds the end of each manually moved partition's hold.
	manualHoldTimes map[uint64]time.Time

	// The large slices of a round are reused by the next one.
	partitionBuffer []partition
	voterBuffer     []*store
}

// manualHoldDuration is how long balancing and merges respect a manual move.
const manualHoldDuration = time.Hour

// NewPlanner returns a planner with an empty memory.
func NewPlanner(config Config) *Planner {
	config.MaxPartitionBytes = cmp.Or(config.MaxPartitionBytes, DefaultMaxPartitionBytes)
	return &Planner{
		config:             config,
		partitionHistories: map[uint64]*partitionHistory{},
		valueHistories:     map[string]*valueHistory{},
		storeHistories:     map[uint64]*storeHistory{},
		manualHoldTimes:    map[uint64]time.Time{},
	}
}

// PlanRound returns the operators to start now. Its steps run in order of
// priority: each one sees the operators of the earlier steps as complete.
func (p *Planner) PlanRound(cluster *Cluster) Plan {
	r := p.startRound(cluster)
	r.recordLoadChange()
	r.measureValues()
	r.listOverloadedStores()
	r.demoteAbsentVoters()
	r.splitHotValues()
	r.spreadPieceSets(urgentClass)
	r.repairPartitions()
	r.splitLargeValues()
	r.splitLargePartitions()
	r.freeDiskSpace()
	r.spreadPieceSets(routineClass)
	r.repairLogVoters()
	if r.now >= r.routineStartTime {
		r.mergeColdPartitions()
		r.balanceStores()
	}
	r.deleteStaleHistories()
	return r.plan
}

// RecordManualMove keeps balancing and merges away from a partition that a user
// has just placed. Repair and hot splits still apply.
func (p *Planner) RecordManualMove(partitionID uint64, now time.Time) {
	p.manualHoldTimes[partitionID] = now.Add(manualHoldDuration)
}
