package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func getHTTPStatus(node *cluster.Node, path string) int {
	response, err := http.Get("http://" + node.HTTPAddress + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func waitForHTTPStatus(t *testing.T, node *cluster.Node, path string, expected int) {
	t.Helper()
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if status := getHTTPStatus(node, path); status != expected {
			return fmt.Errorf("%s of %s has status %d, expected %d", path, node.Name, status, expected)
		}
		return nil
	})
}

func removeFlag(node *cluster.Node, name string) {
	index := slices.Index(node.Command, name)
	node.Command = slices.Delete(node.Command, index, index+2)
}

// The new cluster gives its table the same ids and stores as the lost one's.
func TestRouterOfLostClusterDoesNotReachItsSuccessor(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{RouterCount: 2})
	survivor := c.OpenDatabase(0, "shop")
	c.Execute(survivor, "CREATE TABLE orders (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1", "INSERT INTO orders VALUES (1)")

	replaced := slices.Concat(c.Controllers, c.Stores, c.Routers[1:])
	cluster.KillNodes(replaced...)
	for _, node := range slices.Concat(c.Controllers, c.Stores) {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	c.Restart(replaced...)
	successor := c.OpenDatabase(1, "shop")
	clustertest.WaitUntil(t, waitTimeout, func() error {
		_, err := successor.Exec("CREATE TABLE IF NOT EXISTS refunds (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
		return err
	})
	c.Execute(successor, "INSERT INTO refunds VALUES (7)")

	_, err := survivor.Exec("INSERT INTO orders VALUES (2)")
	require.ErrorContains(t, err, "Error 1213")
	var id, rowCount int
	require.ErrorContains(t, survivor.QueryRow("SELECT id FROM orders WHERE id = 7").Scan(&id), "Error 1213")
	require.NoError(t, successor.QueryRow("SELECT COUNT(*) FROM refunds").Scan(&rowCount))
	require.Equal(t, 1, rowCount)
	waitForHTTPStatus(t, c.Routers[0], "/ready", http.StatusServiceUnavailable)
}

func TestControllersOfAnotherClusterCountAsDown(t *testing.T) {
	s := startShop(t, cluster.Options{})
	cluster.KillNodes(s.Controllers...)
	for _, node := range s.Controllers {
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".saved"))
	}
	s.Restart(s.Controllers...)
	_, err := s.db.Exec("CREATE DATABASE misplaced")
	require.ErrorContains(t, err, "wrong node")
	s.waitForOrders()
	require.Equal(t, http.StatusOK, getHTTPStatus(s.Routers[0], "/ready"))

	cluster.KillNodes(s.Controllers...)
	for _, node := range s.Controllers {
		require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(node.DataDirectory+".saved", node.DataDirectory)))
	}
	s.Restart(s.Controllers...)
	s.verifyOrders()
}

func TestControllerWithoutJoinCapturesNoRouter(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{RouterCount: 2})
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY)")
	founder := c.Controllers[0]
	founder.Kill()
	require.NoError(t, os.RemoveAll(founder.DataDirectory))
	removeFlag(founder, "--join")
	c.Restart(founder)
	c.Restart(c.Controllers[1:]...)

	// A router that starts asks a random controller first.
	for range 6 {
		c.Restart(c.Routers[1])
		c.Execute(c.OpenDatabase(1, ""), "INSERT INTO shop.orders VALUES (NULL)")
	}
	c.Execute(c.OpenDatabase(0, ""), "CREATE DATABASE archive")
}
