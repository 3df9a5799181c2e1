package hotspot

import "math"

const (
	// An interval is elevated at surgeFactor times the average load, and at least minSurgeLoad,
	// plus surgeDeviationCount standard deviations of a Poisson count.
	surgeFactor         = 1.5
	minSurgeLoad        = 100
	surgeDeviationCount = 3
)

// surgeDetector recognizes a rise in load that a moving average would show too late. It needs
// two successive elevated intervals, because the backlog after a short stall fills only one.
// Loads are in units per second.
type surgeDetector struct {
	// unitCount and seconds decay together, and give the average load.
	unitCount, seconds float64
	// baseLoad is the average before the first of the successive elevated intervals,
	// and elevatedSeconds their duration.
	baseLoad, elevatedSeconds float64
}

// addInterval takes the load units of one interval. It returns by how much the load has
// risen in each second of a surge, or zero if there is none.
func (d *surgeDetector) addInterval(unitCount, seconds, decayFactor float64) (slope float64) {
	switch {
	case d.seconds < minAge.Seconds() || unitCount < d.getElevatedUnitCount(seconds):
		d.elevatedSeconds = 0
	case d.elevatedSeconds == 0:
		d.baseLoad, d.elevatedSeconds = d.unitCount/d.seconds, seconds
	default:
		d.elevatedSeconds += seconds
		slope = (unitCount/seconds - d.baseLoad) / d.elevatedSeconds
	}
	d.unitCount, d.seconds = unitCount+decayFactor*d.unitCount, seconds+decayFactor*d.seconds
	return slope
}

// getElevatedUnitCount solves count - surgeDeviationCount * sqrt(count) = threshold * seconds.
func (d *surgeDetector) getElevatedUnitCount(seconds float64) float64 {
	threshold := max(minSurgeLoad, surgeFactor*d.unitCount/max(d.seconds, minSeconds))
	root := surgeDeviationCount/2.0 + math.Sqrt(surgeDeviationCount*surgeDeviationCount/4.0+threshold*seconds)
	return root * root
}
