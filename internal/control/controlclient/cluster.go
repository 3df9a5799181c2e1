package controlclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// BindCluster restricts the Client's pool to the cluster of a node that has a data
// directory. Any other Client takes its cluster from its seeds, in its first call.
func (c *Client) BindCluster(identity *protocol.StoreIdentity) {
	c.version.Raise(clusterversion.Decode(identity.ClusterVersion))
	c.pool.BindCluster(transport.Cluster{ID: identity.ClusterId, GetVersion: c.version.Get})
}

// HasForeignController reports whether a controller's address has answered for another
// cluster, and no controller of the Client's own cluster has answered since.
func (c *Client) HasForeignController() bool { return c.hasForeignController.Load() }

// discoverCluster binds a pool of no cluster to the one that most seeds belong to. One seed
// can belong to another cluster: a controller creates one if it is started without --join.
func (c *Client) discoverCluster(ctx context.Context) error {
	if c.pool.GetClusterID() != 0 {
		return nil
	}
	type answer struct {
		clusterID uint64
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.GetAddresses()
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			probe, err := c.ProbeController(ctx, address, &protocol.ProbeControllerRequest{})
			if err == nil && probe.GetIdentity().GetClusterId() == 0 {
				err = fmt.Errorf("%s: the controller has no cluster yet", address)
			}
			answers <- answer{probe.GetIdentity().GetClusterId(), err}
		}()
	}
	var chosenID, tiedID uint64
	seedCounts, lastErr := map[uint64]int{}, errors.New("no controller address")
	for pendingCount := len(addresses); pendingCount > 0 && 2*seedCounts[chosenID] <= len(addresses); pendingCount-- {
		next := <-answers
		if next.err != nil {
			lastErr = next.err
			continue
		}
		if seedCounts[next.clusterID]++; next.clusterID == chosenID || seedCounts[next.clusterID] > seedCounts[chosenID] {
			chosenID, tiedID = next.clusterID, 0
		} else if seedCounts[next.clusterID] == seedCounts[chosenID] {
			tiedID = next.clusterID
		}
	}
	switch {
	case chosenID == 0:
		return lastErr
	case tiedID != 0:
		return fmt.Errorf("of the controllers %v, as many belong to cluster %016x as to cluster %016x", addresses, chosenID, tiedID)
	}
	c.BindCluster(&protocol.StoreIdentity{ClusterId: chosenID})
	return nil
}
