package metadata

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// tableSize is the estimated size of a table's rows and of all its indexes.
type tableSize struct {
	scan.SizeEstimate
	indexByteCount float64
}

// estimatedColumns are the columns of TABLES that need reads at the stores. A Row holds the table's id
// in them, which is resolved only if a statement uses the value.
var estimatedColumns = map[string]func(tableSize) float64{
	"TABLE_ROWS":     func(size tableSize) float64 { return size.KeyCount },
	"AVG_ROW_LENGTH": func(size tableSize) float64 { return size.ByteCount / max(size.KeyCount, 1) },
	"DATA_LENGTH":    func(size tableSize) float64 { return size.ByteCount },
	"INDEX_LENGTH":   func(size tableSize) float64 { return size.indexByteCount },
}

// estimateColumn returns NULL if a table group cannot be sampled.
func (v *View) estimateColumn(name string, tableID uint32) rowcodec.Value {
	schema := v.Snapshot.GetTableByID(tableID)
	size := tableSize{SizeEstimate: v.getGroupEstimates(schema)[tableID]}
	for _, index := range schema.AllIndexes {
		owner := schema
		if index.Global != nil && name == "INDEX_LENGTH" {
			owner = index.Global.Entries
		}
		size.indexByteCount += v.getGroupEstimates(owner)[index.ID].ByteCount
	}
	if v.hasFailedEstimate {
		return rowcodec.Value{}
	}
	return rowcodec.NewUint(uint64(math.Round(estimatedColumns[name](size))))
}

// getGroupEstimates samples each group once, and none after a failure, which may have taken a timeout.
func (v *View) getGroupEstimates(schema *rowcodec.Schema) map[uint32]scan.SizeEstimate {
	groupID := schema.Table.GroupId
	if v.estimatesByGroup == nil {
		v.estimatesByGroup = map[uint32]map[uint32]scan.SizeEstimate{}
	}
	if v.estimatesByGroup[groupID] == nil && !v.hasFailedEstimate {
		v.estimatesByGroup[groupID] = v.EstimateSizes(schema)
		v.hasFailedEstimate = v.estimatesByGroup[groupID] == nil
	}
	return v.estimatesByGroup[groupID]
}
