package admission

import "time"

// recentCount estimates the events of the last period from the counts of two fixed periods.
// All calls must pass the same period.
type recentCount struct {
	periodIndex       int64
	current, previous int
}

func (c *recentCount) increment(now, period time.Duration) {
	c.advance(now, period)
	c.current++
}

func (c *recentCount) get(now, period time.Duration) int {
	c.advance(now, period)
	return c.current + int(time.Duration(c.previous)*(period-now%period)/period)
}

func (c *recentCount) advance(now, period time.Duration) {
	switch index := int64(now / period); index {
	case c.periodIndex:
	case c.periodIndex + 1:
		*c = recentCount{periodIndex: index, previous: c.current}
	default:
		*c = recentCount{periodIndex: index}
	}
}
