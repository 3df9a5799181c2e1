package controller

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// recoverAccounts asks each store once for a newer catalog copy than the one with which a sole
// controller has started. The stores refuse routers whose accounts are older than that copy's.
func (c *catalogCopier) recoverAccounts(initial *protocol.Catalog) {
	ctx, own := c.state.ctx, c.buildCatalogCopy(0)
	if len(own.VoterIds) != 1 {
		return
	}
	// A copy of the same catalog can have a higher minimum accounts version.
	known := &protocol.CatalogCopyVersion{CatalogVersion: initial.Version}
	request := &protocol.SurveyRequest{ClusterId: c.state.clusterID, KnownVersion: known}
	// replaceableVersion is that of the latest accounts which no statement of this term has written.
	replaceableVersion := initial.PrivilegesVersion
	for stores := own.Stores; len(stores) > 0 && ctx.Err() == nil; _ = wait.Sleep(ctx, catalogCopyInterval) {
		responses := maps.Collect(c.state.controller.client.SurveyNodes(ctx, stores, request))
		stores = slices.DeleteFunc(slices.Clone(stores), func(node *protocol.NodeAddress) bool {
			return responses[node.StoreId] != nil
		})
		// A failed commit ends the service, and the next one asks again.
		_ = c.state.commitUpdate(ctx, func(u *update) error {
			current := c.state.catalog.Catalog
			newest, minVersion := current, uint64(0)
			for _, response := range responses {
				minVersion = max(minVersion, response.Copy.GetMinPrivilegesVersion())
				if copied := response.Copy.GetCatalog(); copied.GetPrivilegesVersion() > newest.PrivilegesVersion {
					newest = copied
				}
			}
			if minVersion > c.minPrivilegesVersion {
				c.putMinPrivilegesVersion(u, minVersion)
			}
			if newest == current {
				return nil
			}
			c.state.controller.config.Logger.Error("the controller's disk is older than the stores' catalog copies; "+
				"the accounts are recovered, but later schema changes are lost",
				"catalog_version", initial.Version, "copy_version", newest.Version)
			// Routers and stores ignore a catalog whose version does not exceed theirs.
			definition := u.editCatalog()
			definition.Version, definition.PrivilegesVersion = max(definition.Version, newest.Version+1), newest.PrivilegesVersion
			if current.PrivilegesVersion == replaceableVersion {
				definition.Privileges, replaceableVersion = newest.Privileges, newest.PrivilegesVersion
			} else {
				definition.PrivilegesVersion++
			}
			return nil
		})
	}
}
