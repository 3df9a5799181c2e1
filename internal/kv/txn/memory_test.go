package txn

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

func TestOrderedScanIsChargedBeforeItHasReadAllPieces(t *testing.T) {
	const pieceCount = 256
	store, client := newListFixture(t, scan.MaxRoundRows, pieceCount)
	readCount, budget := 0, memorybudget.New(16<<10)
	store.setReadHook(func(*protocol.ReadRequest) { readCount++ })
	scan := newList(listedTable.Primary, scan.MaxRoundRows)
	scan.Memory = budget.NewAccount()
	_, err := listedTable.collectOrders(client.Scan(t.Context(), scan))
	expectCode(t, err, sqlerror.CapacityExceeded)
	store.setReadHook(nil)
	require.Less(t, readCount, pieceCount)
	require.Zero(t, budget.GetReservedBytes())
}

func TestRelayRefusesLargeList(t *testing.T) {
	const orderCount = 30_000
	store := newFakeStore(t, 1)
	client := store.newClient(kvclient.Config{})
	listedTable.insertOrders(t, client, orderCount, func(id int64) order { return order{0, id, 1 << 60, 1 << 60, 1 << 60} })
	store.splitSeller(16)
	relay := scan.NewListRelay(client.Config.Pool, time.Now, 1<<30)
	defer relay.Close()
	selection := scan.NewSelection(newList(listedTable.Primary, 0))
	routes := must(store.ListRoutes(t.Context(), selection.Start, selection.End, 100))
	for rowLimit, expected := range map[uint32]error{orderCount / 10: nil, orderCount / 2: scan.ErrNeedsPages} {
		_, err := relay.ServeList(t.Context(), &protocol.RelayListRequest{
			Selection: selection, RowLimit: rowLimit, Table: listedTable.Table, Routes: routes,
		})
		require.ErrorIs(t, err, expected, "row limit %d", rowLimit)
	}
}

func TestFanOutEndsAtFirstRefusedResponse(t *testing.T) {
	_, client := newListFixture(t, 1, 1)
	request := &protocol.ReadRequest{
		Key: listedTable.getKey(order{}), TableId: listedTable.Table.Id, TableVersion: listedTable.Table.Version,
	}
	responseCount, refusal := 0, errors.New("refused")
	requests := slices.Repeat([]*protocol.ReadRequest{request}, kvclient.MaxRequestsAtOnce)
	err := client.TryReads(t.Context(), requests, func(int, *protocol.ReadResponse) error {
		responseCount++
		return refusal
	})
	require.ErrorIs(t, err, refusal)
	require.Equal(t, 1, responseCount)
}

func TestPagesThatAreReadAheadAreCharged(t *testing.T) {
	const orderCount = 8000
	store, client := newListFixture(t, orderCount, 8)
	store.split(append(getSellerPrefix(0), 1)) // The first batch is too small to predict the others.
	budget := memorybudget.New(1 << 30)
	client.Config.Memory = budget
	scan := listedTable.newScan(listedTable.Primary, 0)
	scan.Memory = budget.NewAccount()
	scanner := client.Scan(t.Context(), scan)
	row, hasRow := scanner.Next()
	require.True(t, hasRow)
	waitUntil(t, "the pages are charged", func() bool {
		return budget.GetReservedBytes() > int64(orderCount*(len(row.Key)+len(row.Value))*3/4)
	})
	scanner.Close()
	require.Zero(t, budget.GetReservedBytes())
}

func TestSharedRoundsAreCharged(t *testing.T) {
	const limit = 9000
	for name, test := range map[string]struct {
		memoryBytes, listMemoryBytes int64
		expectsPages                 bool
	}{
		"within ListMemory": {0, 1 << 30, false},
		"within Memory":     {1 << 30, 0, false},
		"above both":        {0, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			store, client := newListFixture(t, limit, 8)
			memory, listMemory := memorybudget.New(test.memoryBytes), memorybudget.New(test.listMemoryBytes)
			client.Config.Memory, client.Config.ListMemory = memory, listMemory
			hasReadPages := false
			store.setReadHook(func(request *protocol.ReadRequest) {
				hasReadPages = hasReadPages || request.Scan.GetOrder() == scan.Descending
			})
			require.Len(t, runList(t, client, newList(listedTable.Primary, limit)), limit)
			store.setReadHook(nil)
			require.Equal(t, test.expectsPages, hasReadPages)
			waitUntil(t, "the rows are released", func() bool {
				return memory.GetReservedBytes()+listMemory.GetReservedBytes() == 0
			})
		})
	}
}
