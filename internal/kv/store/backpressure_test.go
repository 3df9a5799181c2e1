package store

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func TestLargeReadsWaitForTheirConnection(t *testing.T) {
	const requestCount, valueBytes = 200, 512 << 10
	c, key := startTestCluster(t, 1, 1, func(config *Config) { config.CPUCount = 1 }), makeKey(0)
	c.put(key, strings.Repeat("x", valueBytes))
	c.expectDeferredReads(t, slices.Repeat([]*protocol.ReadRequest{statemachine.NewRawScan(key, makeKey(1))}, requestCount))
}

func TestFirstLargeReadsOfPartitionsWaitForTheirConnection(t *testing.T) {
	const partitionCount, valueBytes = 60, 1_000_000
	c := startTestCluster(t, 1, 1, func(config *Config) { config.CPUCount = 1 })
	var requests []*protocol.ReadRequest
	for index := range partitionCount {
		requests = append(requests, &protocol.ReadRequest{Key: makeKey(index + 1)})
		c.split(requests[index].Key, uint64(1000+index))
	}
	for _, request := range requests {
		c.put(request.Key, strings.Repeat("x", valueBytes))
	}
	c.expectDeferredReads(t, requests)
}

// sendWithoutReading uses no Pool, which would close a connection that it has not read for 3 s.
func sendWithoutReading(t *testing.T, address string, requests []*protocol.ReadRequest) net.Conn {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	stream := binary.LittleEndian.AppendUint32([]byte("hotsplit"), protocol.FormatVersion)
	for index, request := range requests {
		payload, err := request.MarshalVT()
		require.NoError(t, err)
		frame := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), uint64(index+1))
		frame = append(append(frame, byte(transport.KindRequest), byte(protocol.MethodRead)), payload...)
		stream = append(binary.LittleEndian.AppendUint32(stream, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli))), frame...)
	}
	_, err = socket.Write(stream)
	require.NoError(t, err)
	_, err = io.ReadFull(socket, make([]byte, transport.HandshakeBytes))
	require.NoError(t, err)
	return socket
}

func receiveReadResponse(t *testing.T, socket net.Conn) *protocol.ReadResponse {
	for header := make([]byte, transport.HeaderBytes); ; {
		_, err := io.ReadFull(socket, header)
		require.NoError(t, err)
		payload := make([]byte, transport.DecodeHeader(header).PayloadBytes)
		_, err = io.ReadFull(socket, payload)
		require.NoError(t, err)
		if transport.DecodeHeader(header).Kind == transport.KindResponse {
			response := &protocol.ReadResponse{}
			require.NoError(t, response.UnmarshalVT(payload))
			return response
		}
	}
}

// expectDeferredReads checks that the store sheds most of requests if their connection is not read.
func (c *testCluster) expectDeferredReads(t *testing.T, requests []*protocol.ReadRequest) {
	requestCount := len(requests)
	s, _ := c.findLeader(requests[0].Key)
	initialCount := s.metrics.readCount.Load()
	socket := sendWithoutReading(t, c.addresses[0], requests)
	c.waitUntil("the store has answered", func() bool {
		return int(s.metrics.readCount.Load()-initialCount) >= requestCount
	})
	countByCode := map[protocol.FailureCode]int{}
	for range requestCount {
		countByCode[receiveReadResponse(t, socket).Failure.GetCode()]++
	}
	servedCount := countByCode[protocol.FailureCode_FAILURE_UNSPECIFIED]
	require.Positive(t, servedCount)
	require.Less(t, servedCount, requestCount/2)
	require.Equal(t, requestCount-servedCount, countByCode[protocol.FailureCode_OVERLOADED])
	c.waitUntil("the reads have released their memory", func() bool { return s.largeReplies.TryAcquire(s.config.getLargeRepliesBytes()) })
}
