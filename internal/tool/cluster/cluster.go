// Package cluster runs a hotsplit cluster on one machine, with each node as its
// own process on loopback.
//
// A node's command line is self-contained: anyone may kill a node and run the
// command again. The death of a node does not affect the others. On Linux the
// nodes end with the process that started them.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

const startTimeout = 2 * time.Minute

// Cluster is a started local cluster.
type Cluster struct {
	Directory   string
	Controllers []*Node
	Stores      []*Node
	Routers     []*Node
	Collectors  []*Node // Empty without an archive.
	// Control reaches the controllers until the cluster stops.
	Control *controlclient.Client

	options   Options
	isRestart bool // Whether an earlier start created the directory.
	// setsReplicationFactor is false if options.ReplicationFactor is a saved or default value, which `settings` may have replaced.
	setsReplicationFactor bool
	storeCPUs             [][]int // CPUs of each store; nil without pinning.
	sharedCPUs            []int   // CPUs of the other nodes; nil without pinning.
	cleanups              []func()
	stopOnce              sync.Once
	manifestMu            sync.Mutex // Serializes writes of cluster.json.
	isPublished           bool       // Whether cluster.json is maintained. Guarded by manifestMu.
}

// Start starts all nodes, waits until every router serves SQL and writes
// cluster.json. After an error no node is running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, options: options}
	if err := c.start(ctx); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700); err != nil {
		return err
	}
	if err := c.lockDirectory(); err != nil {
		return err
	}
	if err := c.resolveOptions(); err != nil {
		return err
	}
	if err := c.defineNodes(); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(c.Directory, manifestName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	c.connectControl()
	// The ports become permanent only once they are known to be usable.
	if err := c.saveLayout(); err != nil {
		return err
	}
	if err := c.StartNodes(c.ListNodes()...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if c.isRestart || c.options.Archive != nil || c.options.ArchiveStreamCount != 0 || c.options.LogVoterMode != nil {
		if err := c.updateSettings(ctx); err != nil {
			return fmt.Errorf("update the cluster settings: %w", err)
		}
	}
	if err := c.startCollector(ctx); err != nil {
		return err
	}
	c.manifestMu.Lock()
	c.isPublished = true
	c.manifestMu.Unlock()
	return c.writeManifest()
}

func (c *Cluster) lockDirectory() error {
	file, err := os.OpenFile(filepath.Join(c.Directory, "cluster.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, func() { file.Close() })
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s: %w; stop the cluster that uses this directory first", c.Directory, err)
	}
	return nil
}

// ListNodes returns the controllers, stores, routers and collectors, in this order.
func (c *Cluster) ListNodes() []*Node {
	return slices.Concat(c.Controllers, c.Stores, c.Routers, c.Collectors)
}

// ListAddresses returns the addresses at which the nodes of a role are reached.
func (c *Cluster) ListAddresses(role Role) []string {
	return c.BuildManifest().ListAddresses(role)
}

// AddStore starts one more store. It must not run concurrently with other
// methods of the cluster.
func (c *Cluster) AddStore() (*Node, error) {
	node, err := c.defineStore(len(c.Stores))
	if err != nil {
		return nil, err
	}
	c.Stores = append(c.Stores, node)
	c.options.StoreCount = len(c.Stores)
	return node, errors.Join(c.saveLayout(), node.Start())
}

// Stop ends all nodes gracefully, routers first. That includes nodes that
// another process started again from their command lines.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		for _, nodes := range [][]*Node{c.Routers, c.Collectors, c.Stores, c.Controllers} {
			var group sync.WaitGroup
			for _, node := range nodes {
				group.Go(func() { _ = node.Stop() }) // The node's log has the reason for a failure.
			}
			group.Go(func() { stopRestartedNodes(nodes) })
			group.Wait()
		}
		c.releaseResources()
	})
}

// Kill ends all nodes with SIGKILL and releases the directory and the ports.
func (c *Cluster) Kill() {
	c.stopOnce.Do(func() {
		KillNodes(c.ListNodes()...)
		c.releaseResources()
	})
}

func (c *Cluster) releaseResources() {
	for _, cleanup := range slices.Backward(c.cleanups) {
		cleanup()
	}
}
