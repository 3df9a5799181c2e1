package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func TestPointReadPassesWorkThatWaitsForARound(t *testing.T) {
	var blocksPolls atomic.Bool
	release := make(chan struct{})
	c := startTestCluster(t, 1, 1, func(config *Config) {
		config.CPUCount, config.YieldToNetwork = 1, func() {
			if blocksPolls.Load() {
				<-release
			}
		}
	})
	endPoll := sync.OnceFunc(func() { close(release) })
	defer endPoll()
	s := c.stores[0]
	c.put(makeKey(0), "old")
	blocksPolls.Store(true)
	s.cpu.Rounds.Charge(cpushare.TaskLane, time.Second)

	scan := statemachine.NewRawScan(makeKey(0), makeKey(1))
	scan.Scan.Order = protocol.ScanOrder_ORDER_DESCENDING
	scanned, written := make(chan *protocol.ReadResponse, 1), make(chan *protocol.WriteResponse, 1)
	go func() { scanned <- s.Read(t.Context(), scan) }()
	go func() {
		written <- s.Write(t.Context(), statemachine.NewRawWrite([]statemachine.RawPair{{Key: makeKey(0), Value: []byte("new")}}))
	}()
	r := s.replicas.find(makeKey(0))
	c.waitUntil("the scan and the write wait for a round", func() bool {
		r.readsAfterPoll.mu.Lock()
		isQueued := r.readsAfterPoll.isServing
		r.readsAfterPoll.mu.Unlock()
		return isQueued && r.group.HasUnappliedEntries(r.appliedIndex.Load())
	})
	pointResponse := s.Read(t.Context(), &protocol.ReadRequest{Key: makeKey(0)})
	require.Nil(t, pointResponse.Failure)
	require.Contains(t, string(pointResponse.Rows), "old")
	require.Empty(t, scanned)
	require.Empty(t, written)

	endPoll()
	require.Nil(t, (<-written).Failure)
	// The scan has now been planned, which refuses an order of raw keys.
	require.Equal(t, protocol.FailureCode_INVALID_REQUEST, (<-scanned).Failure.GetCode())
	c.expectValue(makeKey(0), "new")
}
