package placement

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	utilizationAveragingTime = time.Second
	// A store is busy, that is near its capacity, above busyUtilization if more than
	// busyCongestion of its reports show a queue, or if the routers see one. The limit is high because
	// batches grow with the load: a store uses half of its CPU time at a small part of its capacity.
	busyUtilization = 0.85
	busyCongestion  = 0.3
	// A store below minPenalizedUtilization has CPU time to spare, however slow it is.
	minPenalizedUtilization = 0.6
	// pressureTolerance is the difference from the pressure of the mean utilization
	// that counts as equal: 28% more or less idle time.
	pressureTolerance = 0.25
	// cpuPenaltyRate is the change of a penalty in each second, for each unit of pressure.
	cpuPenaltyRate = 0.05
	// maxCPUPenalty is about what a store sheds by giving up all its leaderships.
	maxCPUPenalty = 0.4
	// maxPendingPenalty stops a penalty from growing while the store is this far above
	// the mean load, and from falling while it is this far below: balancing acts first.
	maxPendingPenalty = 0.15
	// cpuPenaltyDecayTime is the time constant with which the penalty of a store with
	// spare CPU time fades.
	cpuPenaltyDecayTime = 20 * time.Minute
)

// recordUtilization prefers the machine's utilization, which includes other processes. That of the
// store's own process is a lower bound, and shows a step sooner.
func (h *storeHistory) recordUtilization(statistics *protocol.StoreStatistics, interval time.Duration) {
	ownUtilization := min(1, statistics.GetCpuCoresUsed()/float64(max(1, statistics.GetCpuCount())))
	weight := min(1, float64(interval)/float64(utilizationAveragingTime))
	h.utilization += weight * (max(statistics.GetCpuUtilization(), ownUtilization) - h.utilization)
	if h.congestion *= 1 - weight; statistics.GetCongested() {
		h.congestion += weight
	}
}

func (s *store) isBusy() bool {
	return s.history.utilization > busyUtilization || s.history.congestion > busyCongestion || s.HasRouterQueue
}

// listOverloadedStores finds the leaders of the hot values that needsCut leaves alone until a store is busy.
func (r *round) listOverloadedStores() {
	for _, v := range r.values {
		if len(v.partitions) < largeValuePieceCount || len(v.partitions) >= len(r.activeStores) || r.config.DisableLoadSplits ||
			v.totalLoad.getCertainCost() < r.getHotCost() {
			continue
		}
		for index := range v.partitions {
			if s := v.partitions[index].leader; s != nil && s.currentLoad > overloadFactor*r.meanCurrentLoad {
				r.plan.OverloadedStoreIDs = append(r.plan.OverloadedStoreIDs, s.ID)
			}
		}
	}
}

// mayBeBusy includes a store whose platform reports no CPU time.
func (s *store) mayBeBusy() bool { return s.isBusy() || s.history.utilization == 0 }

// getPressure converts a utilization to the logarithm of the queueing delay that it
// causes. Batching flattens utilization near saturation, where differences matter most.
func getPressure(utilization float64) float64 {
	return -math.Log(max(1-utilization, 0.01))
}

// applyCPUPenalties makes a store look more loaded, by a fraction of the mean load,
// if its CPUs stay busier than the mean under equal load. Balancing then
// relieves a slow or shared machine until it is as busy as the others. Stores that
// share their CPUs report one utilization and get no penalty. See journal/balancing.md.
func (r *round) applyCPUPenalties() {
	if len(r.activeStores) == 0 {
		return
	}
	for _, s := range r.activeStores {
		s.history.recordUtilization(s.Statistics, r.interval)
		r.meanUtilization += s.history.utilization / float64(len(r.activeStores))
	}

	meanLoad := r.meanUsage[loadDimension]
	for _, s := range r.activeStores {
		s.usage[loadDimension] += s.history.cpuPenalty * meanLoad
		r.meanUsage[loadDimension] += s.history.cpuPenalty * meanLoad / float64(len(r.activeStores))
	}
	// A sale's own stores are busy because of its load, which has yet to show in the averages.
	isSteady := meanLoad > minBalancedLoad && r.now >= r.routineStartTime &&
		math.Abs(r.totalLoad-r.averageTotalLoad) < r.averageTotalLoad/4
	for _, s := range r.activeStores {
		history, excessPressure := s.history, getPressure(s.history.utilization)-getPressure(r.meanUtilization)
		excessLoad := s.usage[loadDimension]/r.meanUsage[loadDimension] - 1
		currentExcessLoad := s.currentLoad/r.meanCurrentLoad - 1
		switch {
		case isSteady && excessPressure > pressureTolerance && history.utilization > minPenalizedUtilization:
			if max(excessLoad, currentExcessLoad) < maxPendingPenalty {
				history.cpuPenalty = min(maxCPUPenalty, history.cpuPenalty+cpuPenaltyRate*excessPressure*r.interval.Seconds())
			}
		case isSteady && excessPressure < -pressureTolerance && excessLoad > -maxPendingPenalty:
			history.cpuPenalty = max(0, history.cpuPenalty+cpuPenaltyRate*excessPressure*r.interval.Seconds())
		case history.utilization < minPenalizedUtilization:
			history.cpuPenalty *= max(0, 1-float64(r.interval)/float64(cpuPenaltyDecayTime))
		}
	}
}
