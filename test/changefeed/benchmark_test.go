package changefeed

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

var (
	saleRate             = flag.Int("sale-rate", 5000, "orders per second in BenchmarkFeed")
	saleSeconds          = flag.Int("sale-seconds", 15, "duration of each sale in BenchmarkFeed")
	benchmarkStreamCount = flag.Int("stream-count", 1, "streams, each with a consumer, in BenchmarkFeed")
	benchmarkStoreCount  = flag.Int("store-count", 4, "stores in BenchmarkFeed")
	benchmarkRouterCount = flag.Int("router-count", 1, "routers in BenchmarkFeed")
)

// parseMode selects whether a consumer decodes all events, or only the GTIDs.
type parseMode int

const (
	parseAllEvents parseMode = iota
	parseGTIDsOnly
)

// placeOrders runs a checked sale of only orders, each of which is a transaction with its items.
func (f *fixture) placeOrders(duration time.Duration) {
	output, err := clustertest.RunCommand(f.t, "bench", "flash-sale", "--dir", f.Directory, "--rate", strconv.Itoa(*saleRate), "--mix", "place=1",
		"--preload", "0", "--hot-preload", "0", "--warmup", "0s", "--before", "0s", "--ramp", "1s", "--hold", duration.String(), "--no-full-scan")
	require.NoError(f.t, err, output)
	f.t.Log(regexp.MustCompile(`(?m)^(throughput|p50/p99) .*`).FindAllString(output, -1)) // An overloaded cluster stays below -sale-rate.
}

// listCounts returns the last GTID of each stream.
func listCounts(status binlogStatus) (counts []int) {
	for gtids := range strings.SplitSeq(status.gtids, ",") {
		counts = append(counts, countTransactions(binlogStatus{gtids: gtids}))
	}
	return counts
}

// readLags returns the age of each transaction of all streams at its arrival, from start until end or, if that is nil, until ctx ends.
func (f *fixture) readLags(ctx context.Context, users []string, start binlogStatus, end *binlogStatus, mode parseMode) ([]time.Duration, error) {
	var consumers errgroup.Group
	lags := make([][]time.Duration, len(users))
	for index, user := range users {
		count := -1
		if end != nil {
			count = listCounts(*end)[index] - listCounts(start)[index]
		}
		consumers.Go(func() (err error) {
			lags[index], err = f.readStreamLags(ctx, user, start, count, mode)
			return err
		})
	}
	err := consumers.Wait()
	return slices.Concat(lags...), err
}

func (f *fixture) readStreamLags(ctx context.Context, user string, start binlogStatus, count int, mode parseMode) (lags []time.Duration, err error) {
	syncer := f.newSyncer(0, user, func(config *replication.BinlogSyncerConfig) { config.RawModeEnabled = mode == parseGTIDsOnly })
	defer syncer.Close()
	streamer, err := startSync(syncer, start, true)
	for err == nil && len(lags) != count {
		var event *replication.BinlogEvent
		if event, err = streamer.GetEvent(ctx); err == nil && event.Header.EventType == replication.GTID_EVENT {
			var gtid replication.GTIDEvent
			err = gtid.Decode(event.RawData[replication.EventHeaderSize:])
			lags = append(lags, time.Since(gtid.ImmediateCommitTime()))
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return lags, err
}

// BenchmarkFeed measures the lag during a sale, with and without a killed store, and how fast a collector and a consumer catch up.
//
//	go test ./test/changefeed -run xxx -bench Feed -benchtime 1x -sale-rate 5000
func BenchmarkFeed(b *testing.B) {
	saleDuration := time.Duration(*saleSeconds) * time.Second
	f := startFixture(b, cluster.Options{
		StoreCount: *benchmarkStoreCount, RouterCount: *benchmarkRouterCount, ControllerCount: 1,
		StoreMemoryBytes: 1 << 30, ArchiveStreamCount: uint32(*benchmarkStreamCount),
	})
	users := f.createStreamAccounts(*benchmarkStreamCount)
	measureLag := func(name string, onHalfway func()) {
		ctx, cancel := context.WithCancel(b.Context())
		var consumer sync.WaitGroup
		var lags []time.Duration
		var err error
		start := f.readStatus(f.db)
		consumer.Go(func() { lags, err = f.readLags(ctx, users, start, nil, parseAllEvents) })
		time.AfterFunc(saleDuration/2, onHalfway)
		f.placeOrders(saleDuration)
		f.readStatus(f.db)
		cancel()
		consumer.Wait()
		require.NoError(b, err)
		slices.Sort(lags)
		for _, percentile := range []int{50, 99, 100} {
			b.ReportMetric(lags[(len(lags)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
		}
	}
	measureLag("lag", func() {})

	before := f.readStatus(f.db)
	f.Collectors[0].Kill()
	f.placeOrders(2 * saleDuration)
	startTime := time.Now()
	f.Restart(f.Collectors[0])
	last := f.readStatus(f.db)
	collectionTime := time.Since(startTime)

	for mode, unit := range []string{parseAllEvents: "decoded/s", parseGTIDsOnly: "consumed/s"} {
		startTime = time.Now()
		lags, err := f.readLags(b.Context(), users, before, &last, parseMode(mode))
		require.NoError(b, err)
		b.ReportMetric(float64(len(lags))/time.Since(startTime).Seconds(), unit)
		b.ReportMetric(float64(len(lags))/collectionTime.Seconds(), "collected/s")
	}
	f.reportPeakMemory(b)

	measureLag("kill-lag", f.Stores[0].Kill)
}

func (f *fixture) reportPeakMemory(b *testing.B) {
	for name, node := range map[string]*cluster.Node{"collector-MiB": f.Collectors[0], "router-MiB": f.Routers[0]} {
		process, err := procfs.NewProc(node.GetPID())
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		b.ReportMetric(float64(status.VmHWM>>20), name)
	}
}

// BenchmarkLargeTransactions measures the peak memory for a backlog of 40 transactions of 15 MB, with 8 consumers that read nothing.
func BenchmarkLargeTransactions(b *testing.B) {
	f := startFixture(b, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, ArchiveStreamCount: uint32(*benchmarkStreamCount)})
	users, content := f.createStreamAccounts(*benchmarkStreamCount), make([]byte, 1_000_000)
	f.Execute(f.db, "CREATE TABLE files (id INT AUTO_INCREMENT PRIMARY KEY, content LONGBLOB) PARTITION BY KEY (id) PARTITIONS 3")
	start := f.readStatus(f.db)
	f.Collectors[0].Kill()
	for range 40 {
		_, _ = rand.Read(content)
		_, err := f.db.Exec("INSERT INTO files (content) VALUES (?)"+strings.Repeat(", (?)", 14), slices.Repeat([]any{content}, 15)...)
		require.NoError(b, err)
	}
	f.Restart(f.Collectors[0], f.Routers[0])
	end := f.readStatus(f.db)
	for index := range 8 {
		syncer := f.newSyncer(0, users[index%len(users)], func(config *replication.BinlogSyncerConfig) { config.EventCacheCount = 1 })
		b.Cleanup(syncer.Close)
		_, err := startSync(syncer, start, true)
		require.NoError(b, err)
	}
	_, err := f.readLags(b.Context(), users, start, &end, parseGTIDsOnly)
	require.NoError(b, err)
	f.reportPeakMemory(b)
}
