package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

// Queries that always want a hold, and never end it, get a bounded share of the partition's time.
func TestSnapshotHoldsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalDuration, step = time.Minute, time.Millisecond
		var hold snapshotHold
		var heldDuration, longestDuration, currentDuration time.Duration
		for id := range uint64(totalDuration / step) {
			synctest.Wait()
			if !hold.isActive.Load() {
				currentDuration = 0
			}
			if hold.join(&protocol.PinStep{SnapshotId: id % 100, HoldNanoseconds: int64(time.Hour)}) == 0 {
				require.True(t, hold.delayWrite(&write{}))
				hold.mu.Lock()
				hold.writes = nil // It has no replica to be proposed to.
				hold.mu.Unlock()
				heldDuration, currentDuration = heldDuration+step, currentDuration+step
				longestDuration = max(longestDuration, currentDuration)
			}
			time.Sleep(step)
		}
		require.Equal(t, maxSnapshotHold, longestDuration)
		require.InDelta(t, totalDuration/holdDebtFactor, heldDuration, float64(maxHoldDebt))
	})
}

func TestPinWaitsOnlyForPreparedWritesOfItsKeys(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(1), "old")
	c.sendStep(protocol.TransactionStep_PREPARE, statemachine.NewRawWrite([]statemachine.RawPair{{Key: makeKey(5), Value: []byte("new")}}))
	for bounds, expectedHolderCount := range map[[4]int]int{{1, 5, 6, 9}: 0, {6, 7, 8, 9}: 0, {1, 6, 7, 8}: 1, {1, 2, 5, 6}: 1} {
		step := &protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: 1}
		for _, number := range bounds {
			step.SpanBounds = append(step.SpanBounds, makeKey(number))
		}
		response := c.stores[0].Read(t.Context(), &protocol.ReadRequest{Key: makeKey(bounds[0]), Pin: step})
		require.Nil(t, response.Failure)
		require.Len(t, response.Pin.Holders, expectedHolderCount, bounds)
	}
}

func TestQueryPinsAreBoundedAndExpire(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	s := c.stores[0]
	c.put(makeKey(1), "old")
	send := func(step *protocol.PinStep) *protocol.ReadResponse {
		return s.Read(t.Context(), &protocol.ReadRequest{Key: makeKey(1), Pin: step})
	}
	for id := range uint64(maxQuerySnapshots) {
		require.Nil(t, send(&protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: id}).Failure)
		send(&protocol.PinStep{Action: protocol.PinStep_RELEASE_WRITES, SnapshotId: id})
	}
	refused := send(&protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: maxQuerySnapshots})
	require.Equal(t, protocol.FailureCode_OVERLOADED, refused.Failure.GetCode())

	s.exports.closeIdle(0)
	require.Nil(t, send(&protocol.PinStep{Action: protocol.PinStep_PIN, SnapshotId: maxQuerySnapshots}).Failure)
	require.Equal(t, protocol.FailureCode_EXPIRED, send(&protocol.PinStep{Action: protocol.PinStep_READ}).Failure.GetCode())
}

func TestLateRequestDoesNotReopenClosedSnapshot(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(1), "old")
	send := func(step *protocol.PinStep) *protocol.ReadResponse {
		step.SnapshotId = 1
		return c.stores[0].Read(t.Context(), &protocol.ReadRequest{Key: makeKey(1), Pin: step})
	}
	pinned := send(&protocol.PinStep{Action: protocol.PinStep_PIN})
	require.Nil(t, pinned.Failure)
	send(&protocol.PinStep{Action: protocol.PinStep_CLOSE})
	for _, action := range []protocol.PinStep_Action{protocol.PinStep_PIN, protocol.PinStep_COPY} {
		send(&protocol.PinStep{Action: action})
		require.Empty(t, c.stores[0].exports.queries.snapshots, action)
	}
}

func TestPinWithoutHoldOnlyReportsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hold := snapshotHold{debtEnd: time.Now().Add(maxHoldDebt)}
		require.Equal(t, maxHoldDebt-targetHoldDebt, hold.join(&protocol.PinStep{SnapshotId: 1}))
		time.Sleep(maxHoldDebt)
		require.Zero(t, hold.join(&protocol.PinStep{SnapshotId: 1}))
		require.False(t, hold.delayWrite(&write{}))
	})
}
