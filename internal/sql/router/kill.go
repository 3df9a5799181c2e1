package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// prefixClaimTimeout bounds the delay of a start without a controller. The router
// then uses a random prefix.
const prefixClaimTimeout = time.Second

// killListener gives connections ids that are unique in the cluster, and runs the
// KILL statements that other routers receive for them. It also answers requests for the router's activity,
// and reports its connection counts.
type killListener struct {
	controller *controlclient.Client
	engine     *sqlengine.Engine
	nonce      uint64
	prefix     atomic.Uint32
	// counter starts at random, so that the ids of a stopped router are unlikely to recur.
	counter atomic.Uint32
	// result is the one to report with the next poll.
	result  *protocol.KillResult
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func startKillListener(ctx context.Context, controller *controlclient.Client, engine *sqlengine.Engine) *killListener {
	l := &killListener{controller: controller, engine: engine, nonce: rand.Uint64() | 1}
	l.prefix.Store(1 + rand.Uint32N(protocol.MaxConnectionPrefix))
	l.counter.Store(rand.Uint32())
	claimContext, cancelClaim := context.WithTimeout(ctx, prefixClaimTimeout)
	defer cancelClaim()
	_ = l.pollOnce(claimContext) // The loop below repeats a failed claim.
	ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	l.running.Go(func() {
		for ctx.Err() == nil {
			if l.pollOnce(ctx) != nil {
				_ = wait.Sleep(ctx, time.Second)
			}
		}
	})
	l.running.Go(func() { engine.ReportConnections(ctx) })
	return l
}

func (l *killListener) close() {
	l.cancel()
	l.running.Wait()
}

func (l *killListener) newConnectionID() uint32 {
	return l.prefix.Load()<<protocol.ConnectionCounterBits | l.counter.Add(1)%(1<<protocol.ConnectionCounterBits)
}

func (l *killListener) pollOnce(ctx context.Context) error {
	response, err := l.controller.PollKills(ctx, &protocol.PollKillsRequest{
		RouterNonce: l.nonce, Prefix: l.prefix.Load(), HasConnections: l.engine.HasSessions(), Result: l.result,
	})
	if err != nil {
		return err
	}
	l.prefix.Store(response.Prefix)
	if request := response.ActivityRequest; request != nil {
		if activity := l.engine.ReadActivity(request); activity != nil {
			activity.ConnectionPrefix = response.Prefix
			_ = l.controller.ReportActivity(ctx, activity) // The controller counts a missing answer.
		}
	}
	if l.result = nil; response.Request != nil {
		l.result = &protocol.KillResult{RequestId: response.Request.RequestId}
		if refusal := sqlerror.From(l.engine.Kill(response.Request)); refusal != nil {
			l.result.ErrorCode, l.result.ErrorMessage = uint32(refusal.Code), refusal.Message
		}
	}
	return nil
}
