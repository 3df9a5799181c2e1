package binlog

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// appendValue appends value, which is not NULL, as MySQL stores it.
func (c *columnFormat) appendValue(buffer []byte, value rowcodec.Value) ([]byte, error) {
	switch c.typeCode {
	case typeDecimal:
		var text [rowcodec.MaxDecimalPrecision + 3]byte
		return appendDecimal(buffer, value.AppendText(text[:0]), int(c.Length), c.Scale), nil
	case typeBit:
		return rowcodec.AppendBitString(buffer, value, c.Length), nil
	case typeFloat:
		return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(value.Float()))), nil
	case typeDouble:
		return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value.Float())), nil
	case typeDate:
		year, month, day := value.Time().Date()
		return appendLittleEndian(buffer, uint64(year<<9|int(month)<<5|day), 3), nil
	case typeDateTime2:
		return c.appendFraction(appendBigEndian(buffer, uint64(packDateTime(value.Time())>>24+1<<39), 5), value.Time()), nil
	case typeTimestamp2:
		return c.appendFraction(binary.BigEndian.AppendUint32(buffer, uint32(value.Time().Unix())), value.Time()), nil
	case typeTime2:
		return c.appendTime(buffer, value.Duration()), nil
	case typeJSON:
		document, err := jsondoc.Decode(value.Text())
		if err != nil {
			return nil, err
		}
		start := len(buffer) + c.width
		if buffer, err = appendDocument(appendLittleEndian(buffer, 0, c.width), &document); err == nil {
			binary.LittleEndian.PutUint32(buffer[start-c.width:], uint32(len(buffer)-start))
		}
		return buffer, err
	}
	if c.ValueKind != rowcodec.KindString && c.ValueKind != rowcodec.KindBytes {
		return appendLittleEndian(buffer, value.Uint(), c.width), nil
	}
	data := c.Collation.EncodeText(value.Text())
	return append(appendLittleEndian(buffer, uint64(len(data)), c.width), data...), nil
}

// getFractionFormat returns the bytes of a temporal column's fraction, and the microseconds of its unit.
func (c *columnFormat) getFractionFormat() (byteCount int, unit int64) {
	byteCount = (c.Scale + 1) / 2
	return byteCount, [...]int64{1e6, 1e4, 1e2, 1}[byteCount]
}

func (c *columnFormat) appendFraction(buffer []byte, instant time.Time) []byte {
	byteCount, unit := c.getFractionFormat()
	return appendBigEndian(buffer, uint64(int64(instant.Nanosecond()/1000)/unit), byteCount)
}

// appendTime appends one signed number, of which the clock and the fraction are bit fields, plus half its range.
func (c *columnFormat) appendTime(buffer []byte, duration time.Duration) []byte {
	byteCount, unit := c.getFractionFormat()
	packed := packTime(duration.Abs())
	number := packed>>24<<(8*byteCount) | packed&(1<<24-1)/unit
	if duration < 0 {
		number = -number
	}
	return appendBigEndian(buffer, uint64(number+1<<(23+8*byteCount)), 3+byteCount)
}

// packTime returns MySQL's packed form of a duration that is not negative.
func packTime(duration time.Duration) int64 {
	seconds := int64(duration / time.Second)
	return (seconds/3600<<12|seconds/60%60<<6|seconds%60)<<24 | (duration % time.Second).Microseconds()
}

func packDateTime(instant time.Time) int64 {
	year, month, day := instant.Date()
	return int64((year*13+int(month))<<5|day)<<(17+24) | packTime(instant.Sub(instant.Truncate(24*time.Hour)))
}

// appendDecimal appends text, which fits the type, in groups of nine digits from its point outwards.
func appendDecimal(buffer, text []byte, precision, scale int) []byte {
	const groupLength = 9
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	integer, fraction, _ := bytes.Cut(text, []byte("."))
	integerLength, start := precision-scale, len(buffer)
	getDigit := func(position int) uint64 {
		digits, index := fraction, position-integerLength
		if index < 0 {
			digits, index = integer, index+len(integer)
		}
		if index < 0 || index >= len(digits) {
			return 0
		}
		return uint64(digits[index] - '0')
	}
	for position := 0; position < precision; {
		length := min(groupLength, precision-position)
		if position == 0 && integerLength%groupLength != 0 {
			length = integerLength % groupLength
		}
		var group uint64
		for end := position + length; position < end; position++ {
			group = 10*group + getDigit(position)
		}
		if isNegative {
			group = ^group
		}
		buffer = appendBigEndian(buffer, group, [...]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}[length])
	}
	buffer[start] ^= 0x80
	return buffer
}
