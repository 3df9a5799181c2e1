package blocksummary

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func summarizeKeys(t *testing.T, columnCount int, keys ...[]byte) []byte {
	collector := NewCollector(func(uint32) *protocol.KeyLayout { return hashvector.NewLayout(columnCount) })
	for _, key := range keys {
		require.NoError(t, collector.AddPointKey(pebble.InternalKey{UserKey: key}, nil))
	}
	summary, err := collector.FinishDataBlock(nil)
	require.NoError(t, err)
	return summary
}

func TestEncodingIsStable(t *testing.T) {
	summary := summarizeKeys(t, 2, []byte("GGGGsellerhsATTTTorder-17"), []byte("GGGGsellerhsBTTTTorder-05"))
	assert.Equal(t, "0c0d7400086f726465722d3137", hex.EncodeToString(summary))
	for key, expected := range map[string][2]bool{
		"GGGGsellerhsBTTTTorder-16": {true, true},
		"GGGGsellerhsATTTTorder-18": {false, false},
		"GGGGanother!ATTTTorder-05": {false, false},
		"GGGGsellerhsATTTTord":      {true, true},
		"GGGGanother!ATT":           {false, true},
		"GGGGanother!ATTTTord":      {false, false},
	} {
		require.Equal(t, expected, [2]bool{mayContainKey(summary, []byte(key), math.MaxInt), mayContainKey(summary, []byte(key), len(key))}, key)
	}

	var keys [][]byte
	for seller := range maxSeriesCount + 1 {
		keys = append(keys, fmt.Appendf(nil, "GGGGseller%02dATTTTorder-01", seller))
	}
	summary = summarizeKeys(t, 2, keys...)
	require.Equal(t, "ff0d223b2c824401a8a301210e07d05d7d7304", hex.EncodeToString(summary))
	require.True(t, mayContainKey(summary, []byte("GGGGseller07ATTTTorder"), 17))
	require.False(t, mayContainKey(summary, []byte("GGGGseller07BTTTTorder"), 17))
}

func FuzzSummaryExcludesNoKeyOfItsBlock(f *testing.F) {
	f.Add(uint8(1), []byte("GGGGsellerhsATTTTorder-17,GGGGsellerhsBTTTTorder-05,GGGGs,"))
	f.Fuzz(func(t *testing.T, columnCount uint8, data []byte) {
		keys := bytes.Split(data, []byte{','})
		summary := summarizeKeys(t, 1+int(columnCount%hashvector.MaxColumnCount), keys...)
		for _, key := range keys {
			require.True(t, mayContainKey(summary, key, math.MaxInt), "key %x", key)
			for length := range len(key) + 1 {
				require.True(t, mayContainKey(summary, key[:length], length), "prefix %x", key[:length])
				require.True(t, mayContainKey(summary, key[:length], length/2), "start %x", key[:length])
			}
			mayContainKey(data, key, math.MaxInt) // A malformed summary must not panic.
		}
	})
}
