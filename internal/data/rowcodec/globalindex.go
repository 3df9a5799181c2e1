package rowcodec

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// The entries of a global index are the rows of a derived table with the index's id and the version of
// the indexed table. It has that table's columns at the same positions, so filters and decoders apply to
// both; those that the index does not store are NULL. Two more columns follow.
const (
	// The bucket is a hash of the entry's key. It is the second partition column, after the index's first
	// column, so the entries of one hot value can be split.
	bucketColumnID = 1<<30 + iota
	// The discriminator ends the key of a unique index. It is empty, or the primary key if a column is NULL.
	discriminatorColumnID
)

const typicalEntryBytes = 96

// GlobalIndex is the compiled form of an index's entries.
type GlobalIndex struct {
	Entries *Schema
	// StoredColumns holds the key columns and the covering columns, and OmittedColumns the others.
	StoredColumns, OmittedColumns ColumnSet

	storedColumnIndexes []int
}

// NewEntryTable returns the definition of the table that holds the entries of a global index of table.
func NewEntryTable(table *protocol.Table, index *protocol.Index) *protocol.Table {
	entries := &protocol.Table{
		Id: index.Id, Version: table.Version, Database: table.Database, Name: table.Name + "." + index.Name,
		GroupId: index.Global.GroupId, Layout: hashvector.NewLayout(2), HoldsIndexEntries: true, LoadId: table.LoadId,
		PrimaryKeyColumnIds: slices.Clone(index.ColumnIds),
		PartitionColumnIds:  []uint32{index.ColumnIds[0], bucketColumnID},
	}
	suffix := table.PrimaryKeyColumnIds
	if index.Unique {
		suffix = []uint32{discriminatorColumnID}
	}
	for _, id := range suffix {
		if !slices.Contains(index.ColumnIds, id) {
			entries.PrimaryKeyColumnIds = append(entries.PrimaryKeyColumnIds, id)
		}
	}
	for _, column := range table.Columns {
		isKey := slices.Contains(entries.PrimaryKeyColumnIds, column.Id)
		entries.Columns = append(entries.Columns, &protocol.Column{
			Id: column.Id, Name: column.Name, Type: column.Type,
			Nullable: column.Nullable || column.KeepsNullMarker || !isKey, KeyPrefixLength: index.FindPrefixLength(column.Id),
		})
	}
	bucketType := &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_SMALLINT, Unsigned: true}
	discriminatorType := &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARBINARY, Length: MaxKeyBytes - 1}
	entries.Columns = append(entries.Columns,
		&protocol.Column{Id: bucketColumnID, Name: "bucket", Type: bucketType},
		&protocol.Column{Id: discriminatorColumnID, Name: "discriminator", Type: discriminatorType})
	return entries
}

func (s *Schema) compileGlobalIndexes() error {
	for position, definition := range s.Table.Indexes {
		if definition.Global == nil {
			continue
		} else if len(definition.ColumnIds) == 0 {
			return sqlerror.New(sqlerror.TooManyKeyColumns, "Key '%s' has no columns", definition.Name)
		}
		covering, err := s.resolveColumnIDs(definition.Global.CoveringColumnIds)
		if err != nil {
			return err
		}
		index := s.AllIndexes[position]
		global := &GlobalIndex{storedColumnIndexes: slices.Concat(index.KeyColumns, covering)}
		if global.Entries, err = NewSchema(NewEntryTable(s.Table, definition)); err != nil {
			return err
		}
		for columnIndex := range s.Columns {
			if slices.Contains(global.storedColumnIndexes, columnIndex) {
				global.StoredColumns = global.StoredColumns.With(columnIndex)
			} else {
				global.OmittedColumns = global.OmittedColumns.With(columnIndex)
			}
		}
		index.Global, s.GlobalIndexes = global, append(s.GlobalIndexes, index)
	}
	return nil
}

// EncodeEntry returns the entry of row in a global index. There is none if row is empty or the index's
// first column is NULL: only an equality on that column reads the index, and NULL would be its hottest value.
func (s *Schema) EncodeEntry(index *Index, row []Value) (key, value []byte, err error) {
	return s.EncodeEntryInto(&EntryBuffer{}, index, row)
}

// EntryBuffer is the reusable memory of EncodeEntryInto.
type EntryBuffer struct {
	entry      []Value
	key, value []byte
}

// EncodeEntryInto is EncodeEntry whose results are valid until the next use of buffer.
func (s *Schema) EncodeEntryInto(buffer *EntryBuffer, index *Index, row []Value) (key, value []byte, err error) {
	if len(row) == 0 || row[index.Columns[0]].IsNull() {
		return nil, nil, nil
	}
	entries := index.Global.Entries
	entry := append(buffer.entry[:0], make([]Value, len(entries.Columns))...)
	for _, columnIndex := range index.Global.storedColumnIndexes {
		entry[columnIndex] = row[columnIndex]
	}
	var discriminator []byte
	if index.Unique && slices.ContainsFunc(index.Columns, func(column int) bool { return row[column].IsNull() }) {
		discriminator = s.GetIndexValue(s.AppendKey(nil, row))
	}
	if key = entries.completeEntry(buffer.key, entry, discriminator); len(key) > MaxKeyBytes {
		return nil, nil, sqlerror.New(sqlerror.KeyTooLong,
			"Specified key '%s' was too long; max key length is %d bytes", index.Name, MaxKeyBytes)
	}
	value, err = entries.AppendRow(slices.Grow(buffer.value[:0], typicalEntryBytes), entry)
	*buffer = EntryBuffer{entry, key, value}
	return key, value, err
}

// completeEntry sets the two last columns of entry, a row of s, and returns its key, for which it reuses buffer.
func (s *Schema) completeEntry(buffer []byte, entry []Value, discriminator []byte) []byte {
	entry[len(entry)-1] = NewBytes(discriminator)
	buffer = slices.Grow(buffer[:0], typicalEntryBytes)
	for _, columnIndex := range s.Primary.Columns {
		buffer = s.Columns[columnIndex].appendKeyColumn(buffer, entry[columnIndex])
	}
	entry[len(entry)-2] = NewUint(hashvector.HashColumn(buffer) >> 50)
	return s.AppendKey(buffer[:0], entry)
}

// buildEntryPrefix returns the hashes that all entries with the leading equalValues share.
func (i *Index) buildEntryPrefix(equalValues []Value) []byte {
	entries := i.Global.Entries
	if !i.Unique || len(equalValues) < len(i.Columns) || slices.ContainsFunc(equalValues, Value.IsNull) {
		return entries.AppendHashPrefix(nil, equalValues[:min(1, len(equalValues))])
	}
	entry := make([]Value, len(entries.Columns))
	for position, columnIndex := range i.Columns {
		entry[columnIndex] = equalValues[position]
	}
	return slices.Clip(entries.completeEntry(nil, entry, nil)[:entries.vectorLength])
}

// DeriveEntry is EncodeEntry for an encoded row, which may be nil.
func (s *Schema) DeriveEntry(index *Index, row []byte) (key, value []byte, err error) {
	if row == nil {
		return nil, nil, nil
	}
	values, err := s.DecodeRow(nil, row)
	if err != nil {
		return nil, nil, err
	}
	return s.EncodeEntry(index, values)
}

// DeriveRowKey returns the key of the row to which the value of a global index entry refers.
func (s *Schema) DeriveRowKey(entry []byte) ([]byte, error) {
	values, err := s.DecodeRow(nil, entry)
	if err != nil {
		return nil, err
	}
	return s.AppendKey(nil, values), nil
}
