package operations_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestPausedNodesFindReplacedControllers(t *testing.T) {
	s := startShop(t, cluster.Options{})
	first, others := s.Controllers[0], s.Controllers[1:]
	for _, node := range others {
		s.runCommand("controller", "remove", node.Address)
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	absent := []*cluster.Node{s.Stores[0], s.Routers[0]}
	for _, node := range absent {
		node.Command[slices.Index(node.Command, "--join")+1] = first.Address
	}
	s.Restart(absent...)
	s.waitUntilReplicated()

	for _, node := range absent {
		node.Pause()
	}
	first.Kill() // No answer to an earlier request names the new members.
	require.NoError(t, s.StartNodes(s.Controllers...))
	for _, node := range s.Controllers {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
	s.runCommand("controller", "remove", first.Address)
	first.Kill()
	s.waitForStore(absent[0], "is not up", func(store *protocol.StoreStatus) bool { return store.State != protocol.StoreState_STORE_UP })
	for _, node := range absent {
		node.Resume()
	}

	s.waitForStore(absent[0], "is up", func(store *protocol.StoreStatus) bool { return store.State == protocol.StoreState_STORE_UP })
	require.Eventually(t, func() bool {
		_, err := s.db.Exec("CREATE DATABASE IF NOT EXISTS later")
		return err == nil
	}, waitTimeout, 100*time.Millisecond)
	s.verifyOrders()
}
