package scan

import (
	"bytes"
	"context"
	"maps"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// ViewPolicy selects the lists of several pieces that a listView answers, among those with a timestamp.
type ViewPolicy uint8

const (
	// ViewsIfFrequent starts a view for lists that arrive more often than viewListInterval.
	ViewsIfFrequent ViewPolicy = iota
	// ViewsAlways also starts one for a single list, which reads more rows than a listGroup would.
	ViewsAlways
	// ViewsNever saves the memory of the views, and the changes that no list shows. It is off because lists then wait several times
	// for a slow piece, and restart at each new leader. It suits only sellers with far more writes than listed rows. See journal/list-views.md.
	ViewsNever
)

const (
	viewListInterval = 50 * time.Millisecond
	// viewIdleTimeout ends a view without lists. It bounds the changes that the next list would have to fetch.
	viewIdleTimeout = 250 * time.Millisecond
	// viewRetryDelay follows a view that has failed, or has passed most of its lists to a group.
	viewRetryDelay = 2 * time.Second
	// maxSpanViewCount limits the views of one table and hash prefix. Each has its own rounds, while a group shares them among all ranges.
	maxSpanViewCount = 4
	// rateBurstCount is the number of events by which a rateMeter must be ahead of its interval.
	rateBurstCount = 16
)

// rateMeter is a leaky bucket. Its zero value is empty.
type rateMeter struct{ drainTime time.Time }

// recordEvent reports whether the recent events have arrived more often than interval.
func (m *rateMeter) recordEvent(now time.Time, interval time.Duration) bool {
	level := min(max(m.drainTime.Sub(now), 0)+interval, 2*rateBurstCount*interval)
	m.drainTime = now.Add(level)
	return level > rateBurstCount*interval
}

func (m *rateMeter) isIdle(now time.Time) bool { return !now.Before(m.drainTime) }

// viewID identifies the lists that one listView can answer.
type viewID struct {
	listGroupID
	upper string
}

// getViewID gives the later pages of a list, whose Lower is the encoding of its equalities, the view of its first page.
func getViewID(selection *protocol.Selection) viewID {
	upper := hashvector.GetPrefixEnd(selection.Lower)
	if bytes.Compare(upper, selection.Upper) < 0 {
		upper = selection.Upper
	}
	return viewID{getListGroupID(selection), string(upper)}
}

// viewDemand is what a Reader knows about the lists of one viewID.
type viewDemand struct {
	spanID    listGroupID
	view      *listView // Nil unless one is running.
	waiting   []*list   // For view.
	rate      rateMeter
	retryTime time.Time
}

// submitToView reports whether a view has taken l. That passes l to a group if it cannot answer it.
//
// A list that has lost a cursor needs no other lists for a view: a group reads all pieces again after each loss, and a view only one.
func (c *Reader) submitToView(schema *rowcodec.Schema, l *list) bool {
	if !l.usesTimestamp || l.hasUsedView || c.ViewPolicy == ViewsNever || l.limit > maxViewDepth/viewDepthFactor {
		return false
	}
	s, id, now := c.lists, getViewID(l.selection), time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.viewSweepTime) > viewRetryDelay {
		maps.DeleteFunc(s.viewDemands, func(_ viewID, d *viewDemand) bool {
			return d.view == nil && d.rate.isIdle(now) && now.After(d.retryTime)
		})
		s.viewSweepTime = now
	}
	demand := s.viewDemands[id]
	if demand == nil {
		demand = &viewDemand{spanID: id.listGroupID}
		s.viewDemands[id] = demand
	}
	isFrequent := demand.rate.recordEvent(now, viewListInterval)
	if demand.view == nil {
		if now.Before(demand.retryTime) || !isFrequent && c.ViewPolicy != ViewsAlways && !l.hasLostCursor.Load() {
			return false
		}
		if count := s.viewCounts[id.listGroupID]; count >= maxSpanViewCount || !isFrequent && count >= maxSpanViewCount/2 {
			return false
		}
		s.viewCounts[id.listGroupID]++
		demand.view = c.newListView(schema, l.selection, []byte(id.upper), demand)
		go demand.view.run()
	}
	l.hasUsedView = true
	l.startScan()
	if demand.waiting = append(demand.waiting, l); len(demand.waiting) == 1 {
		select {
		case demand.view.arrivals <- struct{}{}:
		default:
		}
	}
	return true
}

// probeView gets its result from the view's goroutine, so an overloaded one is late.
func (c *Reader) probeView(ctx context.Context, selection *protocol.Selection) protocol.ViewHealth {
	var view *listView
	c.lists.mu.Lock()
	if demand := c.lists.viewDemands[getViewID(selection)]; demand != nil {
		view = demand.view
	}
	c.lists.mu.Unlock()
	if view == nil {
		return protocol.ViewHealth_VIEW_SLOW
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answer := make(chan protocol.ViewHealth, 1)
	select {
	case view.probes <- answer:
		return <-answer
	case <-ctx.Done():
		return protocol.ViewHealth_VIEW_SLOW
	}
}

// removeView requires mu.
func (s *listScheduler) removeView(demand *viewDemand) {
	demand.view = nil
	if s.viewCounts[demand.spanID]--; s.viewCounts[demand.spanID] == 0 {
		delete(s.viewCounts, demand.spanID)
	}
}

// takeWaitingLists ends the view if it returns no list and endsIfIdle is set.
func (v *listView) takeWaitingLists(endsIfIdle bool) (lists []*list) {
	v.client.lists.mu.Lock()
	defer v.client.lists.mu.Unlock()
	if lists, v.demand.waiting = v.demand.waiting, nil; len(lists) == 0 && endsIfIdle {
		v.client.lists.removeView(v.demand)
	}
	return lists
}

// abort ends the view, and passes its lists to a group. That meets any error of the pieces again.
func (v *listView) abort() {
	v.client.lists.mu.Lock()
	lists := v.demand.waiting
	v.client.lists.removeView(v.demand)
	v.demand.waiting, v.demand.retryTime = nil, time.Now().Add(viewRetryDelay)
	v.client.lists.mu.Unlock()
	for _, batch := range v.batches {
		lists = append(lists, batch.lists...)
	}
	for _, l := range lists {
		v.client.submitToGroup(v.rows.schema, l)
	}
}
