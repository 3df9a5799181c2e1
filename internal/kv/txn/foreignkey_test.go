package txn

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestParentInSamePartitionNeedsNoRequest(t *testing.T) {
	parent, child := newTestTable(30, 1), newTestTable(31, 1)
	key := &protocol.ForeignKey{ColumnIds: []uint32{1, 2, 4}, ParentColumns: []string{"seller", "id", "line"}}
	must(0, rowcodec.LinkForeignKey(key, child.Schema, parent.Schema))
	store := newFakeStore(t, 4)
	client := store.newClient(kvclient.Config{})
	for _, table := range []testTable{parent, child} {
		must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), table.Table))
	}
	writeCount := store.writeCount.Load()
	transaction := client.Begin()
	must(transaction.Mutate(t.Context(), parent.newMutation(kvclient.Insert, order{0, 1, 7, 0, 0})))
	must(transaction.Mutate(t.Context(), child.newMutation(kvclient.Insert, order{0, 1, 1, 7, 0})))
	must(0, transaction.Commit(t.Context()))
	must(client.Mutate(t.Context(), child.newMutation(kvclient.Insert, order{0, 1, 2, 7, 0})))
	if writes, reads := store.writeCount.Load()-writeCount, store.readCount.Load(); writes != 2 || reads != 0 {
		t.Errorf("the two commits took %d writes and %d reads, expected 2 and 0", writes, reads)
	}
	_, err := client.Mutate(t.Context(), child.newMutation(kvclient.Insert, order{0, 1, 3, 8, 0}))
	expectCode(t, err, sqlerror.MissingParentRow)
}
