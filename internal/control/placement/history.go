package placement

import (
	"bytes"
	"maps"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// averagingTime is the time constant of the average loads.
	averagingTime = 10 * time.Second
	// An average that is off by shiftFraction, beyond its noise, follows the load within shiftAveragingTime.
	shiftFraction      = 0.1
	shiftAveragingTime = time.Second
	// settlingTime is how long a partition's reports take to become accurate.
	settlingTime = 1500 * time.Millisecond
	// urgentDuration is how long the pieces of a hot or manual split are spread ahead of other work.
	urgentDuration = 5 * time.Second

	minRetryDelay = 250 * time.Millisecond
	// A partition's balancing cooldown doubles with each balancing operator, so
	// that balancing dies down even if the load never settles.
	minCooldown = 5 * time.Second
	maxCooldown = 20 * time.Minute
)

// partitionHistory is what the planner remembers about one partition. Times are
// offsets from the planner's first round.
type partitionHistory struct {
	cachedRoute
	roundNumber uint64
	// end detects a split or merge, which restarts the history.
	end        []byte
	generation uint64

	// averageLoad is an estimate until measurementStartTime, which follows a split or merge.
	// An urgent move postpones that time, because it holds requests and then releases them at once.
	averageLoad          load
	measurementStartTime time.Duration
	// pieceLoads holds the expected results of a running split or merge.
	pieceLoads []load
	// lastWarmTime is when the load last ruled out a merge.
	lastWarmTime  time.Duration
	urgentEndTime time.Duration

	// If the generation and leader are unchanged after an operator, it failed.
	hasPendingResult                   bool
	pendingClass                       operatorClass
	pendingGeneration, pendingLeaderID uint64
	isRoutineSpread                    bool // The last operator spreads a set that was not urgent.
	failureCounts                      [classCount]uint8
	retryTimes                         [classCount]time.Duration

	// repairTargetIDs are the new voters of the running repair.
	repairTargetIDs []uint64
	repairStartTime time.Duration

	nextRepairTime, nextSpreadTime time.Duration
	// nextLogVoterTime follows a search for log-only voters that found none.
	nextLogVoterTime          time.Duration
	cooldown, cooldownEndTime time.Duration
}

// operatorClass separates the retry delays, so that a failing routine operator
// does not delay a hot split or a repair.
type operatorClass uint8

const (
	routineClass operatorClass = iota
	urgentClass
	// sizeSplitClass scans the partition and fails for as long as one hash vector
	// holds all of it.
	sizeSplitClass
	repairClass
	classCount
)

var maxRetryDelays = [classCount]time.Duration{
	routineClass:   30 * time.Second,
	urgentClass:    2 * time.Second,
	sizeSplitClass: 30 * time.Minute,
	repairClass:    30 * time.Second,
}

func getOperatorClass(operator *Operator) operatorClass {
	switch {
	case operator.IsUrgent:
		return urgentClass
	case operator.PieceBytes > 0:
		return sizeSplitClass
	}
	return routineClass
}

// loadHistory returns the history of reports[0], which it creates or restarts
// if the partition is new or has a new range. reports continues with the
// partitions to its right.
func (p *Planner) loadHistory(reports []Partition, now time.Duration) *partitionHistory {
	descriptor := reports[0].Route.Partition
	history := p.partitionHistories[descriptor.PartitionId]
	switch {
	case history == nil:
		history = p.createHistory(descriptor, now)
	case history.generation != descriptor.Generation && !bytes.Equal(history.end, descriptor.End):
		p.inheritHistory(history, reports, now)
		history = p.partitionHistories[descriptor.PartitionId]
	}
	history.generation, history.roundNumber = descriptor.Generation, p.roundNumber
	return history
}

func (p *Planner) createHistory(descriptor *protocol.Descriptor, now time.Duration) *partitionHistory {
	history := &partitionHistory{end: descriptor.End, measurementStartTime: now, lastWarmTime: now}
	p.partitionHistories[descriptor.PartitionId] = history
	return history
}

// inheritHistory creates the histories of the partitions that replace parent.
func (p *Planner) inheritHistory(parent *partitionHistory, reports []Partition, now time.Duration) {
	pieceCount := 1
	for pieceCount < len(reports) && bytes.Compare(reports[pieceCount].Route.Partition.Start, parent.end) < 0 {
		pieceCount++
	}
	isMerge := bytes.Compare(reports[0].Route.Partition.End, parent.end) > 0
	for index, report := range reports[:pieceCount] {
		history := p.createHistory(report.Route.Partition, now)
		history.averageLoad = parent.averageLoad.scale(1 / float64(pieceCount))
		if len(parent.pieceLoads) == pieceCount {
			history.averageLoad = parent.pieceLoads[index]
		}
		switch {
		case isMerge:
			history.lastWarmTime = parent.lastWarmTime
		case !parent.hasPendingResult: // A user has split it.
			history.urgentEndTime = now + urgentDuration
		case parent.pendingClass == urgentClass:
			history.urgentEndTime = now + urgentDuration
			if findContainingValue(report.Route.Partition) != nil {
				history.measurementStartTime += settlingTime
			}
		}
	}
}

// recordLoad folds a report into the average, and returns the current load.
func (h *partitionHistory) recordLoad(report *protocol.PartitionLoad, now, interval time.Duration) load {
	age := now - h.measurementStartTime
	if age < 0 || (report == nil && age < settlingTime) {
		return h.averageLoad
	}
	current := convertLoad(report)
	lasting := current.subtract(getBulkLoad(report))
	// A young history weighs all its reports equally instead of starting at zero.
	timeConstant := min(age, averagingTime)
	before, after := h.averageLoad.getTotal(), lasting.getTotal()
	if math.Abs(after-before) > shiftFraction*before+6*math.Sqrt(before)+minBalancedLoad/4 {
		timeConstant = min(age, shiftAveragingTime)
	}
	h.averageLoad = h.averageLoad.blend(lasting, min(1, float64(interval+1)/float64(timeConstant+1)))
	if h.averageLoad.getTotal() < 1e-6 {
		h.averageLoad = load{} // Arithmetic on denormal numbers is slow.
	}
	return current
}

// isSettled reports whether the partition's average load comes from enough reports.
func (r *round) isSettled(p *partition) bool {
	return r.now >= p.history.measurementStartTime+settlingTime
}

// recordOperatorEnd delays the next operator if the last one changed nothing.
func (h *partitionHistory) recordOperatorEnd(route *protocol.Route, now time.Duration) {
	h.hasPendingResult, h.pieceLoads = false, nil
	failureCount := &h.failureCounts[h.pendingClass]
	if route.Partition.Generation != h.pendingGeneration || route.LeaderStoreId != h.pendingLeaderID {
		*failureCount = 0
		return
	}
	h.retryTimes[h.pendingClass] = now + min(maxRetryDelays[h.pendingClass], minRetryDelay<<*failureCount-minRetryDelay)
	*failureCount = min(*failureCount+1, 16)
}

func (h *partitionHistory) startCooldown(now time.Duration) {
	if now > h.cooldownEndTime+maxCooldown {
		h.cooldown = 0
	}
	h.cooldown = min(maxCooldown, max(minCooldown, 2*h.cooldown))
	h.cooldownEndTime = now + h.cooldown
}

// deleteStaleHistories forgets merged and dropped partitions and expired holds.
func (r *round) deleteStaleHistories() {
	const roundsPerSweep = 64
	if r.roundNumber%roundsPerSweep != 0 {
		return
	}
	maps.DeleteFunc(r.partitionHistories, func(_ uint64, history *partitionHistory) bool {
		return history.roundNumber+roundsPerSweep < r.roundNumber
	})
	maps.DeleteFunc(r.storeHistories, func(storeID uint64, _ *storeHistory) bool { return r.storesByID[storeID] == nil })
	maps.DeleteFunc(r.manualHoldTimes, func(_ uint64, endTime time.Time) bool { return r.cluster.Now.After(endTime) })
}
