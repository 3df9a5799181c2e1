package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestExpiredNamedLockStaysFreeAfterFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		acquireLock := func(token uint64) (holderToken uint64) {
			lock := &protocol.NamedLock{Name: "migration", Token: token}
			holder, err := c.watcher.Client().ChangeNamedLock(c.ctx, protocol.NamedLockRequest_ACQUIRE, lock)
			require.NoError(c.t, err)
			return holder.Token
		}
		require.EqualValues(c.t, 1, acquireLock(1))
		time.Sleep(protocol.NamedLockLease + 2*time.Second)
		c.findLeader().kill()
		require.EqualValues(c.t, 2, acquireLock(2))
	})
}
