package binlog

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

var testIdentity = Identity{ClusterID: 0x0123456789abcdef, Epoch: 7}

// encodeGTIDRequest returns a request with the intervals between bounds, in MySQL 8.3's format if hasTags.
func encodeGTIDRequest(hasTags bool, bounds ...uint64) []byte {
	id := testIdentity.GetUUID()
	set, tags := binary.LittleEndian.AppendUint64(nil, 1), []string{""}
	if hasTags {
		set, tags = binary.LittleEndian.AppendUint64(nil, 1<<56|2<<8|1), []string{"\x00", "\x06tag"}
	}
	for _, tag := range tags {
		set = binary.LittleEndian.AppendUint64(append(append(set, id[:]...), tag...), uint64(len(bounds)/2))
		for _, bound := range bounds {
			set = binary.LittleEndian.AppendUint64(set, bound)
		}
	}
	payload := append([]byte{0, 0, 9, 0, 0, 0}, make([]byte, 4+8)...)
	return append(binary.LittleEndian.AppendUint32(payload, uint32(len(set))), set...)
}

func TestGTIDSetYieldsEachMissingTransaction(t *testing.T) {
	for _, hasTags := range []bool{false, true} {
		request, err := ParseRequest(true, encodeGTIDRequest(hasTags, 7, 9, 1, 3, 3, 5))
		require.NoError(t, err)
		require.False(t, request.IsNonblocking)
		set := request.executed[testIdentity.GetUUID()]
		require.Len(t, set, 3)
		var missing []uint64
		for number := set.findMissing(1); number < 11; number = set.findMissing(number + 1) {
			missing = append(missing, number)
		}
		require.Equal(t, []uint64{5, 6, 9, 10}, missing)
	}
}

func TestFileNameBelongsToOneEpoch(t *testing.T) {
	name := testIdentity.formatFileName(1234567)
	require.EqualValues(t, 1234567, testIdentity.parseFileName(name))
	require.Zero(t, Identity{ClusterID: testIdentity.ClusterID, Epoch: 8}.parseFileName(name))
	require.Zero(t, testIdentity.parseFileName("000001"))
}

func FuzzParseRequest(f *testing.F) {
	f.Add(true, encodeGTIDRequest(true, 1, 3))
	f.Add(true, encodeGTIDRequest(false, 1, 3)[:30])
	f.Add(false, []byte("\x04\x00\x00\x00\x01\x00\x09\x00\x00\x00file.000001"))
	f.Fuzz(func(t *testing.T, usesGTIDs bool, payload []byte) {
		request, err := ParseRequest(usesGTIDs, payload)
		require.Equal(t, usesGTIDs && err == nil, request.executed != nil)
		for _, set := range request.executed {
			require.LessOrEqual(t, 16*len(set), len(payload))
			require.Positive(t, set.findMissing(1))
		}
	})
}

func TestParseStreamNumber(t *testing.T) {
	for user, expected := range map[string]int{"feed": 0, "feed_stream": 0, "feed_stream2x": 0, "feed_stream+2": 0, "feed_stream2": 2, "a_stream1_stream32": 32} {
		require.Equal(t, expected, ParseStreamNumber(user), user)
	}
}

func TestStreamsOfOneEpochHaveTheirOwnNames(t *testing.T) {
	second, later := testIdentity, testIdentity
	second.StreamIndex, later.Epoch = 1, later.Epoch+1
	require.Equal(t, testIdentity.FormatGTIDs(3)+","+second.FormatGTIDs(1), testIdentity.FormatGTIDSets([]uint64{3, 1}))
	require.NotEqual(t, testIdentity.GetUUID(), second.GetUUID())
	require.Zero(t, second.parseFileName(testIdentity.formatFileName(1)))
	require.False(t, second.isFromOtherEpoch(testIdentity.GetUUID()))
	require.True(t, second.isFromOtherEpoch(later.GetUUID()))
}
