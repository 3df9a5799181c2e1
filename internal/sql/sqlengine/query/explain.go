package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxListedPartitionCount keeps the partitions column of EXPLAIN readable.
const maxListedPartitionCount = 64

// Explain describes how the compiled statement reads each stored table.
func (s *Statement) Explain() (*scalar.Relation, error) {
	var rows [][]any
	for index, stored := range s.storedTables {
		row, err := stored.explainAccess()
		if err != nil {
			return nil, err
		}
		rows = append(rows, slices.Concat([]any{index + 1, stored.source.Alias}, row))
	}
	return scalar.NewTable([]string{"id", "table", "type", "key", "partition_count", "partitions", "Extra"}, rows), nil
}

func (t *table) explainAccess() ([]any, error) {
	if t.isLookup {
		return []any{"lookup", nil, nil, nil, "Key lookup for each outer row"}, nil
	}
	path, err := t.planAccess(t.localConditions, len(t.joinConditions) == 0)
	if err != nil {
		return nil, err
	}
	accessType, notes := "const", []string(nil)
	if !path.isLookup {
		scan, residual, err := t.newScan(path)
		if err != nil {
			return nil, err
		}
		if accessType = "range"; path.estimatedRowCount >= assumedRowCount {
			accessType = "ALL"
		}
		isGlobal, isCovered := path.index.Global != nil, scan.IsCoveredBy(path.index)
		filtersAtStores := len(scan.Filter) > 0 && isGlobal == isCovered
		for note, applies := range map[string]bool{
			"Global index": isGlobal, "Covering": isCovered, "Filter at stores": filtersAtStores,
			"Filter at router": len(residual) > 0 || len(scan.Filter) > 0 && !filtersAtStores,
			"Ordered by key":   path.isOrdered, "Limit at stores": scan.Limit > 0,
			"Aggregate at stores": t.aggregatesAtStores(path, scan, residual),
		} {
			if applies {
				notes = append(notes, note)
			}
		}
		slices.Sort(notes)
	}
	if t.isRepeated {
		notes = append(notes, "Hash join")
	}
	partitionIDs, err := t.listPartitionIDs(path)
	var names []string
	for _, id := range partitionIDs[:min(len(partitionIDs), maxListedPartitionCount)] {
		names = append(names, fmt.Sprintf("p%d", id))
	}
	if len(names) < len(partitionIDs) {
		names = append(names, "...")
	}
	return []any{accessType, getIndexName(t.schema, path.index), len(partitionIDs), strings.Join(names, ","), strings.Join(notes, "; ")}, err
}

func getIndexName(schema *rowcodec.Schema, index *rowcodec.Index) string {
	if index == schema.Primary {
		return "PRIMARY"
	}
	return index.Name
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
