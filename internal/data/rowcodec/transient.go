package rowcodec

import "encoding/binary"

// The transient encoding restores a Value exactly, with its annotations and the label of an enum. It is
// for temporary files, so it may change between releases, and its decoder trusts its input.
const (
	transientKindMask = 0x0f
	hasScaleFlag      = 0x10
	hasNumberFlag     = 0x20
	hasTextFlag       = 0x40
)

// AppendTransientRow appends the transient encoding of row.
func AppendTransientRow(buffer []byte, row []Value) []byte {
	for index := range row {
		value, start := &row[index], len(buffer)
		if buffer = append(buffer, byte(value.kind)); value.scale != 0 {
			buffer[start] |= hasScaleFlag
			buffer = append(buffer, value.scale)
		}
		if value.number != 0 {
			buffer[start] |= hasNumberFlag
			buffer = binary.AppendVarint(buffer, value.Int())
		}
		if value.text != "" {
			buffer[start] |= hasTextFlag
			buffer = append(binary.AppendUvarint(buffer, uint64(len(value.text))), value.text...)
		}
	}
	return buffer
}

// DecodeTransientRow appends the values of one or more results of AppendTransientRow to row. They alias encoded.
func DecodeTransientRow(row []Value, encoded []byte) []Value {
	for len(encoded) > 0 {
		tag := encoded[0]
		value := Value{kind: Kind(tag & transientKindMask)}
		if encoded = encoded[1:]; tag&hasScaleFlag != 0 {
			value.scale, encoded = encoded[0], encoded[1:]
		}
		if tag&hasNumberFlag != 0 {
			number, length := binary.Varint(encoded)
			value.number, encoded = uint64(number), encoded[length:]
		}
		if tag&hasTextFlag != 0 {
			textLength, length := binary.Uvarint(encoded)
			value.text, encoded = aliasString(encoded[length:length+int(textLength)]), encoded[length+int(textLength):]
		}
		row = append(row, value)
	}
	return row
}
