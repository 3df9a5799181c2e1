package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestForgetThatLeavesNoMajorityIsRefused(t *testing.T) {
	s := startShop(t, cluster.Options{})
	const remedy = "start another one, or restore a backup"
	requireRefusal := func(role string, nodes []*cluster.Node) {
		s.cutPower(nodes...)
		require.NoError(t, nodes[0].Start())
		s.waitForStatusText(remedy)
		output, _ := s.tryCommand("status")
		require.NotContains(t, output, role+" forget")
		output, err := s.tryCommand(role, "forget", nodes[1].Address)
		require.Error(t, err)
		require.Contains(t, output, "no majority")
		require.NoError(t, s.StartNodes(nodes[1:]...))
		require.NoError(t, s.WaitUntilReady(t.Context()))
	}
	requireRefusal("controller", s.Controllers)
	requireRefusal("store", s.Stores)
	s.verifyOrders()
}
