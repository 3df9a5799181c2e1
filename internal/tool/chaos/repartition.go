package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
)

const (
	maxRepartitionPause = 400 * time.Millisecond
	// Splits and merges are equally likely when a table has this many partitions.
	typicalPartitionCount = 12
)

// startRepartitioning splits, merges and moves partitions until ctx ends. Two
// clients work on the orders, so that their statements overlap.
func (s *session) startRepartitioning(ctx context.Context, group *sync.WaitGroup) {
	for index, tables := range [][]string{
		{"orders"}, {"order_items"}, {"accounts", "accounts", "doctors", "bookings"},
		{"seats", "`seats.by_seat`", "`seats.by_team`"},
	} {
		group.Go(func() {
			connection := s.driver.NewConnection(index)
			defer connection.Close()
			random := rand.New(rand.NewPCG(s.config.Seed, ^uint64(index)))
			for wait.Sleep(ctx, time.Duration(random.Int64N(int64(maxRepartitionPause)))) == nil {
				connection.SetDeadline(time.Now().Add(statementTimeout))
				table := tables[random.IntN(len(tables))]
				if name, clause := s.drawRepartition(connection, table, random); name != "" && !s.isRepartitioningPaused.Load() {
					// A statement may name a partition that has just changed, so a refusal is no violation.
					s.countOutcome(s.report.Repartitions, name, connection.ExecuteText("ALTER TABLE "+table+" "+clause))
				}
			}
		})
	}
}

// drawRepartition returns an empty name if the topology cannot be read.
func (s *session) drawRepartition(connection *mysqlclient.Connection, table string, random *rand.Rand) (name, clause string) {
	partitions, err := connection.QueryRecords("SHOW TOPOLOGY FROM " + table)
	if err != nil || len(partitions) == 0 {
		return "", ""
	}
	index := random.IntN(len(partitions))
	partition := partitions[index]["partition"]
	switch draw := random.IntN(20); {
	case draw < 8:
		stores, _ := connection.QueryRecords("SHOW STORES")
		stores = slices.DeleteFunc(stores, func(store map[string]string) bool { return !strings.EqualFold(store["state"], "up") })
		if len(stores) == 0 {
			return "", ""
		}
		return "move", fmt.Sprintf("MOVE PARTITIONS %s TO '%s'", partition, stores[random.IntN(len(stores))]["id"])
	case draw == 8 && table == "orders":
		seller := []int64{bench.FirstHotSeller, 1 + random.Int64N(4)}[random.IntN(2)]
		return "hot split", fmt.Sprintf("SPLIT INTO PARTITIONS %d BY HOT VALUE (%s)", 2+random.IntN(3), s.driver.FormatSeller(seller))
	case index > 0 && random.IntN(2*typicalPartitionCount) < len(partitions):
		return "merge", fmt.Sprintf("MERGE PARTITIONS %s, %s", partitions[index-1]["partition"], partition)
	}
	return "split", "SPLIT PARTITION " + partition
}

// checkColocation checks that both tables of the sale have the same partitions.
// It repeats the comparison, since a partition may change between two statements.
func (s *session) checkColocation(ctx context.Context) error {
	connection := s.driver.NewConnection(0)
	defer connection.Close()
	return retryUntilTimeout(ctx, func() error {
		connection.SetDeadline(time.Now().Add(statementTimeout))
		orders, ordersErr := connection.QueryRecords("SHOW TOPOLOGY FROM orders")
		items, itemsErr := connection.QueryRecords("SHOW TOPOLOGY FROM order_items")
		if err := errors.Join(ordersErr, itemsErr); err != nil {
			return err
		}
		if !slices.EqualFunc(orders, items, func(a, b map[string]string) bool {
			return a["partition"] == b["partition"] && a["replicas"] == b["replicas"]
		}) {
			return fmt.Errorf("orders has the partitions %v, but order_items has %v", orders, items)
		}
		return nil
	})
}
