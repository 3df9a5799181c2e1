package hotspot

import "math"

const (
	// A surge starts with an interval at surgeFactor times the average load. It continues
	// while each interval is above the average. Both need an excess of surgeDeviationCount
	// standard deviations of a Poisson count.
	surgeFactor         = 1.5
	surgeDeviationCount = 3
	// minSurgeLoad is below the least load that the planner splits.
	minSurgeLoad = 100
)

// surgeDetector recognizes a rise in load that a moving average would show too late. It needs
// two successive intervals, because the backlog after a short stall fills only one.
type surgeDetector struct {
	// elevatedCount is the number of successive intervals above the threshold.
	elevatedCount int
	// threshold is the load per second that the next interval must exceed.
	threshold float64
	// lastLoad is the load per second in the last interval, which took lastSeconds.
	lastLoad, lastSeconds float64
}

// addInterval takes the load units of one interval. During a surge, it also returns by
// how much the load per second rises in a second.
func (d *surgeDetector) addInterval(unitCount, seconds float64) (isSurging bool, slope float64) {
	if d.elevatedCount++; d.lastSeconds == 0 || !d.isElevated(unitCount, seconds) {
		d.elevatedCount = 0
	}
	if isSurging = d.elevatedCount >= 2; isSurging {
		slope = max(0, unitCount/seconds-d.lastLoad) / ((seconds + d.lastSeconds) / 2)
	}
	d.lastLoad, d.lastSeconds = unitCount/seconds, seconds
	return isSurging, slope
}

func (d *surgeDetector) isElevated(unitCount, seconds float64) bool {
	return unitCount >= d.getElevatedUnitCount(seconds)
}

// getElevatedUnitCount solves count - surgeDeviationCount * sqrt(count) = threshold * seconds.
func (d *surgeDetector) getElevatedUnitCount(seconds float64) float64 {
	root := surgeDeviationCount/2.0 + math.Sqrt(surgeDeviationCount*surgeDeviationCount/4.0+d.threshold*seconds)
	return root * root
}

// setAverageLoad takes the average that includes the last interval.
func (d *surgeDetector) setAverageLoad(load float64) {
	switch d.elevatedCount {
	case 0:
		d.threshold = max(minSurgeLoad, surgeFactor*load)
	case 1: // The second interval is compared with the same average as the first.
	default:
		d.threshold = load
	}
}
