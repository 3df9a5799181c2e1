// Package bench generates flash-sale load, measures it and checks every answer.
//
// Load is open loop: requests are scheduled by a seeded Poisson process whatever
// the database does, and latency runs from the scheduled time to the final
// answer, retries included. The database is reached only through Driver.
package bench

import (
	"context"
	"errors"
	"time"
)

// A Client classifies each error by wrapping one of these. Any other error means
// that the request was not applied and that a retry is pointless.
var (
	// ErrRetryable means not applied, and safe to retry.
	ErrRetryable = errors.New("not applied")
	// ErrUnknown means that a write may or may not have been applied.
	ErrUnknown = errors.New("outcome unknown")
	// ErrDuplicate means not applied, because a key exists.
	ErrDuplicate = errors.New("duplicate key")
	// ErrMalformed means that an answer does not have the expected shape.
	ErrMalformed = errors.New("malformed answer")
)

// OrderKey is the primary key of an order. Both ids are positive.
type OrderKey struct {
	SellerID int64
	OrderID  int64
}

// Order is a row of the orders table.
type Order struct {
	OrderKey
	BuyerID    int64
	TotalCents int64
	CreatedAt  int64 // Unix seconds.
	Note       string
	// An update adds 1 to Version and sets Token.
	Version int64
	Token   int64
}

// Item is a row of the order_items table.
type Item struct {
	OrderKey
	Index      int64
	ProductID  int64
	Quantity   int64
	PriceCents int64
}

// ListQuery selects a page of a seller's orders, newest first.
type ListQuery struct {
	SellerID      int64
	Limit, Offset int
	// ByCreatedAt sorts by CreatedAt, which has a secondary index, instead of OrderID.
	ByCreatedAt bool
	// Before, if not zero, is an exclusive upper bound on the sort column.
	Before int64
	// TotalBelow, if not zero, is an exclusive upper bound on TotalCents.
	TotalBelow int64
}

// RowCounts are the rows of each table that a transaction changed.
type RowCounts struct{ Orders, Items int64 }

// Driver is a database under test.
type Driver interface {
	// CreateSchema creates empty tables.
	CreateSchema(ctx context.Context) error
	// Connect returns a connected client. Successive indexes are spread over the
	// database's addresses.
	Connect(index int) (Client, error)
}

// Client is used by one goroutine. It reconnects by itself after a failure, and
// never resends a write. Functions named visit must not keep their argument.
type Client interface {
	// SetDeadline limits the following calls.
	SetDeadline(deadline time.Time)
	// InsertOrders inserts all rows atomically. items may be empty.
	InsertOrders(orders []Order, items []Item) error
	UpdateOrder(key OrderKey, token int64) (found bool, err error)
	// AmendOrder is UpdateOrder that also, atomically, adds 1 to BuyerID and to each item's Quantity.
	AmendOrder(key OrderKey, token int64) (RowCounts, error)
	// DeleteOrder deletes an order and its items atomically.
	DeleteOrder(key OrderKey) (RowCounts, error)
	ReadOrder(key OrderKey, visit func(*Order)) error
	// ReadItems visits an order's items by ascending index.
	ReadItems(key OrderKey, visit func(*Item)) error
	ListOrders(query ListQuery, visit func(*Order)) error
	// ScanOrders and ScanItems visit all rows of shard in any order. They may
	// visit those of other shards too.
	ScanOrders(shard Shard, visit func(*Order)) error
	ScanItems(shard Shard, visit func(*Item)) error
	Close()
}

// Event is a split, merge, move or other change that the database reports.
type Event struct {
	ID          uint64        `json:"id"`
	Kind        string        `json:"kind"`
	Description string        `json:"description"`
	Reason      string        `json:"reason,omitempty"`
	Duration    time.Duration `json:"duration_ns"`
	Error       string        `json:"error,omitempty"`
	// Second is the second of the run in which the event was seen.
	Second int `json:"second"`
}

// Spread says how widely one seller's rows are distributed.
type Spread struct {
	PartitionCount int `json:"partitions"`
	StoreCount     int `json:"stores"`
}

// Observer is implemented by the clients of a database that reports its
// partitioning. Its methods return errors.ErrUnsupported if the server does not.
type Observer interface {
	// ListEvents returns the events above afterID, or the latest ones if it is zero.
	ListEvents(afterID uint64) ([]Event, error)
	GetSpread(sellerID int64) (Spread, error)
}
