package clients

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const brokenLockMessage = "a table lock is broken"

var parallelDumpOptions = [][]string{nil, {"--lock-all-tables"}, {"--trx-consistency-only"}}

// startLoadBalancer forwards connections to the routers in turn, and returns its port. It calls beforeConnect with each connection's index.
func startLoadBalancer(f *fixture, beforeConnect func(index int)) (port string) {
	listener, err := new(net.ListenConfig).Listen(f.t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	forward := func(target, source net.Conn) {
		_, _ = io.Copy(target, source)
		_ = target.Close()
	}
	go func() {
		for index := 0; ; index++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			beforeConnect(index)
			router, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", f.Routers[index%len(f.Routers)].Address)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go forward(router, accepted)
			go forward(accepted, router)
		}
	}()
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port
}

// runParallelDump returns the concatenated data files of each table. Its error includes mydumper's output.
func runParallelDump(t *testing.T, port string, options []string) (map[string]string, error) {
	directory := t.TempDir()
	arguments := append([]string{"-h", "127.0.0.1", "-P", port, "-u", "root", "-B", "shop", "--threads", "4", "--rows", "2", "-o", directory}, options...)
	if output, err := exec.CommandContext(t.Context(), "mydumper", arguments...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("mydumper %q: %w\n%s", options, err, output)
	}
	tables := map[string]string{}
	for _, table := range []string{"orders", "order_items"} {
		paths, _ := filepath.Glob(filepath.Join(directory, "shop."+table+".*sql"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			tables[table] += string(content)
		}
	}
	return tables, nil
}

// findAmounts returns the second submatch of pattern by the first.
func findAmounts(pattern, text string) map[string]string {
	amounts := map[string]string{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		amounts[match[1]] = match[2]
	}
	return amounts
}

func TestParallelDumpBesideTransfersIsConsistent(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	startTransfers(f)
	port := startLoadBalancer(f, func(int) {})
	for _, options := range parallelDumpOptions {
		// On a busy machine, the workers can take longer to start than the lock delays a write.
		for successCount, attemptCount := 0, 1; successCount < 3; attemptCount++ {
			tables, err := runParallelDump(t, port, options)
			if err != nil {
				require.Less(t, attemptCount, 20, err)
				continue
			}
			successCount++
			totals, sum := findAmounts(`\(7,(\d+),"new",(\d+)\.00,`, tables["orders"]), 0
			require.Equal(t, totals, findAmounts(`\(7,(\d+),1,(\d+)\)`, tables["order_items"]), options)
			for _, total := range totals {
				sum += sumLines(t, total)
			}
			require.Equal(t, expectedTotal, sum, options)
		}
	}
}

func TestParallelDumpOfImportedSnapshot(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	startTransfers(f)
	exporter, err := f.db.Conn(t.Context())
	requireNoError(t, err)
	defer exporter.Close()
	_, err = exporter.ExecContext(t.Context(), "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	requireNoError(t, err)
	var id, expectedTotals string
	requireNoError(t, exporter.QueryRowContext(t.Context(),
		"SELECT @@hotsplit_snapshot_id, GROUP_CONCAT('(', order_id, ',', total, ')') FROM orders").Scan(&id, &expectedTotals))
	_, err = exporter.ExecContext(t.Context(), "ROLLBACK")
	requireNoError(t, err)
	f.Execute(f.db, "ALTER TABLEGROUP shop_group SPLIT INTO PARTITIONS 8 BY HOT VALUE (7)")

	optionFile := filepath.Join(t.TempDir(), "dump.cnf")
	requireNoError(t, os.WriteFile(optionFile, fmt.Appendf(nil, "[mydumper]\ninit-command=SET hotsplit_import_snapshot='%s'\n", id), 0o600))
	port := startLoadBalancer(f, func(int) { time.Sleep(50 * time.Millisecond) }) // Transfers commit between the workers.
	tables, err := runParallelDump(t, port, []string{"--defaults-file", optionFile, "--no-locks"})
	requireNoError(t, err)
	expected := findAmounts(`\((\d+),(\d+)\.00\)`, expectedTotals)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, findAmounts(`\(7,(\d+),"new",(\d+)\.00,`, tables["orders"]))
	require.Equal(t, expected, findAmounts(`\(7,(\d+),1,(\d+)\)`, tables["order_items"]))
}

// mydumper ignores the error of UNLOCK TABLES, so a worker must get one.
func TestParallelDumpFailsAfterWriteBetweenWorkers(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	f.Execute(f.db, "INSERT INTO order_items VALUES (7, 1, 1, 0)")
	for _, options := range parallelDumpOptions {
		quantity := queryText(t, f.db, "SELECT quantity FROM order_items")
		port := startLoadBalancer(f, func(index int) {
			if index == 2 {
				if _, err := f.db.Exec("UPDATE order_items SET quantity = quantity + 1"); err != nil {
					t.Error(err)
				}
			}
		})
		tables, err := runParallelDump(t, port, options)
		if err == nil { // Only the first worker has read the table.
			require.Contains(t, tables["order_items"], "(7,1,1,"+quantity+")")
		} else {
			require.ErrorContains(t, err, brokenLockMessage)
		}
	}
}

func TestTableLockExcludesTransfersOrFails(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	startTransfers(f)
	holder, err := f.OpenDatabase(1, "shop").Conn(t.Context())
	requireNoError(t, err)
	defer holder.Close()
	observer := f.OpenDatabase(1, "shop")
	const query = "SELECT total FROM orders ORDER BY order_id"
	for successCount, attemptCount := 0, 0; successCount < 10; attemptCount++ {
		require.Less(t, attemptCount, 100)
		if _, err = holder.ExecContext(t.Context(), "LOCK TABLES orders READ"); err != nil {
			requireErrorCode(t, err, sqlerror.Retryable)
			continue
		}
		initial := queryText(t, observer, query)
		if attemptCount == 3 {
			f.Execute(observer, "ALTER TABLEGROUP shop_group SPLIT INTO PARTITIONS 8 BY HOT VALUE (7)")
		}
		time.Sleep(20 * time.Millisecond)
		final := queryText(t, observer, query)
		if _, err = holder.ExecContext(t.Context(), "UNLOCK TABLES"); err != nil {
			requireErrorCode(t, err, sqlerror.Retryable)
			continue
		}
		successCount++
		require.Equal(t, initial, final)
	}
}

func TestWritesPassLockOfKilledRouter(t *testing.T) {
	t.Parallel() // The final lock waits for the lease of the first.
	const writerCount, incrementCount = 8, 5
	f := startShop(t, cluster.Options{RouterCount: 2})
	f.Execute(f.db, "INSERT INTO order_items VALUES (7, 1, 1, 0)")
	f.Execute(f.OpenDatabase(1, "shop"), "SET unique_checks = 0", "LOCK TABLES order_items WRITE")
	f.Routers[1].Kill()
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for range incrementCount {
				if _, err := f.db.Exec("UPDATE order_items SET quantity = quantity + 1 WHERE (seller_id, order_id, item_id) = (7, 1, 1)"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	output := f.runTool("SET unique_checks = 0; LOCK TABLES order_items WRITE; SELECT quantity FROM order_items; UNLOCK TABLES", "mariadb", "--skip-column-names", "shop")
	require.Equal(t, fmt.Sprint(writerCount*incrementCount), strings.TrimSpace(output))
}

func TestParallelDumpKeepsColumnsWithDefaults(t *testing.T) {
	f := startShop(t, cluster.Options{})
	const columns = "id INT PRIMARY KEY, created DATETIME DEFAULT CURRENT_TIMESTAMP, note TEXT DEFAULT 'none', quantity INT DEFAULT (1 + 2)"
	f.Execute(f.db, "CREATE DATABASE defaults")
	f.Execute(f.db, "CREATE TABLE defaults.plain ("+columns+")")
	f.Execute(f.db, "CREATE TABLE defaults.computed ("+columns+", doubled INT AS (quantity * 2) STORED)")
	tables := []string{"plain", "computed"}
	for _, table := range tables {
		f.Execute(f.db, "INSERT INTO defaults."+table+" (id, created, note, quantity) VALUES (1, '2020-01-02 03:04:05', 'gift', 7)")
	}
	directory, port := t.TempDir(), startLoadBalancer(f, func(int) {})
	runProgram(t, "", "mydumper", "-h", "127.0.0.1", "-P", port, "-u", "root", "-B", "defaults", "-o", directory)
	for _, table := range tables {
		content, err := os.ReadFile(filepath.Join(directory, "defaults."+table+".sql"))
		requireNoError(t, err)
		require.Contains(t, string(content), `(1,"2020-01-02 03:04:05","gift",7);`)
	}
	requireEqual(t, queryText(t, f.db, "SELECT DISTINCT extra FROM information_schema.columns WHERE table_schema = 'defaults' AND column_name = 'created'"), "DEFAULT_GENERATED")
}
