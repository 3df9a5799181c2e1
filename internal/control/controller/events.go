package controller

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	retainedEventCount = 10000
	maxEventPageSize   = 1000
	eventWaitTimeout   = 2 * time.Second
)

// eventLog holds the newest events. The state's mu guards it.
type eventLog struct {
	saved    []*protocol.ClusterEvent // Durable, with consecutive ids.
	queued   []*protocol.ClusterEvent // Waiting for the next flush, without ids.
	appended chan struct{}            // Closed and replaced when saved grows.
}

func (l *eventLog) getLastID() uint64 {
	if len(l.saved) == 0 {
		return 0
	}
	return l.saved[len(l.saved)-1].EventId
}

func (l *eventLog) appendEvents(events []*protocol.ClusterEvent) {
	if len(events) == 0 {
		return
	}
	l.saved = append(l.saved, events...)
	l.saved = l.saved[max(0, len(l.saved)-retainedEventCount):]
	close(l.appended)
	l.appended = make(chan struct{})
}

// addEvent records event as part of the update.
func (u *update) addEvent(event *protocol.ClusterEvent) {
	s := u.state
	event.EventId = s.events.getLastID() + uint64(len(u.events)) + 1
	if event.UnixNanoseconds == 0 {
		event.UnixNanoseconds = s.getUnixNanoseconds()
	}
	u.events = append(u.events, event)
	u.putRecord(newIDKey(eventTag, event.EventId), event)
	if event.EventId > retainedEventCount {
		u.deleteRecord(newIDKey(eventTag, event.EventId-retainedEventCount))
	}
}

// queueEvent records event with the next flush.
func (s *clusterState) queueEvent(event *protocol.ClusterEvent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queueEventLocked(event)
}

func (s *clusterState) queueEventLocked(event *protocol.ClusterEvent) {
	event.UnixNanoseconds = s.getUnixNanoseconds()
	s.events.queued = append(s.events.queued, event)
	s.flushRequests.notify()
}

func (t *leaderTerm) logEvents(events []*protocol.ClusterEvent) {
	for _, event := range events {
		attributes := []any{"kind", event.Kind}
		if event.Reason != "" {
			attributes = append(attributes, "reason", event.Reason)
		}
		if event.DurationNanoseconds != 0 {
			attributes = append(attributes, "duration", time.Duration(event.DurationNanoseconds))
		}
		if event.Error != "" {
			attributes = append(attributes, "error", event.Error)
		}
		t.logger.Info(event.Description, attributes...)
	}
}

func (s *clusterState) listEvents(ctx context.Context, request *protocol.ListEventsRequest) (*protocol.ListEventsResponse, error) {
	events, appended := s.selectEvents(request)
	if len(events) == 0 && request.Wait {
		select {
		case <-appended:
			events, _ = s.selectEvents(request)
		case <-time.After(eventWaitTimeout):
		case <-ctx.Done():
		}
	}
	return &protocol.ListEventsResponse{Events: events}, nil
}

func (s *clusterState) selectEvents(request *protocol.ListEventsRequest) ([]*protocol.ClusterEvent, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lastID, events := s.events.getLastID(), s.events.saved
	events = events[len(events)-int(min(lastID-min(request.AfterId, lastID), uint64(len(events)))):]
	limit := min(len(events), clampLimit(request.Limit, maxEventPageSize))
	if request.Latest {
		return events[len(events)-limit:], s.events.appended
	}
	return events[:limit], s.events.appended
}

// clampLimit returns a request's limit, or maximum if it is zero or larger.
func clampLimit(limit uint32, maximum int) int {
	if limit == 0 {
		return maximum
	}
	return min(int(limit), maximum)
}
