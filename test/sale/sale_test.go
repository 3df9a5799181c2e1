// Package sale tests the flash sale on real processes.
//
// The tests run at a rate that 2 cores sustain and assert no speed. With
// HOTSPLIT_FULL_SIZE=1 they run the whole sale on pinned stores, which takes at
// least 16 cores, and also limit the delay of each request.
package sale

import (
	"database/sql"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const (
	minHotStoreCount = 8
	// createNotes adds a table to the sale's table group.
	createNotes = "CREATE TABLE notes (seller_id BIGINT, order_id BIGINT, version INT NOT NULL, PRIMARY KEY (seller_id, order_id))" +
		" PARTITION BY KEY (seller_id, order_id) TABLEGROUP = " + mysqlclient.DefaultDatabase
)

var isFullSize = os.Getenv("HOTSPLIT_FULL_SIZE") != ""

// sale is a preloaded run on 12 stores and 4 routers.
type sale struct {
	*clustertest.Cluster
	t        *testing.T
	workload bench.Workload
	driver   *mysqlclient.Driver
	run      *bench.Run
	output   strings.Builder
}

// prepareSale sends the load to the first routerCount routers.
func prepareSale(t *testing.T, routerCount int, modifiers ...func(*bench.Config)) *sale {
	s := &sale{t: t, workload: bench.NewSaleWorkload()}
	options := cluster.Options{StoreCount: 12, RouterCount: 4}
	if w := &s.workload; isFullSize {
		options.CPUsPerStore, options.StoreMemoryBytes, w.Rate = 1, 1<<30, 10_000
	} else {
		w.Rate, w.Mix, w.PreloadCount, w.HotPreloadCount = 1000, bench.Mix{40, 30, 26, 2, 2}, 20_000, 500
		w.Warmup, w.Before, w.Ramp, w.Hold = 0, time.Second, 4*time.Second, 15*time.Second
	}
	config := bench.Config{Workload: s.workload, Output: &s.output}
	for _, modify := range modifiers {
		modify(&config)
	}
	s.workload = config.Workload
	s.Cluster = clustertest.Start(t, options)
	s.driver = &mysqlclient.Driver{Addresses: s.ListAddresses(cluster.RoleRouter)[:routerCount], User: "root", Database: mysqlclient.DefaultDatabase}
	var err error
	if s.run, err = bench.NewRun(s.driver, config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.run.Close)
	if err := s.run.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s
}

// offerLoad calls injectFaults, if set, at the middle of the ramp.
func (s *sale) offerLoad(injectFaults func()) {
	done := make(chan error, 1)
	go func() { done <- s.run.OfferLoad(s.t.Context()) }()
	if injectFaults != nil {
		time.Sleep(s.workload.Warmup + s.workload.Before + s.workload.Ramp/2)
		injectFaults()
	}
	if err := <-done; err != nil {
		s.t.Fatal(err)
	}
}

// verify checks all answers and the cluster.
func (s *sale) verify() *bench.Result {
	result, err := s.run.Verify(s.t.Context())
	if err != nil {
		s.t.Fatalf("%v\n%s", err, &s.output)
	}
	result.PrintSummary(&s.output)
	s.t.Log("\n" + s.output.String())
	if count := result.Violations.CountViolations(); count > 0 {
		s.t.Errorf("the checker found %d violations", count)
	}
	for _, group := range result.Errors {
		if group.Unexpected {
			s.t.Errorf("%d requests failed with neither 1213 nor 1180: %s", group.Count, group.Example)
		}
	}
	if output, err := clustertest.RunCommand(s.t, "check", "--dir", s.Directory); err != nil {
		s.t.Errorf("hotsplit check: %v\n%s", err, output)
	}
	return result
}

func (s *sale) expectSpread(result *bench.Result) {
	before, after := result.SpreadBefore, result.SpreadAfter
	if before == nil || after == nil || before.PartitionCount != 1 || after.StoreCount < minHotStoreCount {
		s.t.Errorf("the hot seller went from %+v to %+v, expected from 1 partition to at least %d stores", before, after, minHotStoreCount)
	}
}

func TestHotSellerSplitsAndSpreads(t *testing.T) {
	s := prepareSale(t, 4)
	s.offerLoad(nil)
	result := s.verify()
	s.expectSpread(result)
	if latency := result.SumMeasuredSeconds().SumTraffic().GetMaxLatency(); isFullSize && latency > bench.MaxDelay {
		t.Errorf("a request took %s, expected at most %s", latency, bench.MaxDelay)
	}
}

func TestSaleSurvivesKilledNodes(t *testing.T) {
	s := prepareSale(t, 4)
	s.offerLoad(func() {
		leader, err := s.FindControllerLeader(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, node := range []*cluster.Node{s.findLeader(bench.FirstHotSeller), leader, s.Routers[0]} {
			node.Kill()
			time.Sleep(s.workload.Hold / 10)
			s.Restart(node)
		}
		time.Sleep(s.workload.Hold / 5)
		s.Restart(s.ListNodes()...)
	})
	s.Restart(s.ListNodes()...)
	if result := s.verify(); result.Timeline[len(result.Timeline)-1].SumTraffic().AcknowledgedWrites.Load() == 0 && isFullSize {
		t.Error("no write was acknowledged in the last second")
	}
}

// findLeader returns the leader of a seller's first partition, which has none for a moment after a split.
func (s *sale) findLeader(seller int) *cluster.Node {
	connection := s.driver.NewConnection(0)
	defer connection.Close()
	var partitions []map[string]string
	clustertest.WaitUntil(s.t, 2*time.Second, func() (err error) {
		if partitions, err = connection.QueryRecords(fmt.Sprintf("SHOW TOPOLOGY FROM orders FOR VALUE (%d)", seller)); err != nil {
			s.t.Fatal(err)
		}
		if partitions[0]["leader"] == "0" {
			return fmt.Errorf("no store leads %v", partitions[0])
		}
		return nil
	})
	status, err := s.Control.GetStatus(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	for _, store := range status.Stores {
		for _, node := range s.Stores {
			if fmt.Sprint(store.StoreId) == partitions[0]["leader"] && node.Address == store.Address {
				return node
			}
		}
	}
	s.t.Fatalf("no store leads %v", partitions[0])
	return nil
}

func TestPausedRouterRecovers(t *testing.T) {
	s := prepareSale(t, 3)
	stale, current := s.OpenDatabase(3, mysqlclient.DefaultDatabase), s.OpenDatabase(0, mysqlclient.DefaultDatabase)
	const rowCount = 300
	s.Execute(stale, createNotes)
	// One statement, because a run of inserts would itself make the seller hot.
	rows := make([]string, rowCount)
	for orderID := range rows {
		rows[orderID] = fmt.Sprintf("(%d, %d, 0)", bench.FirstHotSeller, orderID)
	}
	s.Execute(stale, "INSERT INTO notes VALUES "+strings.Join(rows, ","))
	s.Routers[3].Pause()
	s.offerLoad(nil)
	s.Execute(current, fmt.Sprintf("UPDATE notes SET version = 1 WHERE seller_id = %d", bench.FirstHotSeller))

	// With the controllers paused, only the stores' replies can correct the router's map.
	for _, controller := range s.Controllers {
		controller.Pause()
	}
	s.Routers[3].Resume()
	for orderID := range rowCount {
		condition := fmt.Sprintf(" WHERE seller_id = %d AND order_id = %d", bench.FirstHotSeller, orderID)
		var version int
		if orderID%2 == 0 {
			if err := stale.QueryRow("SELECT version FROM notes" + condition).Scan(&version); err != nil || version != 1 {
				t.Fatalf("order %d: the stale router read version %d, error %v; expected 1", orderID, version, err)
			}
		}
		s.Execute(stale, "UPDATE notes SET version = version + 1"+condition)
	}
	for _, controller := range s.Controllers {
		controller.Resume()
	}
	for _, db := range []*sql.DB{stale, current} {
		var count, updatedCount int
		if err := db.QueryRow("SELECT COUNT(*), COUNT(NULLIF(version = 2, 0)) FROM notes").Scan(&count, &updatedCount); err != nil || count != rowCount || updatedCount != rowCount {
			t.Errorf("got %d rows, %d at version 2, error %v; expected %d", count, updatedCount, err, rowCount)
		}
	}
	s.expectSpread(s.verify())
}
