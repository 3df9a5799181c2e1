package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

func TestDrainWaitsUntilRowLocksAreExportedOrExpired(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	c.put(makeKey(0), "value")
	c.move(makeKey(0), 0, 1, 2)
	leader, _ := c.findLeader(makeKey(0))
	locks, startTime := &leader.rowLocks, time.Now()
	locks.mu.Lock()
	locks.table.Acquire(&protocol.LockRequest{Owner: 1}, makeKey(1), time.Since(leader.start))
	locks.mu.Unlock()
	require.EqualValues(t, 1, locks.countLocks())

	leader.Drain(t.Context()) // No request makes the successor fetch the lock.
	require.GreaterOrEqual(t, time.Since(startTime), rowlock.Lease, "Drain has returned with a valid lock")
}
