package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// carryInsertID wraps the input and the output of a sort. Each row's call of LAST_INSERT_ID(expression) is repeated
// when the row is emitted, so that the last row of the result decides the value, and not the last one scanned.
func (s *Statement) carryInsertID(addRow, emit func([]rowcodec.Value) error) (wrappedAddRow, wrappedEmit func([]rowcodec.Value) error) {
	_, previousCount := s.Session.GetRepeatableInsertID()
	wrappedAddRow = func(row []rowcodec.Value) error {
		var assigned rowcodec.Value
		if id, count := s.Session.GetRepeatableInsertID(); count > previousCount {
			assigned, previousCount = rowcodec.NewUint(id), count
		}
		return addRow(append(slices.Clip(row), assigned))
	}
	wrappedEmit = func(row []rowcodec.Value) error {
		lastIndex := len(row) - 1
		if assigned := row[lastIndex]; !assigned.IsNull() {
			s.Session.SetLastInsertID(assigned.Uint())
		}
		return emit(row[:lastIndex])
	}
	return wrappedAddRow, wrappedEmit
}

// recordInsertID follows the evaluation of the conditions for a matching row of a write with a LIMIT.
func (c *change) recordInsertID(row []rowcodec.Value) {
	if id, count := c.Session.GetRepeatableInsertID(); count > 0 && c.insertIDs != nil {
		c.insertIDs[string(c.targets[0].schema.AppendKey(nil, row))] = id
	}
}

// restoreInsertID repeats the assignment of the last of rows, after the conditions were evaluated for other rows.
func (c *change) restoreInsertID(rows [][]rowcodec.Value) {
	if len(rows) > 0 {
		if id, found := c.insertIDs[string(c.targets[0].schema.AppendKey(nil, rows[len(rows)-1]))]; found {
			c.Session.SetLastInsertID(id)
		}
	}
}
