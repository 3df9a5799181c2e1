package multiraft

import "time"

// A replica that lacks entries makes its group poll: it repeats its probes, and its leader its heartbeats. After a
// restart hundreds of groups do so at once. At a fixed rate, those messages would queue ahead of the entries that end
// the polling, on any store that is short of CPU time. So the interval grows with the round trip, which includes that
// queue. See journal/zone-loss.md.
const (
	pollRoundTripFactor = 8
	maxPollInterval     = time.Second
)

// getPollInterval returns the least time between the group's repeated messages.
func (g *Group) getPollInterval() (interval time.Duration) {
	for _, m := range g.members {
		if p := m.peer; p != nil && g.node.lastTick.Sub(p.lastHeard) < 2*maxPollInterval {
			interval = max(interval, pollRoundTripFactor*p.performance.latestRoundTrip)
		}
	}
	return min(interval, maxPollInterval)
}

// getProbeInterval is getPollInterval for a recovery. The entries of a live leader end that without further reports.
func (g *Group) getProbeInterval() time.Duration {
	if !g.recovery.waiting && g.status.Load().LeaderStoreID != 0 {
		return maxPollInterval
	}
	return g.getPollInterval()
}

// skipPollingTick reports whether an idle leader, which only waits for a follower, should leave out this tick.
func (g *Group) skipPollingTick() bool {
	if g.skippedTicks++; time.Duration(g.skippedTicks+1)*heartbeatTicks*tickInterval <= g.getPollInterval() {
		return true
	}
	g.skippedTicks = 0
	return false
}
