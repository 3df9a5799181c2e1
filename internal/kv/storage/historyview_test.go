package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

func openMemoryDatabase(t testing.TB) *Database {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return NewDatabase(db)
}

// drawKey returns keys that are prefixes of each other, and consist of the bytes that escaping uses.
func drawKey(random *rand.Rand) []byte {
	key := []byte{1}
	for range random.IntN(4) {
		key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
	}
	return key
}

// writeRandomHistory returns the values of all keys at each timestamp.
func writeRandomHistory(t *testing.T, database *Database, random *rand.Rand) []map[string][]byte {
	states := []map[string][]byte{{}}
	var undoWriter UndoWriter
	for timestamp := hlc.Timestamp(1); timestamp < 300; timestamp++ {
		state, key, batch := maps.Clone(states[timestamp-1]), drawKey(random), database.NewBatch()
		require.NoError(t, undoWriter.AddRecord(batch, Generation(random.IntN(GenerationCount)), key, timestamp, state[string(key)]))
		if delete(state, string(key)); random.IntN(3) == 0 {
			require.NoError(t, batch.Delete(key, nil))
		} else {
			state[string(key)] = bytes.Repeat([]byte{byte(timestamp)}, random.IntN(3))
			require.NoError(t, batch.Set(key, state[string(key)], nil))
		}
		require.NoError(t, database.CommitBatch(batch))
		if states = append(states, state); random.IntN(100) == 0 {
			require.NoError(t, database.db.Flush())
		}
	}
	return states
}

func TestIteratorAtTimestampMatchesModel(t *testing.T) {
	for seed := range uint64(20) {
		random, database := rand.New(rand.NewPCG(seed, 0)), openMemoryDatabase(t)
		for timestamp, state := range writeRandomHistory(t, database, random) {
			source, err := NewIterator(database)
			require.NoError(t, err)
			source.SetTimestamp(hlc.Timestamp(timestamp), []Generation{0, 1})
			span := Span{Start: drawKey(random), End: drawKey(random)}
			if bytes.Compare(span.Start, span.End) >= 0 {
				span.End = []byte{2}
			}
			iterator, err := source.Clone(span)
			require.NoError(t, err)
			reader := KeyReader{Source: source}
			for range 6 {
				target, isForward, maxCount := drawKey(random), random.IntN(3) > 0, 1+random.IntN(8)
				var expected, actual []string
				for _, key := range slices.Sorted(maps.Keys(state)) {
					if key >= string(span.Start) && key < string(span.End) && (key >= string(target)) == isForward {
						expected = append(expected, fmt.Sprintf("%x=%x", key, state[key]))
					}
				}
				seek, step := iterator.SeekGE, iterator.Next
				if !isForward {
					seek, step = iterator.SeekLT, iterator.Prev
					slices.Reverse(expected)
				}
				for isValid := seek(target); isValid && len(actual) < maxCount; isValid = step() {
					if value, err := iterator.GetValue(); !iterator.IsAbsent() {
						require.NoError(t, err)
						actual = append(actual, fmt.Sprintf("%x=%x", iterator.Key(), value))
					}
				}
				require.Equal(t, expected[:min(maxCount, len(expected))], actual, "seed %d, timestamp %d", seed, timestamp)
				value, err := reader.GetValue(target)
				require.NoError(t, err)
				require.Equal(t, state[string(target)], value, "seed %d, timestamp %d, key %x", seed, timestamp, target)
			}
			require.NoError(t, errors.Join(reader.Close(), iterator.Close(), source.Close()))
		}
	}
}
