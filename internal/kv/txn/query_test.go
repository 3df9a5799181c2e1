package txn

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// splitEvenly cuts the whole table group into partitionCount partitions.
func (f *fakeStore) splitEvenly(partitionCount int) {
	for index := 1; index < partitionCount; index++ {
		position := index << 16 / partitionCount
		f.split(append(hashvector.AppendGroupPrefix(nil, testGroupID), byte(position>>8), byte(position)))
	}
}

// TestQueryValidation changes rows between the first attempt of a query and its validation.
func TestQueryValidation(t *testing.T) {
	t.Parallel()
	table := newTestTable(20, 1, newAmountIndex(21))
	newOrder := func(index int64) order { return order{index % 50, index, 0, 0, index} }
	update := func(index, amount int64) kvclient.Mutation {
		return table.newMutation(kvclient.Update, order{index % 50, index, 0, 0, amount})
	}
	replace := func(index, code int64) kvclient.Mutation {
		return table.newMutation(kvclient.Replace, order{index % 50, index, 0, code, index})
	}
	all, byAmount, filtered, newest := table.newScan(table.Primary), table.newScan(table.Indexes[0], 1, 51), table.newScan(table.Primary), table.newScan(table.Primary)
	filtered.Filter = table.newFilter(columnAmount, 190)
	newest.Order, newest.Limit = scan.Descending, 3
	maximum := newest
	maximum.Limit = 1
	phantom := order{1, 1001, 0, 0, 51}

	for _, partitionCount := range []int{2, 600} {
		store := newFakeStore(t, 1)
		store.splitEvenly(partitionCount)
		client := store.newClient(kvclient.Config{})
		setClusterVersion(client, clusterversion.V5)
		table.insertOrders(t, client, 200, newOrder)
		for _, test := range []struct {
			name         string
			scan         scan.Scan
			changes      []kvclient.Mutation
			attemptCount int
			commits      bool
		}{
			{"no change", all, nil, 1, false},
			{"change that is undone", newest, []kvclient.Mutation{update(199, 1), update(199, -1)}, 1, false},
			{"only row of a list", maximum, []kvclient.Mutation{replace(199, 1)}, 1, false}, // A list has its instant before it returns.
			{"row that a list lacks", newest, []kvclient.Mutation{replace(49, 1)}, 1, false},
			{"row of an index entry", byAmount, []kvclient.Mutation{replace(51, 1)}, 2, true},
			{"row of another index entry", byAmount, []kvclient.Mutation{replace(101, 1)}, 1, false},
			{"row that the filter rejects", filtered, []kvclient.Mutation{update(7, 1)}, 1, true},
			{"row that the filter now accepts", filtered, []kvclient.Mutation{update(7, 1000)}, 2, true},
			{"new row", all, []kvclient.Mutation{table.newMutation(kvclient.Insert, phantom)}, 2, true},
			{"deleted row", byAmount, []kvclient.Mutation{table.newMutation(kvclient.Delete, phantom)}, 2, true},
		} {
			name := fmt.Sprint(test.name, " on ", partitionCount, " partitions")
			waitUntil(t, "all locks are released", func() bool { return store.countMetadata("pr") == 0 })
			expected := must(table.collectOrders(client.Scan(t.Context(), test.scan)))
			var orders []order
			var attemptCount int
			var writeCount int64
			err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) (err error) {
				orders, err = table.collectOrders(client.Scan(ctx, test.scan))
				if attemptCount++; attemptCount == 1 {
					for _, change := range test.changes {
						must(client.Mutate(t.Context(), change))
					}
					writeCount = store.writeCount.Load()
				}
				return err
			})
			require.NoError(t, err, name)
			require.Equal(t, test.attemptCount, attemptCount, name)
			require.Equal(t, test.commits, store.writeCount.Load() > writeCount, name)
			if attemptCount > 1 {
				expected = must(table.collectOrders(client.Scan(t.Context(), test.scan)))
			}
			require.Equal(t, expected, orders, name)
		}
	}
}

func TestSnapshotLimitIgnoresPartitionCount(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 1)
	client := store.newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, 30000, func(index int64) order { return order{index / 50, index} })
	all, first := plainTable.newScan(plainTable.Primary), plainTable.newScan(plainTable.Primary)
	first.Limit = 9000
	for _, partitionCount := range []int{1, 16, 1024} {
		store.splitEvenly(partitionCount)
		for tableScan, expected := range map[*scan.Scan]bool{&all: true, &first: false} {
			snapshotCount := store.countSnapshots()
			err := client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				_, err := plainTable.collectOrders(client.Scan(ctx, *tableScan))
				return err
			})
			require.NoError(t, err)
			require.Equal(t, expected, store.countSnapshots() > snapshotCount, "limit %d on %d partitions", tableScan.Limit, partitionCount)
		}
	}
}

// Each attempt outlasts its read locks, and a row that it has read changes.
func TestSlowQueryOfBusyRowsRunsOnSnapshot(t *testing.T) {
	t.Parallel()
	for _, hasScan := range []bool{false, true} {
		t.Run(fmt.Sprint("hasScan=", hasScan), func(t *testing.T) {
			t.Parallel()
			f := newJoinFixture(t)
			writer := f.client
			f.client = f.store.newClient(kvclient.Config{Timeout: 3 * time.Second})
			var amounts [2]int64
			err := f.client.RunQuery(t.Context(), func(ctx context.Context, _ *scan.ReadSet) error {
				if hasScan {
					if _, err := f.client.Count(ctx, listedTable.newScan(listedTable.Primary, 0)); err != nil {
						return err
					}
				}
				for index, key := range []order{{0, 0}, {1, 1}} {
					rows, err := f.client.GetMany(ctx, listedTable.Schema, [][]byte{listedTable.getKey(key)})
					if err != nil {
						return err
					}
					if amounts[index] = listedTable.decodeOrder(rows[0])[columnAmount]; index == 0 {
						must(writer.Mutate(t.Context(), listedTable.newMutation(kvclient.Update, order{0, 0, 0, 0, 1}), newProductUpdate(1)))
					}
				}
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, amounts[0], amounts[1], "amounts that each write changes together")
			require.Equal(t, 1, f.store.countSnapshots())
		})
	}
}
