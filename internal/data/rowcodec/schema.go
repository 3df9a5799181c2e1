package rowcodec

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// Column is a compiled column.
type Column struct {
	*Type
	Definition *protocol.Column
	Name       string
	Nullable   bool

	id            uint32
	hasNullMarker bool
	rejectsValues bool
	isPending     bool
	missingValue  Value
	// keyPrefixLength is zero unless keys have only the start of the column.
	keyPrefixLength int
}

// GetMissingValue returns the value of the column in the rows that were written before it was added.
func (c *Column) GetMissingValue() Value { return c.missingValue }

// Index is the primary key or a secondary index.
type Index struct {
	// ID is the table id for the primary key.
	ID   uint32
	Name string
	// Columns holds the declared columns, as indexes into Schema.Columns.
	Columns []int
	// KeyColumns is the scan order: Columns, then the other primary key columns.
	KeyColumns     []int
	Unique, Public bool
	// Global is nil for the primary key and a local index.
	Global *GlobalIndex

	prefixedColumns []*Column
}

// GetRangeColumns returns the leading KeyColumns that a Range may constrain.
// The entries of a unique index lack the others, unless they contain a NULL.
func (i *Index) GetRangeColumns() []int {
	if i.Unique {
		return i.Columns
	}
	return i.KeyColumns
}

// Schema is a compiled table definition. It is immutable.
type Schema struct {
	Table   *protocol.Table
	Columns []*Column
	Primary *Index
	// Indexes holds the local secondary indexes, which the stores maintain.
	Indexes []*Index
	// GlobalIndexes holds the others, and AllIndexes both kinds in declared order.
	GlobalIndexes, AllIndexes []*Index
	PartitionColumns          []int
	// ForeignKeys holds the table's own, and References those whose parent it is. ForeignKeyColumns has
	// its columns in both. Only the schemas of a catalog.Snapshot have them.
	ForeignKeys, References []*ForeignKey
	ForeignKeyColumns       ColumnSet

	// Indexes into Columns by ascending column id: the order in an encoded row.
	storageOrder []int
	vectorLength int
}

// NewSchema compiles table, which the caller must not modify afterwards. It
// checks only what encoding relies on; see catalog.ValidateTable for the rest.
func NewSchema(table *protocol.Table) (*Schema, error) {
	s := &Schema{Table: table}
	for columnIndex, definition := range table.GetColumns() {
		column, err := newColumn(definition)
		if err != nil {
			return nil, err
		}
		s.Columns, s.storageOrder = append(s.Columns, column), append(s.storageOrder, columnIndex)
	}
	slices.SortFunc(s.storageOrder, func(left, right int) int { return cmp.Compare(s.Columns[left].id, s.Columns[right].id) })
	for index := 1; index < len(s.Columns); index++ {
		if column := s.Columns[s.storageOrder[index]]; column.id == s.Columns[s.storageOrder[index-1]].id {
			return nil, fmt.Errorf("column %s repeats column id %d", column.Name, column.id)
		}
	}
	if err := s.compileKeys(); err != nil {
		return nil, err
	}
	layout := table.Layout
	if int(layout.GetColumnCount()) != len(s.PartitionColumns) || layout.GetColumnCount() == 0 || layout.LastHashBits < 1 || layout.LastHashBits > 64 {
		return nil, fmt.Errorf("key layout {%v} is invalid for %d partition columns", layout, len(s.PartitionColumns))
	}
	s.vectorLength = hashvector.GetVectorLength(layout)
	return s, s.compileGlobalIndexes()
}

func newColumn(definition *protocol.Column) (*Column, error) {
	columnType, err := NewType(definition.GetType())
	if err != nil {
		return nil, err
	}
	column := &Column{Type: columnType, Definition: definition, Name: definition.Name, Nullable: definition.Nullable, id: definition.Id}
	column.hasNullMarker, column.keyPrefixLength = definition.HasNullMarker(), int(definition.KeyPrefixLength)
	column.rejectsValues, column.isPending = definition.RejectsNewValues, definition.IsPending && definition.Generation == nil
	if len(definition.MissingValue) > 0 {
		if _, ok := column.readValue(&column.missingValue, definition.MissingValue); !ok {
			return nil, fmt.Errorf("missing value %x of column %s is not of type %s", definition.MissingValue, column.Name, column.GetName())
		}
	}
	return column, nil
}

func (s *Schema) compileKeys() error {
	primaryColumns, err := s.resolveColumnIDs(s.Table.GetPrimaryKeyColumnIds())
	if err != nil {
		return err
	}
	primaryName := cmp.Or(s.Table.GetPromotedKeyName(), "PRIMARY")
	if slices.ContainsFunc(s.Table.Indexes, (*protocol.Index).IsAddedPrimaryKey) && s.Table.HasRowID() {
		primaryName = "GEN_CLUST_INDEX" // As in InnoDB.
	}
	s.Primary = &Index{ID: s.Table.GetId(), Name: primaryName, Columns: primaryColumns, KeyColumns: primaryColumns, Unique: true, Public: true}
	if s.PartitionColumns, err = s.resolveColumnIDs(s.Table.GetPartitionColumnIds()); err != nil {
		return err
	}
	for _, definition := range s.Table.GetIndexes() {
		columns, err := s.resolveColumnIDs(definition.ColumnIds)
		if err != nil {
			return err
		}
		keyColumns := slices.Clone(columns)
		for _, columnIndex := range primaryColumns {
			if !slices.Contains(columns, columnIndex) {
				keyColumns = append(keyColumns, columnIndex)
			}
		}
		index := &Index{ID: definition.Id, Name: definition.Name, Columns: columns, KeyColumns: keyColumns, Unique: definition.Unique, Public: definition.Public}
		index.prefixedColumns = s.compileKeyPrefixes(definition, index)
		if s.AllIndexes = append(s.AllIndexes, index); definition.Global == nil {
			s.Indexes = append(s.Indexes, index)
		}
	}
	return nil
}

func (s *Schema) resolveColumnIDs(ids []uint32) ([]int, error) {
	var columnIndexes []int
	for _, id := range ids {
		columnIndex := slices.IndexFunc(s.Columns, func(column *Column) bool { return column.id == id })
		if columnIndex < 0 {
			return nil, sqlerror.New(sqlerror.UnknownKeyColumn, "Key column with id %d doesn't exist in table", id)
		}
		columnIndexes = append(columnIndexes, columnIndex)
	}
	return columnIndexes, nil
}

// GetVisibleColumns returns Columns without the pending ones, and without the row id of a table that has no declared primary key.
func (s *Schema) GetVisibleColumns() []*Column {
	return s.Columns[:s.Table.CountVisibleColumns()]
}

// FindColumn returns the index of the visible column with name, ignoring case, or -1.
func (s *Schema) FindColumn(name string) int {
	return slices.IndexFunc(s.GetVisibleColumns(), func(column *Column) bool { return strings.EqualFold(column.Name, name) })
}

// FindIndex returns the primary key or secondary index with id, or nil.
func (s *Schema) FindIndex(id uint32) *Index {
	if id == s.Primary.ID {
		return s.Primary
	}
	for _, index := range s.AllIndexes {
		if index.ID == id {
			return index
		}
	}
	return nil
}

// IsDefined reports whether index is part of the table's definition as SQL shows it.
func (s *Schema) IsDefined(index *Index) bool {
	return index == s.Primary || s.Table.FindIndexByID(index.ID).IsDefined()
}

// NewDuplicateError returns error 1062 for row in index.
func (s *Schema) NewDuplicateError(index *Index, row []Value) error {
	texts := make([]string, len(index.Columns))
	for position, columnIndex := range index.Columns {
		texts[position] = formatForMessage(s.getKeyColumns(index)[columnIndex].cutKeyPrefix(row[columnIndex]))
	}
	name := s.Table.Name + "." + index.Name
	if s.Table.HoldsIndexEntries {
		name, texts = s.Table.Name, texts[:len(texts)-1]
	}
	return sqlerror.New(sqlerror.DuplicateKey, "Duplicate entry '%s' for key '%s'", strings.Join(texts, "-"), name)
}

// IsDuplicateError reports whether err is a NewDuplicateError for the local index. A store's
// response identifies the index only in the message.
func (s *Schema) IsDuplicateError(index *Index, err error) bool {
	return sqlerror.HasCode(err, sqlerror.DuplicateKey) &&
		strings.HasSuffix(sqlerror.From(err).Message, " for key '"+s.Table.Name+"."+index.Name+"'")
}
