// Package sqlengine executes SQL statements on kvclient and controlclient.
//
// An Engine serves one router and owns no socket. A Session holds the state of
// one connection, which the router's cached-plan path shares. Statements are
// parsed by package syntax, queries and writes run in package query, and this
// package adds transactions, variables, privileges and schema changes.
//
// Every error that a Session returns is a sqlerror value. A statement that fails
// changes nothing, unless the code is sqlerror.OutcomeUnknown or the statement
// consists of several schema changes or load batches.
package sqlengine

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/binlog"
	"github.com/hotsplit/hotsplit/internal/sql/digest"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// ServerVersion is the version that clients see.
	ServerVersion = "8.0.36-hotsplit"
	// MaxPacketBytes is @@max_allowed_packet.
	MaxPacketBytes = scalar.MaxStringBytes
	// DefaultStatementMemoryBytes limits the rows that one statement holds in
	// sorts, joins, groups and pending writes.
	DefaultStatementMemoryBytes = 256 << 20

	// controllerTimeout limits the controller calls that change nothing.
	controllerTimeout = 10 * time.Second
	// optionalRefreshTimeout limits a refresh whose failure is tolerated.
	optionalRefreshTimeout = time.Second
)

// Privilege is a set of privileges.
type Privilege = accounts.Privilege

// The privileges on a table's rows.
const (
	PrivilegeSelect = accounts.PrivilegeSelect
	PrivilegeInsert = accounts.PrivilegeInsert
	PrivilegeUpdate = accounts.PrivilegeUpdate
	PrivilegeDelete = accounts.PrivilegeDelete
)

// Config configures an Engine. KV, Controller and Watcher are required.
type Config struct {
	KV         *txn.Client
	Controller *controlclient.Client
	Watcher    *controlclient.Watcher
	// Address names the router in process lists.
	Address string
	// RootPassword applies only if the cluster has no accounts yet. Without one,
	// root can connect only from a loopback address, unless AllowsRemoteRoot is set.
	RootPassword     string
	AllowsRemoteRoot bool
	// RequiresRootPassword makes New fail, and later refuses the login, if a stored root has no password.
	RequiresRootPassword bool
	// StatementMemoryBytes defaults to DefaultStatementMemoryBytes.
	StatementMemoryBytes int
	// SpillQuota, if not nil, limits the temporary files of all statements.
	SpillQuota *spill.Quota
	Logger     *slog.Logger
	// CPU, if not nil, schedules the costly statements.
	CPU *cpushare.Scheduler
}

// Engine is safe for concurrent use. It has no goroutines.
type Engine struct {
	kv                   *txn.Client
	controller           *controlclient.Client
	watcher              *controlclient.Watcher
	feed                 *binlog.Source
	logger               *slog.Logger
	cpu                  *cpushare.Scheduler
	startTime            time.Time
	statementMemoryBytes int
	spillQuota           *spill.Quota
	accounts             atomic.Pointer[accountsVersion]
	enforcedVersion      atomic.Uint64
	confirmedVersion     atomic.Uint64 // See EnforceAccounts.
	requiresRootPassword bool
	planReuseCount       atomic.Uint64
	address              string
	digests              digest.Table
	slowLogLimiter       *rate.Limiter
	omittedSlowCount     atomic.Uint64
	connections          connectionCounter
	// sessions maps connection ids to *Session.
	sessions sync.Map
	// sequences maps table ids to *counterState.
	sequences sync.Map
}

// New returns an Engine. In a new cluster it creates the root account.
func New(ctx context.Context, config Config) (*Engine, error) {
	e := &Engine{kv: config.KV, controller: config.Controller, cpu: config.CPU, watcher: config.Watcher, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), startTime: time.Now()}
	e.statementMemoryBytes, e.spillQuota = cmp.Or(config.StatementMemoryBytes, DefaultStatementMemoryBytes), config.SpillQuota
	e.address, e.slowLogLimiter = config.Address, rate.NewLimiter(slowLogLinesPerSecond, slowLogBurst)
	e.kv.ObserveCascadedValue, e.kv.ApplyRowRules = e.observeCascadedValue, e.applyRowRules
	e.connections.initialize()
	e.feed = &binlog.Source{
		GetStatus: config.Controller.GetFeedStatus, TriggerCollection: config.Controller.TriggerCollection, GetClusterID: config.KV.Config.Pool.GetClusterID,
	}
	e.requiresRootPassword = config.RequiresRootPassword
	if err := e.initializeAccounts(ctx, config); err != nil {
		return nil, err
	}
	e.enforcedVersion.Store(e.getAccounts().version)
	return e, nil
}

// tryRefresh returns the current catalog, or the cached one without a controller.
func (e *Engine) tryRefresh(ctx context.Context) (snapshot *catalog.Snapshot, isCurrent bool) {
	ctx, cancel := context.WithTimeout(ctx, optionalRefreshTimeout)
	defer cancel()
	_, err := e.watcher.Refresh(ctx)
	if err != nil {
		e.logger.Debug("cannot refresh the catalog", "error", err)
	}
	return e.watcher.Get(), err == nil
}
