package txn

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// newPaddedTable returns a table whose short rows grow by paddingBytes once a store rewrites them.
// Its local indexes start with indexedBytes of such padding.
func newPaddedTable(paddingBytes, indexedBytes, indexCount int) testTable {
	table := plainTable.Table.CloneVT()
	for index, byteCount := range []int{paddingBytes, indexedBytes} {
		table.Columns = append(table.Columns, &protocol.Column{
			Id: uint32(6 + index), Name: fmt.Sprint("padding", index),
			Type:         &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: uint64(byteCount)},
			MissingValue: rowcodec.EncodeMissingValue(rowcodec.NewBytes(bytes.Repeat([]byte{1}, byteCount))),
		})
	}
	for index := range indexCount {
		table.Indexes = append(table.Indexes, &protocol.Index{Id: uint32(30 + index), Name: fmt.Sprint("i", index), ColumnIds: []uint32{1, 7}, Public: true})
	}
	return testTable{must(rowcodec.NewSchema(table))}
}

// buildMutations returns count mutations, nine in ten of them for seller 0.
func (t testTable) buildMutations(kind protocol.MutationKind, count int64) (mutations []kvclient.Mutation) {
	for id := range count {
		m := plainTable.newMutation(kind, order{max(id%30-26, 0), id, 0, 0, 1})
		m.Schema = t.Schema
		mutations = append(mutations, m)
	}
	return mutations
}

// forEachLayout runs test with one partition, with one for each seller, and with those cut further.
func forEachLayout(t *testing.T, test func(*testing.T, *fakeStore, *Client)) {
	for _, pieceCount := range []int{0, 1, 5} {
		t.Run(fmt.Sprint("pieceCount=", pieceCount), func(t *testing.T) {
			store := newFakeStore(t, 1)
			for seller := range int64(4) {
				for piece := range pieceCount {
					store.split(append(getSellerPrefix(seller), byte(piece*piece*10)))
				}
			}
			client := store.newClient(kvclient.Config{})
			test(t, store, client)
		})
	}
}

func waitForReservations(t *testing.T, client *Client) {
	t.Helper()
	require.NoError(t, client.preparedBytes.Acquire(t.Context(), maxPreparedBytes))
	client.preparedBytes.Release(maxPreparedBytes)
}

func TestRewrittenRowsCountAgainstLimit(t *testing.T) {
	const paddingBytes = 60_000
	table, fittingCount := newPaddedTable(paddingBytes, 1, 0), int64(MaxTransactionBytes/(paddingBytes+150))
	forEachLayout(t, func(t *testing.T, _ *fakeStore, client *Client) {
		must(client.Mutate(t.Context(), table.buildMutations(kvclient.Insert, fittingCount+2)...))
		_, err := client.Mutate(t.Context(), table.buildMutations(kvclient.Upsert, fittingCount+2)...)
		expectCode(t, err, sqlerror.TransactionTooLarge)
		require.ErrorContains(t, err, "writes more than 16777216 bytes of rows")
		require.EqualValues(t, 2*fittingCount, must(client.Mutate(t.Context(), table.buildMutations(kvclient.Upsert, fittingCount)...)).AffectedRows)
		for index, m := range table.buildMutations(kvclient.Update, fittingCount+2) {
			amount := must(table.DecodeColumn(must(client.Get(t.Context(), table.Schema, m.Key)), columnAmount))
			require.Equal(t, int64(index) < fittingCount, amount.Int() == 2)
		}
		waitForReservations(t, client)
	})
}

func TestIndexEntriesCountAgainstLimit(t *testing.T) {
	const indexedBytes, indexCount = 2500, 60
	table := newPaddedTable(1, indexedBytes, indexCount)
	forEachLayout(t, func(t *testing.T, _ *fakeStore, client *Client) {
		_, err := client.Mutate(t.Context(), table.buildMutations(kvclient.Insert, MaxIndexBytes/indexCount/indexedBytes)...)
		expectCode(t, err, sqlerror.TransactionTooLarge)
		require.ErrorContains(t, err, "bytes of index entries")
		// These entries exceed the limit of rows, and the router's estimate.
		must(client.Mutate(t.Context(), table.buildMutations(kvclient.Insert, MaxTransactionBytes/indexCount/indexedBytes)...))
		waitForReservations(t, client)
	})
}

func TestLargeCommitsWaitForPreparedBytes(t *testing.T) {
	store, table := newFakeStore(t, 1), newPaddedTable(60_000, 1, 0)
	for seller := range int64(4) {
		store.split(getSellerPrefix(seller))
	}
	client := store.newClient(kvclient.Config{})
	require.NoError(t, client.preparedBytes.Acquire(t.Context(), maxPreparedBytes))
	must(client.Mutate(t.Context(), table.buildMutations(kvclient.Insert, 200)...))
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	// The reservation is released only afterwards, so no delay can make this succeed.
	_, err := client.Mutate(ctx, table.buildMutations(kvclient.Update, 200)...)
	require.Error(t, err)
	client.preparedBytes.Release(maxPreparedBytes)
	require.EqualValues(t, 200, must(client.Mutate(t.Context(), table.buildMutations(kvclient.Update, 200)...)).AffectedRows)
	waitForReservations(t, client)
}
