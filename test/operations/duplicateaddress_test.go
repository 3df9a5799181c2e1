package operations_test

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestStoreCannotRegisterAtARunningStoresAddress(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	arguments := []string{"store", "--data-dir", t.TempDir(), "--join", c.Controllers[0].Address,
		"--listen", "127.0.0.1:0", "--http-listen", "", "--advertise", c.Stores[0].Address}
	output, err := clustertest.RunCommand(t, arguments...)
	require.Error(t, err)
	require.Contains(t, output, "is running at that address")

	// A service manager starts the copy again while the store restarts.
	c.Stores[0].Kill()
	duplicate := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	log, err := duplicate.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, duplicate.Start())
	t.Cleanup(func() { _ = duplicate.Wait() }) // The test's context kills it.
	lines := bufio.NewScanner(log)
	for lines.Scan() && !strings.Contains(lines.Text(), "waiting to register") {
		require.NotContains(t, lines.Text(), "msg=started")
	}
	require.Contains(t, lines.Text(), "check --advertise")
	status, err := c.Control.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Stores, len(c.Stores))
}
