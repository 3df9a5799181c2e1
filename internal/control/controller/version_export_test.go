package controller

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
)

// SaveClusterVersion makes the leading controller's successor start at version.
func (c *Controller) SaveClusterVersion(ctx context.Context, version clusterversion.Version) error {
	return c.service.Load().state.commitUpdate(ctx, func(u *update) error {
		u.editCatalog().ClusterVersion = uint32(version)
		return nil
	})
}
