package controlclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// WatcherConfig holds the optional callbacks of a Watcher. They run on the
// Watcher's goroutines and must not block.
type WatcherConfig struct {
	// OnRoutes receives the routes that changed. They are hints: some changes
	// are skipped, and a route may be older than one that the receiver has.
	OnRoutes func(routes []*protocol.Route)
	// OnCatalog receives each newer catalog, in order, before Get returns it.
	OnCatalog func(snapshot *catalog.Snapshot)
	// AfterCatalog is called once Get returns a newer catalog.
	AfterCatalog func()
	// BeforeWatch may block briefly. The watch that follows reports the catalog as in force.
	BeforeWatch func(context.Context)
	// ListStores returns a new list of the stores whose catalog copies may be read.
	ListStores func() []*protocol.NodeAddress
	Logger     *slog.Logger
}

// Watcher keeps a router's copy of the catalog current. It is safe for
// concurrent use.
type Watcher struct {
	client    *Client
	config    WatcherConfig
	clusterID uint64
	cancel    context.CancelFunc
	closed    <-chan struct{}
	waitGroup sync.WaitGroup

	// Invariant: the version of snapshot never decreases; installMu orders writers.
	snapshot  atomic.Pointer[catalog.Snapshot]
	installMu sync.Mutex

	// nextRefresh is shared by all Refresh calls that wait for a read which has
	// not been sent yet. Joining a read in flight would not be linearizable.
	nextRefresh    atomic.Pointer[refreshResult]
	refreshPending chan struct{}

	copyPending chan struct{}
	// watchTime is when a controller last answered a watch.
	watchTime atomic.Pointer[time.Time]
	// copiedMinVersion is the highest min_privileges_version in the copies that were read.
	copiedMinVersion atomic.Uint64
}

type refreshResult struct {
	done chan struct{}
	err  error // Valid once done is closed.
}

// StartWatcher loads the catalog, for which it waits until ctx ends, and then
// follows changes until Close.
func (c *Client) StartWatcher(ctx context.Context, config WatcherConfig) (*Watcher, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	request := &protocol.GetCatalogRequest{BinaryVersion: binaryVersion, AcceptsCopy: true}
	response, err := callLeader[protocol.GetCatalogResponse](ctx, c, protocol.MethodGetCatalog, requestTimeout, request)
	if err != nil {
		return nil, err
	}
	w := &Watcher{client: c, config: config, clusterID: response.ClusterId, refreshPending: make(chan struct{}, 1)}
	if err := w.installCatalog(response.ClusterId, response.Catalog); err != nil {
		return nil, err
	}
	w.nextRefresh.Store(&refreshResult{done: make(chan struct{})})
	w.copyPending = make(chan struct{}, 1)
	w.watchTime.Store(new(time.Now()))
	ctx, w.cancel = context.WithCancel(context.WithoutCancel(ctx))
	w.closed = ctx.Done()
	w.waitGroup.Go(func() { w.followChanges(ctx) })
	w.waitGroup.Go(func() { w.serveRefreshes(ctx) })
	if config.ListStores != nil {
		w.waitGroup.Go(func() { w.followCopies(ctx) })
	}
	return w, nil
}

// Close stops the Watcher's goroutines.
func (w *Watcher) Close() {
	w.cancel()
	w.waitGroup.Wait()
}

// Client returns the client that the Watcher uses.
func (w *Watcher) Client() *Client {
	return w.client
}

// Get returns the newest catalog seen so far. It costs one atomic load.
func (w *Watcher) Get() *catalog.Snapshot {
	return w.snapshot.Load()
}

// Refresh returns a catalog that holds every change completed before the call.
// Concurrent calls share one request. Without a controller it fails with
// ErrUnavailable after a few seconds.
func (w *Watcher) Refresh(ctx context.Context) (*catalog.Snapshot, error) {
	result := w.nextRefresh.Load()
	wait.Notify(w.refreshPending)
	defer time.AfterFunc(slowRefreshDelay, w.ReadCatalogCopies).Stop()
	select {
	case <-result.done:
		if result.err != nil {
			return nil, result.err
		}
		return w.Get(), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("refresh catalog: %w: %w", ErrUnavailable, ctx.Err())
	case <-w.closed:
		return nil, fmt.Errorf("refresh catalog: %w: watcher is closed", ErrUnavailable)
	}
}

type preconditionKey struct{}

// WithSchemaPrecondition returns a context under which Watcher.ChangeSchema sends a request only if check then succeeds.
// A request names the ids and versions of its tables, so however late it arrives, it changes none that was created after check.
// One that takes a free name has no such id, and gets error 1213 if the catalog's permanent part has changed since check. That requires cluster version 5.
func WithSchemaPrecondition(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, preconditionKey{}, check)
}

// ChangeSchema runs one DDL operation exactly once, and returns when it is
// complete and visible through Get.
func (w *Watcher) ChangeSchema(ctx context.Context, request *protocol.ChangeSchemaRequest) error {
	if check, ok := ctx.Value(preconditionKey{}).(func() error); ok {
		if views := request.GetChangeViews(); request.GetCreateTable() != nil || request.GetRenameTable() != nil || views != nil && len(views.Dropped) == 0 {
			request.ExpectedCatalogVersion = w.Get().GetVersion()
		}
		if err := check(); err != nil {
			return err
		}
	}
	changeErr := w.client.ChangeSchema(ctx, request)
	if errors.Is(changeErr, ErrLeaderTimeout) {
		return changeErr
	}
	// A refusal can stem from a stale catalog, so refresh after it too.
	_, err := w.Refresh(ctx)
	if changeErr != nil {
		return changeErr
	}
	return err
}

func (w *Watcher) serveRefreshes(ctx context.Context) {
	for {
		select {
		case <-w.refreshPending:
		case <-ctx.Done():
			return
		}
		result := w.nextRefresh.Swap(&refreshResult{done: make(chan struct{})})
		result.err = w.readCatalog(ctx)
		close(result.done)
	}
}

func (w *Watcher) readCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longPollTimeout)
	defer cancel()
	request := &protocol.GetCatalogRequest{KnownVersion: w.Get().GetVersion(), BinaryVersion: binaryVersion}
	response, err := callLeader[protocol.GetCatalogResponse](ctx, w.client, protocol.MethodGetCatalog, requestTimeout, request)
	if err != nil {
		return err
	}
	return w.installCatalog(response.ClusterId, response.Catalog)
}

func (w *Watcher) followChanges(ctx context.Context) {
	request := &protocol.WatchRequest{BinaryVersion: binaryVersion}
	for ctx.Err() == nil {
		if request.CatalogVersion = w.Get().GetVersion(); w.config.BeforeWatch != nil {
			w.config.BeforeWatch(ctx)
		}
		response, err := callLeader[protocol.WatchResponse](ctx, w.client, protocol.MethodWatch, longPollTimeout, request)
		if err == nil {
			err = w.installCatalog(response.ClusterId, response.Catalog)
		}
		if err != nil {
			if ctx.Err() == nil {
				w.config.Logger.Warn("cannot watch the catalog", "error", err)
			}
			sleepWithJitter(ctx, time.Second)
			continue
		}
		w.watchTime.Store(new(time.Now()))
		request.Epoch, request.Sequence = response.Epoch, response.Sequence
		w.client.updateAddresses(response.ControllerAddresses)
		if len(response.Routes) > 0 && w.config.OnRoutes != nil {
			w.config.OnRoutes(response.Routes)
			w.logRoutes(ctx, response.Routes)
		}
	}
}

func (w *Watcher) logRoutes(ctx context.Context, routes []*protocol.Route) {
	if !w.config.Logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	partitionIDs := make([]uint64, len(routes))
	for index, route := range routes {
		partitionIDs[index] = route.GetPartition().GetPartitionId()
	}
	w.config.Logger.Debug("routes changed", "partitions", protocol.FormatIDs(partitionIDs))
}

// installCatalog makes definition current if it is present and newer.
func (w *Watcher) installCatalog(clusterID uint64, definition *protocol.Catalog) error {
	if clusterID != w.clusterID {
		return fmt.Errorf("controller belongs to cluster %016x, expected %016x", clusterID, w.clusterID)
	}
	w.installMu.Lock()
	defer w.installMu.Unlock()
	if current := w.Get(); definition == nil || current != nil && current.GetVersion() >= definition.Version {
		return nil
	}
	snapshot, err := catalog.NewSnapshot(definition, w.Get())
	if err != nil {
		return fmt.Errorf("compile catalog version %d: %w", definition.Version, err)
	}
	if w.config.OnCatalog != nil {
		w.config.OnCatalog(snapshot)
	}
	if w.snapshot.Store(snapshot); w.config.AfterCatalog != nil {
		w.config.AfterCatalog()
	}
	return nil
}
