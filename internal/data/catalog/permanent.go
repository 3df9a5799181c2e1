package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The permanent part of a catalog is what other sessions, snapshots, table locks, backups and the change feed use.
// Below cluster version 5 it includes the temporary tables, as it does for earlier releases. See journal/session-tables.md.

// GetPermanentPart returns definition without the temporary tables and their table groups. It shares messages with definition.
func GetPermanentPart(definition *protocol.Catalog) *protocol.Catalog {
	return removeGroups(definition, findTemporaryGroups(definition))
}

// GetPermanentVersion returns a version that rises whenever the permanent part of definition changes.
func GetPermanentVersion(definition *protocol.Catalog) uint64 {
	return cmp.Or(definition.GetPermanentVersion(), definition.GetVersion())
}

// GetPermanentVersion returns the permanent version of s.Catalog.
func (s *Snapshot) GetPermanentVersion() uint64 { return GetPermanentVersion(s.Catalog) }

// IsTemporaryGroup reports whether the table group with id is outside the permanent part. s may be nil.
func (s *Snapshot) IsTemporaryGroup(id uint32) bool { return s != nil && s.isTemporaryGroup[id] }

// SetPermanentVersion completes next, which follows previous. previous may be nil.
func SetPermanentVersion(previous, next *protocol.Catalog) {
	if next.PermanentVersion = 0; !separatesTemporaryTables(next) {
		return
	}
	before, after := copyFields(GetPermanentPart(previous)), copyFields(GetPermanentPart(next))
	before.Version, before.PermanentVersion, after.Version = 0, 0, 0
	if next.PermanentVersion = next.Version; before.EqualVT(after) {
		next.PermanentVersion = GetPermanentVersion(previous)
	}
}

func separatesTemporaryTables(definition *protocol.Catalog) bool {
	return clusterversion.Decode(definition.GetClusterVersion()) >= clusterversion.V5
}

// findTemporaryGroups returns the table groups of the temporary tables and of their global indexes.
// It omits a table whose group a permanent table has joined, which earlier releases allowed.
func findTemporaryGroups(definition *protocol.Catalog) (isTemporary map[uint32]bool) {
	if !separatesTemporaryTables(definition) {
		return nil
	}
	tablesByGroup := map[uint32]*protocol.Table{}
	for _, table := range definition.Tables {
		if IsTemporaryName(table.Name) {
			tablesByGroup[table.GroupId] = table
		}
	}
	if len(tablesByGroup) == 0 {
		return nil
	}
	for _, table := range definition.Tables {
		if tablesByGroup[table.GroupId] != table {
			delete(tablesByGroup, table.GroupId)
		}
	}
	isTemporary = map[uint32]bool{}
	for _, group := range definition.Groups {
		if table := tablesByGroup[group.Id]; table != nil && group.Implicit {
			isTemporary[group.Id] = true
			for _, index := range table.Indexes {
				if index.Global != nil {
					isTemporary[index.Global.GroupId] = true
				}
			}
		}
	}
	return isTemporary
}

// removeGroups returns definition itself if isRemoved is empty.
func removeGroups(definition *protocol.Catalog, isRemoved map[uint32]bool) *protocol.Catalog {
	if len(isRemoved) == 0 {
		return definition
	}
	result := copyFields(definition)
	result.Groups = slices.DeleteFunc(slices.Clone(result.Groups), func(group *protocol.TableGroup) bool { return isRemoved[group.Id] })
	result.Tables, result.VersionTimestamps = nil, maps.Clone(result.VersionTimestamps)
	for _, table := range definition.Tables {
		if !isRemoved[table.GroupId] {
			result.Tables = append(result.Tables, table)
			continue
		}
		delete(result.VersionTimestamps, table.Id)
		if index := slices.Index(result.TableIdsWithOldBlocks, table.Id); index >= 0 {
			result.TableIdsWithOldBlocks = slices.Concat(result.TableIdsWithOldBlocks[:index], result.TableIdsWithOldBlocks[index+1:])
		}
	}
	return result
}
