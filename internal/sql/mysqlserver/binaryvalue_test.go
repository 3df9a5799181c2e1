package mysqlserver

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestDirectBinaryValuesEqualThoseFromText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	checkValue := func(column Column, value rowcodec.Value) {
		expected, isValid := appendBinaryFromText([]byte{1}, &column, value.AppendText(nil))
		actual, err := appendBinaryValue([]byte{1}, &column, value)
		if require.Equal(t, isValid, err == nil, "%v in %+v", value, column); isValid {
			require.Equal(t, expected, actual, "%v in %+v", value, column)
		}
	}
	for _, fieldType := range []FieldType{TypeTiny, TypeShort, TypeYear, TypeInt24, TypeLong, TypeLongLong} {
		for _, flags := range []uint16{0, FlagUnsigned} {
			for bitCount := range 65 {
				for _, number := range []uint64{1<<bitCount - 1, 1 << bitCount, 1<<bitCount + 1} {
					for _, value := range []rowcodec.Value{rowcodec.NewUint(number), rowcodec.NewInt(int64(number)), rowcodec.NewInt(-int64(number))} {
						checkValue(Column{Type: fieldType, Flags: flags}, value)
					}
				}
			}
		}
	}
	first, last := time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	for range 2000 {
		unit := []time.Duration{time.Microsecond, time.Second, 24 * time.Hour}[random.IntN(3)]
		instant := time.UnixMicro(first + random.Int64N(last-first)).Truncate(unit)
		for _, fieldType := range []FieldType{TypeDate, TypeDateTime, TypeTimestamp} {
			checkValue(Column{Type: fieldType}, rowcodec.NewDate(instant))
			checkValue(Column{Type: fieldType}, rowcodec.NewDateTime(instant, random.IntN(7)))
		}
	}
}
