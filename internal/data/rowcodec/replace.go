package rowcodec

import "encoding/binary"

// MaxNumberBytes bounds what a numeric value, with its tags, adds to an encoded row.
const MaxNumberBytes = maxDecimalDigits + 32

// ReplaceColumn returns a copy of encoded in which one column has the converted value. All other
// values keep their encoding, and absent ones stay absent. Unlike AppendRow it refuses only a
// malformed row, so the caller must have checked the write and its size.
func (s *Schema) ReplaceColumn(encoded []byte, columnIndex int, value Value) ([]byte, error) {
	targetID := uint64(s.Columns[columnIndex].id)
	result, nextID := make([]byte, 0, len(encoded)+MaxNumberBytes), uint64(1)
	appendID := func(id uint64) {
		if id != nextID {
			result = binary.AppendUvarint(append(result, columnIDTag), id)
		}
		nextID = id + 1
	}
	appendTarget := func() {
		appendID(targetID)
		result = AppendValue(result, value)
	}
	for id := uint64(1); len(encoded) > 0; id++ {
		if encoded[0] == columnIDTag {
			var length int
			if id, length = binary.Uvarint(encoded[1:]); length <= 0 {
				return nil, s.newMalformedError(columnIndex)
			}
			encoded = encoded[1+length:]
		}
		var stored Value
		rest, ok := ReadValue(&stored, encoded)
		if !ok {
			return nil, s.newMalformedError(columnIndex)
		}
		if nextID <= targetID && targetID <= id {
			appendTarget()
		}
		if id != targetID {
			appendID(id)
			result = append(result, encoded[:len(encoded)-len(rest)]...)
		}
		encoded = rest
	}
	if nextID <= targetID {
		appendTarget()
	}
	return result, nil
}
