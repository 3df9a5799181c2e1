package scale_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// maxLoadCount is the number of shards: each load has order ids of its own.
const maxLoadCount = 16

// load is one run of the benchmark against some of the routers.
type load struct {
	t         *testing.T
	name      string
	run       *bench.Run
	startTime time.Time
	cancel    context.CancelFunc
	running   sync.WaitGroup

	mu       sync.Mutex
	requests []bench.FinishedRequest // Guarded by mu.
}

func newDriver(routers []*cluster.Node) *mysqlclient.Driver {
	driver := &mysqlclient.Driver{User: "root", Database: mysqlclient.DefaultDatabase, PartitionCount: *partitionCount}
	for _, router := range routers {
		driver.Addresses = append(driver.Addresses, router.Address)
	}
	return driver
}

// newSteadyWorkload returns a load without a hot seller that runs until it is stopped.
func newSteadyWorkload(rate int) bench.Workload {
	w := bench.NewSaleWorkload()
	w.Rate, w.PreloadCount, w.HotPreloadCount, w.ZipfExponent, w.HotWriteShare, w.HotReadShare = rate, 2000, 0, 0, 0, 0
	w.Warmup, w.Before, w.Ramp, w.Hold = 0, 10*time.Minute, 0, 0
	return w
}

// startLoad preloads and starts workload, and writes its timeline to logs/name.log.
func (d *deployment) startLoad(t *testing.T, name string, routers []*cluster.Node, workload bench.Workload) *load {
	output, err := os.Create(filepath.Join(d.Directory, "logs", name+".log"))
	require.NoError(t, err)
	t.Cleanup(func() { output.Close() })
	l := &load{t: t, name: name}
	workload.Rate, workload.PreloadCount = maxLoadCount*workload.Rate, maxLoadCount*workload.PreloadCount
	l.run, err = bench.NewRun(newDriver(routers), bench.Config{
		Workload: workload, Shard: bench.Shard{Index: d.loadCount, Count: maxLoadCount}, KeepSchema: true, Output: output,
		ConnectionCount: max(2*len(routers), 512), RequestTimeout: time.Minute,
		ObserveRequest: func(request bench.FinishedRequest) {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.requests = append(l.requests, request)
		},
	})
	require.NoError(t, err)
	d.loadCount++
	t.Cleanup(l.run.Close)
	d.measurePhase(t, name+": preload", func() { require.NoError(t, l.run.Prepare(t.Context())) })
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(t.Context())
	l.running.Go(func() { _ = l.run.OfferLoad(ctx) }) // Fails only when it is cancelled.
	t.Cleanup(l.running.Wait)
	return l
}

// verifyHistory waits for the end of the load, scans both tables and checks every answer.
func (l *load) verifyHistory() *bench.Result {
	l.running.Wait()
	scanTime := time.Now()
	result, err := l.run.Verify(l.t.Context())
	require.NoError(l.t, err)
	l.startTime = result.StartTime
	l.t.Logf("%s: checked %+v in %v: %d violations", l.name, result.Checked, time.Since(scanTime).Round(time.Millisecond), result.Violations.CountViolations())
	var summary strings.Builder
	result.PrintSummary(&summary)
	require.Zero(l.t, result.Violations.CountViolations(), summary.String())
	for _, group := range result.Errors {
		require.False(l.t, group.Unexpected, "%d requests failed with neither 1213 nor 1180: %s", group.Count, group.Example)
	}
	return result
}

// checkInterval logs the latencies of the requests that were scheduled from start to end,
// and fails the test if one of them failed. Call it after verifyHistory.
func (l *load) checkInterval(name string, start, end time.Time) {
	var latencies []time.Duration
	failedCount := 0
	for _, request := range l.requests {
		if scheduled := l.startTime.Add(request.Scheduled); !scheduled.Before(start) && scheduled.Before(end) {
			if latencies = append(latencies, request.End-request.Scheduled); request.IsFailed {
				failedCount++
			}
		}
	}
	require.NotEmpty(l.t, latencies, name)
	l.t.Logf("%s, %s: %d requests, %d failed, %s", l.name, name, len(latencies), failedCount, formatPercentiles(latencies))
	if failedCount > 0 {
		l.t.Errorf("%s, %s: %d requests failed, expected 0", l.name, name, failedCount)
	}
}

// formatPercentiles sorts durations, which must not be empty.
func formatPercentiles(durations []time.Duration) string {
	slices.Sort(durations)
	getPercentile := func(percent int) time.Duration {
		return durations[(len(durations)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, max %v", getPercentile(50), getPercentile(99), getPercentile(100))
}
