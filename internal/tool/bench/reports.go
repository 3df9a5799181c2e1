package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	// ScanKindCount is the number of statements that Reporter.CountOrders chooses from.
	ScanKindCount = 3
	// totalsSessionCount limits the seller reports in progress. One that finds no idle session starts late.
	totalsSessionCount = 8
	maxReportSessions  = 1024
	reportTimeout      = 10 * time.Minute
	reportRetryDelay   = 100 * time.Millisecond
)

// The keys of Result.Reports.
const (
	fullScanReport = "full scan"
	dumpReport     = "dump"
	sellerReport   = "seller report"
)

// Totals summarizes a set of orders.
type Totals struct {
	OrderCount int64
	// IDSum is the sum of the order ids in decimal, or empty if they are strings.
	IDSum string
}

// Reporter is implemented by the clients that can run reports.
type Reporter interface {
	// CountOrders counts the orders with a statement that reads every row. scanKind is below ScanKindCount.
	CountOrders(scanKind int) (int64, error)
	// ReadTotals summarizes a seller's orders twice, by one query of each table.
	ReadTotals(sellerID int64) (fromOrders, fromItems Totals, err error)
	// RunSnapshot runs body in a transaction WITH CONSISTENT SNAPSHOT, or in a READ ONLY one.
	RunSnapshot(isReadOnly bool, body func() error) error
}

// ReportConfig describes the reports that one shard runs beside the load. The zero value has none.
type ReportConfig struct {
	// ScanSessionCount sessions repeat full scans, and DumpSessionCount read both tables in a snapshot.
	ScanSessionCount, DumpSessionCount int
	// Interval, if set, is the time between the starts of two-query reports on the first hot seller.
	Interval time.Duration
	// IsReadOnly starts those with READ ONLY instead of WITH CONSISTENT SNAPSHOT.
	IsReadOnly bool
}

func (c *ReportConfig) validate(workload *Workload) error {
	switch {
	case min(c.ScanSessionCount, c.DumpSessionCount) < 0 || max(c.ScanSessionCount, c.DumpSessionCount) > maxReportSessions:
		return fmt.Errorf("invalid --scan-sessions %d or --dump-sessions %d: expected 0 to %d", c.ScanSessionCount, c.DumpSessionCount, maxReportSessions)
	case c.Interval < 0:
		return fmt.Errorf("invalid --report-interval %s: expected 0 or more", c.Interval)
	case c.IsReadOnly && c.Interval == 0:
		return errors.New("--read-only-reports requires --report-interval")
	case workload.WithoutItems && (c.Interval > 0 || c.DumpSessionCount > 0):
		return errors.New("--report-interval and --dump-sessions compare orders with their items, which this workload does not write")
	}
	return nil
}

// ReportTally counts the reports of one kind.
type ReportTally struct {
	// Latency has those that succeeded before the load ended.
	Latency      Histogram `json:"latency"`
	FailureCount int       `json:"failures"`
}

// reportSession repeats one kind of report on one connection.
type reportSession struct {
	*worker
	reporter Reporter
	kind     string
	// The orders that the previous full scan counted.
	previousCount int64
}

func (r *Run) connectReportSessions() error {
	config := &r.config.Reports
	addSessions := func(kind string, count int) error {
		for range count {
			client, err := r.driver.Connect(len(r.reportSessions))
			if err != nil {
				return fmt.Errorf("open a connection for a %s: %w", kind, err)
			}
			reporter, isReporter := client.(Reporter)
			r.reportSessions = append(r.reportSessions, &reportSession{worker: newWorker(r, client), reporter: reporter, kind: kind})
			if !isReporter {
				return fmt.Errorf("the driver cannot run a %s", kind)
			}
			r.result.Reports[kind] = &ReportTally{}
		}
		return nil
	}
	r.result.Reports = map[string]*ReportTally{}
	err := errors.Join(addSessions(fullScanReport, config.ScanSessionCount), addSessions(dumpReport, config.DumpSessionCount))
	if err == nil && config.Interval > 0 {
		err = addSessions(sellerReport, totalsSessionCount)
	}
	return err
}

// runReports starts reports until ctx ends, and waits for those in progress.
func (r *Run) runReports(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	var scheduledCount atomic.Int64
	for index, s := range r.reportSessions {
		sessions.Go(func() {
			for scanIndex := index; ctx.Err() == nil; scanIndex++ {
				start := r.getElapsed()
				if s.kind == sellerReport {
					start = time.Duration(scheduledCount.Add(1)) * r.config.Reports.Interval
					if wait.Sleep(ctx, start-r.getElapsed()) != nil {
						return
					}
				}
				if err := s.runReport(scanIndex); err != nil {
					r.countReportFailure(s.kind, err)
					_ = wait.Sleep(ctx, reportRetryDelay) // The loop checks ctx.
				} else if ctx.Err() == nil {
					r.result.Reports[s.kind].Latency.record(r.getElapsed() - start)
				}
			}
		})
	}
}

func (r *Run) countReportFailure(kind string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Errors.Add(fmt.Errorf("%s: %w", kind, err))
	r.result.Reports[kind].FailureCount++
}

func (s *reportSession) runReport(scanIndex int) (err error) {
	s.client.SetDeadline(time.Now().Add(reportTimeout))
	start := s.run.getElapsed()
	switch s.kind {
	case fullScanReport:
		err = s.checkFullScan(start, scanIndex%ScanKindCount)
	case dumpReport:
		err = s.reporter.RunSnapshot(false, func() error { return s.checkDump(start) })
	case sellerReport:
		err = s.reporter.RunSnapshot(s.run.config.Reports.IsReadOnly, func() error { return s.checkTotals(start) })
	}
	if errors.Is(err, ErrMalformed) {
		s.findings.Addf(history.WrongValue, "a %s at %s: %v", s.kind, start, err)
	}
	return err
}

// checkFullScan checks that the count never falls, unless orders are deleted, and that no more orders were written.
func (s *reportSession) checkFullScan(start time.Duration, scanKind int) error {
	count, err := s.reporter.CountOrders(scanKind)
	if err != nil {
		return err
	}
	var preloadCount, issuedCount int64
	for seller := range s.run.generator.sellers {
		preloadCount += int64(s.run.generator.preloadCounts[seller])
		issuedCount += int64(s.run.generator.sellers[seller].issuedCount.Load())
	}
	config := &s.run.config
	if minCount := max(s.previousCount, preloadCount); count < minCount && config.Workload.Mix[deleteRequest] == 0 && s.run.loaded == nil {
		s.findings.Addf(history.StaleRead, "a full scan at %s counted %d orders, expected at least %d", start, count, minCount)
	} else if count > issuedCount && config.Shard.Count == 1 {
		s.findings.Addf(history.Doubled, "a full scan at %s counted %d orders, but only %d were written", start, count, issuedCount)
	}
	s.previousCount = count
	return nil
}

func (s *reportSession) checkTotals(start time.Duration) error {
	fromOrders, fromItems, err := s.reporter.ReadTotals(int64(s.run.config.Workload.getFirstHotSeller()))
	if err == nil && fromOrders != fromItems {
		s.findings.Addf(history.IncompleteOrder, "a seller report at %s has the orders %+v, but the items of %+v", start, fromOrders, fromItems)
	}
	return err
}

// checkDump checks that the items are exactly those of the orders, after equally many amends. It compares sums of hashes.
func (s *reportSession) checkDump(start time.Duration) error {
	data := s.run.dataset
	var expectedCount, itemCount int
	var difference uint64
	hashItem := func(key OrderKey, index, amendCount int64) uint64 {
		return mixBits(data.hashKey(key) + uint64(index) + uint64(amendCount)*MaxItemCount)
	}
	err := s.client.ScanOrders(Shard{Count: 1}, func(order *Order) {
		s.checkContent(order)
		for index := range data.countItems(order.OrderKey) {
			expectedCount++
			difference += hashItem(order.OrderKey, int64(index), data.countAmends(order))
		}
	})
	if err == nil {
		err = s.client.ScanItems(Shard{Count: 1}, func(item *Item) {
			itemCount++
			difference -= hashItem(item.OrderKey, item.Index, data.countItemAmends(item))
		})
	}
	if err == nil && difference != 0 {
		s.findings.Addf(history.IncompleteOrder, "a dump at %s has %d items, which differ from the %d of its orders", start, itemCount, expectedCount)
	}
	return err
}
