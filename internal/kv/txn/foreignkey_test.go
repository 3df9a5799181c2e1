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

func TestCascadeReadsUnlockedChildrenTogether(t *testing.T) {
	const parentCount, partitionCount = 40, 4
	parent, child := newTestTable(30, 1), newTestTable(31, 1)
	key := &protocol.ForeignKey{ColumnIds: []uint32{1, 2, 3}, ParentColumns: []string{"seller", "id", "line"}, OnDelete: protocol.ForeignKey_CASCADE}
	must(0, rowcodec.LinkForeignKey(key, child.Schema, parent.Schema))
	store := newFakeStore(t, partitionCount)
	client := store.newClient(kvclient.Config{})
	for _, table := range []testTable{parent, child} {
		must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), table.Table))
	}
	var deletions []kvclient.Mutation
	for id := range int64(parentCount) {
		must(client.Mutate(t.Context(), parent.newMutation(kvclient.Insert, order{0, id})))
		must(client.Mutate(WithoutForeignKeyChecks(t.Context()), child.newMutation(kvclient.Insert, order{0, id})))
		deletions = append(deletions, parent.newMutation(kvclient.Delete, order{0, id}))
	}
	readCount := store.readCount.Load()
	transaction := client.Begin() // It locks no rows, like one that has reached MaxLockCount.
	must(transaction.Mutate(t.Context(), deletions...))
	if actual, limit := store.readCount.Load()-readCount, parentCount+2*partitionCount; int(actual) > limit {
		t.Errorf("the cascade took %d reads, expected at most %d: one scan for each parent, and batches of rows", actual, limit)
	}
	must(0, transaction.Commit(t.Context()))
	for id := range int64(parentCount) {
		if must(client.Get(t.Context(), child.Schema, child.getKey(order{0, id}))) != nil {
			t.Errorf("the child of parent %d remains", id)
		}
	}
}
