package txn

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// maxRotationCount is the number of requests after which a backfill counts as starved.
const maxRotationCount = 30

// rotatePreparedWrite aborts a prepared write, and prepares one of the next of rows, before each
// request of a backfill. It cancels the returned context after maxRotationCount requests.
func (f *shortcutFixture) rotatePreparedWrite(rows ...order) context.Context {
	ctx, cancel := context.WithCancel(f.Context())
	f.Cleanup(cancel)
	var abort *protocol.WriteRequest
	rotationCount := 0
	f.store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if request.GetBackfill() == nil && len(request.RowChecks) == 0 {
			return faultNone
		}
		if abort != nil {
			f.store.applyWrite(abort)
		}
		if rotationCount++; rotationCount > maxRotationCount {
			cancel()
		}
		row := rows[rotationCount%len(rows)]
		key := f.table.getKey(row)
		transaction := &protocol.TransactionRef{
			Id: bytes.Repeat([]byte{byte(rotationCount)}, 16), PrimaryKey: f.table.getKey(secondRow), StartedAt: time.Now().UnixNano(),
		}
		prepare := kvclient.NewStepRequest(protocol.TransactionStep_PREPARE, transaction, key)
		prepare.Mutations = []*protocol.Mutation{
			{Kind: kvclient.Put, TableId: f.table.Table.Id, TableVersion: f.table.Table.Version, Key: key, Row: f.encodeRow(row.withColumn(columnCode, 99))},
		}
		f.store.applyWrite(prepare) // A read lock of the backfill can refuse it.
		abort = kvclient.NewStepRequest(protocol.TransactionStep_RESOLVE_ABORTED, transaction, key)
		return faultNone
	})
	return ctx
}

// addAmountIndex installs an unfinished index, which is local if global is nil.
func (f *shortcutFixture) addAmountIndex(global *protocol.GlobalIndex) {
	index := newAmountIndex(21)
	index.Public, index.Global = false, global
	f.table = newTestTable(20, 2, index)
	require.NoError(f, backfill.NewRunner(f.client.Client, nil).PushSchema(f.Context(), f.table.Table))
}

func TestBackfillFinishesDuringPreparedWrites(t *testing.T) {
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"LocalIndex": func(f *shortcutFixture) {
			f.addAmountIndex(nil)
			require.NoError(f, backfill.NewRunner(f.client.Client, nil).BackfillIndex(f.rotatePreparedWrite(firstRow, siblingRow), f.table.Table, 21, nil, nil))
			f.table = newTestTable(20, 3, newAmountIndex(21))
			require.ElementsMatch(f, []order{firstRow, siblingRow}, f.scanRows(f.client, f.table.newScan(f.table.Indexes[0], firstRow[0])))
		},
		"PreparedInsert": func(f *shortcutFixture) {
			f.addAmountIndex(nil)
			require.NoError(f, backfill.NewRunner(f.client.Client, nil).BackfillIndex(f.rotatePreparedWrite(absentRow), f.table.Table, 21, nil, nil))
		},
		"InsertPreparedBeforeIndex": func(f *shortcutFixture) {
			f.store.abandonWrite(protocol.TransactionStep_COMMIT, f.table.newMutation(kvclient.Put, firstRow), f.table.newMutation(kvclient.Insert, absentRow))
			f.addAmountIndex(nil)
			require.NoError(f, backfill.NewRunner(f.client.Client, nil).BackfillIndex(f.Context(), f.table.Table, 21, nil, nil))
			f.table = newTestTable(20, 3, newAmountIndex(21))
			require.ElementsMatch(f, []order{secondRow, absentRow}, f.scanRows(f.client, f.table.newScan(f.table.Indexes[0], absentRow[0])))
		},
		"GlobalIndex": func(f *shortcutFixture) {
			f.addAmountIndex(&protocol.GlobalIndex{GroupId: testGroupID})
			index := f.table.GlobalIndexes[0]
			require.NoError(f, NewIndexBuilder(f.client).BackfillGlobalIndex(f.rotatePreparedWrite(firstRow, siblingRow), f.table.Schema, index, nil, nil))
			require.NoError(f, NewIndexBuilder(f.client).VerifyGlobalIndex(f.Context(), f.table.Schema, index))
		},
	})
}

// prepareWrite prepares a write of row or, if that is nil, a delete, and returns the function that resolves it.
func (f *shortcutFixture) prepareWrite(id byte, key []byte, row *order) (resolve func(isCommitted bool)) {
	transaction := &protocol.TransactionRef{Id: bytes.Repeat([]byte{id}, 16), PrimaryKey: f.table.getKey(secondRow), StartedAt: time.Now().UnixNano()}
	prepare := kvclient.NewStepRequest(protocol.TransactionStep_PREPARE, transaction, key)
	prepare.Mutations = []*protocol.Mutation{{Kind: kvclient.Delete, TableId: f.table.Table.Id, TableVersion: f.table.Table.Version, Key: key}}
	if row != nil {
		prepare.Mutations[0].Kind, prepare.Mutations[0].Row = kvclient.Put, f.encodeRow(*row)
	}
	require.Nil(f, f.store.applyWrite(prepare).Failure)
	return func(isCommitted bool) {
		action := protocol.TransactionStep_RESOLVE_ABORTED
		if isCommitted {
			action = protocol.TransactionStep_RESOLVE_COMMITTED
		}
		f.store.applyWrite(kvclient.NewStepRequest(action, transaction, key))
	}
}

// Each step of the backfill meets a prepared write of the same row.
func TestBackfillPassesContinuouslyPreparedRow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		f, random := newShortcutFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.addAmountIndex(nil)
		ctx, cancel := context.WithCancel(f.Context())
		stored, stepCount, resolve := &firstRow, 0, func() {}
		f.store.setFaults(func(request *protocol.WriteRequest) writeFault {
			if request.GetBackfill() == nil {
				return faultNone
			}
			if stepCount++; stepCount > maxRotationCount {
				cancel()
			}
			resolve()
			// A third of the seeds never change the indexed column, and a third always do.
			next := new(cmp.Or(stored, &firstRow).withColumn(columnCode, int64(stepCount)))
			if kind := seed % 3; kind == 1 || kind == 2 && random.IntN(2) == 0 {
				next = new(next.withColumn(columnAmount, int64(1000+stepCount)))
			} else if kind == 2 && stored != nil && random.IntN(2) == 0 {
				next = nil
			}
			finish := f.prepareWrite(byte(stepCount), f.table.getKey(firstRow), next)
			resolve = func() {
				isCommitted := random.IntN(2) == 0
				if finish(isCommitted); isCommitted {
					stored = next
				}
			}
			return faultNone
		})
		require.NoError(t, backfill.NewRunner(f.client.Client, nil).BackfillIndex(ctx, f.table.Table, 21, nil, nil), "seed %d", seed)
		cancel()
		f.store.setFaults(func(*protocol.WriteRequest) writeFault { return faultNone })
		f.store.mu.Lock()
		resolve()
		f.store.mu.Unlock()
		expected := []order{siblingRow}
		if stored != nil {
			expected = append(expected, *stored)
		}
		f.table = newTestTable(20, 3, newAmountIndex(21))
		require.ElementsMatch(t, expected, f.scanRows(f.client, f.table.newScan(f.table.Indexes[0], firstRow[0])), "seed %d", seed)
	}
}

// The fence resolves a committed write that does not maintain the index.
func TestFencedBackfillIndexesWritePreparedBeforeIndex(t *testing.T) {
	t.Parallel()
	f := newShortcutFixture(t)
	changed := secondRow.withColumn(columnAmount, 77)
	f.store.abandonWrite(protocol.TransactionStep_COMMIT,
		f.table.newMutation(kvclient.Put, firstRow), f.table.newMutation(kvclient.Put, changed), f.table.newMutation(kvclient.Insert, absentRow))
	f.addAmountIndex(nil)
	require.NoError(t, backfill.NewRunner(f.client.Client, nil).BackfillIndex(f.Context(), f.table.Table, 21, nil, nil))
	f.table = newTestTable(20, 3, newAmountIndex(21))
	require.ElementsMatch(t, []order{changed, absentRow}, f.scanRows(f.client, f.table.newScan(f.table.Indexes[0], absentRow[0])))
	require.Equal(t, []order{changed}, f.scanRows(f.client, f.table.newScan(f.table.Indexes[0], changed[0], 77)))
}

// NewIndexBuilder is set by package txn_test, because package globalindex imports this one.
var NewIndexBuilder func(*Client) IndexBuilder

type IndexBuilder interface {
	BackfillGlobalIndex(context.Context, *rowcodec.Schema, *rowcodec.Index, []byte, backfill.Progress) error
	VerifyGlobalIndex(context.Context, *rowcodec.Schema, *rowcodec.Index) error
}
