// Package operations_test runs the procedures of docs/operations.md on real
// processes while clients write and read.
package operations_test

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const (
	waitTimeout = time.Minute
	writerCount = 4
	sellerCount = 50
)

// shop is a cluster with the table shop.orders, and a record of its clients' writes.
type shop struct {
	*clustertest.Cluster
	t           *testing.T
	db          *sql.DB
	stopTraffic func()

	mu           sync.Mutex // Guards the fields below.
	nextOrderID  int
	acknowledged map[int]bool
	uncertain    map[int]bool
	failures     []error
}

// startShop starts a cluster that declares a store dead after 3 s, and its traffic.
func startShop(t *testing.T, options cluster.Options) *shop {
	s := &shop{Cluster: clustertest.Start(t, options), t: t, acknowledged: map[int]bool{}, uncertain: map[int]bool{}}
	s.runCommand("settings", "--store-dead-timeout", "3s")
	s.db = s.OpenDatabase(0, "shop")
	s.Execute(s.db, "CREATE TABLE orders (seller_id BIGINT, order_id BIGINT, PRIMARY KEY (seller_id, order_id)) PARTITION BY KEY (seller_id, order_id) PARTITIONS 8")

	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				s.placeOrder()
			}
		})
	}
	s.stopTraffic = func() {
		cancel()
		writers.Wait()
	}
	t.Cleanup(s.stopTraffic)
	s.waitForOrders()
	return s
}

func (s *shop) placeOrder() {
	s.mu.Lock()
	s.nextOrderID++
	orderID := s.nextOrderID
	s.mu.Unlock()
	_, writeErr := s.db.Exec(fmt.Sprintf("INSERT INTO orders VALUES (%d, %d)", orderID%sellerCount, orderID))
	var readErr error
	if writeErr == nil {
		readErr = s.db.QueryRow(fmt.Sprintf("SELECT order_id FROM orders WHERE seller_id = %d AND order_id = %d", orderID%sellerCount, orderID)).Scan(new(int))
	}
	if errors.Is(readErr, sql.ErrNoRows) {
		s.t.Errorf("order %d was acknowledged but cannot be read", orderID)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if refusal, isRefusal := errors.AsType[*mysql.MySQLError](writeErr); writeErr == nil {
		s.acknowledged[orderID] = true
	} else if !isRefusal || sqlerror.Code(refusal.Number) == sqlerror.OutcomeUnknown {
		s.uncertain[orderID] = true
	}
	if err := errors.Join(writeErr, readErr); err != nil {
		s.failures = append(s.failures, err)
	}
}

// waitForOrders waits until an order of each seller in a row is acknowledged.
func (s *shop) waitForOrders() {
	s.t.Helper()
	s.mu.Lock()
	firstID := s.nextOrderID + 1
	s.mu.Unlock()
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		for orderID, runLength := firstID, 0; orderID <= s.nextOrderID; orderID++ {
			if runLength++; !s.acknowledged[orderID] {
				runLength = 0
			} else if runLength == sellerCount {
				return nil
			}
		}
		return fmt.Errorf("some sellers cannot order; last failures: %v", s.failures[max(0, len(s.failures)-3):])
	})
}

// verifyOrders stops the traffic, compares the table with the record, and runs
// "hotsplit check". It returns the requests that failed.
func (s *shop) verifyOrders() []error {
	s.t.Helper()
	s.waitForOrders()
	s.stopTraffic()
	rows, err := s.db.Query("SELECT order_id FROM orders")
	require.NoError(s.t, err)
	defer rows.Close()
	for rows.Next() {
		var orderID int
		require.NoError(s.t, rows.Scan(&orderID))
		require.True(s.t, s.acknowledged[orderID] || s.uncertain[orderID], "order %d was refused, or is returned twice", orderID)
		delete(s.acknowledged, orderID)
		delete(s.uncertain, orderID)
	}
	require.NoError(s.t, rows.Err())
	require.Empty(s.t, s.acknowledged, "acknowledged orders are missing")
	require.Contains(s.t, s.runCommand("check"), "0 problems")
	return s.failures
}

func (s *shop) tryCommand(arguments ...string) (string, error) {
	return clustertest.RunCommand(s.t, append(arguments, "--dir", s.Directory)...)
}

func (s *shop) runCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	require.NoError(s.t, err, "hotsplit %v: %s", arguments, output)
	return output
}

func (s *shop) runJSONCommand(result any, arguments ...string) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(append(arguments, "--json")...)), result))
}

func (s *shop) waitForStatus(description string, isReached func(*protocol.ClusterStatus) bool) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
		defer cancel()
		status, err := s.Control.GetStatus(ctx)
		if err == nil && !isReached(status) {
			err = fmt.Errorf("expected that %s; status: %v", description, status)
		}
		return err
	})
}

func (s *shop) waitForStore(node *cluster.Node, description string, isReached func(*protocol.StoreStatus) bool) {
	s.t.Helper()
	s.waitForStatus(node.Name+" "+description, func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool { return store.Address == node.Address && isReached(store) })
	})
}

func (s *shop) waitUntilReplicated() {
	s.t.Helper()
	s.waitForStatus("all partitions are replicated", func(status *protocol.ClusterStatus) bool {
		return status.UnderReplicatedCount == 0 && len(status.Operators) == 0
	})
}

func hasReplicas(store *protocol.StoreStatus) bool   { return store.ReplicaCount > 0 }
func hasNoReplicas(store *protocol.StoreStatus) bool { return store.ReplicaCount == 0 }
