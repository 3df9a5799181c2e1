package binlog

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
)

// The types of MySQL's binary JSON. Containers use the large format, which holds any size.
const (
	jsonObject  = 0x01
	jsonArray   = 0x03
	jsonLiteral = 0x04
	jsonInt32   = 0x07
	jsonInt64   = 0x09
	jsonUint64  = 0x0a
	jsonDouble  = 0x0b
	jsonString  = 0x0c
	jsonOpaque  = 0x0f
)

// appendDocument appends document in MySQL's binary format.
func appendDocument(buffer []byte, document *jsondoc.Node) ([]byte, error) {
	if err := document.CheckKeyLengths(); err != nil { // Earlier releases stored such documents.
		return nil, err
	}
	start := len(buffer)
	buffer, nodeType, err := appendNode(append(buffer, 0), document)
	buffer[start] = nodeType
	return buffer, err
}

func appendNode(buffer []byte, node *jsondoc.Node) (_ []byte, nodeType byte, err error) {
	switch node.Kind {
	case jsondoc.Null:
		return append(buffer, 0), jsonLiteral, nil
	case jsondoc.Boolean:
		if node.Text == "true" {
			return append(buffer, 1), jsonLiteral, nil
		}
		return append(buffer, 2), jsonLiteral, nil
	case jsondoc.String:
		return append(binary.AppendUvarint(buffer, uint64(len(node.Text))), node.Text...), jsonString, nil
	case jsondoc.Number:
		return appendNumber(buffer, node)
	case jsondoc.Object:
		buffer, err = appendContainer(buffer, node)
		return buffer, jsonObject, err
	case jsondoc.Array:
		buffer, err = appendContainer(buffer, node)
		return buffer, jsonArray, err
	}
	buffer, err = appendTemporal(buffer, node)
	return buffer, jsonOpaque, err
}

func appendNumber(buffer []byte, node *jsondoc.Node) (_ []byte, nodeType byte, err error) {
	if node.SQLType == jsondoc.TypeDecimal {
		integer, fraction, _ := strings.Cut(strings.TrimPrefix(node.Text, "-"), ".")
		precision := len(integer) + len(fraction)
		content := appendDecimal([]byte{byte(precision), byte(len(fraction))}, []byte(node.Text), precision, len(fraction))
		return append(append(buffer, typeDecimal, byte(len(content))), content...), jsonOpaque, nil
	}
	if number, err := strconv.ParseInt(node.Text, 10, 64); err == nil && node.SQLType != jsondoc.TypeUnsigned {
		if number == int64(int32(number)) {
			return binary.LittleEndian.AppendUint32(buffer, uint32(number)), jsonInt32, nil
		}
		return binary.LittleEndian.AppendUint64(buffer, uint64(number)), jsonInt64, nil
	} else if number, err := strconv.ParseUint(node.Text, 10, 64); err == nil {
		return binary.LittleEndian.AppendUint64(buffer, number), jsonUint64, nil
	}
	number, err := strconv.ParseFloat(node.Text, 64)
	return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(number)), jsonDouble, err
}

func appendTemporal(buffer []byte, node *jsondoc.Node) ([]byte, error) {
	if node.Kind == jsondoc.Time {
		magnitude, isNegative := strings.CutPrefix(node.Text, "-")
		duration, err := time.ParseDuration(strings.Replace(strings.Replace(magnitude, ":", "h", 1), ":", "m", 1) + "s")
		packed := packTime(duration)
		if isNegative {
			packed = -packed
		}
		return binary.LittleEndian.AppendUint64(append(buffer, typeTime, 8), uint64(packed)), err
	}
	typeCode, layout := byte(typeDateTime), time.DateTime
	if node.Kind == jsondoc.Date {
		typeCode, layout = typeDate, time.DateOnly
	} else if node.SQLType == jsondoc.TypeTimestamp {
		typeCode = typeTimestamp
	}
	instant, err := time.Parse(layout, node.Text)
	return binary.LittleEndian.AppendUint64(append(buffer, typeCode, 8), uint64(packDateTime(instant))), err
}

// appendContainer appends: count | size | an entry for each key | an entry for each value | keys | values.
func appendContainer(buffer []byte, node *jsondoc.Node) (_ []byte, err error) {
	const keyEntryLength, valueEntryLength = 6, 5
	start, count, keyCount := len(buffer), len(node.Children), 0
	if node.Kind == jsondoc.Object {
		keyCount = count
	}
	keyEntries := start + 8
	valueEntries := keyEntries + keyCount*keyEntryLength
	buffer = append(buffer, make([]byte, valueEntries+count*valueEntryLength-start)...)
	for index := range keyCount {
		name, entry := node.Children[index].Name, buffer[keyEntries+index*keyEntryLength:]
		binary.LittleEndian.PutUint32(entry, uint32(len(buffer)-start))
		binary.LittleEndian.PutUint16(entry[4:], uint16(len(name)))
		buffer = append(buffer, name...)
	}
	for index := range count {
		valueStart, nodeType := len(buffer), byte(0)
		if buffer, nodeType, err = appendNode(buffer, &node.Children[index]); err != nil {
			return buffer, err
		}
		entry := buffer[valueEntries+index*valueEntryLength:][:valueEntryLength]
		if entry[0] = nodeType; nodeType == jsonLiteral || nodeType == jsonInt32 { // These replace the offset.
			copy(entry[1:], buffer[valueStart:])
			buffer = buffer[:valueStart]
		} else {
			binary.LittleEndian.PutUint32(entry[1:], uint32(valueStart-start))
		}
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(count))
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-start))
	return buffer, nil
}
