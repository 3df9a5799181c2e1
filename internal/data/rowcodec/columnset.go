package rowcodec

// ColumnSet is a set of column indexes. Those from 63 on share one bit.
type ColumnSet uint64

// AllColumns contains every column.
const AllColumns = ^ColumnSet(0)

// With returns the union of s and the column at columnIndex.
func (s ColumnSet) With(columnIndex int) ColumnSet { return s | 1<<min(columnIndex, 63) }

// Contains reports whether s has the column at columnIndex.
func (s ColumnSet) Contains(columnIndex int) bool { return s.With(columnIndex) == s }

// ProjectRow returns bytes that are equal for two encoded rows only if their values in columns
// are. It returns row itself if that is nil or malformed, and for AllColumns.
func (s *Schema) ProjectRow(row []byte, columns ColumnSet) []byte {
	if row == nil || columns == AllColumns {
		return row
	}
	projection, reader := make([]byte, 1, 64), rowReader{rest: row, nextID: 1}
	for _, columnIndex := range s.storageOrder {
		if columns.Contains(columnIndex) {
			var value Value
			if !reader.readColumn(&value, s.Columns[columnIndex]) {
				return row
			}
			projection = AppendValue(projection, value)
		}
	}
	return projection
}
