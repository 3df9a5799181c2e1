package placement

import (
	"bytes"
	"maps"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// averagingTime is the time constant of the average loads.
	averagingTime = 10 * time.Second
	// settlingTime is how long after a split or merge a partition's own reports
	// have too few samples to be used alone.
	settlingTime = 1500 * time.Millisecond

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

	creationTime time.Duration
	averageLoad  load
	// expectedLoad stands in for the reports during settlingTime.
	expectedLoad load
	// pieces holds the expected result of a running split or merge.
	pieces []pieceEstimate
	// lastWarmTime is when the load last ruled out a merge.
	lastWarmTime time.Duration
	// holdEndTime keeps balancing away from the pieces of a value that was hot
	// until recently, so that they are still spread if its load returns.
	holdEndTime time.Duration
	// isHotPiece is set by a hot split, and needsSpreading too until the piece
	// has been placed.
	isHotPiece, needsSpreading bool
	// isManualPiece is set from a split that the planner did not plan until the
	// piece is found inside a Pin.
	isManualPiece bool

	// If the generation and leader are unchanged after an operator, it failed.
	hasPendingResult                   bool
	pendingClass                       operatorClass
	pendingGeneration, pendingLeaderID uint64
	lastOperatorEndTime                time.Duration
	failureCounts                      [classCount]uint8
	retryTimes                         [classCount]time.Duration

	nextRepairTime, nextSpreadTime time.Duration
	cooldown, cooldownEndTime      time.Duration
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

var maxRetryDelays = [classCount]time.Duration{30 * time.Second, 2 * time.Second, 30 * time.Minute, 30 * time.Second}

func getOperatorClass(operator *Operator) operatorClass {
	switch {
	case operator.IsUrgent:
		return urgentClass
	case operator.PieceBytes > 0:
		return sizeSplitClass
	}
	return routineClass
}

// pieceEstimate is the predicted load of one result of a split or merge.
type pieceEstimate struct {
	currentLoad, projectedLoad load
	isHot                      bool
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
	history := &partitionHistory{end: descriptor.End, creationTime: now, lastWarmTime: now}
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
		evenShare := parent.averageLoad.scale(1 / float64(pieceCount))
		estimate := pieceEstimate{currentLoad: evenShare, projectedLoad: evenShare}
		if len(parent.pieces) == pieceCount {
			estimate = parent.pieces[index]
		}
		history := p.createHistory(report.Route.Partition, now)
		history.averageLoad, history.expectedLoad = estimate.currentLoad, estimate.projectedLoad
		history.isHotPiece, history.needsSpreading = estimate.isHot, estimate.isHot
		history.isManualPiece = !isMerge && !parent.hasPendingResult
		if isMerge {
			history.lastWarmTime = parent.lastWarmTime
		}
	}
}

// recordLoad folds a report into the average. It returns the measured load and
// the load to plan with, which differ only during settlingTime.
func (h *partitionHistory) recordLoad(report *protocol.PartitionLoad, now, interval time.Duration) (measured, planned load) {
	age := now - h.creationTime
	if report == nil && age < settlingTime {
		return h.averageLoad, h.expectedLoad
	}
	measured = convertLoad(report)
	// A young history weighs all its reports equally instead of starting at zero.
	weight := 1.0
	if age > 0 {
		weight = min(1, float64(interval)/float64(min(age, averagingTime)))
	}
	h.averageLoad = h.averageLoad.blend(measured, weight)
	if h.averageLoad.getTotal() < 1e-6 {
		h.averageLoad = load{} // Arithmetic on denormal numbers is slow.
	}
	if age < settlingTime && h.expectedLoad != (load{}) {
		return measured, h.expectedLoad.blend(measured, math.Pow(float64(age)/float64(settlingTime), 2))
	}
	return measured, measured
}

// recordOperatorEnd delays the next operator if the last one changed nothing.
func (h *partitionHistory) recordOperatorEnd(route *protocol.Route, now time.Duration) {
	h.hasPendingResult, h.pieces, h.lastOperatorEndTime = false, nil, now
	failureCount := &h.failureCounts[h.pendingClass]
	if route.Partition.Generation != h.pendingGeneration || route.LeaderStoreId != h.pendingLeaderID {
		*failureCount, h.needsSpreading = 0, false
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
