package statemachine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// pageRanker applies a protocol.RankLimit to the joined rows of one page.
type pageRanker struct {
	*protocol.RankLimit
	schema *rowcodec.Schema
	// groupIndexes maps the encoded group columns to an index of groups, each of which is sorted.
	groupIndexes map[string]int
	groups       [][]rankedRow
	byteCount    int
	// Reused buffers.
	groupKey []byte
	keys     []rowcodec.Value
}

type rankedRow struct {
	keys    []rowcodec.Value
	encoded []byte
	// byteCount is its part of pageRanker.byteCount.
	byteCount int
}

func newPageRanker(schema *rowcodec.Schema, limit *protocol.RankLimit) (*pageRanker, error) {
	columns := slices.Concat(limit.GroupColumns, limit.SortColumns)
	if limit.MaxRank < 1 || limit.MaxRank > protocol.MaxRankLimit || len(limit.IsDescending) != len(limit.SortColumns) ||
		len(columns) > protocol.MaxRankColumns || len(columns) > 0 && int(slices.Max(columns)) >= len(schema.Columns) {
		return nil, newInvalidRequest("the rank limit {%v} is invalid for a row of %d columns", limit, len(schema.Columns))
	}
	return &pageRanker{RankLimit: limit, schema: schema, groupIndexes: map[string]int{}}, nil
}

func (r *pageRanker) compareKeys(left, right []rowcodec.Value) int {
	for position, columnIndex := range r.SortColumns {
		if order := r.schema.Columns[columnIndex].Compare(left[position], right[position]); order != 0 && r.IsDescending[position] {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}

// addRow keeps the columns of row unless its group already has MaxRank rows that precede it.
func (r *pageRanker) addRow(row []rowcodec.Value, columns []uint32) {
	r.groupKey, r.keys = rowcodec.AppendColumns(r.groupKey[:0], row, r.GroupColumns), r.keys[:0]
	groupIndex, exists := r.groupIndexes[string(r.groupKey)]
	if !exists {
		groupIndex = len(r.groups)
		r.groupIndexes[string(r.groupKey)], r.groups, r.byteCount = groupIndex, append(r.groups, nil), r.byteCount+len(r.groupKey)
	}
	for _, columnIndex := range r.SortColumns {
		r.keys = append(r.keys, row[columnIndex])
	}
	group, lastIndex := r.groups[groupIndex], int(r.MaxRank)-1
	if len(group) > lastIndex && r.compareKeys(r.keys, group[lastIndex].keys) > 0 {
		return
	}
	copiedKeys := rowcodec.AppendTransientRow(nil, r.keys)
	added := rankedRow{keys: rowcodec.DecodeTransientRow(nil, copiedKeys), encoded: rowcodec.AppendColumns(nil, row, columns)}
	added.byteCount = partialAggregateBytes + len(copiedKeys) + len(added.encoded)
	position, _ := slices.BinarySearchFunc(group, added, func(held, added rankedRow) int { return r.compareKeys(held.keys, added.keys)*2 - 1 })
	group, r.byteCount = slices.Insert(group, position, added), r.byteCount+added.byteCount
	for len(group) > lastIndex+1 && r.compareKeys(group[len(group)-1].keys, group[lastIndex].keys) > 0 {
		group, r.byteCount = group[:len(group)-1], r.byteCount-group[len(group)-1].byteCount
	}
	r.groups[groupIndex] = group
}

func (r *pageRanker) appendRows(packed []byte) []byte {
	for _, group := range r.groups {
		for _, row := range group {
			packed = protocol.AppendPackedRow(packed, protocol.PackedRow{Value: row.encoded})
		}
	}
	return packed
}
