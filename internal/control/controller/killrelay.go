package controller

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

const (
	killDeliveryTimeout = 2 * time.Second
	// prefixExpiry is how long a router that has stopped polling keeps its prefix.
	prefixExpiry = 10 * time.Minute
	// maxKillPollInterval bounds the time between two polls of a reachable router.
	maxKillPollInterval = 2 * (minWatchTimeout + watchTimeoutJitter)
)

// killRelay passes KILL statements between routers, which have no connections to each
// other. It finds a router by the prefix of a connection id. The state is not
// replicated: routers claim their prefixes again with each poll. The zero value is ready.
type killRelay struct {
	startTime time.Time // Of the term.

	mu     sync.Mutex
	claims map[uint32]*prefixClaim // Guarded by mu. By prefix.
	// results maps the id of each request in progress to a chan *protocol.KillResult.
	results sync.Map

	activity    activityCollector
	connections connectionTotals
}

type prefixClaim struct {
	routerNonce uint64
	pollTime    time.Time
	// conflictTime is when another router last reported connections with this prefix, as it
	// can after it started without a controller.
	conflictTime time.Time
	// requests is unbuffered, so that a request which timed out is never delivered.
	requests chan *protocol.PollKillsResponse
}

// getClaim returns an unowned claim if prefix has none. The caller holds mu.
func (r *killRelay) getClaim(prefix uint32) *prefixClaim {
	if r.claims == nil {
		r.claims = map[uint32]*prefixClaim{}
	}
	if r.claims[prefix] == nil {
		r.claims[prefix] = &prefixClaim{requests: make(chan *protocol.PollKillsResponse)}
	}
	return r.claims[prefix]
}

// claimPrefix returns the router's prefix, and its requests unless another router owns the prefix.
func (r *killRelay) claimPrefix(poll *protocol.PollKillsRequest) (_ uint32, _ chan *protocol.PollKillsResponse, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for offset := range uint32(protocol.MaxConnectionPrefix) {
		prefix := (poll.Prefix-1+offset)%protocol.MaxConnectionPrefix + 1
		claim := r.getClaim(prefix)
		if isNew = claim.routerNonce != poll.RouterNonce; !isNew || time.Since(claim.pollTime) > prefixExpiry {
			claim.routerNonce, claim.pollTime = poll.RouterNonce, time.Now()
			return prefix, claim.requests, isNew
		}
		if poll.HasConnections {
			claim.conflictTime = time.Now()
			break
		}
	}
	return poll.Prefix, nil, false
}

func (r *killRelay) waitForRequest(
	ctx context.Context, poll *protocol.PollKillsRequest,
) (*protocol.PollKillsResponse, error) {
	if results, found := r.results.LoadAndDelete(poll.Result.GetRequestId()); found {
		results.(chan *protocol.KillResult) <- proto.CloneOf(poll.Result)
	}
	prefix, requests, isNew := r.claimPrefix(poll)
	response := &protocol.PollKillsResponse{Prefix: prefix}
	if isNew {
		return response, nil
	}
	select {
	case response = <-requests:
		response.Prefix = prefix
	case <-time.After(minWatchTimeout + rand.N(watchTimeoutJitter)):
	case <-ctx.Done():
		return nil, errNotLeader
	}
	return response, nil
}

// deliverRequest returns the router's result.
func (r *killRelay) deliverRequest(
	ctx context.Context, request *protocol.KillRequest,
) (*protocol.KillResult, error) {
	id := request.ConnectionId
	r.mu.Lock()
	claim := *r.getClaim(id >> protocol.ConnectionCounterBits)
	r.mu.Unlock()
	errUnknown := sqlerror.New(sqlerror.UnknownConnection, "Unknown thread id: %d; no reachable router has it", id)
	knowsAllRouters := time.Since(r.startTime) > maxKillPollInterval
	if time.Since(claim.conflictTime) < maxKillPollInterval {
		return nil, sqlerror.New(sqlerror.KillDenied,
			"two routers may have thread id %d; send the KILL to the router of that connection", id)
	} else if knowsAllRouters && time.Since(claim.pollTime) > maxKillPollInterval {
		return nil, errUnknown
	}
	results := make(chan *protocol.KillResult, 1)
	r.results.Store(request.RequestId, results)
	defer r.results.Delete(request.RequestId)
	ctx, cancel := context.WithTimeout(ctx, killDeliveryTimeout)
	defer cancel()
	select {
	case claim.requests <- &protocol.PollKillsResponse{Request: proto.CloneOf(request)}:
	case <-ctx.Done():
		return nil, errUnknown
	}
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		return nil, sqlerror.New(sqlerror.OutcomeUnknown, "the router of thread %d did not confirm the KILL", id)
	}
}
