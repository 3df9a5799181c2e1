package query

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	// Hashing scatters a range of a partition column over all partitions, so a
	// range of at most this many integers is read value by value.
	maxExpandedRange = 1024
	// Stores merge up to 2^maxMergedHashBits hash buckets cheaply. An ordered
	// scan over more buckets reads all of them again for each page, so it is
	// used only for a limit of at most maxScatteredLimit.
	maxMergedHashBits = 10
	maxScatteredLimit = 10_000
)

// keyRange is one range to scan, or one row to get if rowKey is set.
type keyRange struct {
	rowcodec.Range
	rowKey []byte
}

func (r *keyRange) getByteCount() int {
	return int(unsafe.Sizeof(*r)) + len(r.Prefix) + len(r.Lower) + len(r.Upper) + len(r.rowKey)
}

// accessPath says how to read the rows of a stored table.
type accessPath struct {
	index *rowcodec.Index
	// ranges are disjoint and in ascending index order.
	ranges     []keyRange
	rangeBytes int
	// isLookup says that every range has a rowKey.
	isLookup bool
	// isBatch says that the ranges come from a Batch, and imply no condition.
	isBatch           bool
	estimatedRowCount float64
	// hasEmptyInterval says that the bounds of an alternative contradict each other in the order of the column's type.
	hasEmptyInterval bool
	// hasMovingEntries says that only readMovingEntries may read the ranges.
	hasMovingEntries bool
	// hasFewBuckets says that each range covers few hash vectors.
	hasFewBuckets bool
	// hasScatteredRange says that a range has bounds, and still visits many hash vectors, however few keys are within those.
	hasScatteredRange bool
	// isOrdered says that the rows come in the order of the table's hint.
	isOrdered, isDescending bool
	limit                   int
	aggregation             *storeAggregation
	conditions              []*scalar.Expression
	// otherPaths are those that were not chosen, if this one is ordered and has a limit; see scanWithFallback.
	otherPaths []*accessPath
	// union, if set, is paths through several indexes that together have the matching rows, at a lower cost than this one.
	union []*accessPath
}

// planAccess chooses the cheapest index for the current values of conditions.
func (t *table) planAccess(conditions []*scalar.Expression, usesHints bool) (*accessPath, error) {
	if t.isBatchTarget {
		return t.planBatchLookup(conditions), nil
	}
	path, err := t.choosePath(conditions, usesHints)
	if err == nil && !path.index.Public { // The statement waits for the final definition.
		return nil, fmt.Errorf("index '%s' is being replaced: %w", path.index.Name, kvclient.ErrStaleSchema)
	}
	if err == nil && path.hasEmptyInterval && len(path.ranges) == 0 && !t.binding.isTemplate() {
		t.versionChecks.hasSkippedRead = true
	}
	if err == nil && path.isLookup && t.filtersBeforeLocking() {
		path.isLookup = false
	}
	if err == nil && t.hasUnstorableKey {
		err = t.confirmVersion()
	}
	return path, err
}

func (t *table) choosePath(conditions []*scalar.Expression, usesHints bool) (*accessPath, error) {
	alternatives, err := t.findAlternatives(conditions)
	if err != nil {
		return nil, err
	}
	if len(alternatives) > 1 {
		// One that selects nothing would count as the whole range of an index that it does not contradict.
		alternatives = slices.DeleteFunc(alternatives, func(current alternative) bool { return current.isContradictory(t.schema) })
		if len(alternatives) == 0 {
			return &accessPath{index: t.schema.Primary, isLookup: true, hasEmptyInterval: true, hasFewBuckets: true, conditions: conditions}, nil
		}
	}
	var path *accessPath
	expanded, expandedBytes, err := t.expandIntegerRanges(alternatives)
	if err == nil {
		path, err = t.chooseIndex(conditions, expanded, expandedBytes, usesHints)
	}
	if sqlerror.HasCode(err, sqlerror.CapacityExceeded) { // The whole ranges need less memory, but read more partitions.
		return t.chooseIndex(conditions, alternatives, 0, usesHints)
	} else if err == nil && expandedBytes > 0 && t.pathReservation != nil { // Only the ranges outlive the planning.
		t.pathReservation.Release()
		err = t.reservePathBytes(path.rangeBytes + sumRangeBytes(path.otherPaths) + sumRangeBytes(path.union))
	}
	return path, err
}

// chooseIndex returns the cheapest path for alternatives, of which expandIntegerRanges has added expandedBytes.
func (t *table) chooseIndex(conditions []*scalar.Expression, alternatives []alternative, expandedBytes int, usesHints bool) (*accessPath, error) {
	var paths []*accessPath
	matchingRowCount := math.Inf(1)
	for _, index := range t.listIndexes() {
		if !index.Public && t.hasFixedDefinition() {
			continue
		}
		hasMovingEntries := t.isUnvalidated && !t.hasFixedEntries(index, alternatives)
		if hasMovingEntries && t.requiresFixedEntries {
			continue
		}
		// Hashing scatters a range of a global index's first column, so the table is as fast to scan.
		if index.Global != nil && slices.ContainsFunc(alternatives, func(current alternative) bool {
			return len(current.listFixedValues(t.schema, index.Columns[:1])) == 0
		}) {
			continue
		}
		path, err := t.buildPath(index, alternatives, expandedBytes+sumRangeBytes(paths))
		if err != nil {
			return nil, err
		}
		path.conditions, path.hasMovingEntries = conditions, hasMovingEntries
		if usesHints {
			path.aggregation = t.aggregation
			t.applyHints(path, alternatives)
		}
		paths = append(paths, path)
		matchingRowCount = min(matchingRowCount, path.estimatedRowCount)
		if path.isLookup {
			return path, nil
		}
		if !usesHints || t.limit == 0 || len(t.order) == 0 { // No later path changes a cost, and there is no fallback.
			paths[0] = t.findCheapestPath(paths, matchingRowCount)
			paths = slices.Delete(paths, 1, len(paths))
		}
	}
	best := t.findCheapestPath(paths, matchingRowCount)
	if best.isOrdered && t.limit > 0 {
		best.otherPaths = slices.DeleteFunc(paths, func(path *accessPath) bool { return path == best })
	}
	return best, t.planUnion(best, alternatives, expandedBytes+best.rangeBytes+sumRangeBytes(best.otherPaths))
}

func sumRangeBytes(paths []*accessPath) (byteCount int) {
	for _, path := range paths {
		byteCount += path.rangeBytes
	}
	return byteCount
}

// findCheapestPath returns the first of paths with the lowest cost.
func (t *table) findCheapestPath(paths []*accessPath, matchingRowCount float64) *accessPath {
	return slices.MinFunc(paths, func(left, right *accessPath) int {
		return cmp.Compare(t.getPathCost(left, matchingRowCount), t.getPathCost(right, matchingRowCount))
	})
}

func (t *table) getPathCost(path *accessPath, matchingRowCount float64) float64 {
	rowCount := path.estimatedRowCount
	if path.isOrdered && t.limit > 0 {
		rowCount *= min(1, float64(t.limit)/matchingRowCount)
	}
	return plan.GetScanCost(rowCount, path.index == t.schema.Primary)
}

// expandIntegerRanges replaces a small range of the first partition column that
// is not fixed by its values, unless that column has few hash buckets. byteCount is the size of the added alternatives.
func (t *table) expandIntegerRanges(alternatives []alternative) (result []alternative, byteCount int, _ error) {
	for _, current := range alternatives {
		fixedCount := len(current.listFixedValues(t.schema, t.schema.PartitionColumns))
		if t.hasFewBuckets(fixedCount) || len(result) > maxAlternativeCount {
			result = append(result, current)
			continue
		}
		columnIndex := t.schema.PartitionColumns[fixedCount]
		span := current.getInterval(t.schema, columnIndex)
		first, last := span.lower.Value, span.upper.Value
		if !first.Kind().IsInteger() || first.Kind() != last.Kind() || span.isEmpty || last.Uint()-first.Uint() > maxExpandedRange {
			result = append(result, current)
			continue
		}
		valueCount := last.Uint() - first.Uint() + 1
		byteCount += int(valueCount) * (int(unsafe.Sizeof(current)) + (len(current)+1)*int(unsafe.Sizeof(constraint{})))
		if err := t.reservePathBytes(byteCount); err != nil {
			return nil, 0, err
		}
		for offset := range valueCount {
			point := rowcodec.Bound{Value: rowcodec.NewUint(first.Uint() + offset), Inclusive: true}
			if first.Kind() == rowcodec.KindInt {
				point.Value = rowcodec.NewInt(point.Value.Int())
			}
			result = append(result, slices.Concat(current, alternative{{columnIndex: columnIndex, lower: point, upper: point}}))
		}
	}
	return result, byteCount, nil
}

func (t *table) hasFewBuckets(fixedColumnCount int) bool {
	freeCount := len(t.schema.PartitionColumns) - fixedColumnCount
	return freeCount == 0 || freeCount == 1 && t.schema.Table.Layout.LastHashBits <= maxMergedHashBits
}

// buildPath charges its ranges in addition to heldBytes, which the caller holds for other paths.
func (t *table) buildPath(index *rowcodec.Index, alternatives []alternative, heldBytes int) (*accessPath, error) {
	path := &accessPath{index: index, isLookup: index == t.schema.Primary, hasFewBuckets: true}
	var row []rowcodec.Value // Only its key columns are set.
	for _, current := range alternatives {
		bounds := t.findIndexBounds(index, current)
		equalValues, partitionValues, span := bounds.equalValues, bounds.partitionValues, bounds.span
		if span.isEmpty {
			path.hasEmptyInterval = true
			continue
		}
		added := keyRange{Range: t.schema.NewRange(index, equalValues, span.lower, span.upper)}
		if index.Global == nil {
			added.Prefix = t.schema.AppendHashPrefix(added.Prefix[:0], partitionValues)
			path.hasFewBuckets = path.hasFewBuckets && t.hasFewBuckets(len(partitionValues))
			hasBounds := len(equalValues) > len(partitionValues) || !span.lower.Value.IsNull() || !span.upper.Value.IsNull()
			path.hasScatteredRange = path.hasScatteredRange || hasBounds && !t.hasFewBuckets(len(partitionValues))
		}
		if path.isLookup = path.isLookup && len(equalValues) == len(index.KeyColumns); path.isLookup {
			if row == nil {
				row = make([]rowcodec.Value, len(t.fields))
			}
			for position, columnIndex := range index.KeyColumns {
				row[columnIndex] = equalValues[position]
			}
			added.rowKey = t.schema.AppendKey(make([]byte, 0, len(added.Prefix)+len(added.Lower)), row)
		}
		heldBytes += added.getByteCount()
		if err := t.reservePathBytes(heldBytes); err != nil {
			return nil, err
		}
		path.ranges = append(path.ranges, added)
		path.estimatedRowCount += t.estimateRowCount(index, current, bounds)
	}
	slices.SortFunc(path.ranges, func(left, right keyRange) int { return bytes.Compare(left.Lower, right.Lower) })
	if path.isLookup {
		path.ranges = slices.CompactFunc(path.ranges, func(left, right keyRange) bool { return bytes.Equal(left.rowKey, right.rowKey) })
	} else {
		t.mergeRanges(path)
	}
	for position := range path.ranges {
		path.rangeBytes += path.ranges[position].getByteCount()
	}
	return path, nil
}

// indexBounds is what an alternative says about the keys of an index.
type indexBounds struct {
	// equalValues belong to the leading columns of the index, and span to the next one. A global index has no partitionValues.
	equalValues, partitionValues []rowcodec.Value
	span                         interval
}

func (t *table) findIndexBounds(index *rowcodec.Index, current alternative) indexBounds {
	columns := index.GetRangeColumns()
	bounds := indexBounds{equalValues: current.listFixedValues(t.schema, columns)}
	if index.Global == nil {
		bounds.partitionValues = current.listFixedValues(t.schema, t.schema.PartitionColumns)
	}
	for len(bounds.equalValues) < len(columns) && canSelectNull(index, len(bounds.equalValues)) && current.requiresNull(columns[len(bounds.equalValues)]) {
		bounds.equalValues = append(bounds.equalValues, rowcodec.Value{})
		bounds.equalValues = append(bounds.equalValues, current.listFixedValues(t.schema, columns[len(bounds.equalValues):])...)
	}
	if len(bounds.equalValues) < len(columns) && index.GetPrefixLength(columns[len(bounds.equalValues)]) == 0 {
		bounds.span = current.getInterval(t.schema, columns[len(bounds.equalValues)])
	}
	return bounds
}

// canSelectNull reports whether a range of index can fix the column at position to NULL. That
// is no unique key, and a global index hashes its first column only where it has a value.
func canSelectNull(index *rowcodec.Index, position int) bool {
	return !index.Unique && (index.Global == nil || position > 0)
}

func (t *table) estimateRowCount(index *rowcodec.Index, current alternative, bounds indexBounds) float64 {
	keys, fixedColumns := t.describeKeyRange(index, len(bounds.equalValues), len(bounds.partitionValues))
	keys.BoundCount = countTrue(!bounds.span.lower.Value.IsNull(), !bounds.span.upper.Value.IsNull())
	for _, value := range bounds.equalValues {
		keys.NullCount += countTrue(value.IsNull())
	}
	keys.IsJoined = slices.ContainsFunc(fixedColumns, current.isJoined)
	return keys.EstimateRowCount()
}

// mergeRanges makes sorted ranges disjoint in index order, so that no row is
// read twice and their concatenation is ordered.
func (t *table) mergeRanges(path *accessPath) {
	var merged []keyRange
	for _, next := range path.ranges {
		if len(merged) > 0 {
			last := &merged[len(merged)-1]
			order, hasSamePrefix := bytes.Compare(next.Lower, last.Upper), bytes.Equal(next.Prefix, last.Prefix)
			if order < 0 || order == 0 && hasSamePrefix {
				if bytes.Compare(next.Upper, last.Upper) > 0 {
					last.Upper = next.Upper
				}
				if global := path.index.Global; !hasSamePrefix && global != nil { // Overlapping ranges share the first column.
					last.Prefix = last.Prefix[:hashvector.GetPrefixLength(global.Entries.Table.Layout, 1)]
				} else if !hasSamePrefix {
					columnCount := t.countCommonHashes(last.Prefix, next.Prefix)
					last.Prefix = last.Prefix[:hashvector.GetPrefixLength(t.schema.Table.Layout, columnCount)]
					path.hasFewBuckets = path.hasFewBuckets && t.hasFewBuckets(columnCount)
				}
				continue
			}
		}
		merged = append(merged, keyRange{Range: next.Range})
	}
	path.ranges = merged
}

func (t *table) countCommonHashes(left, right []byte) int {
	count := len(t.schema.PartitionColumns)
	for ; count > 0; count-- {
		if length := hashvector.GetPrefixLength(t.schema.Table.Layout, count); length <= len(left) && bytes.HasPrefix(right, left[:length]) {
			break
		}
	}
	return count
}

// applyHints checks whether the index yields the order of the table's hint.
func (t *table) applyHints(path *accessPath, alternatives []alternative) {
	if len(t.order) == 0 {
		path.limit = t.limit
		return
	}
	hasOneValue := func(columnIndex int) bool {
		if !slices.ContainsFunc(alternatives, func(current alternative) bool { return !current.requiresNull(columnIndex) }) {
			return true
		}
		var first rowcodec.Value
		for position, current := range alternatives {
			span := current.getInterval(t.schema, columnIndex)
			if position == 0 {
				first = span.lower.Value
			}
			if !span.isPoint || t.schema.Columns[columnIndex].Compare(first, span.lower.Value) != 0 {
				return false
			}
		}
		return true
	}
	results := map[int]bool{} // ORDER BY can repeat a column any number of times.
	isConstant := func(columnIndex int) bool {
		if _, isKnown := results[columnIndex]; !isKnown {
			results[columnIndex] = hasOneValue(columnIndex)
		}
		return results[columnIndex]
	}
	indexColumns := slices.DeleteFunc(slices.Clone(path.index.KeyColumns), isConstant)
	order := slices.DeleteFunc(slices.Clone(t.order), func(key sortKey) bool { return isConstant(key.ColumnIndex) })
	// Sort keys after all index columns cannot change the order.
	for position, key := range order[:min(len(order), len(indexColumns))] {
		if key.ColumnIndex != indexColumns[position] || key.isDescending != order[0].isDescending || path.index.GetPrefixLength(key.ColumnIndex) != 0 {
			return
		}
	}
	if path.isLookup || path.hasFewBuckets || t.limit > 0 && t.limit <= maxScatteredLimit {
		path.isOrdered, path.limit = true, t.limit
		path.isDescending = len(order) > 0 && order[0].isDescending
	}
}
