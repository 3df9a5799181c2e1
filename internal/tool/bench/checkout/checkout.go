// Package checkout measures many buyers of the same few items, and checks the stock afterwards.
//
// The load is closed loop: each client starts a transaction when its last one has ended. No
// failed transaction is retried.
package checkout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
)

// The forms of a checkout. Each ends with the insert of an order for the hot seller.
const (
	// Decrement is a conditional decrement of a hot item.
	Decrement = "decrement"
	// Cart is Decrement of a hot item and of a random item of another seller.
	Cart = "cart"
	// ForUpdate reads a hot item with SELECT ... FOR UPDATE and writes its new quantity.
	ForUpdate = "for-update"
)

const (
	hotSeller      = bench.FirstHotSeller
	maxClientCount = 20_000
	maxItemCount   = 1_000_000
	// statementTimeout exceeds the default innodb_lock_wait_timeout.
	statementTimeout = 2 * time.Minute
)

var tables = []mysqlclient.Table{
	{PartitionColumns: "seller_id, item_id", Definition: `stock (
  seller_id BIGINT NOT NULL, item_id BIGINT NOT NULL, quantity BIGINT NOT NULL,
  PRIMARY KEY (seller_id, item_id))`},
	{PartitionColumns: "seller_id, order_id", Definition: `orders (
  seller_id BIGINT NOT NULL, order_id BIGINT NOT NULL, item_id BIGINT NOT NULL, other_item_id BIGINT NOT NULL,
  PRIMARY KEY (seller_id, order_id))`},
}

// Config describes a run.
type Config struct {
	Form        string        `json:"form"`
	ClientCount int           `json:"clients"`
	Duration    time.Duration `json:"duration_ns"`
	// Items 1 to HotItemCount belong to the hot seller. Each of the following ones has a seller of its own.
	HotItemCount   int `json:"hot_items"`
	OtherItemCount int `json:"other_items"`
	// Stock is the initial quantity of each item.
	Stock int64  `json:"stock"`
	Seed  uint64 `json:"seed"`
}

// Validate returns an error that names the flag with an invalid value.
func (c *Config) Validate() error {
	switch {
	case !slices.Contains([]string{Decrement, Cart, ForUpdate}, c.Form):
		return fmt.Errorf("invalid --form %q: expected %s, %s or %s", c.Form, Decrement, Cart, ForUpdate)
	case c.ClientCount < 1 || c.ClientCount > maxClientCount:
		return fmt.Errorf("invalid --clients %d: expected 1 to %d", c.ClientCount, maxClientCount)
	case min(c.HotItemCount, c.OtherItemCount) < 1 || max(c.HotItemCount, c.OtherItemCount) > maxItemCount:
		return fmt.Errorf("invalid --hot-items %d or --other-items %d: expected 1 to %d",
			c.HotItemCount, c.OtherItemCount, maxItemCount)
	case c.Duration <= 0 || c.Stock < 0:
		return fmt.Errorf("invalid --duration %s or --stock %d: expected positive values", c.Duration, c.Stock)
	}
	return nil
}

func (c *Config) getSeller(itemID int64) int64 {
	return hotSeller + max(itemID-int64(c.HotItemCount), 0)
}

// Run creates the tables, runs the clients and checks the rows. onStart, if set, is called when the clients start.
func Run(ctx context.Context, driver *mysqlclient.Driver, config Config, onStart func()) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := driver.CreateTables(ctx, tables...); err != nil {
		return nil, fmt.Errorf("create schema: %w", err)
	}
	buyers := make([]*buyer, config.ClientCount)
	for index := range buyers {
		b := &buyer{Connection: driver.NewConnection(index), config: &config, nextOrderID: int64(index) + 1}
		defer b.Close()
		b.random, buyers[index] = rand.New(rand.NewPCG(config.Seed, uint64(index))), b
		b.SetDeadline(time.Now().Add(statementTimeout))
		if err := errors.Join(ctx.Err(), b.ExecuteText("ROLLBACK")); err != nil {
			return nil, fmt.Errorf("open connection %d of %d: %w", index+1, len(buyers), err)
		}
	}
	if err := loadStock(buyers[0].Connection, &config); err != nil {
		return nil, fmt.Errorf("load the stock: %w", err)
	}
	start := time.Now()
	runCtx, cancel := context.WithTimeout(ctx, config.Duration)
	defer cancel()
	var group sync.WaitGroup
	for _, b := range buyers {
		group.Go(func() { b.buyRepeatedly(runCtx) })
	}
	if onStart != nil {
		onStart()
	}
	group.Wait()
	result := summarizeAttempts(config, buyers, time.Since(start))
	return result, result.checkRows(buyers)
}

func loadStock(connection *mysqlclient.Connection, config *Config) error {
	const batchRowCount = 1000
	var rows []string
	for itemID := int64(1); itemID <= int64(config.HotItemCount+config.OtherItemCount); itemID++ {
		rows = append(rows, fmt.Sprintf("(%d, %d, %d)", config.getSeller(itemID), itemID, config.Stock))
	}
	for batch := range slices.Chunk(rows, batchRowCount) {
		connection.SetDeadline(time.Now().Add(statementTimeout))
		if err := connection.ExecuteText("INSERT INTO stock VALUES " + strings.Join(batch, ", ")); err != nil {
			return err
		}
	}
	return nil
}
