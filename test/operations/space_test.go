package operations_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// measureTableBytes sums the sizes of a store's SST files.
func measureTableBytes(node *cluster.Node) (totalBytes int64) {
	// Compactions delete files during the walk, so errors are expected.
	_ = filepath.Walk(node.DataDirectory, func(path string, information fs.FileInfo, err error) error {
		if err == nil && (strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, ".blob")) {
			totalBytes += information.Size()
		}
		return nil
	})
	return totalBytes
}

func TestDroppedAndMovedDataFreesDiskSpace(t *testing.T) {
	const tableBytes, rowBytes = 48 << 20, 256 << 10
	s := startShop(t, cluster.Options{StoreMemoryBytes: 96 << 20})
	s.Execute(s.db, "CREATE TABLEGROUP shared")
	fillTable := func(name, clause string) {
		s.Execute(s.db, "CREATE TABLE "+name+" (id BIGINT PRIMARY KEY, body MEDIUMBLOB) PARTITION BY KEY (id) "+clause)
		for id := range tableBytes / rowBytes {
			body := make([]byte, rowBytes)
			_, _ = rand.Read(body) // Never fails.
			_, err := s.db.Exec("INSERT INTO "+name+" VALUES (?, ?)", id, body)
			require.NoError(t, err)
		}
		require.Greater(t, measureTableBytes(s.Stores[0]), int64(tableBytes/2))
	}
	waitUntilFreed := func(cause string) {
		clustertest.WaitUntil(t, waitTimeout, func() error {
			if usedBytes := measureTableBytes(s.Stores[0]); usedBytes > tableBytes/4 {
				return fmt.Errorf("%d bytes are still in use after %s", usedBytes, cause)
			}
			return nil
		})
	}

	fillTable("alone", "")
	s.Execute(s.db, "DROP TABLE alone")
	waitUntilFreed("dropping a table with its own group")

	fillTable("member", "TABLEGROUP = shared")
	s.Execute(s.db, "TRUNCATE TABLE member")
	waitUntilFreed("truncating a table")

	fillTable("moved", "")
	added, err := s.AddStore()
	require.NoError(t, err)
	s.waitForStore(added, "receives replicas", hasReplicas)
	s.runCommand("store", "drain", s.Stores[0].Address)
	waitUntilFreed("a drain")
	s.verifyOrders()
}

func TestPartitionsMergeAfterASale(t *testing.T) {
	if testing.Short() {
		t.Skip("partitions merge after 90 s without load")
	}
	t.Parallel()
	s := startShop(t, cluster.Options{StoreCount: 6})
	s.Execute(s.db, "CREATE TABLE sale (seller_id BIGINT, order_id BIGINT, PRIMARY KEY (seller_id, order_id)) PARTITION BY KEY (seller_id, order_id) PARTITIONS 6")
	countPartitions := func() int {
		var partitions []struct{}
		s.runJSONCommand(&partitions, "partitions", "shop.sale")
		return len(partitions)
	}

	var isOver atomic.Bool
	var orderCount atomic.Int64
	var buyers sync.WaitGroup
	endSale := func() {
		isOver.Store(true)
		buyers.Wait()
	}
	defer endSale()
	buyerPool := s.OpenDatabase(0, "shop")
	buyerPool.SetMaxIdleConns(16)
	for range 16 {
		buyers.Go(func() {
			for !isOver.Load() {
				if _, err := buyerPool.Exec(fmt.Sprintf("INSERT INTO sale VALUES (88, %d)", orderCount.Add(1))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if hot, events := s.runCommand("hot"), s.runCommand("events", "--limit", "1000"); !strings.Contains(hot, "seller_id=88") || !strings.Contains(events, "for seller_id=88") {
			return fmt.Errorf("the seller was not split:\n%s\n%s", hot, events)
		}
		return nil
	})
	endSale()
	require.Greater(t, countPartitions(), 6)

	for startTime := time.Now(); countPartitions() > 6; time.Sleep(time.Second) {
		require.Less(t, time.Since(startTime), 5*time.Minute, "the seller's partitions were not merged")
	}
	var rowCount int64
	require.NoError(t, s.db.QueryRow("SELECT COUNT(*) FROM sale").Scan(&rowCount))
	require.Equal(t, orderCount.Load(), rowCount)
	s.verifyOrders()
}
