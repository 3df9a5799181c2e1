package hotspot

import "math"

const (
	// An interval is elevated at surgeFactor times the average load, and at least minSurgeLoad,
	// plus surgeDeviationCount standard deviations of a Poisson count.
	surgeFactor         = 1.5
	minSurgeLoad        = 100
	surgeDeviationCount = 3
	// The same test applies to each first-column value, whose rise the others would hide for twice
	// as long. It must gain minValueRise of the partition's average load.
	minValueRise = 0.25
)

// surgeDetector recognizes a rise in load that a moving average would show too late. It needs two
// successive elevated intervals, and does not count the backlog that follows a stall of the clients.
// Loads are in units per second.
type surgeDetector struct {
	// unitCount and seconds decay together, and give the average load.
	unitCount, seconds float64
	// baseLoad is the average before the first of the successive elevated intervals,
	// and elevatedSeconds their duration.
	baseLoad, elevatedSeconds float64
	// missingUnitCount is the backlog that recent intervals far below the average load can have left.
	missingUnitCount float64
}

// addInterval takes the load units of one interval, and those of the value with the largest rise. It
// returns by how much the load has risen in each second of a surge, or zero if there is none.
func (d *surgeDetector) addInterval(unitCount, seconds, decayFactor float64, value valueRise) (slope float64) {
	averageLoad, backlogUnitCount := d.getAverageLoad(), d.missingUnitCount
	d.missingUnitCount *= decayFactor
	if shortfall := averageLoad*seconds - unitCount; unitCount*surgeFactor < averageLoad*seconds {
		d.missingUnitCount += surgeFactor * shortfall // The stall lowers averageLoad too.
	} else if shortfall < 0 {
		d.missingUnitCount = max(0, d.missingUnitCount+shortfall)
	}
	valueThreshold := max(surgeFactor*value.averageLoad, value.averageLoad+minValueRise*averageLoad)
	isElevated := unitCount-backlogUnitCount >= getElevatedUnitCount(surgeFactor*averageLoad, seconds) ||
		value.unitCount-backlogUnitCount >= getElevatedUnitCount(valueThreshold, seconds)
	switch {
	case d.seconds < minAge.Seconds() || !isElevated:
		d.elevatedSeconds = 0
	case d.elevatedSeconds == 0:
		d.baseLoad, d.elevatedSeconds = averageLoad, seconds
	default:
		d.elevatedSeconds += seconds
		slope = max(0, unitCount/seconds-d.baseLoad) / d.elevatedSeconds
	}
	d.unitCount, d.seconds = unitCount+decayFactor*d.unitCount, seconds+decayFactor*d.seconds
	return slope
}

func (d *surgeDetector) getAverageLoad() float64 { return d.unitCount / max(d.seconds, minSeconds) }

// getElevatedUnitCount solves count - surgeDeviationCount * sqrt(count) = thresholdLoad * seconds.
func getElevatedUnitCount(thresholdLoad, seconds float64) float64 {
	root := surgeDeviationCount/2.0 + math.Sqrt(surgeDeviationCount*surgeDeviationCount/4.0+max(minSurgeLoad, thresholdLoad)*seconds)
	return root * root
}
