package mysqlserver

import (
	"bytes"
	"encoding/binary"
)

// First bytes of response packets.
const (
	markerOK        = 0x00
	markerNull      = 0xfb // In a text row.
	markerLocalFile = 0xfb
	markerEOF       = 0xfe // Also an authentication switch.
	markerError     = 0xff
)

// appendLength appends a length-encoded integer.
func appendLength(buffer []byte, value uint64) []byte {
	switch {
	case value < 0xfb:
		return append(buffer, byte(value))
	case value < 1<<16:
		return append(buffer, 0xfc, byte(value), byte(value>>8))
	case value < 1<<24:
		return append(buffer, 0xfd, byte(value), byte(value>>8), byte(value>>16))
	default:
		return binary.LittleEndian.AppendUint64(append(buffer, 0xfe), value)
	}
}

// appendString appends a length-encoded string.
func appendString[Text string | []byte](buffer []byte, text Text) []byte {
	return append(appendLength(buffer, uint64(len(text))), text...)
}

// decoder reads the fields of a payload. A read past the end returns a zero
// value and sets isMalformed, so callers check once, after the last field.
type decoder struct {
	rest        []byte
	isMalformed bool
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.rest)) {
		d.rest, d.isMalformed = nil, true
		return nil
	}
	field := d.rest[:length:length]
	d.rest = d.rest[length:]
	return field
}

// readUint reads a little-endian integer of byteCount bytes.
func (d *decoder) readUint(byteCount uint64) uint64 {
	var value uint64
	for index, digit := range d.readBytes(byteCount) {
		value |= uint64(digit) << (8 * index)
	}
	return value
}

// readLength reads a length-encoded integer.
func (d *decoder) readLength() uint64 {
	switch first := d.readUint(1); first {
	case 0xfc:
		return d.readUint(2)
	case 0xfd:
		return d.readUint(3)
	case 0xfe:
		return d.readUint(8)
	case 0xfb, 0xff:
		d.isMalformed = true
		return 0
	default:
		return first
	}
}

// readString reads a length-encoded string.
func (d *decoder) readString() []byte {
	return d.readBytes(d.readLength())
}

// readTerminatedString reads up to a zero byte or the end of the payload.
func (d *decoder) readTerminatedString() string {
	field, rest, _ := bytes.Cut(d.rest, []byte{0})
	d.rest = rest
	return string(field)
}
