package sqlengine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// checkDefinitionVersion refuses the parts of table that a node of an earlier release would misread, and removes those without an effect.
func (x *execution) checkDefinitionVersion(table *protocol.Table) error {
	if x.engine.kv.GetClusterVersion() < clusterversion.V5 {
		if slices.ContainsFunc(table.ForeignKeys, func(key *protocol.ForeignKey) bool { return catalog.WritesGenerationInput(table, key) }) {
			return syntax.NewUnsupportedError("an action on the input of a virtual column until the upgrade to cluster version 5 has ended")
		}
		for _, index := range table.Indexes {
			index.UnusedPrefixes = nil
		}
	}
	return nil
}
