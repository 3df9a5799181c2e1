package clients

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// The benchmarks in this file run fixed workloads; use -benchtime 1x -v.

var orderCount = flag.Int("orders", 2_000_000, "rows that the benchmarks load")

// orderBenchmark is a cluster with a table group of orders and their items.
type orderBenchmark struct {
	*clustertest.Cluster
	b      *testing.B
	db     *sql.DB
	lastID atomic.Int64
}

func startOrderBenchmark(b *testing.B) *orderBenchmark {
	o := &orderBenchmark{Cluster: clustertest.Start(b, cluster.Options{StoreMemoryBytes: 1 << 30}), b: b}
	o.Execute(o.OpenDatabase(0, "shop"), "CREATE TABLEGROUP sales",
		`CREATE TABLE orders (seller_id BIGINT, order_id BIGINT, buyer_id BIGINT NOT NULL, created_at BIGINT NOT NULL,
			payment_ref VARCHAR(32), status ENUM('new', 'paid') NOT NULL DEFAULT 'new', version INT DEFAULT 0,
			note VARCHAR(100) DEFAULT 'Leave the parcel with the neighbour on the second floor', fax INT,
			PRIMARY KEY (seller_id, order_id), KEY by_time (seller_id, created_at)) TABLEGROUP = sales`,
		`CREATE TABLE items (seller_id BIGINT, order_id BIGINT, item_id INT, quantity INT,
			PRIMARY KEY (seller_id, order_id, item_id)) PARTITION BY KEY (seller_id, order_id) TABLEGROUP = sales`)
	var err error
	if o.db, err = sql.Open("mysql", "root@tcp("+o.Routers[0].Address+")/shop?multiStatements=true"); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { o.db.Close() })
	o.db.SetMaxIdleConns(64)
	return o
}

// getSellerID gives seller 0 a quarter of the orders.
func getSellerID(orderID int64) int64 { return min(orderID%4, 1) * (orderID % 10_000) }

func (o *orderBenchmark) formatInsert(rowCount int64) (text string, lastID int64) {
	var rows []string
	lastID = o.lastID.Add(rowCount)
	for id := lastID - rowCount + 1; id <= lastID; id++ {
		rows = append(rows, fmt.Sprintf("(%d, %d, %d, %[2]d, 'p%[2]d')", getSellerID(id), id, id/50))
	}
	const prefix = "INSERT INTO orders (seller_id, order_id, buyer_id, created_at, payment_ref) VALUES "
	return prefix + strings.Join(rows, ","), lastID
}

func (o *orderBenchmark) newInsertFormat(rowCount int64) func() string {
	return func() string { text, _ := o.formatInsert(rowCount); return text }
}

func (o *orderBenchmark) formatCheckout() string {
	text, id := o.formatInsert(1)
	return fmt.Sprintf("BEGIN; %s; INSERT INTO items VALUES (%d, %d, 1, 1), (%[2]d, %[3]d, 2, 1); COMMIT",
		text, getSellerID(id), id)
}

// measure runs statements until ctx ends or maxCount have run, and repeats those that fail with 1213.
func (o *orderBenchmark) measure(ctx context.Context, name string, maxCount, clientCount int, format func() string) {
	var clients sync.WaitGroup
	var startedCount, retryCount atomic.Int64
	latenciesByClient, start, startCPU := make([][]time.Duration, clientCount), time.Now(), o.sumCPUTime()
	for client := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil && startedCount.Add(1) <= int64(maxCount) {
				text, sendTime := format(), time.Now()
				_, err := o.db.Exec(text)
				for ; checkErrorCode(err, sqlerror.Retryable) == nil; retryCount.Add(1) {
					_, err = o.db.Exec(text)
				}
				if latenciesByClient[client] = append(latenciesByClient[client], time.Since(sendTime)); err != nil {
					o.b.Errorf("%s: %v", name, err)
					return
				}
			}
		})
	}
	clients.Wait()
	latencies := slices.Sorted(slices.Values(slices.Concat(latenciesByClient...)))
	count := len(latencies)
	o.b.Logf("%6.0f/s, p50 %8.2f ms, p99 %8.2f ms, CPU %7d µs, %d retries: %.90s",
		float64(count)/time.Since(start).Seconds(), 1000*latencies[count/2].Seconds(),
		1000*latencies[count*99/100].Seconds(), int(1e6*(o.sumCPUTime()-startCPU))/count, retryCount.Load(), name)
}

// measureQuery runs format count times from one client, with a random multiple of 4 below limit.
func (o *orderBenchmark) measureQuery(count, limit int, format string) {
	o.measure(o.b.Context(), format, count, 1, func() string {
		return strings.ReplaceAll(format, "?", fmt.Sprint(4*rand.IntN(limit/4+1)))
	})
}

// sumCPUTime returns the seconds that the stores, routers and controllers have used.
func (o *orderBenchmark) sumCPUTime() (total float64) {
	for _, node := range slices.Concat(o.Stores, o.Routers, o.Controllers) {
		if process, err := procfs.NewProc(node.GetPID()); err == nil {
			status, _ := process.Stat()
			total += status.CPUTime()
		}
	}
	return total
}

func BenchmarkGlobalIndexCost(b *testing.B) {
	o := startOrderBenchmark(b)
	for _, change := range slices.Repeat([]string{"ADD UNIQUE by_payment (payment_ref)", "DROP KEY by_payment"}, 3) {
		o.Execute(o.db, "TRUNCATE orders", "ALTER TABLE orders "+change)
		o.measure(b.Context(), "warm-up", 10_000, 64, o.formatCheckout)
		o.measure(b.Context(), "one row after "+change, 40_000, 64, o.newInsertFormat(1))
		o.measure(b.Context(), "checkout after "+change, 40_000, 64, o.formatCheckout)
		o.measure(b.Context(), "checkout from 8 clients after "+change, 10_000, 8, o.formatCheckout)
	}
}

var orderIndexes = []string{
	"CREATE INDEX by_status ON orders (seller_id, status)",
	"CREATE UNIQUE INDEX by_payment ON orders (payment_ref)",
	"CREATE INDEX by_buyer ON orders (buyer_id, created_at)",
}

func (o *orderBenchmark) loadOrders() {
	const batchRowCount = 1000
	o.measure(o.b.Context(), "load", *orderCount/batchRowCount, 16, o.newInsertFormat(batchRowCount))
}

func BenchmarkCreateIndexUnderLoad(b *testing.B) {
	o := startOrderBenchmark(b)
	o.loadOrders()
	const pause = "DO SLEEP(10)"
	for _, statement := range []string{pause, orderIndexes[0], pause, orderIndexes[1], pause} {
		var checkouts sync.WaitGroup
		ctx, cancel := context.WithCancel(b.Context())
		checkouts.Go(func() { o.measure(ctx, "checkouts meanwhile", math.MaxInt, 8, o.formatCheckout) })
		o.measureQuery(1, 0, statement)
		cancel()
		checkouts.Wait()
	}
}

func BenchmarkLargeOrderTable(b *testing.B) {
	o, count := startOrderBenchmark(b), *orderCount
	o.Execute(o.db, orderIndexes[1:]...)
	o.loadOrders()
	time.Sleep(10 * time.Second) // For the compactions of the load.
	const newest = " ORDER BY created_at DESC, order_id DESC LIMIT 20"
	o.measureQuery(2000, count, "SELECT * FROM orders WHERE payment_ref = 'p?'")
	o.measureQuery(2000, count, "UPDATE orders SET version = version + 1 WHERE payment_ref = 'p?'")
	o.measureQuery(2000, count/50, "SELECT * FROM orders WHERE buyer_id = ? ORDER BY created_at DESC LIMIT 20")
	o.measureQuery(200, count, "SELECT * FROM orders WHERE seller_id = 0 AND order_id IN (4, ?)")
	o.measureQuery(200, count,
		"SELECT * FROM orders WHERE seller_id = 0 AND (created_at < ? OR (created_at = ? AND order_id < ?))"+newest)
	list := strings.Trim(strings.ReplaceAll(fmt.Sprint(rand.Perm(100)), " ", ","), "[]")
	o.measureQuery(20, 0, fmt.Sprintf("SELECT * FROM orders WHERE seller_id IN (%s) AND order_id IN (%[1]s)", list))
	o.measureQuery(3, 0, "SELECT status, SUM(buyer_id * version) FROM orders GROUP BY status")
	o.measureQuery(3, 0, "DELETE FROM orders WHERE created_at < 20000 LIMIT 5000")
	for _, statement := range []string{
		"DELETE FROM orders WHERE created_at < 20000 ORDER BY created_at LIMIT 5000",
		"SELECT table_rows, data_length, index_length FROM information_schema.tables",
		"ALTER TABLE orders MODIFY status ENUM('new', 'paid', 'refunded') NOT NULL DEFAULT 'new'",
		"ALTER TABLE orders MODIFY note VARCHAR(500)",
		"ALTER TABLE orders DROP COLUMN fax",
	} {
		o.measureQuery(1, 0, statement)
	}
}
