package catalog

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// GetChange returns what distinguishes next from previous, apart from unfinished schema changes,
// or nil if nothing does. previous may be nil.
func GetChange(previous, next *protocol.Catalog) *protocol.CatalogChange {
	change := &protocol.CatalogChange{Changed: copyWholeFields(next)}
	changed := change.Changed
	changed.Groups, change.DroppedGroupIds = compareByID(previous.GetGroups(), next.Groups, (*protocol.TableGroup).CloneVT)
	changed.Tables, change.DroppedTableIds = compareByID(previous.GetTables(), next.Tables, getFinishedDefinition)
	if previous != nil && len(changed.Groups)+len(changed.Tables)+len(change.DroppedGroupIds)+len(change.DroppedTableIds) == 0 &&
		copyWholeFields(previous).EqualVT(changed) {
		return nil
	}
	changed.Version = next.Version
	return change
}

// copyFields returns a shallow copy of source, which may be nil.
func copyFields(source *protocol.Catalog) *protocol.Catalog {
	result := &protocol.Catalog{}
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		result.ProtoReflect().Set(field, value)
		return true
	})
	return result
}

// copyWholeFields returns the fields that every change repeats, such as the databases and the accounts. It shares their messages.
// A new field of Catalog is among them unless it is listed here.
func copyWholeFields(source *protocol.Catalog) *protocol.Catalog {
	result := copyFields(source)
	result.Version, result.PermanentVersion, result.Groups, result.Tables = 0, 0, nil, nil
	result.TableIdsWithOldBlocks, result.VersionTimestamps, result.FeedEpoch = nil, nil, 0
	return result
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
	next := copyWholeFields(change.Changed)
	next.Version = change.Changed.GetVersion()
	next.Groups = replaceByID(previous.GetGroups(), change.Changed.GetGroups(), change.DroppedGroupIds)
	next.Tables = replaceByID(previous.GetTables(), change.Changed.GetTables(), change.DroppedTableIds)
	return next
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
