package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// Three values, two of them at the ends of the hash space, stand out among 2,000 small ones.
func TestSurveyFindsLargeValues(t *testing.T) {
	for name, rowBytes := range map[string]int{"scanned": 100, "estimated": 2000} {
		t.Run(name, func(t *testing.T) {
			db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
			require.NoError(t, err)
			defer func() { require.NoError(t, db.Close()) }()
			surveys := &valueSurveys{engine: &engine{db: db, lifecycle: newLifecycle(Config{Yield: func() {}})}}
			start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
			source := rand.NewChaCha8([32]byte{})
			addValue := func(hash uint64, rowCount int) (sizeBytes uint64) {
				for range rowCount {
					key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(start[:4:4], hash), source.Uint64())
					row := make([]byte, rowBytes-len(key))
					_, _ = source.Read(row)
					require.NoError(t, db.Set(key, row, pebble.NoSync))
				}
				return uint64(rowCount * rowBytes)
			}
			expected := []valueSize{{7 << 40, addValue(7<<40, 2000)}, {0, addValue(0, 1000)},
				{math.MaxUint64, addValue(math.MaxUint64, 600)}}
			addValue(7<<40+1, 400)
			for range 2000 {
				addValue(source.Uint64(), 2)
			}
			require.NoError(t, db.Flush())

			partition := &protocol.Descriptor{Start: start, End: end, Layout: hashvector.NewLayout(2)}
			survey, err := surveys.surveyValues(partition, uint64(8000*rowBytes), uint64(500*rowBytes))
			require.NoError(t, err)
			require.Len(t, survey.values, len(expected))
			for index, value := range survey.values {
				require.Equal(t, expected[index].hash, binary.BigEndian.Uint64(value.SampleKey[4:]))
				require.InEpsilon(t, expected[index].byteCount, value.SizeBytes, 0.05)
			}
		})
	}
}

func TestSurveyOmitsSmallValueThatCompressesWorse(t *testing.T) {
	const rowBytes, minBytes = 4096, 4 << 20
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	start, end := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	source := rand.NewChaCha8([32]byte{})
	const rowCount, randomRowCount = 8000, 256
	for index := range uint64(rowCount) {
		hash, row := source.Uint64(), make([]byte, rowBytes)
		if index < randomRowCount {
			hash = 88 << 40
			_, _ = source.Read(row)
		}
		require.NoError(t, db.Set(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(start[:4:4], hash), index), row, pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	surveys := &valueSurveys{engine: &engine{db: db, lifecycle: newLifecycle(Config{Yield: func() {}})}}
	survey, err := surveys.surveyValues(&protocol.Descriptor{Start: start, End: end, Layout: hashvector.NewLayout(2)}, rowCount*rowBytes, minBytes)
	require.NoError(t, err)
	require.Greater(t, survey.checks[88<<40].estimatedBytes, uint64(minBytes))
	require.Empty(t, survey.values)
}
