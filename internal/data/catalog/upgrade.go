package catalog

import (
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// MarkUnknownKeyNames sets Table.HasUnknownKeyName in a catalog below cluster version 4.
// One of version 3 may have tables of earlier versions, and does not record which.
func MarkUnknownKeyNames(definition *protocol.Catalog) {
	if clusterversion.Decode(definition.ClusterVersion) < clusterversion.V4 {
		for _, table := range definition.Tables {
			table.HasUnknownKeyName = !table.HasRowID() && !table.HasPromotedKey
		}
	}
}
