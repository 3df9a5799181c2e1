package protocol

// HasRowID reports whether the table was declared without a primary key, and so has a hidden one.
func (t *Table) HasRowID() bool {
	return len(t.Columns) > 0 && t.Columns[len(t.Columns)-1].IsRowId
}

// CountVisibleColumns returns the number of leading columns that SQL can refer to.
func (t *Table) CountVisibleColumns() int {
	if t.HasRowID() {
		return len(t.Columns) - 1
	}
	return len(t.Columns)
}
