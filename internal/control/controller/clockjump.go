package controller

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	clockSamplePeriod = time.Second
	// Correct wall clocks keep the timestamps less than minClockJump ahead.
	minClockJump = hlc.Timestamp(500 * time.Millisecond)
	// A clock that only counts events advances by less than maxStalledAdvance in a clockSamplePeriod.
	maxStalledAdvance = hlc.Timestamp(50 * time.Millisecond)
)

// superviseClock sets Catalog.ClockJumpEnd, below which AS OF TIMESTAMP is refused. After a forward jump is corrected, timestamps
// stall until the wall time reaches them. A lead without a stall means that this controller's clock is slow. See journal/commit-timestamps.md.
func (s *clusterState) superviseClock() {
	clock := s.controller.pool.GetClock()
	for previous := clock.Get(); wait.Sleep(s.ctx, clockSamplePeriod) == nil; {
		current := clock.Get()
		if current > hlc.FromTime(s.controller.config.Now())+minClockJump && current-previous < maxStalledAdvance {
			// A failed commit ends the service, and the next one tries again.
			_ = s.commitUpdate(s.ctx, func(u *update) error {
				if uint64(current) > s.catalog.Catalog.ClockJumpEnd {
					u.editCatalog().ClockJumpEnd = uint64(current + minClockJump) // The margin covers the commits during the stall.
				}
				return nil
			})
		}
		previous = current
	}
}
