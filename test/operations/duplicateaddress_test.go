package operations_test

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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

// A controller counts an answer to a survey as that of the store that it names.
func TestRegisteringStoreDoesNotAnswerForItsPredecessor(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	status, err := c.Control.GetStatus(t.Context())
	require.NoError(t, err)
	replaced := c.Stores[0]
	cluster.KillNodes(c.Controllers[0], replaced)
	require.NoError(t, os.RemoveAll(replaced.DataDirectory))
	require.NoError(t, replaced.Start())
	isAnswered := func(storeID uint64) bool {
		node := &protocol.NodeAddress{StoreId: storeID, Address: replaced.Address}
		return c.Control.SurveyNode(t.Context(), node, &protocol.SurveyRequest{ClusterId: status.ClusterId}) != nil
	}
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if !isAnswered(0) {
			return errors.New("the store is not registering")
		}
		return nil
	})
	for _, store := range status.Stores {
		require.False(t, isAnswered(store.StoreId))
	}
}
