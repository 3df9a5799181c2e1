// Package hlc is the hybrid logical clock that orders commits.
//
// Each process has one Clock. Package transport sends it with every frame and raises the
// receiver's Clock before the frame is handled, so an event that causes another has the lower
// timestamp. Stores also mix in physical time, on which no guarantee depends.
//
// All clocks are zero until the cluster has version 4.
package hlc

import (
	"fmt"
	"sync/atomic"
	"time"
)

// Timestamp is a position in the serial order of commits. It approximates Unix time in
// nanoseconds. Commits before cluster version 4 have timestamp zero.
type Timestamp uint64

// FromTime returns the Timestamp of a wall time, or zero for one before 1970.
func FromTime(wallTime time.Time) Timestamp { return Timestamp(max(wallTime.UnixNano(), 0)) }

// ToTime returns the wall time that t approximates.
func (t Timestamp) ToTime() time.Time { return time.Unix(0, int64(t)) }

// String returns t as seconds with nine decimal places.
func (t Timestamp) String() string { return fmt.Sprintf("%d.%09d", uint64(t)/1e9, uint64(t)%1e9) }

// Clock holds the highest Timestamp that a process has assigned or received. It never
// decreases. The zero value is ready for use, and it is safe for concurrent use.
type Clock struct{ value atomic.Uint64 }

// Get returns the clock without advancing it.
func (c *Clock) Get() Timestamp { return Timestamp(c.value.Load()) }

// Raise sets the clock to timestamp, unless it is higher.
func (c *Clock) Raise(timestamp Timestamp) {
	for {
		if current := c.value.Load(); current >= uint64(timestamp) || c.value.CompareAndSwap(current, uint64(timestamp)) {
			return
		}
	}
}

// Advance reserves count consecutive timestamps and returns the first, which is above the
// clock and at least physicalTime. count must be positive. A zero clock stays zero and returns zero.
func (c *Clock) Advance(physicalTime Timestamp, count int) Timestamp {
	for {
		current := c.value.Load()
		if current == 0 {
			return 0
		}
		first := max(current+1, uint64(physicalTime))
		if c.value.CompareAndSwap(current, first+uint64(count)-1) {
			return Timestamp(first)
		}
	}
}
