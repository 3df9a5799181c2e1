package catalog

import (
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// MarkUnknownKeyNames sets Table.HasUnknownKeyName in a catalog below cluster version 3.
func MarkUnknownKeyNames(definition *protocol.Catalog) {
	if clusterversion.Decode(definition.ClusterVersion) < clusterversion.V3 {
		for _, table := range definition.Tables {
			table.HasUnknownKeyName = !table.HasRowID()
		}
	}
}
