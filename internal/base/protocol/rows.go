package protocol

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"
)

// PackedRow is one element of ReadResponse.Rows. Packing costs one allocation
// for a page instead of several for each row.
type PackedRow struct {
	Key      []byte
	Value    []byte // Nil if the row is absent.
	IndexKey []byte // The entry that led to the row in a secondary index scan.
}

// AppendPackedRow appends the encoding of row to rows.
func AppendPackedRow(rows []byte, row PackedRow) []byte {
	return appendField(appendField(appendField(rows, row.Key), row.Value), row.IndexKey)
}

// ReadPackedRow decodes the first row of rows, which it aliases.
func ReadPackedRow(rows []byte) (row PackedRow, rest []byte, err error) {
	var fields [3][]byte
	for index := range fields {
		length, headerBytes := binary.Uvarint(rows)
		if headerBytes <= 0 || length > uint64(len(rows)-headerBytes)+1 {
			return PackedRow{}, nil, errors.New("decode packed row: field is truncated")
		}
		rows = rows[headerBytes:]
		if length > 0 {
			fields[index], rows = rows[:length-1:length-1], rows[length-1:]
		}
	}
	return PackedRow{Key: fields[0], Value: fields[1], IndexKey: fields[2]}, rows, nil
}

// appendField writes length+1 and the bytes, or 0 for nil.
func appendField(buffer, field []byte) []byte {
	if field == nil {
		return append(buffer, 0)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(field))+1), field...)
}

// AddRow adds the digest of one row to d. An absent row (nil value) adds zero.
func (d *Digest) AddRow(key, value []byte) {
	switch {
	case value == nil:
	case d.HashKey == 0:
		hash := xxh3.Hash128Seed(value, xxh3.Hash(key))
		d.add(hash.Lo, hash.Hi)
	default:
		var secret [highwayhash.Size]byte
		binary.LittleEndian.PutUint64(secret[:], d.HashKey)
		rowSecret := highwayhash.Sum(key, secret[:])
		hash := highwayhash.Sum128(value, rowSecret[:])
		d.add(binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:]))
	}
}

// Add adds other, which has the same HashKey, to d.
func (d *Digest) Add(other *Digest) {
	d.add(other.GetLow(), other.GetHigh())
}

// Subtract subtracts other from d.
func (d *Digest) Subtract(other *Digest) {
	d.add(^other.GetLow(), ^other.GetHigh())
	d.add(1, 0)
}

// Equals reports whether the digests are equal. A nil digest is zero.
func (d *Digest) Equals(other *Digest) bool {
	return d.GetLow() == other.GetLow() && d.GetHigh() == other.GetHigh()
}

func (d *Digest) add(low, high uint64) {
	var carry uint64
	d.Low, carry = bits.Add64(d.Low, low, 0)
	d.High += high + carry
}
