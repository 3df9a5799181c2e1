package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// ListExtents returns the keys that a compiled query, which is not running, may read. They are
// narrower than whole tables only for a table that no other source or subquery drives.
func (s *Statement) ListExtents() []kvclient.Extent {
	extents := make([]kvclient.Extent, len(s.storedTables))
	for index, t := range s.storedTables {
		extents[index].Scan.Schema = t.schema
		if len(t.joinConditions) > 0 || len(s.storedTables) > 1 && (t.isRepeated || slices.ContainsFunc(t.localConditions, (*scalar.Expression).HasSubquery)) {
			continue
		}
		if path, err := t.planAccess(t.localConditions, true); err == nil {
			extents[index] = kvclient.Extent{Scan: t.newUnfilteredScan(path, false), Ranges: []rowcodec.Range{}}
			for _, keys := range path.ranges {
				extents[index].Ranges = append(extents[index].Ranges, keys.Range)
			}
		}
	}
	return extents
}
