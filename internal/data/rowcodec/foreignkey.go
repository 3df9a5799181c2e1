package rowcodec

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ForeignKey is a compiled foreign key. It links two schemas of one catalog version.
type ForeignKey struct {
	Definition *protocol.ForeignKey
	// Parent is nil if the catalog lacks the referenced table or its unique key.
	Child, Parent *Schema
	// Columns and ParentColumns hold corresponding indexes into the Columns of Child and Parent.
	Columns, ParentColumns []int
	// ChildIndex starts with Columns. It is nil while ALTER TABLE builds it.
	ChildIndex  *Index
	ParentIndex *Index
	// HasDisjointTypes says that no child can have a parent, because two corresponding columns hold different kinds
	// of values. One of them is NULL in every row while ALTER TABLE changes its type.
	HasDisjointTypes bool
}

// LinkForeignKey compiles a foreign key of child, and adds it to both schemas, which must not be in use yet. parent may be nil.
func LinkForeignKey(definition *protocol.ForeignKey, child, parent *Schema) error {
	columns, err := child.resolveColumnIDs(definition.ColumnIds)
	if err != nil {
		return err
	}
	key := &ForeignKey{Definition: definition, Child: child, Columns: columns}
	child.ForeignKeys = append(child.ForeignKeys, key)
	child.ForeignKeyColumns |= newColumnSet(columns)
	if parent == nil {
		return nil
	}
	hasName := func(columnIndex int, name string) bool {
		return strings.EqualFold(parent.Columns[columnIndex].Name, name)
	}
	key.ParentIndex = parent.findPublicIndex(func(index *Index) bool {
		return index.Unique && slices.EqualFunc(index.Columns, definition.ParentColumns, hasName)
	})
	if key.ParentIndex == nil {
		return nil
	}
	key.Parent, key.ParentColumns = parent, key.ParentIndex.Columns
	key.HasDisjointTypes = !slices.EqualFunc(columns, key.ParentColumns, func(columnIndex, parentColumnIndex int) bool {
		column, parentColumn := child.Columns[columnIndex], parent.Columns[parentColumnIndex]
		return column.ValueKind == parentColumn.ValueKind && column.Scale == parentColumn.Scale
	})
	parent.References = append(parent.References, key)
	slices.SortStableFunc(parent.References, func(left, right *ForeignKey) int { // InnoDB applies the actions index by index.
		return parent.getIndexRank(left.ParentIndex) - parent.getIndexRank(right.ParentIndex)
	})
	parent.ForeignKeyColumns |= newColumnSet(key.ParentColumns)
	// ALTER TABLE may not yet have given a column without values its final type.
	if !slices.ContainsFunc(columns, func(columnIndex int) bool { return child.Columns[columnIndex].rejectsValues }) {
		key.ChildIndex = child.findPublicIndex(func(index *Index) bool {
			return slices.Equal(index.Columns[:min(len(columns), len(index.Columns))], columns)
		})
	}
	return nil
}

func newColumnSet(columnIndexes []int) (set ColumnSet) {
	for _, columnIndex := range columnIndexes {
		set = set.With(columnIndex)
	}
	return set
}

func (s *Schema) findPublicIndex(isMatch func(*Index) bool) *Index {
	for _, index := range append([]*Index{s.Primary}, s.AllIndexes...) {
		if index.Public && !index.HasPrefixes() && isMatch(index) {
			return index
		}
	}
	return nil
}

// HasNull reports whether a row of Child references no parent.
func (k *ForeignKey) HasNull(childRow []Value) bool {
	return slices.ContainsFunc(k.Columns, func(columnIndex int) bool { return childRow[columnIndex].IsNull() })
}

// GetParentKeySchema returns the table that has the results of EncodeParentKey.
func (k *ForeignKey) GetParentKeySchema() *Schema {
	if k.ParentIndex.Global != nil {
		return k.ParentIndex.Global.Entries
	}
	return k.Parent
}

// EncodeParentKey returns the key, of a row or of a unique index entry, that exists exactly if
// childRow has its parent. childRow must not satisfy HasNull.
func (k *ForeignKey) EncodeParentKey(childRow []Value) []byte {
	holder := k.GetParentKeySchema()
	if k.HasDisjointTypes {
		return holder.BuildProbeKey()
	}
	var buffer [16]Value
	row := slices.Grow(buffer[:0], len(holder.Columns))[:len(holder.Columns)]
	for position, columnIndex := range k.ParentColumns {
		row[columnIndex] = childRow[k.Columns[position]]
	}
	switch {
	case k.ParentIndex.Global != nil:
		return holder.completeEntry(nil, row, nil)
	case k.ParentIndex == holder.Primary:
		return holder.AppendKey(make([]byte, 0, 48), row)
	}
	key, _ := holder.AppendIndexKey(nil, k.ParentIndex, row)
	return key
}

// BuildProbeKey returns a key of the table that no row has.
func (s *Schema) BuildProbeKey() []byte {
	key := make([]byte, s.vectorLength)
	copy(key, s.AppendHashPrefix(nil, nil))
	return binary.BigEndian.AppendUint32(key, s.Table.Id)
}

// getIndexRank orders the primary key, also one that was added, before the other indexes.
func (s *Schema) getIndexRank(index *Index) int {
	if index.Name == "PRIMARY" {
		return -1
	}
	return slices.Index(s.AllIndexes, index)
}
