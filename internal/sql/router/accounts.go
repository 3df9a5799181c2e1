package router

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// enforcementTimeout bounds how long new accounts delay the next watch.
const enforcementTimeout = 2 * time.Second

// accountsEnforcer applies each version of the accounts to the open sessions, and then reports it to the stores.
type accountsEnforcer struct {
	changed chan struct{}
	// idle is held, as a semaphore, during an enforcement.
	idle    chan struct{}
	engine  *sqlengine.Engine // Guarded by idle. Nil until start.
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func newAccountsEnforcer() *accountsEnforcer {
	return &accountsEnforcer{changed: make(chan struct{}, 1), idle: make(chan struct{}, 1)}
}

func (e *accountsEnforcer) start(engine *sqlengine.Engine, pool *transport.Pool, watcher *controlclient.Watcher) {
	e.idle <- struct{}{}
	e.engine = engine
	<-e.idle
	pool.ReportAccounts(transport.AccountsReport{
		GetVersion: engine.GetEnforcedAccountsVersion, OnRefusal: func(transport.Target) { watcher.ReadCatalogCopies() },
	})
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel = cancel
	e.running.Go(func() {
		for ctx.Err() == nil {
			e.enforceAccounts(ctx)
			select {
			case <-e.changed:
			case <-ctx.Done():
			}
		}
	})
}

func (e *accountsEnforcer) close() {
	e.cancel()
	e.running.Wait()
}

func (e *accountsEnforcer) notifyChange() { wait.Notify(e.changed) }

// enforceBeforeWatch makes the next watch prove to the controller that the accounts are enforced.
func (e *accountsEnforcer) enforceBeforeWatch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, enforcementTimeout)
	defer cancel()
	e.enforceAccounts(ctx)
}

func (e *accountsEnforcer) enforceAccounts(ctx context.Context) {
	select {
	case e.idle <- struct{}{}:
		defer func() { <-e.idle }()
	case <-ctx.Done():
		return
	}
	if e.engine != nil {
		e.engine.EnforceAccounts(ctx)
	}
}
