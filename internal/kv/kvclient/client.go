// Package kvclient delivers requests to the leaders of partitions: routing, retries, and the resolution
// of the transactions that block a request. Packages scan, txn and backfill build on it.
//
// No result depends on the partition boundaries or on the cached routes being
// current. Errors are ErrStaleSchema or *sqlerror.Error. Code 1180 means that
// the write may have been applied; every other error means that it was not.
package kvclient

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	// DefaultTimeout leaves a margin inside the promised 2 s.
	DefaultTimeout = 1900 * time.Millisecond
	// maxBackgroundTasks limits the transactions that are being resolved.
	maxBackgroundTasks = 4096
	// MaxParallelRequests limits the requests that one call has in flight.
	MaxParallelRequests = 32
)

// ErrStaleSchema means not applied: a store has a newer version of the table,
// or the table is dropped. Refresh the catalog and plan the statement again.
var ErrStaleSchema = errors.New("table schema is stale")

// Mutation changes one row.
type Mutation = mutation.Mutation

// Result holds MySQL's affected-row counts.
type Result = mutation.Result

// The kinds of Mutation.
const (
	Insert       = protocol.MutationKind_MUTATION_INSERT
	InsertIgnore = protocol.MutationKind_MUTATION_INSERT_IGNORE
	Replace      = protocol.MutationKind_MUTATION_REPLACE
	Upsert       = protocol.MutationKind_MUTATION_UPSERT
	Update       = protocol.MutationKind_MUTATION_UPDATE
	Delete       = protocol.MutationKind_MUTATION_DELETE
	Put          = protocol.MutationKind_MUTATION_PUT
)

// Directory is the authority on routes.
type Directory interface {
	// ListRoutes returns the first limit routes that overlap [start, end).
	ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error)
	// GetCatalog is a linearizable read, used only to confirm that a table group is dropped.
	GetCatalog(ctx context.Context) (*protocol.Catalog, error)
}

// Config configures a Client. Only Pool and Directory are required.
type Config struct {
	// Memory, if not nil, is charged for the pages that scans read ahead and the rows that lists share.
	Memory *memorybudget.Budget
	// ListMemory, if not nil, is charged before Memory for the rows that lists share. Otherwise
	// single large statements could end a round that serves hundreds of lists.
	ListMemory *memorybudget.Budget

	Pool      *transport.Pool
	Directory Directory
	Now       func() time.Time
	// Timeout limits one read, page or commit, retries included. Large commits
	// get more. Zero means DefaultTimeout.
	Timeout time.Duration
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// RefreshCatalog is a linearizable read. If it is nil, a snapshot of whole tables cannot read one that has changed since.
	RefreshCatalog func(context.Context) (*catalog.Snapshot, error)
}

// Client sends requests to the stores. It is safe for concurrent use.
type Client struct {
	Config      Config
	Session     uint64
	Routes      partitionmap.Map
	version     clusterversion.Tracker
	Catalog     atomic.Pointer[catalog.Snapshot] // The last one given to UpdateClusterVersion, or nil.
	writeCount  atomic.Uint64                    // Gives each write its sequence number.
	routerTime  hlc.Clock                        // The highest protocol.ReadResponse.RouterTime.
	slotIDPools [256]slotIDPool

	// repeatedReads limits the reads that are repeated for a follower's late report.
	repeatedReads retryBudget
	slowRetries   retryBudget // See chargeRetry.
	quorumLosses  quorumLosses

	lastAccountsProbe atomic.Pointer[accountsProbe] // The latest one that has succeeded, or nil.

	// missCalls and refreshCalls are semaphores; see maxLookupCalls.
	missCalls, refreshCalls chan struct{}

	resolvedTransactions BatchCollector[*protocol.TransactionRef]

	retries         *prometheus.CounterVec
	heldRequests    prometheus.Counter
	shedRequests    prometheus.Counter
	timeoutWarnings rate.Sometimes

	Background       context.Context // Ends at Close.
	cancelBackground context.CancelFunc
	tasks            sync.WaitGroup

	mu        sync.Mutex
	freeSlots []*slot               // Guarded by mu.
	lookups   map[lookupKey]*lookup // Guarded by mu.
	taskCount int                   // Guarded by mu.
	isClosed  bool                  // Guarded by mu.

	timeoutRefreshes, misrouteRefreshes refreshBudget // Guarded by mu.
}

// New returns a Client. The caller must close it before the Pool.
func New(config Config) *Client {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Timeout == 0 {
		config.Timeout = DefaultTimeout
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	metrics := promauto.With(config.Metrics)
	c := &Client{
		Config:  config,
		Session: rand.Uint64() | 1,
		lookups: map[lookupKey]*lookup{},
		retries: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "hotsplit_kv_failed_attempts_total", Help: "Requests to stores that failed or timed out, by reason.",
		}, []string{"reason"}),
		heldRequests: metrics.NewCounter(prometheus.CounterOpts{
			Name: "hotsplit_kv_held_requests_total", Help: "Requests that waited in the router for a partition.",
		}),
		shedRequests: metrics.NewCounter(prometheus.CounterOpts{
			Name: "hotsplit_kv_shed_requests_total", Help: "Requests refused, unsent, for an overloaded partition.",
		}),
		timeoutWarnings: rate.Sometimes{Interval: time.Second},
	}
	c.missCalls, c.refreshCalls = make(chan struct{}, maxLookupCalls), make(chan struct{}, maxLookupCalls)
	c.Background, c.cancelBackground = context.WithCancel(context.Background())
	return c
}

// Close gives unfinished transactions a moment to release their locks, then
// stops the background work. Other routers resolve whatever remains.
func (c *Client) Close() {
	c.mu.Lock()
	c.isClosed = true
	c.mu.Unlock()
	timer := time.AfterFunc(250*time.Millisecond, c.cancelBackground)
	c.tasks.Wait()
	timer.Stop()
	c.cancelBackground()
}

// StartTask runs task in the background, unless the Client is closed or has too many.
func (c *Client) StartTask(task func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed || c.taskCount == maxBackgroundTasks {
		return false
	}
	c.taskCount++
	c.tasks.Go(func() {
		task()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.taskCount--
	})
	return true
}
