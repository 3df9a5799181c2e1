package query

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// pushRankLimit gives the block that defines the derived table t a constant that bounds its only window function, if that is ROW_NUMBER or RANK.
//
// Invariant: the stores keep every row whose rank is within the bound. Any other row that they keep still has
// enough predecessors for a number above the bound, so the condition, which t still checks, drops it.
func (t *table) pushRankLimit(block *scope) {
	if block.relation != t.relation || block.hasLimit || !block.hasWindows() || len(block.windows.functions) > 1 {
		return
	} else if name := block.windows.functions[0].name; name != "row_number" && name != "rank" {
		return
	}
	for _, condition := range t.localConditions {
		var column, bound *scalar.Expression
		switch condition.Operator {
		case expression.Equal, expression.Less, expression.LessOrEqual:
			column, bound = condition.Operands[0], condition.Operands[1]
		case expression.Greater, expression.GreaterOrEqual:
			column, bound = condition.Operands[1], condition.Operands[0]
		default:
			continue
		}
		if column.Source == t.source && bound.IsConstant() && block.selectList[column.ColumnIndex].Source == block.windows.results {
			block.windows.maxRank = bound
		}
	}
}

// planRankLimit returns nil unless the stores can drop some of their joined rows before the window stage.
func (w *windowStage) planRankLimit(row scalar.StoredRow) *protocol.RankLimit {
	if w == nil || w.maxRank == nil {
		return nil
	}
	bound, err := w.maxRank.Evaluate()
	function := w.functions[0]
	keys := function.listSortKeys()
	if err != nil || !bound.Kind().IsInteger() || bound.Uint() < 1 || bound.Uint() > protocol.MaxRankLimit || len(keys) > protocol.MaxRankColumns {
		return nil
	}
	limit := &protocol.RankLimit{MaxRank: uint32(bound.Uint())}
	for position, key := range keys {
		switch columnIndex := row.FindColumn(key.Expression); {
		case columnIndex < 0 || key.IsJSON:
			return nil
		case position < len(function.partition):
			limit.GroupColumns = append(limit.GroupColumns, uint32(columnIndex))
		default:
			limit.SortColumns, limit.IsDescending = append(limit.SortColumns, uint32(columnIndex)), append(limit.IsDescending, key.isDescending)
		}
	}
	return limit
}
