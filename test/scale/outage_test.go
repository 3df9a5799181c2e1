package scale_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

var stalledReadCount = flag.Int("stalled-reads", 0, "reads of each router that no store answers; 0 skips TestControllerDuringZoneOutage")

// filteredNetwork never completes a connection to another address than one of addresses.
type filteredNetwork struct {
	transport.TCP
	addresses []string
}

func (n filteredNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.Contains(n.addresses, address) {
		return n.TCP.Dial(ctx, address)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// countingDirectory counts the route lookups of all routers.
type countingDirectory struct {
	kvclient.Directory
	lookupCount *atomic.Int64
}

func (d countingDirectory) ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	d.lookupCount.Add(1)
	return d.Directory.ListRoutes(ctx, start, end, limit)
}

// TestControllerDuringZoneOutage stops a zone of modelled stores and the leading controller while every router has
// reads that time out. No other store may count as down, and the leadership must stay with the first successor.
//
//	go test ./test/scale -v -run ZoneOutage -stores 300 -routers 1200 -partitions 60000 -stalled-reads 4 -phase 20s
func TestControllerDuringZoneOutage(t *testing.T) {
	if *stalledReadCount == 0 {
		t.Skip("needs -stalled-reads")
	}
	e := startExperiment(t, 3*time.Second) // The timeout of a real store.
	e.stores.writesPerSecond.Store(partitionWriteRate)
	var zoneStoreIDs []uint64
	for _, store := range e.getStatus().Stores {
		if store.Zone == "0" {
			zoneStoreIDs = append(zoneStoreIDs, store.StoreId)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	var lookupCount atomic.Int64
	e.startStalledRouters(ctx, &tasks, &lookupCount)
	var statusDurations []time.Duration
	falselyDownIDs := map[uint64]bool{}
	pollStatus := func() *protocol.ClusterStatus {
		time.Sleep(500 * time.Millisecond) // A metrics scrape and an operator's command in each second.
		startTime := time.Now()
		status := e.getStatus()
		statusDurations = append(statusDurations, time.Since(startTime))
		for _, store := range status.Stores {
			if store.Zone != "0" && store.State != protocol.StoreState_STORE_UP && !status.IsCollectingReports {
				falselyDownIDs[store.StoreId] = true
			}
		}
		return status
	}
	pollForPhase := func() {
		for startTime := time.Now(); time.Since(startTime) < *phaseDuration; {
			pollStatus()
		}
	}
	startTime := time.Now()
	e.measurePhase("stalled reads", pollForPhase)
	t.Logf("%.0f lookups/s", float64(lookupCount.Load())/time.Since(startTime).Seconds())

	require.NoError(t, e.processes[e.findLeader()].Kill())
	e.stores.setDownStores(zoneStoreIDs)
	successor := e.findLeader()
	firstEventID := e.getLastEventID()
	e.measurePhase("outage", pollForPhase)
	t.Logf("%d events, nearly all of which are demotions", e.getLastEventID()-firstEventID)
	e.stores.setDownStores(nil)
	e.measurePhase("return", func() {
		clustertest.WaitUntil(t, time.Minute, func() error {
			if status := pollStatus(); status.UnderReplicatedCount+status.UnavailableCount > 0 {
				return fmt.Errorf("%d partitions are under-replicated, and %d unavailable", status.UnderReplicatedCount, status.UnavailableCount)
			}
			return nil
		})
	})
	t.Logf("status: %s", formatPercentiles(statusDurations))
	assert.Equal(t, successor, e.findLeader(), "index of the leading controller")
	assert.Zero(t, len(falselyDownIDs), "running stores that counted as down")
}

func (e *experiment) getLastEventID() uint64 {
	events, err := e.client.ListEvents(e.t.Context(), &protocol.ListEventsRequest{Latest: true, Limit: 1})
	require.NoError(e.t, err)
	return events[0].EventId
}

// startStalledRouters starts routers that reach the controllers, but no store.
func (e *experiment) startStalledRouters(ctx context.Context, tasks *sync.WaitGroup, lookupCount *atomic.Int64) {
	partitions, err := e.client.ListPartitions(ctx, e.groupID)
	require.NoError(e.t, err)
	for range *routerCount {
		pool := transport.NewPool(filteredNetwork{addresses: e.addresses})
		directory := countingDirectory{controlclient.NewDirectory(controlclient.New(pool, e.addresses)), lookupCount}
		client := kvclient.New(kvclient.Config{Pool: pool, Directory: directory})
		e.t.Cleanup(pool.Close)
		var reads sync.WaitGroup
		for range *stalledReadCount {
			route := partitions[rand.N(len(partitions))].Route
			client.Routes.Insert([]*protocol.Route{route})
			reads.Go(func() {
				for wait.Sleep(ctx, rand.N(100*time.Millisecond)) == nil {
					request := &protocol.ReadRequest{Key: route.Partition.Start}
					assert.Error(e.t, client.SendRead(client.NewOperation(ctx), nil, request, &protocol.ReadResponse{}))
				}
			})
		}
		tasks.Go(func() {
			reads.Wait()
			client.Close()
		})
	}
}
