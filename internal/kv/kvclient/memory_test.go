package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestOrderedScanIsChargedBeforeItHasReadAllPieces(t *testing.T) {
	const pieceCount = 256
	store, client := newListFixture(t, maxRoundRows, pieceCount)
	readCount, budget := 0, memorybudget.New(16<<10)
	store.setReadHook(func(*protocol.ReadRequest) { readCount++ })
	scan := newList(listedTable.Primary, maxRoundRows)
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
	client := store.newClient(Config{})
	listedTable.insertOrders(t, client, orderCount, func(id int64) order { return order{0, id, 1 << 60, 1 << 60, 1 << 60} })
	store.splitSeller(16)
	relay := NewListRelay(client.config.Pool, time.Now)
	defer relay.Close()
	relay.client.config.Timeout = client.config.Timeout
	base, _ := client.newScanContext(t.Context(), nil, newList(listedTable.Primary, 0))
	routes := must(store.ListRoutes(t.Context(), base.selection.Start, base.selection.End, 100))
	for rowLimit, expected := range map[uint32]error{orderCount / 10: nil, orderCount / 2: errNeedsPages} {
		_, err := relay.ServeList(t.Context(), &protocol.RelayListRequest{
			Selection: base.selection, RowLimit: rowLimit, Table: listedTable.Table, Routes: routes,
		})
		require.ErrorIs(t, err, expected, "row limit %d", rowLimit)
	}
}
