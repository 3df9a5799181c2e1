package catalog

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// GetChange returns what distinguishes the databases, table groups and finished table definitions
// of next from those of previous, or nil if nothing does. previous may be nil.
func GetChange(previous, next *protocol.Catalog) *protocol.CatalogChange {
	change := &protocol.CatalogChange{Changed: &protocol.Catalog{Version: next.Version, Databases: next.Databases}}
	changed := change.Changed
	changed.Groups, change.DroppedGroupIds = compareByID(previous.GetGroups(), next.Groups, (*protocol.TableGroup).CloneVT)
	changed.Tables, change.DroppedTableIds = compareByID(previous.GetTables(), next.Tables, getFinishedDefinition)
	if previous != nil && len(changed.Groups)+len(changed.Tables)+len(change.DroppedGroupIds)+len(change.DroppedTableIds) == 0 &&
		slices.EqualFunc(previous.Databases, next.Databases, (*protocol.Database).EqualVT) {
		return nil
	}
	return change
}

// getFinishedDefinition also clears the fields that change without a statement.
func getFinishedDefinition(table *protocol.Table) *protocol.Table {
	table = RevertTransition(table)
	table.Version, table.AutoIncrementFloor, table.HasOrderedValues, table.RecordingEpoch = 1, 0, false, 0
	return table
}

type identified[T any] interface {
	GetId() uint32
	EqualVT(T) bool
}

func compareByID[T identified[T]](previous, next []T, normalize func(T) T) (changed []T, droppedIDs []uint32) {
	remaining := make(map[uint32]T, len(previous))
	for _, element := range previous {
		remaining[element.GetId()] = element
	}
	for _, element := range next {
		old, exists := remaining[element.GetId()]
		if delete(remaining, element.GetId()); !exists || !old.EqualVT(element) && !normalize(old).EqualVT(normalize(element)) {
			changed = append(changed, normalize(element))
		}
	}
	for _, element := range previous {
		if _, isDropped := remaining[element.GetId()]; isDropped {
			droppedIDs = append(droppedIDs, element.GetId())
		}
	}
	return changed, droppedIDs
}

// ApplyChange returns the catalog that follows previous, with which it shares messages.
func ApplyChange(previous *protocol.Catalog, change *protocol.CatalogChange) *protocol.Catalog {
	return &protocol.Catalog{
		Version: change.Changed.GetVersion(), Databases: change.Changed.GetDatabases(),
		Groups: replaceByID(previous.GetGroups(), change.Changed.GetGroups(), change.DroppedGroupIds),
		Tables: replaceByID(previous.GetTables(), change.Changed.GetTables(), change.DroppedTableIds),
	}
}

func replaceByID[T identified[T]](previous, changed []T, droppedIDs []uint32) []T {
	isRemoved := map[uint32]bool{}
	for _, id := range droppedIDs {
		isRemoved[id] = true
	}
	for _, element := range changed {
		isRemoved[element.GetId()] = true
	}
	return append(slices.DeleteFunc(slices.Clone(previous), func(element T) bool { return isRemoved[element.GetId()] }), changed...)
}
