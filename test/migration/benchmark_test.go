package migration

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

var backlogCount = flag.Int("transactions", 400_000, "transactions in the backlog of BenchmarkCatchUp")

const (
	benchmarkOrders = `CREATE TABLE orders (seller_id BIGINT, order_id BIGINT, buyer_id BIGINT NOT NULL, status INT NOT NULL, note VARCHAR(100),
		created DATETIME(3), PRIMARY KEY (seller_id, order_id), KEY (seller_id, status, created))`
	benchmarkItems = "CREATE TABLE items (seller_id BIGINT, order_id BIGINT, line INT, price DECIMAL(10,2), PRIMARY KEY (seller_id, order_id, line))"
	// A third of the orders are of one seller. The updated order is too old to share a batch with its insert.
	insertOrder = "INSERT INTO orders VALUES (IF(n % 3 = 0, 0, n % 9973), n, n * 7919 % 1000003, 0, REPEAT('x', 60), NOW(3));"
	insertItems = "INSERT INTO items VALUES (IF(n % 3 = 0, 0, n % 9973), n, 1, 9.99), (IF(n % 3 = 0, 0, n % 9973), n, 2, 19.99);"
	updateOrder = "UPDATE orders SET status = status + 1 WHERE seller_id = IF((n DIV 4 * 2) % 3 = 0, 0, (n DIV 4 * 2) % 9973) AND order_id = n DIV 4 * 2;"
)

// BenchmarkCatchUp measures how fast a backlog of small transactions is applied to three replicas. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	const mixedOrders = "IF n % 2 = 0 THEN " + insertOrder + insertItems + " ELSE " + updateOrder + " END IF;"
	for _, workload := range []struct {
		name, body string
		keys       []string
	}{
		{"one_row", "IF n % 2 = 0 THEN " + insertOrder + " ELSE " + updateOrder + " END IF;", nil},
		{"with_items", mixedOrders, nil},
		{"with_items_and_keys", mixedOrders, []string{
			"ALTER TABLE orders ADD UNIQUE KEY (order_id)", "ALTER TABLE items ADD FOREIGN KEY (seller_id, order_id) REFERENCES orders (seller_id, order_id) ON DELETE CASCADE",
		}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			server := testmysql.StartMariaDBSource(b, "--innodb-buffer-pool-size=1G", "--innodb-log-file-size=256M", "--innodb-flush-log-at-trx-commit=0")
			c := clustertest.Start(b, cluster.Options{ControllerCount: 1})
			m := newMigration(b, c, "shop", []*testmysql.Source{server}, benchmarkOrders, benchmarkItems, createNotes)
			m.execute(workload.keys...)
			require.NoError(b, m.startImporter("--partition-key=items=seller_id,order_id", "--table-group=items=sales", "--table-group=orders=sales").waitForExit())
			countTransactions := func() (count float64) {
				require.NoError(b, m.sources[0].QueryRow("SELECT SUBSTRING_INDEX(@@gtid_binlog_pos, '-', -1)").Scan(&count))
				return count
			}
			initialCount := countTransactions()
			const sessionCount, blockSize = 4, 1000
			var sessions errgroup.Group
			sessions.SetLimit(sessionCount)
			source := server.Open(b, "shop")
			for first := 0; first < *backlogCount; first += blockSize {
				sessions.Go(func() error {
					_, err := source.Exec(fmt.Sprintf("BEGIN NOT ATOMIC FOR n IN %d..%d DO START TRANSACTION; %s COMMIT; END FOR; END", first, first+blockSize-1, workload.body))
					return err
				})
			}
			require.NoError(b, sessions.Wait())
			m.execute("INSERT INTO notes (id) VALUES (1)")

			startTime := time.Now()
			follower := m.startFollowing()
			follower.waitUntil(func() error { return m.target.QueryRow("SELECT id FROM notes WHERE id = 1").Scan(new(int)) })
			b.ReportMetric((countTransactions()-initialCount)/time.Since(startTime).Seconds(), "transactions/s")
			startTime = time.Now()
			m.requireVerified()
			b.ReportMetric(time.Since(startTime).Seconds(), "verify-s")
		})
	}
}
