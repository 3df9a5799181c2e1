package controller

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// activityTimeout is how long a collection waits for a router.
	activityTimeout = time.Second
	// routerDiscoveryTime is how long after the start of a term the reachable routers have polled.
	routerDiscoveryTime = 1500 * time.Millisecond
	// The routers share collectedRowCount, and the result has at most resultRowCount.
	collectedRowCount = 50_000
	minRouterRowCount = 20
	resultRowCount    = 5_000
	// collectionPausePerRouter limits the controller's CPU time for clients that ask in a loop.
	collectionPausePerRouter = 250 * time.Microsecond
)

// activityCollector is the state of collectActivity. Nothing is sent or stored until somebody asks.
type activityCollector struct {
	initialization sync.Once
	// turn is held, as a semaphore, during a collection.
	turn     chan struct{}
	nextTime time.Time // Guarded by turn.
	// answers maps the id of the request in progress to a chan *protocol.Activity.
	answers sync.Map
}

// listPollingRouters returns the request channels of the routers that have polled lately.
func (r *killRelay) listPollingRouters() (routers []chan *protocol.PollKillsResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, claim := range r.claims {
		if time.Since(claim.pollTime) < maxKillPollInterval {
			routers = append(routers, claim.requests)
		}
	}
	return routers
}

// collectActivity passes request to all routers and sums their answers.
func (r *killRelay) collectActivity(ctx context.Context, request *protocol.ActivityRequest) (*protocol.Activity, error) {
	c := &r.activity
	c.initialization.Do(func() { c.turn = make(chan struct{}, 1) })
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, errNotLeader
	}
	if wait.Sleep(ctx, max(time.Until(c.nextTime), routerDiscoveryTime-time.Since(r.startTime))) != nil {
		return nil, errNotLeader
	}
	routers := r.listPollingRouters()
	defer func() { c.nextTime = time.Now().Add(time.Duration(len(routers)) * collectionPausePerRouter) }()
	request = proto.CloneOf(request)
	request.RequestId = rand.Uint64()
	request.RowLimit = uint32(min(max(collectedRowCount/max(len(routers), 1), minRouterRowCount), resultRowCount))
	answers := make(chan *protocol.Activity, 2*len(routers)) // A router may repeat its answer.
	c.answers.Store(request.RequestId, answers)
	defer c.answers.Delete(request.RequestId)

	ctx, cancel := context.WithTimeout(ctx, activityTimeout)
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	defer cancel()
	for _, router := range routers {
		deliveries.Go(func() {
			select {
			case router <- &protocol.PollKillsResponse{ActivityRequest: request}:
			case <-ctx.Done():
			}
		})
	}
	total, hasAnswered := &protocol.Activity{}, map[uint32]bool{}
	for len(hasAnswered) < len(routers) && ctx.Err() == nil {
		select {
		case answer := <-answers:
			if !hasAnswered[answer.ConnectionPrefix] {
				hasAnswered[answer.ConnectionPrefix] = true
				total.Statements, total.Processes = append(total.Statements, answer.Statements...), append(total.Processes, answer.Processes...)
				total.OmittedProcessCount += answer.OmittedProcessCount
			}
		case <-ctx.Done():
		}
	}
	total.RouterCount, total.MissingRouterCount = uint32(len(hasAnswered)), uint32(len(routers)-len(hasAnswered))
	total.Compact(resultRowCount)
	return total, nil
}

func (r *killRelay) receiveActivity(_ context.Context, answer *protocol.Activity) (*protocol.ReportActivityResponse, error) {
	if answers, found := r.activity.answers.Load(answer.RequestId); found {
		select {
		case answers.(chan *protocol.Activity) <- proto.CloneOf(answer):
		default:
		}
	}
	return &protocol.ReportActivityResponse{}, nil
}
