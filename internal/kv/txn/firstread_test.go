package txn

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// An audit reads two sellers, and another client transfers an amount between those reads.
func TestReadOnlyTransactionIsSerializedAtItsFirstRead(t *testing.T) {
	store, table := newFakeStore(t, 1), newTestTable(20, 1, newAmountIndex(21))
	client, random := store.newClient(kvclient.Config{}), rand.New(rand.NewPCG(1, 0))
	getAccount := func(seller, amount int64) order { return order{seller, 0, 0, 0, amount} }
	table.insertOrders(t, client, 3, func(seller int64) order { return getAccount(seller, 100) })
	var writeCount atomic.Int64
	store.setFaults(func(*protocol.WriteRequest) (none writeFault) { writeCount.Add(1); return none })
	readSeller := func(transaction *Transaction, seller int64) (err error) {
		switch key := table.getKey(getAccount(seller, 0)); random.IntN(3) {
		case 0:
			_, err = transaction.Get(t.Context(), table.Schema, key)
		case 1:
			absentKey := table.getKey(getAccount(3+random.Int64N(9), 0))
			_, err = transaction.GetMany(t.Context(), table.Schema, [][]byte{key, absentKey})
		default:
			scan := table.newScan([]*rowcodec.Index{table.Primary, table.Indexes[0]}[random.IntN(2)], seller)
			scan.Order = protocol.ScanOrder(random.IntN(3))
			_, err = sumAmounts(t.Context(), transaction, table, scan)
		}
		return err
	}
	for range 100 {
		audit, receiver := client.Begin(), 1+random.Int64N(2)
		require.NoError(t, readSeller(audit, 0))
		must(client.Mutate(t.Context(),
			table.newMutation(kvclient.Update, getAccount(0, -1)), table.newMutation(kvclient.Update, getAccount(receiver, 1))))
		require.NoError(t, readSeller(audit, 1))
		writeCount.Store(0)
		if err := audit.Commit(t.Context()); receiver == 1 {
			require.ErrorIs(t, err, kvclient.ErrConflict)
		} else {
			require.NoError(t, err)
			require.Zero(t, writeCount.Load())
		}
	}
}

// Each kind of scan has its own way to read several partitions, and must end the proof of an earlier read.
func TestScanOfSplitSellerIsValidatedAfterPointRead(t *testing.T) {
	store, table := newFakeStore(t, 1), newTestTable(20, 1, newAmountIndex(21))
	client := store.newClient(kvclient.Config{})
	getAccount := func(id, amount int64) order { return order{1, id, 0, 0, amount} }
	store.split(append(table.newScan(table.Primary, 1).Range.Prefix, 0x80))
	table.insertOrders(t, client, 8, func(id int64) order { return getAccount(id, 100) })
	for variant := range 12 {
		audit, scan := client.Begin(), table.newScan([]*rowcodec.Index{table.Primary, table.Indexes[0]}[variant%2], 1)
		scan.Order, scan.Limit = protocol.ScanOrder(variant/2%3), variant/6%2*8
		must(audit.Get(t.Context(), table.Schema, table.getKey(getAccount(0, 0))))
		must(client.Mutate(t.Context(), table.newMutation(kvclient.Update, getAccount(0, 1))))
		_, err := sumAmounts(t.Context(), audit, table, scan)
		require.ErrorIs(t, cmp.Or(err, audit.Commit(t.Context())), kvclient.ErrConflict, "variant %d", variant)
	}
}
