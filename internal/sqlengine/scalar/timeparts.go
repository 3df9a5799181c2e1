package scalar

import (
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
)

// The library reads the parts of a time only from datetimes, and computes
// differences as a time.Duration, which saturates at 292 years.

var (
	fullTimeType     = Type{Kind: rowcodec.KindTime, Scale: maxTemporalScale}
	fullDateTimeType = Type{Kind: rowcodec.KindDateTime, Scale: maxTemporalScale}
)

// newClockPart builds HOUR, MINUTE, SECOND or MICROSECOND, which count units within period.
func newClockPart(unit, period time.Duration) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(integerType, c.newTemporalCast(arguments[0], fullTimeType), func(value Value) (Value, error) {
			return rowcodec.NewInt(int64(value.Duration().Abs() % period / unit)), nil
		})
	}
}

func newTimeToSeconds(c Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(integerType, c.newTemporalCast(arguments[0], fullTimeType), func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(value.Duration() / time.Second)), nil
	})
}

func newDateDifference(c Compiler, arguments []*Expression) *Expression {
	dateType := Type{Kind: rowcodec.KindDate}
	return c.newTimestampDifference("day", c.newTemporalCast(arguments[1], dateType), c.newTemporalCast(arguments[0], dateType))
}

// newTimestampDifference counts the whole units from start to end.
func (c Compiler) newTimestampDifference(unitName string, start, end *Expression) *Expression {
	unit, ok := intervalUnits[strings.ToLower(unitName)]
	if !ok {
		return c.Fail(syntax.NewUnsupportedError("TIMESTAMPDIFF with unit %s", unitName))
	}
	operands := []*Expression{c.newTemporalCast(start, fullDateTimeType), c.newTemporalCast(end, fullDateTimeType)}
	return newStrictFunction(integerType, operands, func(values []Value) (Value, error) {
		if unit.months == 0 {
			return rowcodec.NewInt((values[1].Int() - values[0].Int()) / unit.microseconds), nil
		}
		// With all months equally long, an incomplete month truncates away.
		const monthLength = 32 * 24 * time.Hour / time.Microsecond
		getPosition := func(instant time.Time) int64 {
			year, month, _ := instant.Date()
			return int64(year*12+int(month))*int64(monthLength) + instant.Sub(time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)).Microseconds()
		}
		return rowcodec.NewInt((getPosition(values[1].Time()) - getPosition(values[0].Time())) / (unit.months * int64(monthLength))), nil
	})
}
