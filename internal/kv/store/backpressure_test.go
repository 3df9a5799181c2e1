package store

import (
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

// expectDeferredReads checks that the store sheds most of requests if their connection is not read.
func (c *testCluster) expectDeferredReads(t *testing.T, requests []*protocol.ReadRequest) {
	requestCount := len(requests)
	s, _ := c.findLeader(requests[0].Key)
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	// The client reads no reply until the test receives from payloads.
	payloads, initialCount := make(chan []byte), s.metrics.readCount.Load()
	for _, request := range requests {
		pool.CallAsync(transport.Target{Address: c.addresses[0]}, protocol.MethodRead, request,
			func(payload []byte, _ error) { payloads <- payload })
	}
	c.waitUntil("the store has answered", func() bool {
		return int(s.metrics.readCount.Load()-initialCount) >= requestCount
	})
	countByCode := map[protocol.FailureCode]int{}
	for range requestCount {
		var response protocol.ReadResponse
		if payload := <-payloads; len(payload) > 0 && response.UnmarshalVT(payload) == nil {
			countByCode[response.Failure.GetCode()]++
		}
	}
	servedCount := countByCode[protocol.FailureCode_FAILURE_UNSPECIFIED]
	require.Positive(t, servedCount)
	require.Less(t, servedCount, requestCount/2)
	require.Equal(t, requestCount-servedCount, countByCode[protocol.FailureCode_OVERLOADED])
	c.waitUntil("the reads have released their memory", func() bool { return s.largeReplies.TryAcquire(s.config.getLargeRepliesBytes()) })
}
