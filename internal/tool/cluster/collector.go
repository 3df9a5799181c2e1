package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const archivePollInterval = time.Second

// startCollector starts a collector if the cluster has an archive. If the options name
// the archive, it waits until the feed has started, so that the feed has every later statement.
func (c *Cluster) startCollector(ctx context.Context) error {
	if c.runsUnsupportedRelease(ctx) {
		return nil
	}
	status, err := c.Control.GetStatus(ctx)
	if err != nil || status.Feed == nil {
		return err
	}
	node, err := c.AddCollector()
	if err == nil {
		err = node.WaitUntilReady(ctx)
	}
	for feed := status.Feed; err == nil && c.options.Archive != nil && feed.GetRecord().GetPosition().GetSequence() == 0; {
		if feed.GetCollectorError() != "" {
			return fmt.Errorf("start the change feed: %s", feed.CollectorError)
		} else if err = wait.Sleep(ctx, probeInterval); err == nil {
			feed, err = c.Control.GetFeedStatus(ctx)
		}
	}
	return err
}

// AddCollectorOnDemand waits until the cluster has an archive, and starts a collector unless it has one.
// It returns nil if ctx ends first. It must not run concurrently with other methods of the cluster.
func (c *Cluster) AddCollectorOnDemand(ctx context.Context) error {
	for len(c.Collectors) == 0 && wait.Sleep(ctx, archivePollInterval) == nil {
		// An error means that no controller leads, so the next poll asks again.
		if feed, err := c.Control.GetFeedStatus(ctx); err == nil && feed != nil {
			_, err = c.AddCollector()
			return err
		}
	}
	return nil
}

// AddCollector starts one more collector. It must not run concurrently with other methods of the cluster.
func (c *Cluster) AddCollector() (*Node, error) {
	port, err := c.reservePorts(1)
	if err != nil {
		return nil, err
	}
	node, err := c.newNode(RoleCollector, len(c.Collectors), port, port)
	if err != nil {
		return nil, err
	}
	c.setCommand(node, c.sharedCPUs, nil)
	c.Collectors = append(c.Collectors, node)
	return node, node.Start()
}
