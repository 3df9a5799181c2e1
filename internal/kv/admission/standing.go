package admission

import "time"

const (
	// A queue is standing while its first request has waited targetDelay. It starts to shed
	// after a standingPeriod, other than the first, in which it did not shrink by a tenth.
	targetDelay    = 50 * time.Millisecond
	standingPeriod = 500 * time.Millisecond
	// sheddingPeriod is the time without a refusal after which a queue stops shedding.
	sheddingPeriod = 250 * time.Millisecond
)

// standingDetector distinguishes sustained overload of a queue from a burst.
type standingDetector struct {
	periodEnd    time.Duration // Zero unless the queue is standing.
	periodLength int           // The queue's length when the period began; zero in the first.
}

// checkOverload reports whether a standingPeriod has just ended without progress.
func (d *standingDetector) checkOverload(now, firstArrival time.Duration, length int) (isOverloaded bool) {
	switch {
	case now-firstArrival < targetDelay:
		d.periodEnd = 0
	case d.periodEnd == 0:
		d.periodEnd, d.periodLength = now+standingPeriod, 0
	case now >= d.periodEnd:
		isOverloaded = d.periodLength > 0 && 10*length > 9*d.periodLength
		d.periodEnd, d.periodLength = now+standingPeriod, length
	}
	return isOverloaded
}
