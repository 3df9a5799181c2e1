package operations_test

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestForgetThatLeavesNoMajorityIsRefused(t *testing.T) {
	s := startShop(t, cluster.Options{})
	const remedy = "start another one, or restore a backup"
	requireRefusal := func(role string, nodes []*cluster.Node) {
		s.cutPower(nodes...)
		require.NoError(t, nodes[0].Start())
		s.waitForStatusText(remedy)
		output, _ := s.tryCommand("status")
		require.NotContains(t, output, role+" forget")
		output, err := s.tryCommand(role, "forget", nodes[1].Address)
		require.Error(t, err)
		require.Contains(t, output, "no majority")
		require.NoError(t, s.StartNodes(nodes[1:]...))
		require.NoError(t, s.WaitUntilReady(t.Context()))
	}
	requireRefusal("controller", s.Controllers)
	requireRefusal("store", s.Stores)
	s.verifyOrders()
}

func TestForcedForgetNamesEachDiscardedWrite(t *testing.T) {
	s := startShop(t, cluster.Options{ControllerCount: 1, StoreCount: 5})
	s.stopTraffic()
	s.Execute(s.db, "CREATE TABLE pairs (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 32")
	var acknowledgedIDs sync.Map
	var lastID atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for range 32 {
		writers.Go(func() {
			for !isStopped.Load() {
				id := lastID.Add(2)
				if _, err := s.db.Exec(fmt.Sprintf("INSERT INTO pairs VALUES (%d), (%d)", id-1, id)); err == nil {
					acknowledgedIDs.Store(id-1, true)
					acknowledgedIDs.Store(id, true)
				}
			}
		})
	}
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if lastID.Load() < 1000 {
			return errors.New("fewer than 1000 rows were sent")
		}
		return nil
	})
	// The router leaves its transactions unfinished.
	cluster.KillNodes(s.Routers[0], s.Stores[0], s.Stores[1])
	isStopped.Store(true)
	writers.Wait()
	require.NoError(t, s.Routers[0].Start())
	var output string
	for _, node := range s.Stores[:2] {
		s.waitForStore(node, "is down", func(store *protocol.StoreStatus) bool { return store.State != protocol.StoreState_STORE_UP })
	}
	for _, node := range s.Stores[:2] {
		output += s.runCommand("store", "forget", "--force", node.Address)
	}
	t.Log(output)
	require.Contains(t, output, "lost with all its rows")
	clustertest.WaitUntil(t, waitTimeout, func() error {
		last := s.runCommand("store", "forget", "--force", s.Stores[0].Address)
		if output += last; strings.Contains(last, "may be in doubt") {
			return errors.New(last)
		}
		return nil
	})
	output += s.runCommand("events", "--limit", "10000") // The controller may have resolved some between the commands.

	definition, err := s.Control.GetCatalog(t.Context())
	require.NoError(t, err)
	snapshot, err := catalog.NewSnapshot(definition, nil)
	require.NoError(t, err)
	readCount := 0
	for id := int64(1); id <= lastID.Load(); id++ {
		key := snapshot.GetTable("shop", "pairs").AppendKey(nil, []rowcodec.Value{rowcodec.NewInt(id)})
		routes, err := s.Control.ListRoutes(t.Context(), key, protocol.GetNextKey(key), 1)
		require.NoError(t, err)
		if strings.Contains(output, fmt.Sprintf("lost with all its rows: p%d ", routes[0].Partition.PartitionId)) {
			continue
		}
		readCount++
		if err := s.db.QueryRow(fmt.Sprint("SELECT id FROM pairs WHERE id = ", id)).Scan(new(int)); !errors.Is(err, sql.ErrNoRows) {
			require.NoError(t, err, "row %d", id)
		} else if _, isAcknowledged := acknowledgedIDs.Load(id); isAcknowledged {
			require.Regexp(t, fmt.Sprintf(`DISCARDED:.* shop.pairs \(id=%d\)`, id), output)
		}
	}
	require.Positive(t, readCount)
}
