package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

const (
	targetMemoryBytes = 1 << 30
	// utf8mb4CollationID is utf8mb4_general_ci.
	utf8mb4CollationID = 45
	// retryTimeout is how long a step waits for an unavailable partition or controller.
	retryTimeout  = 2 * time.Minute
	retryInterval = 200 * time.Millisecond
)

// target is the cluster. It runs SQL in this process, so an import needs no router and no password.
type target struct {
	controller *controlclient.Client
	kv         *txn.Client
	watcher    *controlclient.Watcher
	engine     *sqlengine.Engine
	memory     *memorybudget.Budget
}

func openTarget(ctx context.Context, pool *transport.Pool, controller *controlclient.Client) (_ *target, err error) {
	t := &target{controller: controller, memory: memorybudget.New(targetMemoryBytes)}
	t.kv = txn.NewClient(kvclient.Config{Pool: pool, Directory: controlclient.NewDirectory(controller)})
	t.watcher, err = controller.StartWatcher(ctx, controlclient.WatcherConfig{OnRoutes: t.kv.UpdateRoutes, OnCatalog: t.kv.UpdateClusterVersion})
	if err != nil {
		t.kv.Close()
		return nil, fmt.Errorf("load the cluster's catalog: %w", err)
	}
	t.kv.Config.RefreshCatalog = t.watcher.Refresh
	if definition := t.watcher.Get().Catalog; len(definition.Privileges) == 0 { // The engine would create root without a password.
		err = errors.New("the cluster has no accounts yet; start a router first")
	} else if version := clusterversion.Decode(definition.ClusterVersion); version < clusterversion.V5 {
		err = fmt.Errorf("an import needs cluster version %d and the cluster has version %d; finish its upgrade first", clusterversion.V5, version)
	} else {
		t.engine, err = sqlengine.New(ctx, sqlengine.Config{KV: t.kv, Controller: controller, Watcher: t.watcher})
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *target) close() {
	t.watcher.Close()
	t.kv.Close()
}

// targetSession is a session of root in UTC.
type targetSession struct {
	*sqlengine.Session
	ctx context.Context
}

func (t *target) runSession(ctx context.Context, body func(targetSession) error) error {
	account := t.memory.NewAccount()
	defer account.Close()
	session, err := t.engine.NewSession(sqlengine.SessionOptions{
		ConnectionID: rand.Uint32(), User: "root", Host: "127.0.0.1", CollationID: utf8mb4CollationID, Memory: account,
		CloseConnection: func() {}, CloseAfterResponse: func() {},
	})
	if err != nil {
		return err
	}
	defer session.Close()
	s := targetSession{session, ctx}
	if err := s.execute("SET time_zone = '+00:00', autocommit = 1"); err != nil {
		return err
	}
	return body(s)
}

// execute runs statements in one new session.
func (t *target) execute(ctx context.Context, statements ...string) error {
	return t.runSession(ctx, func(s targetSession) error {
		for _, statement := range statements {
			if err := s.execute(statement); err != nil {
				return err
			}
		}
		return nil
	})
}

// runTransaction commits body, which must be idempotent.
func (t *target) runTransaction(ctx context.Context, body func(targetSession) error) error {
	return retryWhileUnavailable(ctx, func() error {
		return t.runSession(ctx, func(s targetSession) error {
			if err := s.execute("BEGIN"); err != nil {
				return err
			} else if err := body(s); err != nil {
				return err
			}
			return s.execute("COMMIT")
		})
	})
}

// retryWhileUnavailable repeats attempt, which must be idempotent.
func retryWhileUnavailable(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		mayPass := sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.DiskFull) ||
			sqlerror.HasCode(err, sqlerror.TableDefinitionChanged) || errors.Is(err, controlclient.ErrUnavailable)
		if !mayPass || time.Since(start) > retryTimeout {
			return err
		} else if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

func (s targetSession) execute(statement string, parameters ...rowcodec.Value) error {
	return s.query(statement, parameters, func([]rowcodec.Value) error { return nil })
}

func (s targetSession) query(statement string, parameters []rowcodec.Value, visit rowVisitor) error {
	defer s.EndStatement()
	_, err := s.Execute(s.StartStatement(s.ctx, time.Now()), statement, parameters, visit)
	return err
}

// rowVisitor gets values that are valid only during the call. It implements sqlengine.RowSink.
type rowVisitor func(row []rowcodec.Value) error

func (rowVisitor) WriteColumns([]sqlengine.Column) error { return nil }
func (v rowVisitor) WriteRow(row []rowcodec.Value) error { return v(row) }
