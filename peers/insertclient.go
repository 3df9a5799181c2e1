//go:build linux

package peers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

var errInsertOnly = fmt.Errorf("%w: this system runs only the insert workload", errors.ErrUnsupported)

// orderStore is a database that holds orders without items.
type orderStore interface {
	insertOrders(ctx context.Context, orders []bench.Order) error
	// readOrders visits the order at key, or all orders if key is nil.
	readOrders(ctx context.Context, key *bench.OrderKey, visit func(*bench.Order)) error
}

// insertClient implements bench.Driver and bench.Client for the insert workload
// on an orderStore that starts empty. All clients share its connection pool.
type insertClient struct {
	store    orderStore
	deadline time.Time
}

func (c *insertClient) CreateSchema(context.Context) error { return nil }
func (c *insertClient) Connect(int) (bench.Client, error)  { return &insertClient{store: c.store}, nil }
func (c *insertClient) SetDeadline(deadline time.Time)     { c.deadline = deadline }
func (c *insertClient) Close()                             {}

func (c *insertClient) InsertOrders(orders []bench.Order, items []bench.Item) error {
	if len(items) > 0 {
		return errInsertOnly
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	if err := c.store.insertOrders(ctx, orders); err != nil {
		return fmt.Errorf("%w: %w", bench.ErrUnknown, err)
	}
	return nil
}

func (c *insertClient) ReadOrder(key bench.OrderKey, visit func(*bench.Order)) error {
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	return c.store.readOrders(ctx, &key, visit)
}

func (c *insertClient) ScanOrders(_ bench.Shard, visit func(*bench.Order)) error {
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	return c.store.readOrders(ctx, nil, visit)
}

func (c *insertClient) ReadItems(bench.OrderKey, func(*bench.Item)) error { return nil }
func (c *insertClient) ScanItems(bench.Shard, func(*bench.Item)) error    { return nil }

func (c *insertClient) UpdateOrder(bench.OrderKey, int64) (bool, error) { return false, errInsertOnly }

func (c *insertClient) AmendOrder(bench.OrderKey, int64) (bench.RowCounts, error) {
	return bench.RowCounts{}, errInsertOnly
}

func (c *insertClient) DeleteOrder(bench.OrderKey) (bench.RowCounts, error) {
	return bench.RowCounts{}, errInsertOnly
}

func (c *insertClient) ListOrders(bench.ListQuery, func(*bench.Order)) error { return errInsertOnly }

func formatKey(key bench.OrderKey) string { return fmt.Sprintf("%x/%x", key.SellerID, key.OrderID) }
