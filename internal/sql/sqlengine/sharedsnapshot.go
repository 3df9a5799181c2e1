package sqlengine

import (
	"fmt"
	"hash/crc32"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// This file lets the workers of a parallel dump read one snapshot without a lock. See journal/table-locks.md.

const (
	snapshotIDVariable       = "hotsplit_snapshot_id"
	importedSnapshotVariable = "hotsplit_import_snapshot"
)

var errImportedCatalog = sqlerror.New(sqlerror.TableDefinitionChanged,
	"tables or accounts have changed since the snapshot of @@"+importedSnapshotVariable+"; take a new snapshot")

// snapshotID names a consistent snapshot to other sessions. The zero value is none.
type snapshotID struct {
	timestamp      hlc.Timestamp
	catalogVersion uint64 // The permanent version that was current both before and after timestamp.
}

// String ends with a checksum, because a mistyped timestamp could select other rows.
func (id snapshotID) String() string {
	text := fmt.Sprintf("%x-%x", uint64(id.timestamp), id.catalogVersion)
	return fmt.Sprintf("%s-%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// parseSnapshotID returns the zero value for an empty text.
func parseSnapshotID(text string) (id snapshotID, err error) {
	_, _ = fmt.Sscanf(text, "%x-%x", &id.timestamp, &id.catalogVersion) // The comparison finds every error.
	if text != "" && (text != id.String() || id.timestamp == 0) {
		return snapshotID{}, sqlerror.New(sqlerror.WrongVariableValue,
			"Variable '%s' can't be set to the value of '%.64s'; expected a value of @@%s", importedSnapshotVariable, text, snapshotIDVariable)
	}
	return id, nil
}

// exportSnapshot returns @@hotsplit_snapshot_id, which is NULL unless the session reads a consistent snapshot of some table.
func (x *execution) exportSnapshot() (native any, err error) {
	if !x.hasConsistentSnapshot() || x.transaction.GetSnapshotTimestamp() == 0 {
		return nil, nil
	} else if !x.isSnapshotCatalogConfirmed {
		return nil, errUnconfirmedSnapshotCatalog
	}
	x.transaction.ExportSnapshot(x.ctx)
	return snapshotID{x.transaction.GetSnapshotTimestamp(), x.transaction.GetSnapshotCatalog().GetPermanentVersion()}.String(), nil
}

// importSnapshot replaces takeConsistentSnapshot while @@hotsplit_import_snapshot is set.
func (x *execution) importSnapshot(id snapshotID) error {
	known := x.engine.watcher.Get()
	if known.GetPermanentVersion() < id.catalogVersion {
		known, _ = x.engine.tryRefresh(x.ctx)
	}
	if known.GetPermanentVersion() < id.catalogVersion {
		return errUnconfirmedSnapshotCatalog
	} else if known.GetPermanentVersion() > id.catalogVersion {
		return errImportedCatalog
	}
	x.initialCatalog, x.isSnapshotCatalogConfirmed, x.excludedGroups = known, true, map[uint32]error{}
	for _, name := range x.tables.names {
		if schema := known.GetTable(name.Database, name.Name); schema != nil && hlc.Timestamp(known.Catalog.VersionTimestamps[schema.Table.Id]) > id.timestamp {
			x.excludedGroups[schema.Table.GroupId] = errImportedCatalog
		}
	}
	return x.transaction.ImportSnapshot(x.ctx, id.timestamp, known)
}
