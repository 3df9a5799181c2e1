package rowcodec

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The keys of a prefix index have only the start of some columns. So its ranges hold more rows than an equality
// selects, and are not in the order of such a column. The entries of a global one still have whole values.

// compileKeyPrefixes returns the columns of index as its keys encode them, or nil if none has a prefix.
func (s *Schema) compileKeyPrefixes(definition *protocol.Index, index *Index) (columns []*Column) {
	if len(definition.Prefixes) == 0 {
		return nil
	}
	columns = slices.Clone(s.Columns)
	for _, columnIndex := range index.Columns {
		columns[columnIndex] = new(*s.Columns[columnIndex])
		columns[columnIndex].keyPrefixLength = int(definition.FindPrefixLength(columns[columnIndex].id))
	}
	return columns
}

// getKeyColumns returns Columns as the keys of index encode them.
func (s *Schema) getKeyColumns(index *Index) []*Column {
	if index.HasPrefixes() {
		return index.prefixedColumns
	}
	return s.Columns
}

// HasPrefixes reports whether the keys have only the start of any column.
func (i *Index) HasPrefixes() bool { return i.prefixedColumns != nil }

// GetPrefixLength returns zero unless the keys have only the start of the column at columnIndex.
func (i *Index) GetPrefixLength(columnIndex int) int {
	if !i.HasPrefixes() {
		return 0
	}
	return i.prefixedColumns[columnIndex].keyPrefixLength
}

// cutKeyPrefix returns the part of value that is in a key.
func (c *Column) cutKeyPrefix(value Value) Value {
	if c.keyPrefixLength != 0 && len(value.text) > c.keyPrefixLength {
		value.text = c.cutCharacters(value.text)
	}
	return value
}

func (c *Column) cutCharacters(text string) string {
	if c.Collation == BinaryCollation {
		return text[:c.keyPrefixLength]
	}
	characterCount := 0
	for offset := range text {
		if characterCount++; characterCount > c.keyPrefixLength {
			return text[:offset]
		}
	}
	return text
}
