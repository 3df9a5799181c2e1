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

// ClockJumps are the wall times at which commits cannot be dated, because of most stores' clocks.
type ClockJumps struct {
	// End is the argument of ResolveWallTime.
	End Timestamp
	// The last small backward step has repeated the times in [RepeatedStart, RepeatedEnd).
	RepeatedStart, RepeatedEnd Timestamp
}

// ClockJumpsMessage is a message with the results of ClockJumps.Encode.
type ClockJumpsMessage interface {
	GetClockJumpEnd() uint64
	GetRepeatedTimesStart() uint64
	GetRepeatedTimesEnd() uint64
}

// DecodeClockJumps returns the record of message.
func DecodeClockJumps(message ClockJumpsMessage) ClockJumps {
	return ClockJumps{Timestamp(message.GetClockJumpEnd()), Timestamp(message.GetRepeatedTimesStart()), Timestamp(message.GetRepeatedTimesEnd())}
}

// Encode returns the fields of a ClockJumpsMessage.
func (j ClockJumps) Encode() (end, repeatedStart, repeatedEnd uint64) {
	return uint64(j.End), uint64(j.RepeatedStart), uint64(j.RepeatedEnd)
}

// Merge returns a record with the times of j and other. Of two separate steps, the earlier one counts as a jump.
func (j ClockJumps) Merge(other ClockJumps) ClockJumps {
	if j.RepeatedEnd < other.RepeatedEnd {
		j, other = other, j
	}
	if j.End = max(j.End, other.End); other.RepeatedEnd < j.RepeatedStart {
		j.End = max(j.End, other.RepeatedEnd)
	} else {
		j.RepeatedStart = min(j.RepeatedStart, other.RepeatedStart)
	}
	if j.RepeatedStart <= j.End {
		return ClockJumps{End: max(j.End, j.RepeatedEnd)}
	}
	return j
}

// CheckWallTime returns an error if timestamp, as a wall time, is in j.
func (j ClockJumps) CheckWallTime(timestamp Timestamp) error {
	if j.RepeatedStart <= timestamp && timestamp < j.RepeatedEnd {
		return fmt.Errorf("after a jump of the stores' clocks, commits from %s to %s UTC cannot be dated; choose another time",
			j.RepeatedStart.ToTime().UTC().Format(TimeLayout), j.RepeatedEnd.ToTime().UTC().Format(TimeLayout))
	}
	_, err := ResolveWallTime(timestamp.ToTime(), j.End)
	return err
}
