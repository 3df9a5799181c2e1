package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func grantLocks(call transport.Call) {
	request, response := &protocol.LockRequest{}, &protocol.LockResponse{}
	must(0, request.UnmarshalVT(call.Payload))
	for range request.Keys {
		response.KeyCount++
		response.Outcomes = append(response.Outcomes, &protocol.LockOutcome{IsGranted: true})
	}
	call.Reply(response)
}

// Between the prepare and the resolution, the table gets a column whose default takes the row past its limit.
func TestCommittedIncrementSurvivesAddedColumn(t *testing.T) {
	store := newFakeStore(t, 1)
	client := store.newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, 2, func(seller int64) order { return order{seller} })
	store.split(getSellerPrefix(0))
	store.split(getSellerPrefix(1))
	altered := newPaddedTable(rowcodec.MaxRowBytes/2, rowcodec.MaxRowBytes/2, 0)
	altered.Table.Version++
	hasPreparedIncrement := false
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		switch request.GetStep().GetAction() {
		case protocol.TransactionStep_PREPARE:
			hasPreparedIncrement = len(request.Mutations[0].Increments) > 0
		case protocol.TransactionStep_RESOLVE_COMMITTED:
			store.applyWrite(&protocol.WriteRequest{Key: request.Key, Command: &protocol.WriteRequest_SetSchema{SetSchema: altered.Table}})
		}
		return faultNone
	})
	transaction := client.Begin()
	transaction.SetOptions(TransactionOptions{LocksRows: true})
	for seller := range int64(2) {
		must(transaction.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, order{seller, 0, 0, 0, 1})))
	}
	require.NoError(t, transaction.Commit(t.Context()))
	waitUntil(t, "the resolution", func() bool { return store.countMetadata("p") == 0 })
	require.NoError(t, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), altered.Table))
	for seller := range int64(2) {
		row := must(client.Get(t.Context(), altered.Schema, altered.getKey(order{seller})))
		require.EqualValues(t, 1, must(altered.DecodeColumn(row, columnAmount)).Int())
	}
	require.True(t, hasPreparedIncrement)
}
