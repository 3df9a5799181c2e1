package mysqlserver

import (
	"fmt"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// parameterUnsignedFlag is in the second byte of a parameter's type.
	parameterUnsignedFlag = 0x80
	// cursorFieldsLength covers the cursor flags and the iteration count.
	cursorFieldsLength = 5
	cursorReadOnlyFlag = 0x01
)

// parameterBinder decodes the parameters of one prepared statement.
type parameterBinder struct {
	parameterCount int
	// types holds two bytes a parameter. Clients may send them only once.
	types      []byte
	shortTypes [32]byte // The memory of types, if they fit.
	// longData holds the values sent ahead of the next execution, by index.
	longData map[int][]byte
}

// getMaxHeaderLength bounds what decodeHeader reads.
func (b *parameterBinder) getMaxHeaderLength() int {
	return cursorFieldsLength + (b.parameterCount+7)/8 + 1 + 2*b.parameterCount
}

// decodeHeader reads COM_STMT_EXECUTE from after the statement id up to the values, and keeps any types.
func (b *parameterBinder) decodeHeader(fields *decoder) (nullBitmap []byte) {
	if fields.readBytes(cursorFieldsLength); b.parameterCount == 0 {
		return nil
	}
	nullBitmap = fields.readBytes(uint64(b.parameterCount+7) / 8)
	if hasTypes := fields.readUint(1) != 0; hasTypes {
		if b.types == nil {
			b.types = b.shortTypes[:0]
		}
		b.types = append(b.types[:0], fields.readBytes(2*uint64(b.parameterCount))...)
	}
	return nullBitmap
}

// decodeParameters reads COM_STMT_EXECUTE from after the statement id, and appends
// its parameters to values. The values alias the payload.
func (b *parameterBinder) decodeParameters(values []rowcodec.Value, fields *decoder) (_ []rowcodec.Value, isValid bool) {
	nullBitmap := b.decodeHeader(fields)
	if fields.isMalformed || len(b.types) != 2*b.parameterCount {
		return values, false
	}
	for index := range b.parameterCount {
		fieldType, isUnsigned := b.types[2*index], b.types[2*index+1]&parameterUnsignedFlag != 0
		var value rowcodec.Value
		if data, isLongData := b.longData[index]; isLongData {
			value = newStringParameter(fieldType, data)
		} else if nullBitmap[index/8]&(1<<(index%8)) == 0 {
			value = decodeParameter(fields, fieldType, isUnsigned)
		}
		values = append(values, value)
	}
	return values, !fields.isMalformed
}

func decodeParameter(fields *decoder, fieldType FieldType, isUnsigned bool) rowcodec.Value {
	if width := getIntegerWidth(fieldType); width > 0 {
		number, unusedBits := fields.readUint(uint64(width)), 64-8*width
		if isUnsigned {
			return rowcodec.NewUint(number)
		}
		return rowcodec.NewInt(int64(number) << unusedBits >> unusedBits)
	}
	switch fieldType {
	case TypeNull:
		return rowcodec.Value{}
	case TypeFloat:
		return newDoubleParameter(fields, float64(math.Float32frombits(uint32(fields.readUint(4)))))
	case TypeDouble:
		return newDoubleParameter(fields, math.Float64frombits(fields.readUint(8)))
	case TypeDate, TypeDateTime, TypeTimestamp:
		return decodeDateTime(fields, fieldType)
	case TypeTime:
		return decodeTime(fields)
	case TypeOldDecimal, TypeDecimal:
		text := fields.readString()
		if value, isDecimal := rowcodec.ParseDecimal(string(text)); isDecimal {
			return value
		}
		return rowcodec.NewText(text)
	default:
		fields.isMalformed = fields.isMalformed || fieldType > TypeBit && fieldType < TypeJSON
		return newStringParameter(fieldType, fields.readString())
	}
}

// newDoubleParameter refuses NaN and infinities, which are not SQL values.
func newDoubleParameter(fields *decoder, number float64) rowcodec.Value {
	fields.isMalformed = fields.isMalformed || math.IsNaN(number) || math.IsInf(number, 0)
	return rowcodec.NewDouble(number)
}

func newStringParameter(fieldType FieldType, data []byte) rowcodec.Value {
	switch fieldType {
	case TypeTinyBlob, TypeMediumBlob, TypeLongBlob, TypeBlob, TypeBit, TypeGeometry:
		return rowcodec.NewBytes(data)
	default:
		return rowcodec.NewText(data)
	}
}

// decodeDateTime returns an impossible date, or one with a UTC offset, as a string, so that
// the statement treats it like the same literal.
func decodeDateTime(fields *decoder, fieldType FieldType) rowcodec.Value {
	// Trailing zero fields are omitted, and reads past the end return zero.
	parts := decoder{rest: fields.readBytes(fields.readUint(1))}
	year, month, day := int(parts.readUint(2)), int(parts.readUint(1)), int(parts.readUint(1))
	hour, minute, second, microsecond := int(parts.readUint(1)), int(parts.readUint(1)), int(parts.readUint(1)), int(parts.readUint(4))
	instant := time.Date(year, time.Month(month), day, hour, minute, second, microsecond*1000, time.UTC)
	_, actualMonth, actualDay := instant.Date()
	switch {
	case year > 9999 || int(actualMonth) != month || actualDay != day || hour > 23 || minute > 59 || second > 59 || microsecond > 999_999:
		return rowcodec.NewString(fmt.Sprintf("%04d-%02d-%02d %02d:%02d:%02d", year, month, day, hour, minute, second))
	case fieldType == TypeDate:
		return rowcodec.NewDate(instant)
	case len(parts.rest) >= 2:
		zone := time.FixedZone("", 60*int(int16(parts.readUint(2))))
		return rowcodec.NewString(instant.Format("2006-01-02 15:04:05.999999") + instant.In(zone).Format("-07:00"))
	default:
		return rowcodec.NewDateTime(instant, getFractionScale(microsecond))
	}
}

func decodeTime(fields *decoder) rowcodec.Value {
	const maxHours = 838
	parts := decoder{rest: fields.readBytes(fields.readUint(1))}
	isNegative, hours := parts.readUint(1) != 0, parts.readUint(4)*24+parts.readUint(1)
	minute, second, microsecond := parts.readUint(1), parts.readUint(1), parts.readUint(4)
	duration := time.Duration(((hours*60+minute)*60+second)*1e6+microsecond) * time.Microsecond
	sign := ""
	if isNegative {
		sign, duration = "-", -duration
	}
	fields.isMalformed = fields.isMalformed || microsecond > 999_999
	if hours > maxHours || minute > 59 || second > 59 {
		return rowcodec.NewString(fmt.Sprintf("%s%d:%02d:%02d", sign, hours, minute, second))
	}
	return rowcodec.NewTime(duration, getFractionScale(int(microsecond)))
}

func getFractionScale(microsecond int) int {
	if microsecond == 0 {
		return 0
	}
	return 6
}
