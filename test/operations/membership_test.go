package operations_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestAddDrainAndRemoveStore(t *testing.T) {
	exits := make(chan *cluster.Node, 10)
	s := startShop(t, cluster.Options{OnExit: func(node *cluster.Node, _ error) { exits <- node }})
	removed := s.Stores[0]
	output, err := s.tryCommand("store", "drain", removed.Address)
	require.Error(t, err)
	require.Contains(t, output, "add a store first")

	added, err := s.AddStore()
	require.NoError(t, err)
	s.waitForStore(added, "receives replicas", hasReplicas)
	require.Contains(t, s.runCommand("store", "drain", removed.Address), "is empty")
	s.runCommand("store", "remove", removed.Address)
	select {
	case node := <-exits:
		require.Equal(t, removed, node)
		require.Contains(t, node.ReadLogTail(1), "was removed from the cluster")
	case <-time.After(waitTimeout):
		t.Fatal("the removed store kept running")
	}
	require.NotContains(t, s.runCommand("status"), removed.Address)
	require.Empty(t, s.verifyOrders())
}

func TestDeadStoreIsRebuilt(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 4})
	dead := s.Stores[1]
	dead.Kill()
	s.waitForStore(dead, "loses its replicas", hasNoReplicas)
	s.waitUntilReplicated()

	// The rebuilt replicas carry the cluster through a second failure.
	s.Stores[2].Kill()
	s.waitForOrders()
	s.Restart(dead, s.Stores[2])
	s.waitUntilReplicated()
	s.verifyOrders()
}

func TestLosingAZoneLosesNothing(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 6, ZoneCount: 3})
	lost := slices.DeleteFunc(slices.Clone(s.Stores), func(node *cluster.Node) bool { return node.Zone != s.Stores[0].Zone })
	cluster.KillNodes(append(lost, s.Controllers[0])...)
	s.waitForOrders()

	// The zone returns with empty disks.
	for _, node := range append(lost, s.Controllers[0]) {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		s.Restart(node)
	}
	s.waitUntilReplicated()
	s.verifyOrders()
}

func TestFiveReplicasSurviveTwoFailures(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 5, ReplicationFactor: 5})
	cluster.KillNodes(s.Stores[:2]...)
	s.waitForOrders()
	s.Restart(s.Stores[:2]...)
	s.waitUntilReplicated()
	s.verifyOrders()
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 4})
	for _, node := range slices.Concat(s.Controllers, s.Stores) {
		require.NoError(t, node.Stop())
		s.Restart(node)
		s.waitForOrders()
	}
	require.Empty(t, s.verifyOrders())
}

func TestEmptyControllerRejoinsAndALostOneIsForgotten(t *testing.T) {
	s := startShop(t, cluster.Options{})
	var before, after struct {
		ClusterID string `json:"cluster_id"`
	}
	s.runJSONCommand(&before, "status")
	s.Controllers[0].Kill()
	require.NoError(t, os.RemoveAll(s.Controllers[0].DataDirectory))
	s.Restart(s.Controllers[0])

	// A reboot while another member is gone leaves the group without a leader.
	s.cutPower(s.Controllers[1:]...)
	require.NoError(t, s.Controllers[1].Start())
	output, err := s.tryCommand("status", "--timeout", "3s")
	require.Error(t, err)
	require.Contains(t, output, "controller is unavailable")
	s.runCommand("controller", "forget", s.Controllers[2].Address)

	s.Execute(s.db, "CREATE TABLE items (id BIGINT PRIMARY KEY)")
	s.runJSONCommand(&after, "status")
	require.Equal(t, before, after)
	s.waitForStatus("two controllers remain", func(status *protocol.ClusterStatus) bool { return len(status.Controllers) == 2 })
	require.Empty(t, s.verifyOrders())
}

func TestControllerWithALostDiskIsForgottenAfterAFullRestart(t *testing.T) {
	s := startShop(t, cluster.Options{})
	s.cutPower(s.Controllers...)
	require.NoError(t, os.RemoveAll(s.Controllers[0].DataDirectory))
	for _, controller := range s.Controllers {
		require.NoError(t, controller.Start())
	}
	_, err := s.tryCommand("status", "--timeout", "3s")
	require.Error(t, err)
	output, err := s.tryCommand("controller", "forget", s.Controllers[1].Address)
	require.Error(t, err)
	require.Contains(t, output, "is running")

	s.runCommand("controller", "forget", s.Controllers[0].Address)
	require.NoError(t, s.WaitUntilReady(t.Context()))
	s.waitForStatus("three controllers vote", func(status *protocol.ClusterStatus) bool { return len(status.Controllers) == 3 })
	require.Empty(t, s.verifyOrders())
}

// The controller package kills the leader at every single step in virtual time.
// Here SIGKILL arrives a few milliseconds into each kind of change.
func TestPartitionChangesSurviveTheControllerLeader(t *testing.T) {
	s := startShop(t, cluster.Options{StoreCount: 5})
	listPartitions := func() (partitions []struct{ ID uint64 }) {
		s.runJSONCommand(&partitions, "partitions", "shop.orders")
		return partitions
	}
	executeDuringFailover := func(delay time.Duration, statement string) {
		leader, err := s.FindControllerLeader(t.Context())
		require.NoError(t, err)
		killed := make(chan struct{})
		time.AfterFunc(delay, func() {
			leader.Kill()
			close(killed)
		})
		s.Execute(s.db, statement)
		<-killed
		s.Restart(leader)
	}
	for round, delay := range []time.Duration{2 * time.Millisecond, 15 * time.Millisecond} {
		partitionCount := len(listPartitions())
		executeDuringFailover(delay, fmt.Sprintf("ALTER TABLE orders SPLIT INTO PARTITIONS 4 BY HOT VALUE (%d)", round))
		partitions := listPartitions()
		require.Len(t, partitions, partitionCount+5)
		executeDuringFailover(delay, fmt.Sprintf("ALTER TABLE orders MOVE PARTITIONS p%d, p%d TO '%s'", partitions[0].ID, partitions[1].ID, s.Stores[round].Address))
		executeDuringFailover(delay, fmt.Sprintf("ALTER TABLE orders MERGE PARTITIONS p%d, p%d", partitions[0].ID, partitions[1].ID))
		require.Len(t, listPartitions(), partitionCount+4)
	}
	clustertest.WaitUntil(t, waitTimeout, func() error {
		var events []struct{ Kind, Error string }
		s.runJSONCommand(&events, "events", "--limit", "2000")
		if !slices.Contains(events, struct{ Kind, Error string }{Kind: "merge"}) {
			return fmt.Errorf("no merge among the events %v", events)
		}
		return nil
	})
	require.Empty(t, s.verifyOrders())
}
