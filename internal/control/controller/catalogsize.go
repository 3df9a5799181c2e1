package controller

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

const maxCatalogBytes = 8 << 20

// measureCatalog returns the bytes of definition, which may be nil, that count towards maxCatalogBytes.
func measureCatalog(definition *protocol.Catalog) int {
	if definition == nil {
		return 0
	}
	return catalog.GetPermanentPart(definition).SizeVT()
}

// measureGrowth returns the bytes that final adds to the catalog when it replaces its table. The caller holds mu or updateLock.
func (s *clusterState) measureGrowth(final *protocol.Table) int {
	schema := s.catalog.GetTableByID(final.Id)
	if schema == nil || catalog.IsTemporaryName(final.Name) {
		return 0
	}
	return max(0, final.SizeVT()-schema.Table.SizeVT())
}

// checkCatalogGrowth refuses addedBytes beyond maxCatalogBytes. It counts the final definitions
// of the ALTER TABLE statements that have fenced their tables. The caller holds mu or updateLock.
func (s *clusterState) checkCatalogGrowth(addedBytes int) error {
	if addedBytes <= 0 || s.catalog == nil {
		return nil
	}
	size := measureCatalog(s.catalog.Catalog) + addedBytes
	for _, running := range s.jobs.running {
		if record := running.record; record.PendingAlter != nil && record.RenamedTables != nil {
			size += s.measureGrowth(record.PendingAlter.Table)
		}
	}
	if size > maxCatalogBytes {
		return sqlerror.New(sqlerror.CapacityExceeded, "the catalog would have %d bytes, above the limit of %d; not applied", size, maxCatalogBytes)
	}
	return nil
}
