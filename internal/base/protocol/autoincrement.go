package protocol

import "slices"

// MethodAdvanceSequence takes a SequenceRequest and returns a SequenceResponse.
const MethodAdvanceSequence Method = 28

// HasAutoIncrement reports whether the table has an AUTO_INCREMENT column.
func (t *Table) HasAutoIncrement() bool {
	return slices.ContainsFunc(t.Columns, (*Column).GetAutoIncrement)
}
