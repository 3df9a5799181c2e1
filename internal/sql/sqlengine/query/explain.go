package query

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxListedPartitionCount keeps the partitions column of EXPLAIN readable.
const maxListedPartitionCount = 64

// Explain describes how the compiled statement reads each stored table, in join order. It asks the
// same functions as an execution does, and afterwards the statement cannot run.
func (s *Statement) Explain() (*scalar.Relation, error) {
	var rows [][]any
	for index, stored := range s.joinOrder {
		row, err := stored.explainAccess()
		if err != nil {
			return nil, err
		}
		rows = append(rows, slices.Concat([]any{index + 1, stored.source.Alias}, row))
	}
	return scalar.NewTable([]string{"id", "table", "type", "key", "partition_count", "partitions", "Extra"}, rows), nil
}

// getSampleValue stands for the value of operand, which depends on another table, in a comparison with column.
func getSampleValue(column *rowcodec.Column, operand *scalar.Expression) rowcodec.Value {
	switch {
	case column.ValueKind.HasDate():
		return rowcodec.NewDate(time.Now())
	case operand.Kind.IsNumber():
		return rowcodec.NewInt(0)
	}
	value, _ := column.GetZeroValue()
	return value
}

func (t *table) explainAccess() ([]any, error) {
	conditions := t.localConditions
	if t.isExplained = true; !t.isHashed() {
		conditions = slices.Concat(conditions, t.joinConditions)
	}
	path, err := t.planAccess(conditions, !t.isHashed())
	if err != nil {
		return nil, err
	}
	if path.union != nil {
		return t.explainUnion(path.union), nil
	}
	notes, err := t.describeAccess(path)
	if err != nil {
		return nil, err
	}
	accessType, indexName := "range", path.index.Name
	switch {
	case t.isLookup:
		return []any{"lookup", indexName, nil, nil, notes}, nil
	case path.isLookup:
		accessType = "const"
	case path.estimatedRowCount >= plan.AssumedRowCount:
		accessType = "ALL"
	}
	partitionIDs, err := t.listPartitionIDs(path)
	var names []string
	for _, id := range partitionIDs[:min(len(partitionIDs), maxListedPartitionCount)] {
		names = append(names, fmt.Sprintf("p%d", id))
	}
	if len(names) < len(partitionIDs) {
		names = append(names, "...")
	}
	return []any{accessType, indexName, len(partitionIDs), strings.Join(names, ","), notes}, err
}

func (t *table) explainUnion(parts []*accessPath) []any {
	var names []string
	for _, part := range parts {
		names = append(names, part.index.Name)
	}
	return []any{"index_merge", strings.Join(names, ","), nil, nil, formatNotes(t.listJoinNotes(false))}
}

// listJoinNotes returns the notes that do not depend on an index, each with whether it applies.
func (t *table) listJoinNotes(isOrdered bool) map[string]bool {
	return map[string]bool{
		"Hash join": t.isHashed(), "Key lookup for each outer row": t.isLookup, "Sort at router": t.isSorted && !isOrdered,
		"Semi-join or anti-join": t.block.isJoined,
	}
}

func formatNotes(notes map[string]bool) string {
	maps.DeleteFunc(notes, func(_ string, applies bool) bool { return !applies })
	return strings.Join(slices.Sorted(maps.Keys(notes)), "; ")
}

func (t *table) describeAccess(path *accessPath) (_ string, err error) {
	notes := map[string]bool{}
	if t.compiledChange != nil {
		if _, notes["Write at stores"], err = t.compiledChange.buildBlindMutations(); err != nil {
			return "", err
		}
	}
	if !path.isLookup {
		scan, residual, err := t.newScan(path)
		if err != nil {
			return "", err
		}
		isGlobal, isCovered := path.index.Global != nil, scan.IsCoveredBy(path.index)
		isAtStores := isGlobal == isCovered
		maps.Copy(notes, map[string]bool{
			"Global index": isGlobal, "Covering": isCovered, "Filter at stores": len(scan.Filter) > 0 && isAtStores,
			"Filter at router": len(residual) > 0 || len(scan.Filter) > 0 && !isAtStores,
			"Ordered by key":   path.isOrdered, "Limit at stores": scan.Limit > 0,
			"Aggregate at stores": t.planAggregation(path, scan, residual) != nil,
		})
	}
	maps.Copy(notes, t.listJoinNotes(path.isOrdered))
	return formatNotes(notes), nil
}

func (t *table) listPartitionIDs(path *accessPath) ([]uint64, error) {
	var partitionIDs []uint64
	for _, current := range path.ranges {
		ids, err := t.Client.ListPartitionIDs(t.Context, current.Prefix)
		if err != nil {
			return nil, err
		}
		partitionIDs = append(partitionIDs, ids...)
	}
	slices.Sort(partitionIDs)
	return slices.Compact(partitionIDs), nil
}
