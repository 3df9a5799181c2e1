package txn

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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

func TestBackfillPassesContinuouslyPreparedRow(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "index_build_waits_for_hot_row", func() error {
		f := newShortcutFixture(t)
		f.addAmountIndex(nil)
		ctx := f.rotatePreparedWrite(firstRow)
		err := backfill.NewRunner(f.client.Client, nil).BackfillIndex(ctx, f.table.Table, 21, nil, nil)
		if ctx.Err() != nil {
			return knownissue.NewViolation("the backfill did not finish in %d requests", maxRotationCount)
		}
		return err
	})
}

// NewIndexBuilder is set by package txn_test, because package globalindex imports this one.
var NewIndexBuilder func(*Client) IndexBuilder

type IndexBuilder interface {
	BackfillGlobalIndex(context.Context, *rowcodec.Schema, *rowcodec.Index, []byte, backfill.Progress) error
	VerifyGlobalIndex(context.Context, *rowcodec.Schema, *rowcodec.Index) error
}
