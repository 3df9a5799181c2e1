package hlc

import (
	"fmt"
	"time"
)

// TimeLayout formats a wall time in messages, as a SQL literal with microseconds.
const TimeLayout = "2006-01-02 15:04:05.000000"

// ResolveWallTime returns the Timestamp that separates the commits before wallTime from those after it.
// clockJumpEnd is the stores' record of their last clock jump, which must have been read after wallTime.
// The start of a jump is unknown, so every wallTime before its end is an error.
func ResolveWallTime(wallTime time.Time, clockJumpEnd Timestamp) (Timestamp, error) {
	timestamp := FromTime(wallTime)
	if timestamp < clockJumpEnd {
		return 0, fmt.Errorf("after a jump of the stores' clocks, commits before %s UTC cannot be dated; choose a later time",
			clockJumpEnd.ToTime().UTC().Format(TimeLayout))
	}
	return timestamp, nil
}
