package bench

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	reportInterval    = 50 * time.Millisecond
	eventPollInterval = 250 * time.Millisecond
	observerTimeout   = 2 * time.Second
)

// reportTimeline prints each second once all its requests have finished. ctx
// ends after the last request.
func (r *Run) reportTimeline(ctx context.Context) {
	printTimelineHeader(r.config.Output)
	timeline, warmupSeconds := r.result.Timeline, int(r.config.Workload.Warmup/time.Second)
	printedSeconds, printedEvents := 0, 0
	for isLast := false; !isLast; {
		isLast = wait.Sleep(ctx, reportInterval) != nil
		for printedSeconds < int(r.dispatchedSeconds.Load()) && timeline[printedSeconds].unfinishedCount.Load() == 0 {
			printSecond(r.config.Output, printedSeconds, timeline[printedSeconds], printedSeconds < warmupSeconds)
			r.mu.Lock()
			events := r.result.Events[printedEvents:]
			r.mu.Unlock()
			eventCount := 0
			for eventCount < len(events) && events[eventCount].Second <= printedSeconds {
				eventCount++
			}
			printEvents(r.config.Output, events[:eventCount])
			printedEvents += eventCount
			printedSeconds++
			if windowStart := printedSeconds - windowSeconds; r.config.StopAtFailedGate && windowStart >= warmupSeconds &&
				!areGatesPassed(evaluateGates(timeline[:printedSeconds], windowStart)) {
				r.isAborted.Store(true)
			}
		}
	}
	// An overloaded run goes on after its last scheduled second.
	r.mu.Lock()
	defer r.mu.Unlock()
	printEvents(r.config.Output, r.result.Events[printedEvents:])
}

// clusterObserver follows the database's partitioning on a connection of its own.
// Its zero value observes nothing.
type clusterObserver struct {
	run         *Run
	client      Client
	observer    Observer
	lastEventID uint64
}

// connectObserver skips the events so far. Only the first shard observes.
func (r *Run) connectObserver() *clusterObserver {
	o := &clusterObserver{run: r}
	if r.config.Shard.Index != 0 {
		return o
	}
	client, err := r.driver.Connect(0)
	if err != nil {
		return o
	}
	o.client = client
	if observer, ok := client.(Observer); ok {
		client.SetDeadline(time.Now().Add(observerTimeout))
		events, err := observer.ListEvents(0)
		if err != nil {
			return o
		}
		if o.observer = observer; len(events) > 0 {
			o.lastEventID = events[len(events)-1].ID
		}
	}
	r.result.SpreadBefore = o.readSpread()
	return o
}

// pollEvents ignores errors, since the controllers may be down during the load.
func (o *clusterObserver) pollEvents(ctx context.Context) {
	for o.observer != nil && wait.Sleep(ctx, eventPollInterval) == nil {
		o.client.SetDeadline(time.Now().Add(observerTimeout))
		events, _ := o.observer.ListEvents(o.lastEventID)
		o.run.mu.Lock()
		for _, event := range events {
			event.Second, o.lastEventID = int(o.run.getElapsed()/time.Second), event.ID
			o.run.result.Events = append(o.run.result.Events, event)
		}
		o.run.mu.Unlock()
	}
}

// readSpread returns nil if the spread of the first hot seller is not available.
func (o *clusterObserver) readSpread() *Spread {
	if o.observer == nil {
		return nil
	}
	o.client.SetDeadline(time.Now().Add(observerTimeout))
	spread, err := o.observer.GetSpread(int64(o.run.config.Workload.getFirstHotSeller()))
	if err != nil {
		return nil
	}
	return &spread
}

func (o *clusterObserver) close() {
	if o.client != nil {
		o.client.Close()
	}
}
