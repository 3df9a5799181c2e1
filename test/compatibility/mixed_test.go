package compatibility

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// An old and a new controller lose the third, and so do an old and a new store. Then the store of one release is left alone.
func TestForgetDuringUpgrade(t *testing.T) {
	t.Parallel()
	for name, survivorIndex := range map[string]int{"new survivor": 0, "old survivor": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.Oldest), StoreCount: 3, RouterCount: 1})
			db := c.OpenDatabase(0, "shop")
			c.Execute(db, "CREATE TABLE t (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1", "INSERT INTO t VALUES (1)")
			forget := func(role string, node *cluster.Node) {
				clustertest.WaitUntil(t, time.Minute, func() error {
					output, err := clustertest.RunCommand(t, role, "forget", node.Address, "--dir", c.Directory)
					if err != nil {
						return fmt.Errorf("%w: %s", err, output)
					}
					return nil
				})
			}
			insertRow := func(id int) {
				clustertest.WaitUntil(t, time.Minute, func() error {
					_, err := db.Exec("REPLACE INTO t VALUES (?)", id)
					return err
				})
			}
			restartOnNewBinary(t, c, c.Controllers[0], c.Stores[0])
			cluster.KillNodes(c.Controllers[2], c.Stores[2])
			forget("controller", c.Controllers[2])
			forget("store", c.Stores[2])
			waitForVoterCount(t, c, 2)
			insertRow(2)
			c.Stores[1-survivorIndex].Kill()
			forget("store", c.Stores[1-survivorIndex])
			insertRow(3)
			require.Equal(t, "1\n2\n3\n", queryText(t, db, "SELECT id FROM t ORDER BY id"))
		})
	}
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

// Router 0 is new, and router 1 is old. The stores are of both releases.
func TestStatementsAcrossRoutersOfBothReleases(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.Oldest), ControllerCount: 1, RouterCount: 2})
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE t (id BIGINT PRIMARY KEY)", "CREATE USER reader IDENTIFIED BY 'example'")
	restartOnNewBinary(t, c, slices.Concat(c.Controllers, c.Stores[1:], c.Routers[:1])...)
	waitForVersion(t, c, clusterversion.Oldest, 2)
	for index := range c.Routers {
		db, otherDB, otherRouter := c.OpenDatabase(index, "shop"), c.OpenDatabase(1-index, "shop"), c.Routers[1-index]

		// The other router is paused, so it cannot learn of the REVOKE before its next statement.
		c.Execute(db, "GRANT SELECT ON shop.* TO reader")
		reader := testmysql.Open(t, "reader:example@tcp("+otherRouter.Address+")/")
		queryText(t, reader, "SELECT * FROM shop.t WHERE id = 1")
		otherRouter.Pause()
		c.Execute(db, "REVOKE SELECT ON shop.* FROM reader")
		otherRouter.Resume()
		_, err := reader.Exec("SELECT * FROM shop.t WHERE id = 1")
		require.Error(t, err, otherRouter.Name) // A router that learns of it late also ends that account's connections.
		_, err = testmysql.Open(t, "reader:example@tcp("+otherRouter.Address+")/").Exec("SELECT * FROM shop.t WHERE id = 1")
		require.ErrorContains(t, err, "Error 1142", otherRouter.Name)

		c.Execute(db, "CREATE TABLE mixed (id INT AUTO_INCREMENT PRIMARY KEY, n INT)", "INSERT INTO mixed (n) VALUES (1)")
		c.Execute(otherDB, "ALTER TABLE mixed MODIFY n BIGINT, ADD note INT", "INSERT INTO mixed (n) VALUES (1 << 40)")
		require.Equal(t, "2\t1099511627776\n1\t1\n", queryText(t, db, "SELECT id, n FROM mixed ORDER BY id DESC LIMIT 5"))
		c.Execute(db, "TRUNCATE mixed")
		c.Execute(otherDB, "INSERT INTO mixed (n) VALUES (3)")
		require.Equal(t, "1\t3\n", queryText(t, db, "SELECT id, n FROM mixed"))
		c.Execute(otherDB, "DROP TABLE mixed")
	}
}
