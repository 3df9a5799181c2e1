package rowcodec

import (
	"encoding/binary"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// MaxDeclaredKeyBytes limits the declared size of an index's columns, as in InnoDB.
	MaxDeclaredKeyBytes = 3072
	// MaxKeyBytes bounds the encoded keys of a valid table. Collation weights can
	// be much longer than their characters.
	MaxKeyBytes = 64 << 10
	// IndexIDLength is the length of the table or index id in a key.
	IndexIDLength = 4
)

// A nullable key column starts with one of these.
const (
	nullMarker    = 0
	notNullMarker = 1
)

// appendHash appends the hash of partition column position, using the space
// after key for the canonical encoding.
func (s *Schema) appendHash(key []byte, position int, value Value) []byte {
	column := s.Columns[s.PartitionColumns[position]]
	extended := column.AppendKey(key, column.cutKeyPrefix(value))
	return hashvector.AppendHash(extended[:len(key)], s.Table.Layout, position, hashvector.HashColumn(extended[len(key):]))
}

// AppendHashPrefix appends the group id and the hashes of partitionValues,
// which are converted values of the leading partition columns.
func (s *Schema) AppendHashPrefix(key []byte, partitionValues []Value) []byte {
	key = hashvector.AppendGroupPrefix(key, s.Table.GroupId)
	for position, value := range partitionValues {
		key = s.appendHash(key, position, value)
	}
	return key
}

func (c *Column) appendKeyColumn(key []byte, value Value) []byte {
	if value.IsNull() {
		return append(key, nullMarker)
	}
	if c.hasNullMarker {
		key = append(key, notNullMarker)
	}
	return c.AppendKey(key, c.cutKeyPrefix(value))
}

// AppendKey appends the storage key of row, of which it reads only the primary
// key columns. Like all key encoders, it may overwrite spare capacity of key.
func (s *Schema) AppendKey(key []byte, row []Value) []byte {
	key, _ = s.AppendIndexKey(key, s.Primary, row)
	return key
}

// AppendIndexKey appends the key of row's entry in index. If isUnique, another
// row with the same key is a duplicate; otherwise the key includes the primary key.
func (s *Schema) AppendIndexKey(key []byte, index *Index, row []Value) (result []byte, isUnique bool) {
	key = hashvector.AppendGroupPrefix(key, s.Table.GroupId)
	for position, columnIndex := range s.PartitionColumns {
		key = s.appendHash(key, position, row[columnIndex])
	}
	key = binary.BigEndian.AppendUint32(key, index.ID)
	isUnique = index.Unique
	columns := s.getKeyColumns(index)
	for position, columnIndex := range index.KeyColumns {
		if isUnique && position == len(index.Columns) {
			break
		}
		key = columns[columnIndex].appendKeyColumn(key, row[columnIndex])
		isUnique = isUnique && !row[columnIndex].IsNull()
	}
	return key, isUnique
}

// AppendUniqueValue appends an encoding of row's value in a unique index, which is the same
// in all partitions. It returns false if the value has a NULL, and so no duplicate.
func (s *Schema) AppendUniqueValue(key []byte, index *Index, row []Value) (result []byte, isUnique bool) {
	key = binary.BigEndian.AppendUint32(key, index.ID)
	for _, columnIndex := range index.Columns {
		if row[columnIndex].IsNull() {
			return nil, false
		}
		key = s.getKeyColumns(index)[columnIndex].appendKeyColumn(key, row[columnIndex])
	}
	return key, true
}

// GetIndexValue returns the value of the index entries of the row at rowKey:
// the subslice with its primary key columns.
func (s *Schema) GetIndexValue(rowKey []byte) []byte { return rowKey[s.vectorLength+IndexIDLength:] }

// AppendRowKey appends the key of the row that an index entry refers to.
func (s *Schema) AppendRowKey(key, indexKey, indexValue []byte) []byte {
	key = append(key, indexKey[:s.vectorLength]...)
	return append(binary.BigEndian.AppendUint32(key, s.Primary.ID), indexValue...)
}

// GetIndexID returns the table or index id of key, and false if key is too short.
func GetIndexID(layout *protocol.KeyLayout, key []byte) (uint32, bool) {
	start := hashvector.GetVectorLength(layout)
	if len(key) < start+IndexIDLength {
		return 0, false
	}
	return binary.BigEndian.Uint32(key[start:]), true
}

// Range selects the keys vector+suffix for which vector starts with Prefix and
// Lower <= suffix < Upper. Suffixes sort in index order, also across vectors.
type Range struct {
	// Prefix holds the group id and the hashes of the leading partition columns
	// that the range fixes.
	Prefix []byte
	// Lower and Upper start with the table or index id.
	Lower, Upper []byte
}

// NewRange selects the entries of index whose leading range columns equal
// equalValues, where NULL selects NULLs, and whose next column is within the
// bounds. If either bound is set, that column's NULLs are excluded.
//
// A column with a prefix selects all values with the same prefix, and cannot have bounds.
//
// Lower is not below Upper if the range is empty. NewRange panics if more
// columns are constrained than index.GetRangeColumns returns.
func (s *Schema) NewRange(index *Index, equalValues []Value, lower, upper Bound) Range {
	columns := index.GetRangeColumns()
	prefix := hashvector.AppendGroupPrefix(make([]byte, 0, s.vectorLength+16), s.Table.GroupId)
	for position, columnIndex := range s.PartitionColumns {
		valueIndex := slices.Index(columns[:len(equalValues)], columnIndex)
		if valueIndex < 0 {
			break
		}
		prefix = s.appendHash(prefix, position, equalValues[valueIndex])
	}
	if index.Global != nil {
		prefix = index.buildEntryPrefix(equalValues)
	}
	common := binary.BigEndian.AppendUint32(make([]byte, 0, 32), index.ID)
	for position, value := range equalValues {
		common = s.getKeyColumns(index)[columns[position]].appendKeyColumn(common, value)
	}
	common = slices.Clip(common)
	result := Range{Prefix: prefix, Lower: common, Upper: hashvector.GetPrefixEnd(common)}
	if lower.Value.IsNull() && upper.Value.IsNull() {
		return result
	}
	column := s.Columns[columns[len(equalValues)]]
	if column.hasNullMarker || !lower.Value.IsNull() {
		// Without a lower bound, this is the end of the NULLs.
		if result.Lower = column.appendKeyColumn(common, lower.Value); !lower.Inclusive || lower.Value.IsNull() {
			result.Lower = hashvector.GetPrefixEnd(result.Lower)
		}
	}
	if !upper.Value.IsNull() {
		if result.Upper = column.appendKeyColumn(common, upper.Value); upper.Inclusive {
			result.Upper = hashvector.GetPrefixEnd(result.Upper)
		}
	}
	return result
}

// DecodePartitionValues returns the partition column values of a row, from
// encodedRow unless that is nil, else from its key. A key yields only integer
// and temporal columns; if some are missing, it returns the leading values that
// it has, and false.
func (s *Schema) DecodePartitionValues(key, encodedRow []byte) (values []Value, ok bool) {
	row := make([]Value, len(s.Columns))
	if encodedRow != nil {
		if _, err := s.DecodeRow(row[:0], encodedRow); err != nil {
			return nil, false
		}
	} else if id, ok := GetIndexID(s.Table.Layout, key); ok && id == s.Primary.ID {
		rest := s.GetIndexValue(key)
		for _, columnIndex := range s.Primary.Columns {
			if row[columnIndex], rest, ok = s.Columns[columnIndex].readKey(rest); !ok {
				break
			}
		}
	}
	for _, columnIndex := range s.PartitionColumns {
		if row[columnIndex].IsNull() {
			return values, false
		}
		values = append(values, row[columnIndex])
	}
	return values, true
}
