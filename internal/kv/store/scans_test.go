package store

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// More large scans than the gates admit wait for a turn, and a small scan and a point read pass them.
func TestSmallReadsPassBulkScans(t *testing.T) {
	const keyCount, scanCount = 4 * maxInteractiveKeys, 12
	var isHolding atomic.Bool
	held, release := make(chan struct{}), make(chan struct{})
	c := startTestCluster(t, 1, 1, func(config *Config) {
		config.MemoryBytes = 256 << 20
		config.CPUCount, config.Yield = 1, func() {
			if isHolding.CompareAndSwap(true, false) {
				close(held)
				<-release
			}
		}
	})
	releaseTurn := sync.OnceFunc(func() { close(release) })
	defer releaseTurn()
	s := c.stores[0]
	var pairs []statemachine.RawPair
	for number := range uint32(keyCount) {
		pairs = append(pairs, statemachine.RawPair{Key: binary.BigEndian.AppendUint32(makeKey(1), number), Value: []byte("v")})
	}
	c.put(makeKey(0), "small")
	require.Nil(t, s.Write(t.Context(), statemachine.NewRawWrite(pairs)).Failure)

	// A task that stays in its yield keeps the only turn.
	var scans sync.WaitGroup
	scans.Go(func() {
		task := s.cpu.NewTask(cpushare.Bulk)
		defer task.Pause()
		for isHolding.Store(true); isHolding.Load(); time.Sleep(time.Millisecond) {
			task.Checkpoint()
		}
	})
	<-held
	for index := range 2 * scanCount {
		scans.Go(func() {
			request := statemachine.NewRawScan(makeKey(1), makeKey(2))
			request.IsBulk, request.Scan.CountOnly = index < scanCount, true
			response := s.Read(t.Context(), request)
			for response.Failure.GetCode() == protocol.FailureCode_OVERLOADED {
				response = s.Read(t.Context(), request)
			}
			if response.RowCount != keyCount {
				t.Errorf("a scan counted %d keys with failure %v, expected %d", response.RowCount, response.Failure, keyCount)
			}
		})
	}
	c.waitUntil("the unmarked scans are bulk work", func() bool { return s.gates.demotedCount.Load() == scanCount })
	c.expectValue(makeKey(0), "small")
	require.EqualValues(t, 1, s.Read(t.Context(), statemachine.NewRawScan(makeKey(0), makeKey(1))).RowCount)

	releaseTurn()
	scans.Wait()
	c.waitUntil("the gates are empty", func() bool {
		bulkCount, _ := s.gates.bulkReads.CountRequests()
		scanCount, _ := s.gates.scans.CountRequests()
		readCount, _ := s.gates.reads.CountRequests()
		return bulkCount+scanCount+readCount == 0 && s.gates.demotedCount.Load() == 0
	})
}
