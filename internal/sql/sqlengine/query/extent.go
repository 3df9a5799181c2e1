package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// ListExtents returns the keys that a compiled query, which is not running, may read. They are
// narrower than whole tables only for a table that no other source or subquery drives, or whose first partition column has known values.
func (s *Statement) ListExtents() []scan.Extent {
	extents := make([]scan.Extent, len(s.storedTables))
	for index, t := range s.storedTables {
		extents[index].Scan.Schema = t.schema
		if len(t.joinConditions) > 0 || len(s.storedTables) > 1 && (t.isRepeated || slices.ContainsFunc(t.localConditions, (*scalar.Expression).HasSubquery)) {
			extents[index].Ranges, extents[index].HasLookups = t.listLookupRanges(), true
			continue
		}
		if path, err := t.planAccess(t.localConditions, true); err == nil && path.union == nil {
			extents[index] = scan.Extent{Scan: t.newUnfilteredScan(path, false), Ranges: []rowcodec.Range{}}
			for _, keys := range path.ranges {
				extents[index].Ranges = append(extents[index].Ranges, keys.Range)
			}
		}
	}
	return extents
}

// listLookupRanges returns ranges whose prefixes cover the lookups and the rowCache of t, or nil if those may read any key.
func (t *table) listLookupRanges() (ranges []rowcodec.Range) {
	if slices.ContainsFunc(t.localConditions, (*scalar.Expression).HasSubquery) {
		return nil
	}
	prediction := t.predictKeys()
	// A lookup of an unstorable key calls confirmVersion.
	probe := t.schema.NewRange(t.schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	probe.Prefix = t.schema.BuildProbeKey()
	if indexes := t.listUsableGlobalIndexes(); len(indexes) > 0 {
		if ranges = t.listPredictedRanges(prediction, indexes); ranges == nil {
			return nil
		}
		return append(ranges, probe)
	}
	path, err := t.choosePath(prediction.narrowConditions(t.localConditions), false)
	if err != nil {
		return nil
	}
	prefixLength := hashvector.GetPrefixLength(t.schema.Table.Layout, 1)
	for _, keys := range path.ranges {
		if len(keys.Prefix) < prefixLength {
			return nil
		}
		keys.Prefix = keys.Prefix[:prefixLength]
		ranges = append(ranges, keys.Range)
	}
	return append(ranges, probe)
}

// listPredictedRanges returns the prefixes of the predicted values in t and in the global indexes, or nil unless all start with their column.
func (t *table) listPredictedRanges(prediction *keyPrediction, indexes []*rowcodec.Index) (ranges []rowcodec.Range) {
	if prediction == nil || slices.ContainsFunc(indexes, func(index *rowcodec.Index) bool { return index.Columns[0] != t.schema.PartitionColumns[0] }) {
		return nil
	}
	// Under the id of the primary key, a range does not stand for the rows of any entry.
	keys := t.schema.NewRange(t.schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	for _, predicted := range prediction.valuesByKey {
		value, _ := prediction.columnType.ConvertKey(predicted)
		values := []rowcodec.Value{value}
		keys.Prefix = t.schema.AppendHashPrefix(nil, values)
		ranges = append(ranges, keys)
		for _, index := range indexes {
			keys.Prefix = t.schema.NewRange(index, values, rowcodec.Bound{}, rowcodec.Bound{}).Prefix
			ranges = append(ranges, keys)
		}
	}
	return ranges
}

// listUsableGlobalIndexes returns those whose first column is in a condition of t.
func (t *table) listUsableGlobalIndexes() []*rowcodec.Index {
	conditions := slices.Concat(t.localConditions, t.joinConditions)
	return slices.DeleteFunc(slices.Clone(t.schema.GlobalIndexes), func(index *rowcodec.Index) bool {
		var hasColumn func(*scalar.Expression) bool
		hasColumn = func(current *scalar.Expression) bool {
			return slices.ContainsFunc(current.Operands, hasColumn) || current.Source == t.source && current.ColumnIndex == index.Columns[0]
		}
		return !slices.ContainsFunc(conditions, hasColumn)
	})
}
