package admission

import "time"

// recentCount estimates the events of the last period from the counts of two fixed periods.
// All calls must pass the same period.
type recentCount struct {
	periodIndex       int64
	current, previous int
}

func (c *recentCount) add(now, period time.Duration, count int) {
	c.advance(now, period)
	c.current += count
}

func (c *recentCount) get(now, period time.Duration) int {
	c.advance(now, period)
	return c.current + int(float64(c.previous)*float64(period-now%period)/float64(period))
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
