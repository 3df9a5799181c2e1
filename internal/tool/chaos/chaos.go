// Package chaos injects faults into a cluster of real processes under load, and
// checks the clients' history against the guarantees of the database.
//
// The load is a flash sale, bank transfers, two forms of write skew and constant
// manual splits, merges and moves. Faults come one at a time, in a seeded order.
// The seed fixes that order and the load. Timing varies, and so do the targets,
// since faults prefer busy leaders.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// Violations that are not in a history.
const (
	crashed         history.Category = "crash"
	notRecovered    history.Category = "not recovered"
	delayed         history.Category = "delayed or failed request"
	unexpectedError history.Category = "unexpected error"
	inconsistent    history.Category = "inconsistent cluster"
)

// The sale of a load that ends with its last fault.
const (
	openEndedRamp        = 20 * time.Second
	maxOpenEndedDuration = 30 * time.Minute
)

// Config configures the load and the checks.
type Config struct {
	Seed uint64
	// Duration is the length of the load, in whole seconds. Zero ends it with the
	// last fault, and injects each fault once.
	Duration time.Duration
	// Rate is the flash sale's requests per second.
	Rate int
	// IsSaleOnly runs the benchmark's default mix without the other workloads, and injects the
	// faults at its peak, so that its latencies can be compared with the gates.
	IsSaleOnly bool
	// PartitionCount is the sale's initial number of partitions in RunLocal; zero selects the cluster's default.
	PartitionCount int
	// OutageDuration is the length of the long-outage fault.
	OutageDuration time.Duration
	// MaxDelay, if not zero, limits the latency of the sale's requests, except
	// during a fault that may stop a client's router or a partition's quorum.
	MaxDelay time.Duration
	// CheckCluster, if set, checks the cluster's internal consistency at the end.
	CheckCluster func(ctx context.Context) error
	// HistoryPath, if set, receives the history as gzipped JSON.
	HistoryPath string
	// Output receives progress. It must be safe for concurrent use.
	Output io.Writer
}

// Report is the outcome of a run.
type Report struct {
	Seed         uint64                   `json:"seed"`
	Violations   history.Report           `json:"violations"`
	Faults       []FaultRecord            `json:"faults"`
	Transactions map[string]OutcomeCounts `json:"transactions"`
	Repartitions map[string]OutcomeCounts `json:"repartitions"`
	// Sale is nil if the run ended before the final scan.
	Sale *bench.Result `json:"sale"`
}

// OutcomeCounts is indexed by history.Outcome.
type OutcomeCounts [3]int

// session is one run.
type session struct {
	config        Config
	driver        *mysqlclient.Driver
	start         time.Time
	isLoadStopped atomic.Bool // Before its scheduled end.
	// isRepartitioningPaused keeps further manual splits, merges and moves from starting.
	isRepartitioningPaused atomic.Bool

	mu     sync.Mutex
	report Report           // Guarded by mu.
	errors bench.ErrorTally // Errors of the transactional workloads. Guarded by mu.
	// requests holds those of the sale in chunks, because copying one growing slice would stall
	// every client for hundreds of milliseconds in a long run. Guarded by mu.
	requests [][]bench.FinishedRequest
}

func newSession(config Config) *session {
	return &session{config: config, report: Report{
		Seed: config.Seed, Transactions: make(map[string]OutcomeCounts), Repartitions: make(map[string]OutcomeCounts),
	}}
}

// RunLoad runs the load and the checks against a cluster whose faults are
// injected by someone else. The cluster must be available at the start, and
// within two minutes of the end.
func RunLoad(ctx context.Context, driver *mysqlclient.Driver, config Config) (*Report, error) {
	if config.Duration == 0 {
		return &Report{}, errors.New("invalid --duration 0s: expected at least 1s")
	}
	return RunLoadDuring(ctx, driver, config, func() {})
}

// RunLoadDuring is RunLoad for a load that lasts as long as the call of injectFaults.
func RunLoadDuring(ctx context.Context, driver *mysqlclient.Driver, config Config, injectFaults func()) (*Report, error) {
	s := newSession(config)
	s.driver = driver
	return &s.report, s.run(ctx, func(context.Context) error { injectFaults(); return nil })
}

func (s *session) buildSaleConfig() bench.Config {
	workload := bench.NewSaleWorkload()
	workload.Seed, workload.Rate = s.config.Seed, s.config.Rate
	workload.SellerCount, workload.PreloadCount, workload.HotPreloadCount = 1000, 10_000, 5000
	workload.Warmup, workload.Before, workload.Ramp = 0, 0, (s.config.Duration / 4).Truncate(time.Second)
	workload.Hold = s.config.Duration - workload.Ramp
	if s.config.Duration == 0 {
		workload.Ramp, workload.Hold = openEndedRamp, maxOpenEndedDuration
	}
	config := bench.Config{
		Workload: workload, ConnectionCount: min(max(s.config.Rate/10, 64), 1024), ObserveRequest: s.recordRequest,
	}
	if !s.config.IsSaleOnly {
		config.Workload.Mix, config.ScanInterval = bench.Mix{30, 20, 42, 5, 3}, 3*time.Second
	}
	return config
}

// run calls injectFaults during the load. That function returns once its context
// has ended and the cluster has recovered.
func (s *session) run(ctx context.Context, injectFaults func(context.Context) error) error {
	sale, err := bench.NewRun(s.driver, s.buildSaleConfig())
	if err != nil {
		return err
	}
	defer sale.Close()
	if err := sale.Prepare(ctx); err != nil {
		return err
	}
	workloads, err := s.createWorkloads()
	if err == nil {
		err = s.createEmptyTable()
	}
	if err != nil {
		return fmt.Errorf("create the tables of the transactional workloads: %w", err)
	}
	s.start = time.Now()
	s.printf("load starts: %d requests/s, seed %d", s.config.Rate, s.config.Seed)
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var group sync.WaitGroup
	var faultErr error
	group.Go(func() {
		if faultErr = injectFaults(loadCtx); faultErr != nil || s.config.Duration == 0 {
			s.isLoadStopped.Store(true)
			stopLoad()
		}
	})
	if !s.config.IsSaleOnly {
		workloads.start(loadCtx, &group)
		s.startRepartitioning(loadCtx, &group)
	}
	loadErr := sale.OfferLoad(loadCtx)
	if errors.Is(loadErr, context.Canceled) { // By the end of the faults, or by ctx.
		loadErr = nil
	}
	stopLoad()
	group.Wait()
	// A cluster that has not recovered cannot be scanned, but its history is still saved.
	if err = cmp.Or(ctx.Err(), faultErr, loadErr); err == nil {
		s.printf("load ended; checking the history")
		err = s.checkRun(ctx, sale, workloads)
	}
	return errors.Join(err, s.writeHistory(sale.GetHistory(), workloads))
}

// checkRun runs every check that it can, even if another cannot read its data.
func (s *session) checkRun(ctx context.Context, sale *bench.Run, workloads *transactionWorkloads) error {
	var findings history.Report
	result, saleErr := sale.Verify(ctx)
	if saleErr == nil {
		findings.Merge(result.Violations)
		s.checkDelays(result.StartTime.Sub(s.start), &findings)
		s.errors.Merge(result.Errors)
	}
	finalErr := workloads.readFinalState(ctx)
	if finalErr == nil {
		findings.Merge(workloads.check())
	}
	for _, group := range s.errors.ListGroups() {
		if group.Unexpected {
			findings.Addf(unexpectedError, "%d x %s", group.Count, group.Example)
		}
	}
	for _, check := range []func(context.Context) error{s.checkColocation, s.config.CheckCluster} {
		if check == nil {
			continue
		}
		if err := check(ctx); err != nil && ctx.Err() == nil {
			findings.Addf(inconsistent, "%v", err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Sale = result
	s.report.Violations.Merge(findings)
	return errors.Join(saleErr, finalErr, ctx.Err())
}

func (s *session) getElapsed() time.Duration { return time.Since(s.start) }

func (s *session) printf(format string, arguments ...any) {
	fmt.Fprintf(s.config.Output, "%6.1fs  %s\n", s.getElapsed().Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *session) addViolation(category history.Category, format string, arguments ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Violations.Addf(category, format, arguments...)
}

// countOutcome classifies err and adds it to counts[name].
func (s *session) countOutcome(counts map[string]OutcomeCounts, name string, err error) history.Outcome {
	outcome := history.Acknowledged
	if errors.Is(err, bench.ErrUnknown) {
		outcome = history.Unknown
	} else if err != nil {
		outcome = history.Refused
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	updated := counts[name]
	updated[outcome]++
	counts[name] = updated
	return outcome
}

// retryUntilTimeout repeats attempt until it succeeds, for at most recoveryTimeout.
func retryUntilTimeout(ctx context.Context, attempt func() error) error {
	return wait.Retry(ctx, recoveryTimeout, pollInterval, attempt)
}
