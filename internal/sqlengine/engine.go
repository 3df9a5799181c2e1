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
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/catalog"
	"github.com/hotsplit/hotsplit/internal/controlclient"
	"github.com/hotsplit/hotsplit/internal/kvclient"
	"github.com/hotsplit/hotsplit/internal/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sqlengine/scalar"
)

const (
	// ServerVersion is the version that clients see.
	ServerVersion = "8.0.36-hotsplit"
	// MaxPacketBytes is @@max_allowed_packet.
	MaxPacketBytes = scalar.MaxStringBytes
	// DefaultStatementMemoryBytes limits the rows that one statement holds in
	// sorts, joins, groups and pending writes.
	DefaultStatementMemoryBytes = 256 << 20

	// All statements together may hold this many times the limit of one.
	totalMemoryFactor = 4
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
	KV         *kvclient.Client
	Controller *controlclient.Client
	Watcher    *controlclient.Watcher
	// RootPassword applies only if the cluster has no accounts yet. Without one,
	// root can connect only from a loopback address, unless AllowsRemoteRoot is set.
	RootPassword     string
	AllowsRemoteRoot bool
	// StatementMemoryBytes defaults to DefaultStatementMemoryBytes.
	StatementMemoryBytes int
	Logger               *slog.Logger
}

// Engine is safe for concurrent use. It has no goroutines.
type Engine struct {
	kv         *kvclient.Client
	controller *controlclient.Client
	watcher    *controlclient.Watcher
	logger     *slog.Logger
	startTime  time.Time
	memory     scalar.MemoryBudget
	accounts   atomic.Pointer[accountsVersion]
	// sessions maps connection ids to *Session.
	sessions sync.Map
	// sequences maps table ids to *sequence.
	sequences sync.Map
}

type accountsVersion struct {
	*accounts.Accounts
	version uint64
}

// New returns an Engine. In a new cluster it creates the root account.
func New(ctx context.Context, config Config) (*Engine, error) {
	e := &Engine{kv: config.KV, controller: config.Controller, watcher: config.Watcher, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), startTime: time.Now()}
	e.memory.StatementBytes = cmp.Or(config.StatementMemoryBytes, DefaultStatementMemoryBytes)
	e.memory.TotalBytes = totalMemoryFactor * e.memory.StatementBytes
	if current := e.watcher.Get().Catalog; len(current.Privileges) == 0 {
		encoded, err := accounts.EncodeRoot(config.RootPassword, config.RootPassword != "" || config.AllowsRemoteRoot)
		if err == nil {
			// If another router wins the swap, its root account applies.
			_, err = e.watcher.SetPrivileges(ctx, current.PrivilegesVersion, encoded)
		}
		if err != nil {
			return nil, fmt.Errorf("create the root account: %w", err)
		}
	}
	return e, nil
}

// getAccounts returns the accounts of the newest known catalog.
func (e *Engine) getAccounts() *accountsVersion {
	current := e.watcher.Get().Catalog
	if cached := e.accounts.Load(); cached != nil && cached.version == current.PrivilegesVersion {
		return cached
	}
	decoded, err := accounts.Decode(current.Privileges)
	if err != nil {
		e.logger.Error("cannot decode the accounts; access is denied", "version", current.PrivilegesVersion, "error", err)
		decoded, _ = accounts.Decode(nil)
	}
	loaded := &accountsVersion{decoded, current.PrivilegesVersion}
	e.accounts.Store(loaded)
	return loaded
}

// GetCredential returns SHA1(SHA1(password)) of the account that user gets from
// the IP address host. The hash is empty if the account has no password.
func (e *Engine) GetCredential(user, host string) (passwordHash []byte, found bool) {
	if _, passwordHash, found = e.getAccounts().FindLogin(user, host); !found {
		// Another router may just have created the account.
		e.tryRefresh(context.Background())
		_, passwordHash, found = e.getAccounts().FindLogin(user, host)
	}
	return passwordHash, found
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
