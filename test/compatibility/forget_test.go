package compatibility

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestForgetWaitsForTheUpgradeOfTheSurvivors(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.V2), StoreCount: 3, RouterCount: 1})
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "CREATE TABLE t (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1", "INSERT INTO t VALUES (1)")
	runUntilOutput := func(expected string, arguments ...string) {
		clustertest.WaitUntil(t, time.Minute, func() error {
			output, err := clustertest.RunCommand(t, append(arguments, "--dir", c.Directory)...)
			if result := fmt.Sprint(output, err); !strings.Contains(result, expected) {
				return fmt.Errorf("%q printed %q, expected %q", arguments, result, expected)
			}
			return nil
		})
	}
	c.Controllers[2].Kill()
	runUntilOutput("run an earlier release", "controller", "forget", c.Controllers[2].Address)
	upgradeNodes(t, c, c.Controllers[:2]...)
	runUntilOutput("was removed", "controller", "forget", c.Controllers[2].Address)

	// The partition is left with two voters, and then loses one of them.
	c.Stores[2].Kill()
	runUntilOutput("gone for good", "store", "forget", c.Stores[2].Address)
	waitForVoterCount(t, c, 2)
	c.Stores[1].Kill()
	runUntilOutput("Upgrade them first", "store", "forget", c.Stores[1].Address)
	require.NoError(t, c.Stores[0].Stop())
	c.Stores[0].Command[0] = clustertest.BuildBinary(t)
	require.NoError(t, c.Stores[0].Start()) // It is not ready until its partition has a leader.
	runUntilOutput("gone for good", "store", "forget", c.Stores[1].Address)
	clustertest.WaitUntil(t, time.Minute, func() error {
		_, err := db.Exec("REPLACE INTO t VALUES (2)")
		return err
	})
	require.Equal(t, "2\n", queryText(t, db, "SELECT COUNT(*) FROM t"))
}

func waitForVoterCount(t *testing.T, c *clustertest.Cluster, expected int) {
	clustertest.WaitUntil(t, time.Minute, func() error {
		output, err := clustertest.RunCommand(t, "partitions", "--json", "--dir", c.Directory)
		if err != nil {
			return err
		}
		var partitions []struct{ Voters []uint64 }
		require.NoError(t, json.Unmarshal([]byte(output), &partitions))
		if voters := partitions[0].Voters; len(voters) != expected {
			return fmt.Errorf("the voters are %v, expected %d", voters, expected)
		}
		return nil
	})
}
