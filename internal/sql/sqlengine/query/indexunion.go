package query

import (
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
)

// planUnion sets best.union if reading each alternative through its own cheapest index costs less than best.
func (t *table) planUnion(best *accessPath, alternatives []alternative, heldBytes int) error {
	hasOtherColumns := func(other alternative) bool {
		return !slices.EqualFunc(alternatives[0], other, func(left, right constraint) bool { return left.columnIndex == right.columnIndex })
	}
	if len(t.schema.AllIndexes) == 0 || t.isUnvalidated || !slices.ContainsFunc(alternatives, hasOtherColumns) {
		return nil
	}
	indexes := slices.DeleteFunc(t.listIndexes(), func(index *rowcodec.Index) bool { return !index.Public })
	alternativesByIndex := make([][]alternative, len(indexes))
	var totalRowCount, totalCost float64
	for _, current := range alternatives {
		chosen, minRowCount, minCost := 0, 0.0, math.Inf(1)
		for position, index := range indexes {
			if index.Global != nil && len(current.listFixedValues(t.schema, index.Columns[:1])) == 0 {
				continue
			}
			rowCount := t.estimateRowCount(index, current, t.findIndexBounds(index, current))
			if cost := plan.GetScanCost(rowCount, index == t.schema.Primary); cost < minCost {
				chosen, minRowCount, minCost = position, rowCount, cost
			}
		}
		alternativesByIndex[chosen] = append(alternativesByIndex[chosen], current)
		totalRowCount, totalCost = totalRowCount+minRowCount, totalCost+minCost
	}
	if totalCost >= min(t.getPathCost(best, min(totalRowCount, best.estimatedRowCount)), plan.AssumedRowCount) {
		return nil
	}
	var union []*accessPath
	for position, index := range indexes {
		if len(alternativesByIndex[position]) == 0 {
			continue
		}
		part, err := t.buildPath(index, alternativesByIndex[position], heldBytes+sumRangeBytes(union))
		if err != nil {
			return err
		}
		part.conditions, union = best.conditions, append(union, part)
	}
	best.union = union
	return nil
}

// readUnion calls emit once for each row that any of parts selects.
func (t *table) readUnion(parts []*accessPath, emit func() error) error {
	reservation, isEmitted := t.NewReservation("a union of indexes"), map[string]bool{}
	defer reservation.Release()
	var key []byte
	for index, part := range parts {
		err := t.readStoredRows(part, func() error {
			if key = t.schema.AppendKey(key[:0], t.source.Row); isEmitted[string(key)] {
				return nil
			} else if index < len(parts)-1 {
				isEmitted[string(key)] = true
				if err := reservation.AddEntry(len(key)); err != nil {
					return err
				}
			}
			return emit()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
