package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestStoreCannotRegisterAtARunningStoresAddress(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	output, err := clustertest.RunCommand(t, "store", "--data-dir", t.TempDir(), "--join", c.Controllers[0].Address,
		"--listen", "127.0.0.1:0", "--http-listen", "", "--advertise", c.Stores[0].Address)
	require.Error(t, err)
	require.Contains(t, output, "is running at that address")
	status, err := c.Control.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Stores, len(c.Stores))
}
