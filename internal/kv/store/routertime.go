package store

import "github.com/hotsplit/hotsplit/internal/base/hlc"

// recordRouterTime takes a router's clock, in UnixNano, from a write or from statemachine.State.GetRouterTime.
func (s *Store) recordRouterTime(routerTime int64) {
	if routerTime > int64(s.clock.Get()) {
		s.routerTime.Raise(hlc.Timestamp(routerTime))
	}
}

// getLeadingRouterTime returns the latest recorded time, or zero if the clock that the reply carries has reached it.
func (s *Store) getLeadingRouterTime() int64 {
	if routerTime := s.routerTime.Get(); routerTime > s.clock.Get() {
		return int64(routerTime)
	}
	return 0
}
