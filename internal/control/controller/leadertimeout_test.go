package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/check"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const commandLeaderTimeout = 15 * time.Second

// requireLeaderTimeout requires that call fails for lack of a leader within maxDuration.
func (c *testCluster) requireLeaderTimeout(maxDuration time.Duration, call func() error) {
	c.t.Helper()
	startTime := time.Now()
	err := call()
	require.ErrorIs(c.t, err, controlclient.ErrUnavailable)
	require.ErrorIs(c.t, err, controlclient.ErrLeaderTimeout)
	require.Less(c.t, time.Since(startTime), maxDuration)
}

// cutOffClientAt drops the client's frames to all nodes, from its first one with method on.
func (c *testCluster) cutOffClientAt(method protocol.Method) {
	var isCutOff atomic.Bool
	c.network.SetInterceptor(func(frame simnet.Frame) bool {
		if frame.From == "client" && frame.Method == method {
			isCutOff.Store(true)
		}
		return frame.From == "client" && isCutOff.Load()
	})
}

func TestChangesEndWithoutALeader(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForVoters(c.controllers...)
		c.controllers[0].kill()
		c.controllers[1].kill()
		c.requireLeaderTimeout(35*time.Second, func() error { return c.changeSchema(newCreateDatabase("shop")) })
		c.requireLeaderTimeout(35*time.Second, func() error { return c.client.ChangePartitions(c.ctx, &protocol.ChangePartitionsRequest{}) })
		c.requireLeaderTimeout(35*time.Second, func() error {
			_, err := c.watcher.SetPrivileges(c.ctx, 0, nil)
			return err
		})
	})
}

func TestSchemaChangeOutlastsTheLeaderTimeoutWhileALeaderAnswers(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		time.Sleep(10 * time.Second) // The nodes save the cluster version.
		for _, node := range c.stores {
			node.kill()
		}
		result := make(chan error, 1)
		go func() { result <- c.changeSchema(newTruncateTable(orders.Table.Id)) }()
		time.Sleep(90 * time.Second)
		require.Empty(c.t, result)
		for _, node := range c.stores {
			c.startStore(node)
		}
		require.NoError(c.t, <-result)
	})
}

func TestCheckEndsWithoutALeader(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 64)
		client := controlclient.New(c.pool, c.addresses)
		client.SetLeaderTimeout(commandLeaderTimeout)
		c.cutOffClientAt(protocol.MethodAdmin)
		c.requireLeaderTimeout(2*commandLeaderTimeout, func() error {
			_, err := check.CheckCluster(c.ctx, check.Config{Pool: c.pool, Controller: client})
			return err
		})
	})
}

func TestRestoreEndsWithoutALeader(t *testing.T) {
	for _, method := range []protocol.Method{protocol.MethodChangeSchema, protocol.MethodGetStatus} {
		t.Run(fmt.Sprint(method), func(t *testing.T) {
			directory := t.TempDir()
			runCluster(t, 3, func(c *testCluster) {
				orders := c.createTable("orders", "", 1)
				config := backup.Config{Pool: c.pool, Controller: controlclient.New(c.pool, c.addresses), Directory: directory}
				config.Controller.SetLeaderTimeout(commandLeaderTimeout)
				_, err := backup.Create(c.ctx, config)
				require.NoError(c.t, err)
				require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
				c.cutOffClientAt(method)
				c.requireLeaderTimeout(2*commandLeaderTimeout, func() error {
					_, err := backup.Restore(c.ctx, config)
					return err
				})
			})
		})
	}
}

func TestRestoreNamesTheStoresThatItWaitsFor(t *testing.T) {
	directory := t.TempDir()
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		config := backup.Config{Pool: c.pool, Controller: c.client, Directory: directory}
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		for _, node := range c.stores {
			node.kill()
		}
		messages, result := make(chan string, 100), make(chan error, 1)
		config.OnWait = func(message string) { messages <- message }
		go func() {
			_, err := backup.Restore(c.ctx, config)
			result <- err
		}()
		time.Sleep(12 * time.Second)
		require.NotEmpty(c.t, messages)
		require.Regexp(c.t, "^waiting for the cluster to create .*; stores that are down: 1,", <-messages)
		for _, node := range c.stores {
			c.startStore(node)
		}
		require.NoError(c.t, <-result)
	})
}

// startUncopiedChanges starts concurrent changes whose catalog copies cannot reach a write quorum until the stores are resumed.
func (c *testCluster) startUncopiedChanges(changeCount int) (results <-chan error, resumeStores func()) {
	c.waitForVoters(c.controllers...)
	require.NoError(c.t, c.changeSchema(newCreateDatabase("first")))
	time.Sleep(10 * time.Second) // The nodes save the cluster version.
	c.controllers[(slices.Index(c.controllers, c.findLeader())+1)%3].kill()
	c.network.SetInterceptor(func(frame simnet.Frame) bool {
		return frame.Method == protocol.MethodSurvey && strings.HasPrefix(frame.To, "store")
	})
	client := controlclient.New(c.pool, c.addresses)
	client.SetLeaderTimeout(commandLeaderTimeout)
	errs := make(chan error, changeCount)
	go func() {
		_, err := c.watcher.ExtendPrivileges(c.ctx, 0, []byte("accounts"))
		errs <- err
	}()
	for index := range changeCount - 1 {
		go func() { errs <- client.ChangeSchema(c.ctx, newCreateDatabase(fmt.Sprint("shop", index))) }()
	}
	return errs, func() { c.network.SetInterceptor(nil) }
}

func TestChangesOutlastTheLeaderTimeoutWhileCatalogCopiesWait(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		const changeCount = 10
		results, resumeStores := c.startUncopiedChanges(changeCount)
		time.Sleep(commandLeaderTimeout + 2*time.Second)
		require.Empty(c.t, results)
		resumeStores()
		for range changeCount {
			require.NoError(c.t, <-results)
		}
	})
}

func TestConcurrentChangesReportCatalogCopiesThatTimeOut(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		const changeCount = 10
		results, _ := c.startUncopiedChanges(changeCount)
		startTime := time.Now()
		for range changeCount {
			require.ErrorContains(c.t, <-results, "remove those that will not return")
		}
		require.Less(c.t, time.Since(startTime), 25*time.Second)
	})
}
