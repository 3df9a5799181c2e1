package router

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	reportInterval = time.Second
	// A router without statements sends one of idleReportPeriod reports.
	idleReportPeriod = 3
	// stopReportTimeout bounds the delay of a shutdown without a controller.
	stopReportTimeout = 500 * time.Millisecond
)

// reporter sends the controller the router's statement counts and store latencies of each second. It drops
// those that it cannot deliver in time, because they would be recorded at the wrong time.
type reporter struct {
	metrics          *metrics
	countRunning     func() uint32
	measure          measureFunc
	send             func(context.Context, *protocol.RouterReport) error
	address          string
	bootID, sequence uint64
	totals           *protocol.StatementCounts // At the previous report.
}

// measureFunc waits for at most interval, and returns the store latencies for the next report.
type measureFunc func(ctx context.Context, interval time.Duration) []*protocol.StoreLatency

// startControllerReports is startReporter with the probes that each of the controller's responses requests.
func startControllerReports(m *metrics, countRunning func() uint32, address string, controller *controlclient.Client, stores *kvclient.Client) (stop func()) {
	var response *protocol.RouterReportResponse
	measure := func(ctx context.Context, interval time.Duration) []*protocol.StoreLatency {
		return stores.MeasureStores(ctx, response, interval)
	}
	return startReporter(m, countRunning, address, measure, func(ctx context.Context, report *protocol.RouterReport) (err error) {
		response, err = controller.ReportRouter(ctx, report)
		return err
	})
}

// startReporter returns a function that ends the reports and announces the router's shutdown.
func startReporter(
	m *metrics, countRunning func() uint32, address string, measure measureFunc, send func(context.Context, *protocol.RouterReport) error,
) (stop func()) {
	r := &reporter{metrics: m, countRunning: countRunning, measure: measure, send: send, address: address, bootID: rand.Uint64(), totals: m.readTotals()}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.sendReports(ctx) })
	return func() {
		cancel()
		running.Wait()
		report := &protocol.RouterReport{IsStopping: true, Statements: r.takeCounts()}
		_ = r.sendReport(context.Background(), stopReportTimeout, report) // The router is then listed as down.
	}
}

func (r *reporter) sendReports(ctx context.Context) {
	var err error
	var latencies []*protocol.StoreLatency
	var reportedRunningCount uint32
	for round := 0; ctx.Err() == nil; round++ {
		startTime, counts, runningCount := time.Now(), r.takeCounts(), r.countRunning()
		if counts != nil || runningCount != reportedRunningCount || latencies != nil || err != nil || round%idleReportPeriod == 0 {
			report := &protocol.RouterReport{Statements: counts, StoreLatencies: latencies, RunningStatementCount: runningCount}
			reportedRunningCount, err = runningCount, r.sendReport(ctx, reportInterval, report)
		}
		latencies = r.measure(ctx, reportInterval-time.Since(startTime))
	}
}

func (r *reporter) sendReport(ctx context.Context, timeout time.Duration, report *protocol.RouterReport) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.sequence++
	report.Address, report.BootId, report.Sequence = r.address, r.bootID, r.sequence
	return r.send(ctx, report)
}

// takeCounts returns the statements since its previous call, or nil if there were none.
func (r *reporter) takeCounts() *protocol.StatementCounts {
	previous := r.totals
	if r.totals = r.metrics.readTotals(); proto.Equal(r.totals, previous) {
		return nil
	}
	counts := proto.CloneOf(r.totals)
	for index := range counts.Reads {
		counts.Reads[index] -= previous.Reads[index]
		counts.Writes[index] -= previous.Writes[index]
	}
	counts.ErrorCount -= previous.ErrorCount
	return counts
}

func (m *metrics) readTotals() *protocol.StatementCounts {
	totals := loadhistory.NewStatementCounts()
	m.addHistograms(totals.Reads, "select")
	m.addHistograms(totals.Writes, "insert", "update", "delete", "commit")
	totals.ErrorCount = m.errorCount.Load()
	return totals
}

func (m *metrics) addHistograms(buckets []uint64, kindNames ...string) {
	for _, kindName := range kindNames {
		for _, histogram := range m.histograms[classifyStatement([]byte(kindName))] {
			var metric dto.Metric
			_ = histogram.Write(&metric) // A histogram's Write cannot fail.
			var lowerCount uint64
			for index, bucket := range metric.Histogram.Bucket {
				buckets[index] += bucket.GetCumulativeCount() - lowerCount
				lowerCount = bucket.GetCumulativeCount()
			}
			buckets[len(buckets)-1] += metric.Histogram.GetSampleCount() - lowerCount
		}
	}
}

// getReportedAddress names a router by its listener, with the host name in place of a wildcard.
func getReportedAddress(listener net.Listener) string {
	address := listener.Addr().String()
	if host, port, err := net.SplitHostPort(address); err == nil && net.ParseIP(host).IsUnspecified() {
		if hostName, err := os.Hostname(); err == nil {
			return net.JoinHostPort(hostName, port)
		}
	}
	return address
}
