package sale

import (
	"database/sql/driver"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/bench"
	"github.com/hotsplit/hotsplit/internal/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/cluster"
)

const (
	probeSellerCount = 20
	probeInterval    = 50 * time.Millisecond
	probeWindow      = 10 * time.Second
)

// The sale's own percentiles cannot show the effect on other partitions: a twelfth
// of its requests go to the dead store and occupy the shared connections. Probes
// with their own connections therefore measure sellers that other stores lead.
func TestStoreFailsAtThePeak(t *testing.T) {
	if !isFullSize {
		t.Skip("asserts latencies; set HOTSPLIT_FULL_SIZE=1")
	}
	s := prepareSale(t, 4, func(w *bench.Workload) {
		w.Rate, w.Before, w.Ramp, w.Hold = 4000, 0, 10*time.Second, 28*time.Second
	})
	s.Execute(s.OpenDatabase(0, mysqlclient.DefaultDatabase), createNotes)
	var writeP99, readP99 time.Duration
	s.offerLoad(func() {
		time.Sleep(s.workload.Ramp/2 + 14*time.Second)
		store := s.findLeader(bench.FirstHotSeller)
		var killer sync.WaitGroup
		sellers := s.listSellersAwayFrom(store)
		killer.Go(func() {
			time.Sleep(time.Second)
			store.Kill()
		})
		writeP99, readP99 = s.probeSellers(sellers)
		killer.Wait()
		s.Restart(store)
	})
	traffic := s.verify().SumMeasuredSeconds().SumTraffic()
	t.Logf("longest request %s; other partitions: write p99 %s, read p99 %s", traffic.GetMaxLatency(), writeP99, readP99)
	if traffic.GetMaxLatency() > bench.MaxDelay || traffic.Failures.Load() > 0 {
		t.Errorf("%d requests failed, or one took over %s", traffic.Failures.Load(), bench.MaxDelay)
	}
	if writeP99 > 50*time.Millisecond || readP99 > 10*time.Millisecond {
		t.Error("the other partitions left the gates of 50 ms for writes and 10 ms for reads")
	}
}

// listSellersAwayFrom returns cold sellers that store does not lead. It may hold
// their followers.
func (s *sale) listSellersAwayFrom(store *cluster.Node) (sellers []int64) {
	for seller := 1000; len(sellers) < probeSellerCount; seller++ {
		if s.findLeader(seller) != store {
			sellers = append(sellers, int64(seller))
		}
	}
	return sellers
}

// probeSellers writes and reads each seller on a fixed schedule for probeWindow.
func (s *sale) probeSellers(sellers []int64) (writeP99, readP99 time.Duration) {
	const probeCount = int(probeWindow / probeInterval)
	writes, reads := make([]time.Duration, probeCount*len(sellers)), make([]time.Duration, probeCount*len(sellers))
	var group sync.WaitGroup
	start := time.Now()
	startProbe := func(index int, latencies []time.Duration, send func(*mysqlclient.Connection, int64) error) {
		group.Go(func() {
			connection := s.driver.NewConnection(index)
			defer connection.Close()
			// Step -1 connects and prepares, and is not measured.
			for step := -1; step < probeCount; step++ {
				scheduled := start.Add(time.Duration(step+2)*probeInterval + time.Duration(index)*probeInterval/probeSellerCount)
				time.Sleep(time.Until(scheduled))
				if err := send(connection, int64(step)); err != nil {
					s.t.Errorf("probe of seller %d: %v", sellers[index], err)
				}
				if step >= 0 {
					latencies[index*probeCount+step] = time.Since(scheduled)
				}
			}
		})
	}
	for index, seller := range sellers {
		startProbe(index, writes, func(connection *mysqlclient.Connection, step int64) error {
			_, err := connection.Execute("INSERT INTO notes VALUES (?, ?, 0)", seller, step)
			return err
		})
		startProbe(index, reads, func(connection *mysqlclient.Connection, step int64) error {
			return connection.Query("SELECT version FROM notes WHERE seller_id = ? AND order_id = ?", func([]string, []driver.Value) error { return nil }, seller, step-1)
		})
	}
	group.Wait()
	slices.Sort(writes)
	slices.Sort(reads)
	return writes[len(writes)*99/100], reads[len(reads)*99/100]
}
