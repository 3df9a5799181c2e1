package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

func (c *Cluster) connectControl() {
	pool := transport.NewPool(transport.TCP{})
	c.cleanups = append(c.cleanups, pool.Close)
	c.Control = controlclient.New(pool, c.ListAddresses(RoleController))
}

// runsUnsupportedRelease reports whether Options.Executable is too old for Control to call.
func (c *Cluster) runsUnsupportedRelease(ctx context.Context) bool {
	return errors.Is(c.Control.DiscoverCluster(ctx), clusterversion.ErrUnsupported)
}

// waitForStores waits until the controller has heard from every store, so that
// new tables are spread over all of them.
func (c *Cluster) waitForStores(ctx context.Context) error {
	if c.runsUnsupportedRelease(ctx) {
		return nil
	}
	for {
		status, err := c.Control.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("wait for the stores' heartbeats: %w", err)
		}
		isSilent := func(node *Node) bool {
			return !slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool {
				return store.Address == node.Address && store.Statistics != nil &&
					(store.State == protocol.StoreState_STORE_UP || store.State == protocol.StoreState_STORE_DRAINING)
			})
		}
		if !slices.ContainsFunc(c.Stores, isSilent) {
			return nil
		}
		time.Sleep(probeInterval)
	}
}

// updateSettings applies the options that the controllers' command lines have not.
func (c *Cluster) updateSettings(ctx context.Context) error {
	if c.runsUnsupportedRelease(ctx) {
		return nil
	}
	status, err := c.Control.GetStatus(ctx)
	if err != nil {
		return err
	}
	settings := proto.CloneOf(status.Settings)
	if c.setsReplicationFactor {
		settings.ReplicationFactor = uint32(c.options.ReplicationFactor)
	}
	if c.options.DisableAutoSplit != nil {
		settings.AutoSplitDisabled = *c.options.DisableAutoSplit
	}
	if c.options.MaxPartitionBytes > 0 {
		settings.MaxPartitionBytes = uint64(c.options.MaxPartitionBytes)
	}
	if c.options.SpreadValueBytes != nil {
		settings.SpreadValueBytes = c.options.SpreadValueBytes
	}
	if c.options.LogVoterMode != nil {
		settings.LogVoterMode = *c.options.LogVoterMode
	}
	if c.options.ArchiveStreamCount != 0 {
		settings.ArchiveStreamCount = c.options.ArchiveStreamCount
	}
	if c.options.Archive != nil {
		settings.ArchiveLocation = *c.options.Archive
	}
	if proto.Equal(settings, status.Settings) {
		return nil
	}
	return c.Control.SetSettings(ctx, settings)
}

// FindControllerLeader returns the controller that leads its group.
func (c *Cluster) FindControllerLeader(ctx context.Context) (*Node, error) {
	status, err := c.Control.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range status.Controllers {
		for _, node := range c.Controllers {
			if member.Leader && member.Address == node.Address {
				return node, nil
			}
		}
	}
	return nil, fmt.Errorf("the cluster status names no local controller as leader: %v", status.Controllers)
}
