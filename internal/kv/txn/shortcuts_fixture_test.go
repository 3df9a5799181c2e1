package txn

import (
	"cmp"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// The rows of a shortcutFixture. Each seller has its own partition.
var (
	firstRow, siblingRow = order{0, 1, 0, 1, 10}, order{0, 2, 0, 2, 10}
	secondRow            = order{1, 1, 0, 3, 10}
	absentRow            = order{1, 7, 0, 7, 10}
)

// unusedAmount reads a row without depending on its amount.
var unusedAmount = ReadOptions{UnusedColumns: rowcodec.ColumnSet(0).With(columnAmount)}

// shortcutFixture is a store whose row locks exclude nobody, as if each were lost right after its grant.
// Only validation then keeps a transaction serializable. See journal/validation-shortcuts.md.
type shortcutFixture struct {
	*testing.T
	store  *fakeStore
	client *Client
	table  testTable

	mu         sync.Mutex
	outcomes   map[string]*protocol.LockOutcome // By key, for locks that return a row. Guarded by mu.
	beforeLock func(*protocol.LockRequest)      // May be nil. Guarded by mu.
}

// runShortcutTests runs each of tests on a new fixture, whose table has indexes.
func runShortcutTests(t *testing.T, tests map[string]func(*shortcutFixture), indexes ...*protocol.Index) {
	t.Parallel()
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test(newShortcutFixture(t, indexes...)) })
	}
}

func newShortcutFixture(t *testing.T, indexes ...*protocol.Index) *shortcutFixture {
	f := &shortcutFixture{
		T: t, store: newFakeStore(t, 1), table: newTestTable(20, 1, indexes...), outcomes: map[string]*protocol.LockOutcome{},
	}
	server, address := startServer(t)
	f.store.serveSnapshots(server)
	server.Handle(protocol.MethodWrite, f.store.runAsynchronously(f.store.handleWrite))
	server.Handle(protocol.MethodRead, f.store.runAsynchronously(f.store.handleRead))
	server.Handle(protocol.MethodLock, f.handleLock)
	f.store.partitions[0].Replicas[0].Address = address
	f.store.split(getSellerPrefix(0))
	f.store.split(getSellerPrefix(1))
	f.client = f.store.newClient(kvclient.Config{})
	f.writeRows(kvclient.Insert, firstRow, siblingRow, secondRow)
	return f
}

func (f *shortcutFixture) handleLock(call transport.Call) {
	request, response := &protocol.LockRequest{}, &protocol.LockResponse{}
	must(0, request.UnmarshalVT(call.Payload))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.beforeLock != nil {
		f.beforeLock(request)
	}
	for _, key := range request.Keys {
		response.KeyCount++
		response.Outcomes = append(response.Outcomes, cmp.Or(f.outcomes[string(key)], &protocol.LockOutcome{IsGranted: true}))
	}
	call.Reply(response)
}

// setLockOutcome makes each lock on the key of o return outcome, whatever is stored.
func (f *shortcutFixture) setLockOutcome(o order, outcome *protocol.LockOutcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	outcome.IsGranted, outcome.HasRow = true, true
	f.outcomes[string(f.table.getKey(o))] = outcome
}

func (f *shortcutFixture) encodeRow(o order) []byte { return f.table.newMutation(kvclient.Put, o).Row }

// writeRows commits one write of another session, and waits for its resolution.
func (f *shortcutFixture) writeRows(kind protocol.MutationKind, orders ...order) {
	f.Helper()
	preparedCount := f.store.countMetadata("p")
	require.NoError(f, f.mutateRows(f.client, kind, orders...))
	waitUntil(f, "the write is resolved", func() bool { return f.store.countMetadata("p") <= preparedCount })
}

func (f *shortcutFixture) mutateRows(executor Executor, kind protocol.MutationKind, orders ...order) error {
	var mutations []kvclient.Mutation
	for _, o := range orders {
		mutations = append(mutations, f.table.newMutation(kind, o))
	}
	_, err := executor.Mutate(f.Context(), mutations...)
	return err
}

// transferAmount moves an amount of 1 between two rows.
func (f *shortcutFixture) transferAmount(source, target order) {
	f.writeRows(kvclient.Update, source.withColumn(columnAmount, -1), target.withColumn(columnAmount, 1))
}

func (f *shortcutFixture) beginTransaction(options TransactionOptions) *Transaction {
	transaction := f.client.Begin()
	transaction.SetOptions(options)
	f.Cleanup(transaction.Rollback)
	return transaction
}

// readRow returns the row at the key of o, or the zero value if there is none.
func (f *shortcutFixture) readRow(ctx context.Context, executor Executor, o order) order {
	f.Helper()
	rows, err := executor.GetMany(ctx, f.table.Schema, [][]byte{f.table.getKey(o)})
	require.NoError(f, err)
	if rows[0] == nil {
		return order{}
	}
	return f.table.decodeOrder(rows[0])
}

func (f *shortcutFixture) scanRows(executor Executor, scan scan.Scan) []order {
	f.Helper()
	orders, err := f.table.collectOrders(executor.Scan(f.Context(), scan))
	require.NoError(f, err)
	return orders
}

// requireConflict commits transaction after a write, so that its reads must be current.
func (f *shortcutFixture) requireConflict(transaction *Transaction) {
	f.Helper()
	require.NoError(f, f.mutateRows(transaction, kvclient.Put, order{0, 99, 0, 99, 0}))
	require.ErrorIs(f, transaction.Commit(f.Context()), kvclient.ErrConflict)
}

// writeBeforeRead applies mutations atomically before the read with readIndex, counted from now.
func (f *shortcutFixture) writeBeforeRead(readIndex int, mutations ...kvclient.Mutation) {
	f.store.setReadHook(func(*protocol.ReadRequest) {
		if readIndex--; readIndex == -1 {
			for _, m := range mutations {
				f.store.mutateLocked(m)
			}
		}
	})
}

func (o order) withColumn(column int, value int64) order {
	o[column] = value
	return o
}
