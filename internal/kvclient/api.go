// Package kvclient reads and writes rows on the stores.
package kvclient

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/mutation"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/transport"
)

// ErrStaleSchema means not applied: a store has a newer version of the table, or the table is dropped.
var ErrStaleSchema = errors.New("table schema is stale")

var errPending = errors.New("not implemented yet")

// Mutation changes one row: {Kind, Schema, Key, Row, Filter, Assignments}.
type Mutation = mutation.Mutation

// Result holds MySQL's affected-row counts: {AffectedRows, FoundRows}.
type Result = mutation.Result

// The kinds of Mutation.
const (
	Insert       = protocol.MutationKind_MUTATION_INSERT
	InsertIgnore = protocol.MutationKind_MUTATION_INSERT_IGNORE
	Replace      = protocol.MutationKind_MUTATION_REPLACE
	Upsert       = protocol.MutationKind_MUTATION_UPSERT
	Update       = protocol.MutationKind_MUTATION_UPDATE
	Delete       = protocol.MutationKind_MUTATION_DELETE
	Put          = protocol.MutationKind_MUTATION_PUT
)

// The orders of a Scan.
const (
	Unordered  = protocol.ScanOrder_ORDER_STORAGE
	Ascending  = protocol.ScanOrder_ORDER_ASCENDING
	Descending = protocol.ScanOrder_ORDER_DESCENDING
)

// Directory looks up the routes that overlap [start, end), in key order.
type Directory interface {
	ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error)
}

// Config configures a Client. Only Pool and Directory are required.
type Config struct {
	Pool      *transport.Pool
	Directory Directory
	Now       func() time.Time
	Timeout   time.Duration
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Scan selects rows of a table through its primary key or a secondary index.
type Scan struct {
	Schema *rowcodec.Schema
	Range  rowcodec.Range // From Schema.NewRange, which also selects the index.
	Filter []byte         // From expression.CompileFilter; may be empty.
	Order  protocol.ScanOrder
	Limit  int // Zero means no limit.
}

// Row is a primary key and its encoded row.
type Row struct{ Key, Value []byte }

// Executor is what a Client (autocommit) and a Transaction have in common.
type Executor interface {
	// Get returns the encoded row at key, or nil.
	Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error)
	// GetMany returns one encoded row or nil for each key.
	GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error)
	// Mutate applies the mutations atomically and in order.
	Mutate(ctx context.Context, mutations ...Mutation) (Result, error)
	// Scan starts a streaming scan. The caller must close it.
	Scan(ctx context.Context, scan Scan) *Scanner
	// Count returns the number of rows that scan selects, ignoring its order and limit.
	Count(ctx context.Context, scan Scan) (uint64, error)
}

// Scanner streams the rows of a scan.
type Scanner struct{}

// Next returns the next row, or false at the end or on an error. Rows stay valid.
func (s *Scanner) Next() (Row, bool) { return Row{}, false }

// Err returns the error that ended the scan.
func (s *Scanner) Err() error { return errPending }

// Close stops the scan.
func (s *Scanner) Close() {}

// Client is safe for concurrent use.
type Client struct{ Executor }

// New returns a Client.
func New(config Config) *Client { return &Client{} }

// Close stops the background work.
func (c *Client) Close() {}

// UpdateRoutes takes pushed route deltas.
func (c *Client) UpdateRoutes(routes []*protocol.Route) {}

// Begin starts a transaction without contacting any store.
func (c *Client) Begin() *Transaction { return &Transaction{} }

// RunTransaction runs body in a transaction and commits it, repeating both after a conflict.
func (c *Client) RunTransaction(ctx context.Context, body func(*Transaction) error) error {
	return errPending
}

// ListPartitionIDs returns the partitions that a scan of the key prefix touches, for EXPLAIN.
func (c *Client) ListPartitionIDs(ctx context.Context, prefix []byte) ([]uint64, error) {
	return nil, errPending
}

// Progress is called with the key at which a later call can resume. It may be nil.
type Progress func(resumeKey []byte)

// PushSchema installs table in every partition of its group.
func (c *Client) PushSchema(ctx context.Context, table *protocol.Table) error { return errPending }

// BackfillIndex fills an index from resumeKey (nil = the start). A unique violation is error 1062.
func (c *Client) BackfillIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	return errPending
}

// PurgeIndex deletes the entries of an index that table no longer has.
func (c *Client) PurgeIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	return errPending
}

// DropTable makes every partition of the group refuse requests for table.
func (c *Client) DropTable(ctx context.Context, table *protocol.Table) error { return errPending }

// PurgeTable deletes the rows and index entries of a table after DropTable.
func (c *Client) PurgeTable(ctx context.Context, table *protocol.Table, resumeKey []byte, progress Progress) error {
	return errPending
}

// Transaction is optimistic and serializable. It holds nothing on the stores before Commit, so dropping it rolls it back.
type Transaction struct{ Executor }

// Savepoint is a position in a transaction's writes.
type Savepoint int

// GetSavepoint returns the current position.
func (t *Transaction) GetSavepoint() Savepoint { return 0 }

// RollbackTo undoes the writes after savepoint.
func (t *Transaction) RollbackTo(savepoint Savepoint) {}

// CheckInserts reads the keys of the buffered inserts and reports a duplicate now instead of at Commit.
func (t *Transaction) CheckInserts(ctx context.Context) error { return errPending }

// Commit validates the reads and applies the writes atomically.
func (t *Transaction) Commit(ctx context.Context) error { return errPending }
