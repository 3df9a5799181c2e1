package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	defaultRequestTimeout = 10 * time.Second
	maxConnectionCount    = 20_000
	connectParallelism    = 16
)

// Config configures one shard of a run.
type Config struct {
	Workload Workload
	// Shard defaults to the only shard.
	Shard Shard
	// ShardWeight multiplies the rate of this shard, so that a slower machine offers less. The default is 1.
	ShardWeight float64
	// ConnectionCount is divided between a pool for writes and one for reads. Zero
	// selects one for every 25 requests per second, within 64 to 2,048.
	ConnectionCount int
	// RequestTimeout is the time after which a request is not sent again, and also
	// limits its time on a connection. The default is 10 s.
	RequestTimeout time.Duration
	// SkipsRetries makes error 1213 final, like an application that sheds load.
	SkipsRetries bool
	// SkipsFullScan replaces the final scan with reads of the orders that the run wrote.
	SkipsFullScan bool
	// KeepSchema uses existing, empty tables.
	KeepSchema bool
	// StatePath, if set, names a file that describes the loaded data. If it exists, the
	// run uses that data. It is written after the preload and after a correct run.
	StatePath string
	// SuspendHotSplits, if set, is called before the preload, and its result after it.
	SuspendHotSplits func(ctx context.Context) (resume func() error, err error)
	// Settle is a pause between the preload and the load.
	Settle time.Duration
	// StartAt, if set, is the time at which the load starts.
	StartAt time.Time
	// ScanInterval, if set, adds a connection for full scans during the load,
	// with this pause between them. They are checked but not measured.
	ScanInterval time.Duration
	Reports      ReportConfig
	// StopAtFailedGate ends the load as soon as a gate has failed.
	StopAtFailedGate bool
	// ServerPIDs lists, under any group names, local processes whose CPU time is reported.
	ServerPIDs map[string][]int
	// ObserveRequest, if set, is called for each request when it ends, from many goroutines.
	ObserveRequest func(FinishedRequest)
	// Output, if set, receives progress and the timeline.
	Output io.Writer
}

func (c *Config) getShardRate() float64 {
	return c.ShardWeight * float64(c.Workload.Rate) / float64(c.Shard.Count)
}

// FinishedRequest describes one request. Its times are from Result.StartTime.
type FinishedRequest struct {
	Key OrderKey
	// Sent is when the request left the generator's queue.
	Scheduled, Sent, End           time.Duration
	IsWrite, IsPointRead, IsFailed bool
}

// Run is one execution of a workload. Call Prepare, OfferLoad and Verify once
// each, in this order, or Execute for all three.
type Run struct {
	driver         Driver
	config         Config
	dataset        *dataset
	generator      *generator
	workers        []*worker
	reportSessions []*reportSession
	start          time.Time
	isAborted      atomic.Bool
	// dispatchedSeconds is the number of seconds whose requests are all queued.
	dispatchedSeconds atomic.Int64
	scanned           history.Orders // The final scan and its findings.
	loaded            *dataState     // Nil unless the data is from an earlier run.

	mu     sync.Mutex
	result Result // Events, Errors and the spreads are guarded by mu during the load.
}

// NewRun validates config. The caller must call Close.
func NewRun(driver Driver, config Config) (*Run, error) {
	config.Shard.Count = max(config.Shard.Count, 1)
	if err := errors.Join(config.Workload.Validate(), config.Reports.validate(&config.Workload)); err != nil {
		return nil, err
	}
	if config.ShardWeight == 0 {
		config.ShardWeight = 1
	}
	if config.ConnectionCount == 0 {
		config.ConnectionCount = min(max(int(config.getShardRate()/25), 64), 2048)
	}
	if config.RequestTimeout == 0 {
		config.RequestTimeout = defaultRequestTimeout
	}
	if config.Output == nil {
		config.Output = io.Discard
	}
	switch {
	case !(config.ShardWeight > 0 && config.ShardWeight <= float64(config.Shard.Count)):
		return nil, fmt.Errorf("invalid --shard-weight %g: expected more than 0 and at most the shard count %d", config.ShardWeight, config.Shard.Count)
	case config.ConnectionCount < 2 || config.ConnectionCount > maxConnectionCount:
		return nil, fmt.Errorf("invalid --connections %d: expected 2 to %d", config.ConnectionCount, maxConnectionCount)
	case config.RequestTimeout <= MaxDelay:
		return nil, fmt.Errorf("invalid --timeout %s: expected more than %s", config.RequestTimeout, MaxDelay)
	}
	r := &Run{driver: driver, config: config}
	r.dataset = newDataset(config.Workload.getRowFormat(), config.Shard)
	r.generator = newGenerator(&r.config.Workload, config.Shard)
	r.generator.meanGap /= config.ShardWeight
	if err := r.loadState(); err != nil {
		return nil, fmt.Errorf("invalid --state %s: %w", config.StatePath, err)
	}
	r.result = Result{
		Workload: r.config.Workload, ConnectionCount: config.ConnectionCount,
		ShardCount: config.Shard.Count, Shards: []int{config.Shard.Index},
	}
	return r, nil
}

// Execute prepares the data, offers the load and checks the answers.
func (r *Run) Execute(ctx context.Context) (*Result, error) {
	if err := r.Prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.OfferLoad(ctx); err != nil {
		return nil, err
	}
	return r.Verify(ctx)
}

// Prepare creates the schema, connects and preloads.
func (r *Run) Prepare(ctx context.Context) error {
	if !r.config.KeepSchema && r.loaded == nil {
		if err := r.driver.CreateSchema(ctx); err != nil {
			return fmt.Errorf("create schema: %w", err)
		}
	}
	r.workers = make([]*worker, r.config.ConnectionCount)
	if r.config.ScanInterval > 0 {
		r.workers = append(r.workers, nil)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(connectParallelism)
	for index := 0; index < len(r.workers) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			client, err := r.driver.Connect(index + r.config.Shard.Index*len(r.workers))
			if err != nil {
				return fmt.Errorf("open connection %d of %d: %w", index+1, len(r.workers), err)
			}
			r.workers[index] = newWorker(r, client)
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if err := r.connectReportSessions(); err != nil {
		return err
	}
	if r.loaded == nil {
		if err := r.preloadWithoutHotSplits(ctx); err != nil {
			return fmt.Errorf("preload: %w", err)
		}
		if err := r.saveState(); err != nil {
			return err
		}
	}
	if !r.config.StartAt.IsZero() && r.config.SuspendHotSplits != nil {
		return nil // The time until StartAt is the pause.
	}
	return wait.Sleep(ctx, r.config.Settle)
}

// Close closes the connections.
func (r *Run) Close() {
	for _, w := range r.workers {
		if w != nil {
			w.client.Close()
		}
	}
	for _, s := range r.reportSessions {
		s.client.Close()
	}
}

// GetHistory returns what was recorded. Call it after OfferLoad. It has the final
// scan only after Verify.
func (r *Run) GetHistory() *history.Orders {
	h := r.scanned
	h.PreloadCounts, h.Contended = r.generator.preloadCounts, r.generator.listContendedRows()
	if r.loaded != nil {
		h.Initial = r.loaded.Changed
	}
	h.Findings = history.Report{}
	h.Findings.Merge(r.scanned.Findings)
	for _, w := range r.workers {
		h.Operations = append(h.Operations, w.chunks...)
		h.Counts = append(h.Counts, w.counts...)
		h.Findings.Merge(w.findings)
	}
	for _, s := range r.reportSessions {
		h.Findings.Merge(s.findings)
	}
	return &h
}

func (r *Run) getElapsed() time.Duration { return time.Since(r.start) }

// toIssuedKey converts a key that this shard preloaded or tried to place.
func (r *Run) toIssuedKey(key OrderKey) (history.Key, bool) {
	sequence := r.dataset.toSequence(key.OrderID)
	isIssued := key.SellerID > 0 && key.SellerID < int64(len(r.generator.sellers)) && !r.dataset.isForeign(key) &&
		sequence >= 0 && sequence < int64(r.generator.sellers[key.SellerID].issuedCount.Load())
	return history.Key{Seller: uint32(key.SellerID), Sequence: uint32(sequence)}, isIssued
}
