package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// A feed is delayed from feedDelayThreshold, at which the page shows an alert, until its lag is below half of that.
	feedDelayThreshold = 10 * time.Second

	feedDelayedDescription  = "the change feed is over 10 s behind"
	feedCaughtUpDescription = "the change feed is no longer behind"
)

// recordLeaderChange follows the loading of the samples. No event can be saved while the controllers have no leader, so this one covers that time.
func (m *monitor) recordLeaderChange() {
	if len(m.series) == 0 {
		return
	}
	config := m.state.controller.config
	gap := config.Now().Sub(time.UnixMilli(m.series[len(m.series)-1].EndTime))
	m.state.queueEvent(&protocol.ClusterEvent{
		Kind: "controller", Description: fmt.Sprintf("controller %s has become the leader", config.Address),
		Reason: fmt.Sprintf("the previous leader's last saved sample is %s old", max(gap, 0).Round(time.Second)),
	})
}

// observeFeed records the start and the end of a delay. feed is nil while it is off.
func (m *monitor) observeFeed(feed *protocol.FeedStatus) {
	event := &protocol.ClusterEvent{Kind: "feed"}
	switch lag := time.Duration(feed.GetLagNanoseconds()); {
	case !m.isFeedDelayed && lag > feedDelayThreshold:
		event.Description, event.Reason = feedDelayedDescription, feed.CollectorError
		if feed.Collector == "" {
			event.Reason = "no collector is running"
		}
	case m.isFeedDelayed && feed == nil:
		event.Description, event.Reason = feedCaughtUpDescription, "it was turned off"
	// The lag of an epoch that has not started begins again with each leader.
	case m.isFeedDelayed && lag < feedDelayThreshold/2 && feed.Collector != "" && feed.CollectorError == "":
		event.Description = feedCaughtUpDescription
	default:
		return
	}
	m.isFeedDelayed = !m.isFeedDelayed
	m.state.queueEvent(event)
}

// isFeedDelayRecorded reports whether an earlier leader has recorded the start of a delay, but not its end.
func (s *clusterState) isFeedDelayRecorded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, event := range slices.Backward(s.events.saved) {
		if event.Description == feedDelayedDescription || event.Description == feedCaughtUpDescription {
			return event.Description == feedDelayedDescription
		}
	}
	return false
}
