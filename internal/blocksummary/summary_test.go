package blocksummary

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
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
	require.Equal(t, "\x0c\x0d\xa6\x06\x0217", string(summary))
	require.True(t, mayContainKey(summary, []byte("GGGGsellerhsBTTTTorder-16")))
	require.False(t, mayContainKey(summary, []byte("GGGGsellerhsATTTTorder-18")))
	require.False(t, mayContainKey(summary, []byte("GGGGanother!ATTTTorder-05")))
}

func FuzzSummaryExcludesNoKeyOfItsBlock(f *testing.F) {
	f.Add(uint8(1), []byte("GGGGsellerhsATTTTorder-17,GGGGsellerhsBTTTTorder-05,GGGGs,"))
	f.Fuzz(func(t *testing.T, columnCount uint8, data []byte) {
		keys := bytes.Split(data, []byte{','})
		summary := summarizeKeys(t, 1+int(columnCount%hashvector.MaxColumnCount), keys...)
		for _, key := range keys {
			require.True(t, mayContainKey(summary, key), "key %x", key)
			mayContainKey(data, key) // A malformed summary must not panic.
		}
	})
}
