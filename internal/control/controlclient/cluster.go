package controlclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// BindCluster restricts the Client's pool to the cluster of a node that has a data
// directory. Any other Client takes its cluster from its seeds, in its first call.
func (c *Client) BindCluster(identity *protocol.StoreIdentity) {
	c.pool.BindCluster(transport.Cluster{ID: identity.ClusterId})
}

// HasForeignController reports whether a controller's address has answered for another
// cluster, and no controller of the Client's own cluster has answered since.
func (c *Client) HasForeignController() bool { return c.hasForeignController.Load() }

// DiscoverCluster binds a pool of no cluster to the one that most seeds belong to. One seed
// can belong to another cluster: a controller creates one if it is started without --join.
func (c *Client) DiscoverCluster(ctx context.Context) error {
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
			} else if version := probe.GetIdentity().GetFormatVersion(); version != 0 {
				err = checkVersion("controller "+address, version)
			}
			answers <- answer{probe.GetIdentity().GetClusterId(), err}
		}()
	}
	seedCounts, lastErr := map[uint64]int{}, errors.New("no controller address")
	for range addresses {
		next := <-answers
		if next.err != nil {
			lastErr = next.err
		} else if seedCounts[next.clusterID]++; 2*seedCounts[next.clusterID] > len(addresses) {
			break
		}
	}
	if len(seedCounts) == 0 {
		return lastErr
	}
	clusterID, err := ChooseCluster(seedCounts)
	if err == nil {
		c.BindCluster(&protocol.StoreIdentity{ClusterId: clusterID})
	}
	return err
}

// ChooseCluster returns the id with the most controllers, or zero if there is none. A tie is an error.
func ChooseCluster(controllerCounts map[uint64]int) (uint64, error) {
	ids := slices.SortedFunc(maps.Keys(controllerCounts), func(left, right uint64) int {
		return controllerCounts[right] - controllerCounts[left]
	})
	switch {
	case len(ids) == 0:
		return 0, nil
	case len(ids) > 1 && controllerCounts[ids[0]] == controllerCounts[ids[1]]:
		return 0, fmt.Errorf("of the listed controllers, as many belong to cluster %016x as to cluster %016x", ids[0], ids[1])
	}
	return ids[0], nil
}
