// Package hashwidth measures the trade-off of LAST_HASH_BITS; see
// journal/last-hash-width.md. Run it with
//
//	go test ./test/hashwidth -bench . -benchtime 5s -timeout 1h
package hashwidth

import (
	"database/sql"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

var orderCount = flag.Int64("orders", 1_000_000, "orders of the hot seller before the measurements")

const (
	partitionCount      = 32
	pageSize            = 50
	insertsPerIteration = 1000
	clientCount         = 64
)

type fixture struct {
	*clustertest.Cluster
	database    *sql.DB
	lastOrderID atomic.Int64
}

func BenchmarkLastHashWidth(b *testing.B) {
	for _, bitCount := range []int{4, 6, 8, 10, 64} {
		b.Run(fmt.Sprint("bits=", bitCount), func(b *testing.B) {
			f := &fixture{Cluster: clustertest.Start(b, cluster.Options{DisableAutoSplit: new(true), StoreMemoryBytes: 1 << 30})}
			f.database = f.OpenDatabase(0, "shop")
			f.database.SetMaxIdleConns(clientCount)
			f.Execute(f.database, fmt.Sprintf(`CREATE TABLE orders (seller_id BIGINT, order_id BIGINT, status INT, note VARCHAR(100),
				PRIMARY KEY (seller_id, order_id), INDEX (seller_id, status))
				PARTITION BY KEY (seller_id, order_id) PARTITIONS 1 LAST_HASH_BITS = %d`, bitCount))
			f.insertOrders(b, *orderCount, 1000, 4)
			f.Execute(f.database, fmt.Sprintf("ALTER TABLE orders SPLIT INTO PARTITIONS %d BY HOT VALUE (88)", min(partitionCount, 1<<min(bitCount, 30))))
			f.waitUntilIdle(b)
			b.Run("newest", func(b *testing.B) { f.measureQuery(b, "", 1) })
			b.Run("newest-by-index", func(b *testing.B) { f.measureQuery(b, " AND status = 0", 4) })
			b.Run("insert", f.measureInserts)
		})
	}
}

func (f *fixture) insertOrders(b *testing.B, count, batchSize int64, clientCount int) {
	var group errgroup.Group
	group.SetLimit(clientCount)
	note := strings.Repeat("n", 100)
	for range count / batchSize {
		group.Go(func() error {
			var rows []string
			for last := f.lastOrderID.Add(batchSize); int64(len(rows)) < batchSize; last-- {
				rows = append(rows, fmt.Sprintf("(88, %d, %d, '%s')", last, last%4, note))
			}
			_, err := f.database.Exec("INSERT INTO orders VALUES " + strings.Join(rows, ","))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func (f *fixture) readStoreCPUTime(b *testing.B) (total time.Duration) {
	for _, store := range f.Stores {
		used, err := bench.ReadCPUTime(store.GetPID())
		if err != nil {
			b.Fatal(err)
		}
		total += used
	}
	return total
}

// waitUntilIdle keeps the compactions that follow the load out of the measurements.
func (f *fixture) waitUntilIdle(b *testing.B) {
	const interval = 500 * time.Millisecond
	clustertest.WaitUntil(b, time.Minute, func() error {
		before := f.readStoreCPUTime(b)
		time.Sleep(interval)
		if used := f.readStoreCPUTime(b) - before; used > interval/5 {
			return fmt.Errorf("the stores used %s of CPU time in %s", used, interval)
		}
		return nil
	})
}

func (f *fixture) measureInserts(b *testing.B) {
	before, count := f.readStoreCPUTime(b), 0
	for ; b.Loop(); count += insertsPerIteration {
		f.insertOrders(b, insertsPerIteration, 1, clientCount)
	}
	b.ReportMetric(float64((f.readStoreCPUTime(b)-before).Microseconds())/float64(count), "store-µs/row")
}

// measureQuery lists the newest orders that match condition, which every stride-th order does.
func (f *fixture) measureQuery(b *testing.B, condition string, stride int64) {
	query := fmt.Sprintf("SELECT order_id, note FROM orders WHERE seller_id = 88%s ORDER BY order_id DESC LIMIT %d", condition, pageSize)
	var latencies []time.Duration
	before := f.readStoreCPUTime(b)
	for b.Loop() {
		start := time.Now()
		rows, err := f.database.Query(query)
		if err != nil {
			b.Fatal(err)
		}
		var rowCount int64
		for ; rows.Next(); rowCount++ {
			var orderID int64
			expected := (f.lastOrderID.Load()/stride - rowCount) * stride
			if err := rows.Scan(&orderID, new(sql.RawBytes)); err != nil || orderID != expected {
				b.Fatalf("row %d is order %d (%v), expected %d", rowCount, orderID, err, expected)
			}
		}
		if rows.Err() != nil || rowCount != pageSize {
			b.Fatalf("got %d rows, %v", rowCount, rows.Err())
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric((f.readStoreCPUTime(b)-before).Seconds()*1000/float64(len(latencies)), "store-ms/op")
}
