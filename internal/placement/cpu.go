package placement

import (
	"math"
	"time"
)

const (
	utilizationAveragingTime = 3 * time.Second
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
		history := s.history
		history.averageUtilization += min(1, float64(r.interval)/float64(utilizationAveragingTime)) * (s.Statistics.GetCpuUtilization() - history.averageUtilization)
		r.meanUtilization += history.averageUtilization / float64(len(r.activeStores))
	}

	meanLoad := r.meanUsage[averageLoadDimension]
	for _, s := range r.activeStores {
		s.usage[averageLoadDimension] += s.history.cpuPenalty * meanLoad
		r.meanUsage[averageLoadDimension] += s.history.cpuPenalty * meanLoad / float64(len(r.activeStores))
	}
	// A sale's own stores are busy because of its load, which has yet to show in the averages.
	isSteady := meanLoad > minBalancedLoad && !r.hasUrgentOperator && math.Abs(r.totalLoad-r.averageTotalLoad) < r.averageTotalLoad/4
	for _, s := range r.activeStores {
		history, excessPressure := s.history, getPressure(s.history.averageUtilization)-getPressure(r.meanUtilization)
		excessLoad := s.usage[averageLoadDimension]/r.meanUsage[averageLoadDimension] - 1
		currentExcessLoad := s.usage[currentLoadDimension]/r.meanUsage[currentLoadDimension] - 1
		switch {
		case isSteady && excessPressure > pressureTolerance && history.averageUtilization > minPenalizedUtilization:
			if max(excessLoad, currentExcessLoad) < maxPendingPenalty {
				history.cpuPenalty = min(maxCPUPenalty, history.cpuPenalty+cpuPenaltyRate*excessPressure*r.interval.Seconds())
			}
		case isSteady && excessPressure < -pressureTolerance && excessLoad > -maxPendingPenalty:
			history.cpuPenalty = max(0, history.cpuPenalty+cpuPenaltyRate*excessPressure*r.interval.Seconds())
		case history.averageUtilization < minPenalizedUtilization:
			history.cpuPenalty *= max(0, 1-float64(r.interval)/float64(cpuPenaltyDecayTime))
		}
	}
}
