package statemachine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// openSummarizedDatabase gives each table file the layout with getColumnCount partition columns.
func openSummarizedDatabase(t *testing.T, blockBytes int, getColumnCount func() int) *pebble.DB {
	options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true}
	options.CacheSize = 64 << 20
	options.Levels[0] = pebble.LevelOptions{BlockSize: blockBytes, FilterPolicy: bloom.FilterPolicy(2)}
	options.BlockPropertyCollectors = append(options.BlockPropertyCollectors, func() pebble.BlockPropertyCollector {
		layout := hashvector.NewLayout(getColumnCount())
		return blocksummary.NewCollector(func(uint32) *protocol.KeyLayout { return layout })
	})
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func readValues(t *testing.T, database *storage.Database, keys [][]byte) (values [][]byte) {
	reader := &storage.KeyReader{Database: database}
	for _, key := range keys {
		value, err := reader.GetValue(key)
		require.NoError(t, err)
		values = append(values, bytes.Clone(value))
	}
	require.NoError(t, reader.Close())
	return values
}

func TestKeyReaderAgreesWithMap(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 1))
		db := openSummarizedDatabase(t, 256<<(seed%3), func() int { return 1 + int(seed%4+1)/2 })
		database, expected := storage.NewDatabase(db), map[string][]byte{}
		database.UsesLastLevelFilters.Store(seed%2 == 0)
		drawKey := func(step int) []byte {
			key := []byte{3: 16, 11: byte(random.IntN(4)), 12: byte(random.IntN(6)), 16: byte(random.IntN(2))}
			key = append(key, bytes.Repeat([]byte{key[11]}, 90*int(key[11]))...)
			key = append(key, byte(random.IntN(step+2)), byte(random.IntN(2)))
			return key[:len(key)-random.IntN(20)/19*random.IntN(len(key))]
		}
		for step := range 40 {
			for range 60 {
				if key := drawKey(step); random.IntN(4) == 0 {
					delete(expected, string(key))
					require.NoError(t, db.Delete(key, pebble.NoSync))
				} else {
					expected[string(key)] = bytes.Repeat([]byte{byte(step)}, random.IntN(40))
					require.NoError(t, db.Set(key, expected[string(key)], pebble.NoSync))
				}
			}
			if step%13 == 12 {
				require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{1}, false))
			} else if step%2 == 0 {
				require.NoError(t, db.Flush())
			}
			for range 30 {
				var keys [][]byte
				for range 1 + random.IntN(40) {
					keys = append(keys, drawKey(step))
				}
				slices.SortFunc(keys[len(keys)/4:], bytes.Compare)
				for index, value := range readValues(t, database, keys) {
					require.Equal(t, expected[string(keys[index])], value, "seed %d, key %x", seed, keys[index])
				}
			}
		}
	}
}

func TestAscendingKeysReadNoDataBlock(t *testing.T) {
	const sellerCount, orderCount = 20, 20_000
	f, db := newFixture(t, smallMemTable), openSummarizedDatabase(t, 4<<10, func() int { return 2 })
	for id := range int64(orderCount) {
		for _, row := range f.newOrder(id%sellerCount, id).Mutations {
			require.NoError(t, db.Set(row.Key, row.Row, pebble.NoSync))
		}
	}
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{1}, false))
	countReadBlocks := func(firstID int64) int64 {
		missCount := db.Metrics().BlockCache.Misses
		for id := firstID; id < firstID+1000; id++ {
			var keys [][]byte
			for _, row := range f.newOrder(id%sellerCount, id).Mutations {
				keys = append(keys, row.Key)
			}
			for _, value := range readValues(t, storage.NewDatabase(db), keys) {
				require.Equal(t, id < orderCount, value != nil)
			}
		}
		return db.Metrics().BlockCache.Misses - missCount
	}
	countReadBlocks(orderCount) // Loads the indexes.
	require.Zero(t, countReadBlocks(orderCount+1000))
	require.Greater(t, countReadBlocks(0), int64(200))
}

func TestListReadsOnlyBlocksWithNewestOrders(t *testing.T) {
	const orderCount, rowLimit = 20_000, 20
	f, reference := newFixture(t, smallMemTable), newFixture(t, 16<<20)
	f.db = openSummarizedDatabase(t, 1<<10, func() int { return 2 })
	setOrder := func(id int64, isDeleted bool) {
		for _, db := range []*pebble.DB{f.db, reference.db} {
			if row := newInsert(f.orders, id%2, id, 0); isDeleted {
				require.NoError(t, db.Delete(row.Key, pebble.NoSync))
			} else {
				require.NoError(t, db.Set(row.Key, row.Row, pebble.NoSync))
			}
		}
	}
	countReadBlocks := func(rowLimit uint32) int64 {
		missCount := f.db.Metrics().BlockCache.Misses
		request := f.newSellerScan(1, protocol.ScanOrder_ORDER_DESCENDING, rowLimit)
		expected, actual := reference.read(request.CloneVT()), f.read(request)
		require.Equal(t, expected.Rows, actual.Rows)
		require.Equal(t, expected.LastSuffix, actual.LastSuffix)
		return f.db.Metrics().BlockCache.Misses - missCount
	}
	for id := range int64(orderCount) {
		setOrder(id, false)
	}
	require.NoError(t, f.db.Compact(t.Context(), []byte{0}, []byte{1}, false))
	require.Less(t, countReadBlocks(rowLimit), int64(4*rowLimit), "data and index blocks")

	// Deletions count in the summaries, so the bound is then too high.
	random := rand.New(rand.NewPCG(1, 1))
	for step := range int64(40) {
		for range 50 {
			setOrder(orderCount+4*step-random.Int64N(400), random.IntN(3) > 0)
		}
		if step%2 == 0 {
			require.NoError(t, f.db.Flush())
		}
		countReadBlocks(1 + random.Uint32N(100))
	}
}

func TestRunKeepsOnlyLastVersionOfRow(t *testing.T) {
	f := newFixture(t, smallMemTable)
	apply := func(id int64) {
		row := newInsert(f.orders, 1, id, 0)
		row.Kind = protocol.MutationKind_MUTATION_REPLACE
		_, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, newRequest(row))
		require.NoError(t, err)
	}
	apply(1)
	apply(1)
	require.Nil(t, f.applier.writeSet.Writes[0].Value)
	require.NoError(t, f.applier.Commit())
	require.NotEqual(t, f.read(newPointRead(newInsert(f.orders, 1, 2, 0).Key)).Rows,
		f.read(newPointRead(newInsert(f.orders, 1, 1, 0).Key)).Rows)
}
