package controller

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

const quorumCheckInterval = time.Second

// leaderTerm is one term of leadership. It owns the term's goroutines, and reads and writes the
// records in partition 1. It is safe for concurrent use.
type leaderTerm struct {
	controller *Controller
	store      *store.Store
	logger     *slog.Logger
	term       uint64
	clusterID  uint64
	startTime  time.Time

	ctx    context.Context // Ends with the term.
	cancel context.CancelCauseFunc

	goroutinesMu sync.Mutex // Orders startGoroutine against stopGoroutines.
	goroutines   sync.WaitGroup
}

func newLeaderTerm(ctx context.Context, c *Controller, term uint64) *leaderTerm {
	t := &leaderTerm{
		controller: c, store: c.store.Load(), logger: c.config.Logger,
		term: term, clusterID: c.identity.Load().ClusterId, startTime: time.Now(),
	}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

// startGoroutine runs function, unless the term has ended.
func (t *leaderTerm) startGoroutine(function func()) {
	t.goroutinesMu.Lock()
	defer t.goroutinesMu.Unlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(function)
	}
}

// stopGoroutines ends the term and waits for its goroutines.
func (t *leaderTerm) stopGoroutines() {
	t.goroutinesMu.Lock()
	t.cancel(errNotLeader)
	t.goroutinesMu.Unlock()
	t.goroutines.Wait()
}

// checkQuorum ends a service that is cut off from its group, so that stores and
// routers which can still reach it go and find the new leader.
func (t *leaderTerm) checkQuorum() {
	for wait.Sleep(t.ctx, quorumCheckInterval) == nil {
		if err := t.confirmLeadership(t.ctx); err != nil {
			t.cancel(fmt.Errorf("confirm the leadership: %w", err))
		}
	}
}

// confirmLeadership succeeds only if no other controller had begun to lead when
// it was called, so what the caller then reads from memory is current.
func (t *leaderTerm) confirmLeadership(ctx context.Context) error {
	return t.confirmLeadershipAt(ctx, 0)
}

// confirmLeadershipAt is confirmLeadership that also raises the clocks of this and all later leaders to timestamp.
func (t *leaderTerm) confirmLeadershipAt(ctx context.Context, timestamp hlc.Timestamp) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request := &protocol.ReadRequest{Key: newKey(barrierTag), ReadTimestamp: uint64(timestamp)}
	if failure := retryWhileOverloaded(ctx, func() *protocol.Failure { return t.store.Read(ctx, request).Failure }); failure != nil &&
		failure.Code != protocol.FailureCode_BELOW_HORIZON { // That refusal follows the confirmation.
		return fmt.Errorf("%w: %s: %s", errNotLeader, failure.Code, failure.Message)
	}
	if !t.isLeader() || t.ctx.Err() != nil {
		return errNotLeader
	}
	return nil
}

// getLeadership returns this member's view of the group, and whether the member still leads in this term.
func (t *leaderTerm) getLeadership() (route *protocol.Route, isLeader bool) {
	route, isLeader = t.controller.getLeadership()
	return route, isLeader && route.LeaderTerm == t.term
}

func (t *leaderTerm) isLeader() bool {
	_, isLeader := t.getLeadership()
	return isLeader
}

func (t *leaderTerm) getUnixNanoseconds() int64 {
	return t.controller.config.Now().UnixNano()
}

// checkClusterID makes a node of another cluster try its other addresses, one
// of which may be its own cluster's controller.
func (t *leaderTerm) checkClusterID(identity *protocol.StoreIdentity) error {
	if identity.GetClusterId() != t.clusterID {
		return fmt.Errorf("node %s belongs to cluster %016x, but this controller to cluster %016x", identity.GetAddress(), identity.GetClusterId(), t.clusterID)
	}
	return nil
}

func (t *leaderTerm) listControllerAddresses() []string {
	route, _ := t.controller.getLeadership()
	return listAddresses(route.GetPartition())
}
