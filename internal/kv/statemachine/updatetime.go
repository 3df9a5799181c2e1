package statemachine

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
)

// GetRouterTime returns, in UnixNano, an upper bound of the routers' clocks at all writes that the partition has applied.
//
// Invariant: it is equal on all replicas, although latestIssuedAt is not saved. A replica that has
// loaded its outcomes lacks only those below expiryFloor. Otherwise they would store different ON UPDATE values.
func (s *State) GetRouterTime() int64 { return max(s.latestIssuedAt, s.expiryFloor) }

// latestRouterTime is the expression.UpdateTimeLimiter of one request, in UnixNano.
type latestRouterTime int64

// GetUpdateTimeLimits implements expression.UpdateTimeLimiter.
func (t *latestRouterTime) GetUpdateTimeLimits() expression.UpdateTimeLimits {
	latest := time.Unix(0, int64(*t))
	return expression.UpdateTimeLimits{Kept: latest, Advanced: latest}
}

// setUpdateTimeLimiter sets none for an entry without a timestamp, because stores of cluster version 3 apply it too.
func (a *Applier) setUpdateTimeLimiter(request *protocol.WriteRequest) {
	var limiter expression.UpdateTimeLimiter
	if a.Timestamp != 0 {
		a.routerTime, limiter = latestRouterTime(max(request.IssuedAt, a.current.state.GetRouterTime())), &a.routerTime
	}
	a.expressions.UpdateTimeLimiter = limiter
	a.evaluator.SetUpdateTimeLimiter(limiter)
}
