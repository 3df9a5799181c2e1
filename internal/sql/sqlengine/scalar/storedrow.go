package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// StoredRow is the row that stores evaluate for a scan: the columns of Sources, in their order.
type StoredRow struct {
	Sources []*Source
	Schema  *rowcodec.Schema
}

// FindColumn returns the index of the column whose stored values e has, or -1.
func (r StoredRow) FindColumn(e *Expression) int {
	offset := 0
	for _, source := range r.Sources {
		if e.IsStoredColumnOf(source) {
			return offset + e.ColumnIndex
		}
		offset += len(source.Row)
	}
	return -1
}

// Translate is Expression.ToStoreNode for r.
func (r StoredRow) Translate(e *Expression) (*expression.Node, error) {
	if len(r.Sources) == 1 {
		return e.ToStoreNode(r.Sources[0], nil)
	}
	return e.Translate(nil, nil, func(current *Expression) (*expression.Node, error) {
		if columnIndex := r.FindColumn(current); columnIndex >= 0 {
			return expression.NewColumn(columnIndex), nil
		} else if slices.ContainsFunc(r.Sources, func(source *Source) bool { return !current.IsIndependentOf(source) }) {
			return nil, nil
		}
		value, err := current.Evaluate()
		return expression.NewConstant(value), err
	})
}
