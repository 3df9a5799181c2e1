package protocol

import "slices"

// HasRowID reports whether the table was declared without a primary key, and so has a hidden one.
func (t *Table) HasRowID() bool {
	return len(t.Columns) > 0 && t.Columns[len(t.Columns)-1].IsRowId
}

// CountVisibleColumns returns the number of leading columns that SQL can refer to.
func (t *Table) CountVisibleColumns() int {
	count := len(t.Columns)
	for count > 0 && (t.Columns[count-1].IsRowId || t.Columns[count-1].IsPending) {
		count--
	}
	return count
}

// FindColumnByID returns nil if the table has no column with id.
func (t *Table) FindColumnByID(id uint32) *Column {
	for _, column := range t.Columns {
		if column.Id == id {
			return column
		}
	}
	return nil
}

// FindIndexByID returns nil if the table has no secondary index with id.
func (t *Table) FindIndexByID(id uint32) *Index {
	for _, index := range t.Indexes {
		if index.Id == id {
			return index
		}
	}
	return nil
}

// IsDefined reports whether the index is part of the table's definition as SQL shows it.
func (i *Index) IsDefined() bool { return i.Public || i.IsRetiring }

// HasNullMarker reports whether index keys can encode NULL for the column.
func (c *Column) HasNullMarker() bool { return c.Nullable || c.KeepsNullMarker }

// HasGuard reports whether an ALTER TABLE restricts the writes of the column.
func (c *Column) HasGuard() bool { return c.RejectsNewNulls || c.RejectsNewValues }

// FindJSONCheck returns the constraint json_valid of a text column, or nil.
func (c *Column) FindJSONCheck() *ColumnCheck {
	for _, check := range c.GetChecks() {
		if check.Kind == ColumnCheck_VALID_JSON && c.Type.Kind != TypeKind_TYPE_JSON {
			return check
		}
	}
	return nil
}

// RequiresValidJSON reports whether a constraint limits a text column to JSON documents.
func (c *Column) RequiresValidJSON() bool { return c.FindJSONCheck() != nil }

// IsAddedPrimaryKey reports whether ALTER TABLE declared the index as the primary key. The rows keep their hidden
// row id, and the index is unique on NOT NULL columns. It requires cluster version 4.
func (i *Index) IsAddedPrimaryKey() bool { return i.Name == "PRIMARY" }

// ListShownPrimaryKeyIDs returns the columns of the primary key as SQL shows it, or nil.
func (t *Table) ListShownPrimaryKeyIDs() []uint32 {
	if !t.HasRowID() {
		return t.PrimaryKeyColumnIds
	}
	for _, index := range t.Indexes {
		if index.IsAddedPrimaryKey() && index.IsDefined() {
			return index.ColumnIds
		}
	}
	return nil
}

// FindPrefixLength returns zero unless the keys of the index have only the start of the column with id.
func (i *Index) FindPrefixLength(columnID uint32) uint32 {
	return findPrefixLength(i.Prefixes, columnID)
}

// FindDeclaredPrefixLength is FindPrefixLength for the definition that SQL shows. i may be nil.
func (i *Index) FindDeclaredPrefixLength(columnID uint32) uint32 {
	return max(findPrefixLength(i.GetPrefixes(), columnID), findPrefixLength(i.GetUnusedPrefixes(), columnID))
}

func findPrefixLength(prefixes []*KeyPrefix, columnID uint32) uint32 {
	for _, prefix := range prefixes {
		if prefix.ColumnId == columnID {
			return prefix.Length
		}
	}
	return 0
}

// ListPartitionedGroups omits the table groups that no table has joined yet. A request for their keys finds no route. c may be nil.
func (c *Catalog) ListPartitionedGroups() []*TableGroup {
	return slices.DeleteFunc(slices.Clone(c.GetGroups()), func(group *TableGroup) bool { return group.Layout == nil })
}
