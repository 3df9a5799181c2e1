package kvclient

import (
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// GetClusterVersion returns the highest version given to UpdateClusterVersion, or V1.
func (c *Client) GetClusterVersion() clusterversion.Version { return c.version.Get() }

// UpdateClusterVersion takes the cluster version from a catalog, and keeps that for read-only transactions.
func (c *Client) UpdateClusterVersion(snapshot *catalog.Snapshot) {
	c.Catalog.Store(snapshot)
	c.version.Raise(clusterversion.Decode(snapshot.Catalog.ClusterVersion))
}
