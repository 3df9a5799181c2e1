package sqlengine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// requireVersion4 refuses feature while a node may be of a release that lacks it.
func (x *execution) requireVersion4(feature string) error {
	if x.engine.kv.GetClusterVersion() < clusterversion.V4 {
		return syntax.NewUnsupportedError("%s until the upgrade to cluster version 4 has ended", feature)
	}
	return nil
}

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
	if table.AutoIdCache != 0 {
		return x.requireVersion4("AUTO_ID_CACHE")
	} else if slices.ContainsFunc(table.Indexes, (*protocol.Index).IsAddedPrimaryKey) {
		return x.requireVersion4("adding a primary key")
	} else if slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool { return len(index.Prefixes) > 0 }) {
		return x.requireVersion4("this index on a prefix")
	}
	for _, column := range table.Columns {
		if columnType, err := rowcodec.NewType(column.Type); err == nil && (columnType.IsBit() || columnType.IsFixedFloating()) {
			return x.requireVersion4("the type " + ddl.FormatType(columnType))
		}
	}
	return nil
}
