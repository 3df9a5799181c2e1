package clients

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// BenchmarkGlobalIndex runs a fixed workload; use -benchtime 1x -v.
func BenchmarkGlobalIndex(b *testing.B) {
	c := clustertest.Start(b, cluster.Options{})
	c.Execute(c.OpenDatabase(0, ""), "CREATE DATABASE d")
	db := c.OpenDatabase(0, "d")
	db.SetMaxIdleConns(64)
	measure := func(name string, count, clientCount int, format func(int) string) {
		var clients errgroup.Group
		clients.SetLimit(clientCount)
		latencies, startCPU := make([]time.Duration, count), sumCPUTime(c)
		for index := range count {
			clients.Go(func() error {
				start := time.Now()
				_, err := db.Exec(format(index))
				for err != nil && strings.Contains(err.Error(), "not applied, retry") {
					_, err = db.Exec(format(index))
				}
				latencies[index] = time.Since(start)
				return err
			})
		}
		if err := clients.Wait(); err != nil {
			b.Fatal(name, err)
		}
		slices.Sort(latencies)
		b.Logf("%s: p50 %v, p99 %v, CPU %v", name, latencies[count/2], latencies[count*99/100],
			(sumCPUTime(c)-startCPU)/time.Duration(count))
	}
	formatRow := func(id int) string { return fmt.Sprintf("(%d, %d, %d, %d, 'p%d', 0)", id%1000, id, id/50, id, id) }
	for _, table := range [][2]string{{"plain", ""}, {"indexed", "UNIQUE"}, {"orders", ""}} {
		c.Execute(db, fmt.Sprintf("CREATE TABLE %s (seller BIGINT, id BIGINT, buyer BIGINT, created BIGINT, "+
			"ref VARCHAR(32) %s, status INT, PRIMARY KEY (seller, id))", table[0], table[1]))
	}
	for round, table := range slices.Repeat([]string{"plain", "indexed"}, 3) {
		measure("insert into "+table, 10_000, 64, func(index int) string {
			return "INSERT INTO " + table + " VALUES " + formatRow(round*10_000+index)
		})
	}
	for _, rowCount := range []int{50_000, 500_000} {
		c.Execute(db, "DROP TABLE IF EXISTS t", "CREATE TABLE t LIKE orders")
		measure(fmt.Sprint("load ", rowCount), rowCount/500, 8, func(batch int) string {
			rows := make([]string, 500)
			for index := range rows {
				rows[index] = formatRow(batch*500 + index)
			}
			return "INSERT INTO t VALUES " + strings.Join(rows, ",")
		})
		for _, text := range []string{"CREATE UNIQUE INDEX r ON t (ref)", "CREATE INDEX b ON t (buyer, created)"} {
			measure(text, 1, 1, func(int) string { return text })
		}
		for format, valueCount := range map[string]int{
			"SELECT * FROM t WHERE ref = 'p%d'":                               rowCount,
			"UPDATE t SET status = status + 1 WHERE ref = 'p%d'":              rowCount,
			"SELECT * FROM t WHERE buyer = %d ORDER BY created DESC LIMIT 20": rowCount / 50,
		} {
			measure(format, 500, 1, func(int) string { return fmt.Sprintf(format, rand.IntN(valueCount)) })
		}
	}
}

func sumCPUTime(c *clustertest.Cluster) (total time.Duration) {
	for _, node := range slices.Concat(c.Stores, c.Routers) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.GetPID()))
		for position, field := range strings.Fields(string(status)) {
			if tickCount, _ := strconv.Atoi(field); position == 13 || position == 14 { // utime and stime.
				total += time.Duration(tickCount) * 10 * time.Millisecond
			}
		}
	}
	return total
}
