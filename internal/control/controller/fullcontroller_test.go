package controller_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func TestFullControllerHandsOverOrKeepsServing(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForVoters(c.controllers...)
		orders, leader := c.createTable("orders", "", 1), c.findLeader()
		leader.isDiskFull.Store(true)
		time.Sleep(3 * time.Second)
		require.NotSame(c.t, leader, c.findLeader())
		for _, node := range c.controllers {
			node.isDiskFull.Store(true)
		}
		c.setDisksFull(true)
		time.Sleep(3 * time.Second)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
	})
}

// The Raft log and the files of the catalog copy are preallocated.
func TestTruncateWorksWhenTwoControllersCannotExtendFiles(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForVoters(c.controllers...)
		time.Sleep(10 * time.Second) // The nodes save the cluster version.
		orders, leader := c.createTable("orders", "", 1), c.findLeader()
		c.fillTable(orders)
		for _, node := range c.controllers {
			node.disk.SetFaults(simdisk.Faults{IsFull: node != leader})
		}
		require.NoError(c.t, c.changeSchema(newTruncateTable(orders.Table.Id)))
		for _, node := range c.controllers {
			node.disk.SetFaults(simdisk.Faults{})
		}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("later")))
		c.assertKeyCount(0)
	})
}

func TestSchemaChangesContinueWhenTwoControllersCannotExtendFiles(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		c.keepsBallast = true
		c.initialLogSegmentBytes = 256 << 10 // The changes must exceed both segments.
		for _, node := range c.controllers {
			c.startController(node)
		}
		for range 3 {
			c.addStore()
		}
		c.connectRouter()
		c.waitForVoters(c.controllers...)
		time.Sleep(10 * time.Second) // The nodes save the cluster version.
		leader := c.findLeader()
		for _, node := range c.controllers {
			node.disk.SetFaults(simdisk.Faults{IsFull: node != leader})
		}
		drop := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: "scratch"}}
		requests := []*protocol.ChangeSchemaRequest{newCreateDatabase("scratch"), drop} // The catalog does not grow.
		for index := range 2000 {
			startTime := time.Now()
			require.NoError(c.t, c.changeSchema(requests[index%2]), "schema change %d", index)
			require.Less(c.t, time.Since(startTime), 35*time.Second)
		}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("saved")))
		for _, node := range c.controllers {
			node.kill()
		}
		for _, node := range c.controllers {
			node.disk.SetFaults(simdisk.Faults{})
			c.startController(node)
		}
		require.ErrorContains(c.t, c.changeSchema(newCreateDatabase("saved")), "exists")
		require.NoError(c.t, c.changeSchema(newCreateDatabase("later")))
		for _, node := range c.controllers {
			require.Zero(c.t, node.disk.GetUsedBytes(func(path string) bool { return strings.Contains(path, "corrupt") }))
		}
	})
}

// The log fills up during a flush, which does not save the entries that are applied meanwhile.
func TestFullLogIsTruncatedWithoutFurtherGrowth(t *testing.T) {
	checkSchemaChangesOnFullControllers(t, 256<<10, 1, 24_000, 600)
}

func TestLargeCatalogFitsIntoTheSegmentsOfANewLog(t *testing.T) {
	checkSchemaChangesOnFullControllers(t, 0, 6, 60_000, 80)
}

// checkSchemaChangesOnFullControllers creates viewCount views while the disks have space. Each later change logs them again.
func checkSchemaChangesOnFullControllers(t *testing.T, initialLogSegmentBytes int64, viewCount, viewBytes, changeCount int) {
	runEmptyCluster(t, func(c *testCluster) {
		c.keepsBallast, c.initialLogSegmentBytes = true, initialLogSegmentBytes
		for _, node := range c.controllers {
			c.startController(node)
		}
		c.addStore()
		c.connectRouter()
		c.waitForVoters(c.controllers...)
		time.Sleep(10 * time.Second) // The nodes save the cluster version.
		require.NoError(c.t, c.changeSchema(newCreateDatabase("reports")))
		for index := range viewCount {
			view := &protocol.View{Name: "view" + strconv.Itoa(index), Sql: "select '" + strings.Repeat("x", viewBytes) + "'"}
			change := &protocol.ChangeSchemaRequest_ChangeViews{ChangeViews: &protocol.ChangeViews{Database: "reports", Created: view}}
			require.NoError(c.t, c.changeSchema(&protocol.ChangeSchemaRequest{Operation: change}))
		}
		for _, node := range c.controllers {
			node.disk.SetFaults(simdisk.Faults{IsFull: true, SyncDelay: 5 * time.Millisecond})
		}
		drop := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: "scratch"}}
		requests := []*protocol.ChangeSchemaRequest{newCreateDatabase("scratch"), drop}
		for index := range changeCount {
			require.NoError(c.t, c.changeSchema(requests[index%2]), "schema change %d", index)
		}
	})
}
