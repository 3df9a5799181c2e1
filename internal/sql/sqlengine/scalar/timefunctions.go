package scalar

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var timeFunctions = map[string]builtin{
	"sec_to_time": {"a", newTimeFromSeconds},
	"maketime":    {"iia", newTimeFromParts},
	"addtime":     {"aa", newTimeSum(1)},
	"subtime":     {"aa", newTimeSum(-1)},
	"time_format": {"ts", newTimeFormat},
}

// getSecondsType returns the type of a time with the fraction of seconds.
func getSecondsType(seconds *Expression) Type {
	if seconds.getNumericType().isFloating() {
		return fullTimeType
	}
	return Type{Kind: rowcodec.KindTime, Scale: min(seconds.Scale, temporal.MaxScale)}
}

// newClippedTime limits microseconds to the range of TIME, with a warning.
func (e *Environment) newClippedTime(microseconds int64, scale int) (result Value, err error) {
	limit := temporal.MaxTime.Microseconds()
	if result = rowcodec.NewTime(time.Duration(min(max(microseconds, -limit), limit))*time.Microsecond, scale); result.Int() != microseconds {
		err = e.warnTruncated("time", result)
	}
	return result, err
}

// roundToMicroseconds rounds an exact number of seconds to scale digits. The result saturates beyond the range of TIME.
func roundToMicroseconds(seconds Value, scale int) int64 {
	if limit := 2 * temporal.MaxTime.Seconds(); math.Abs(seconds.ToDouble()) > limit {
		return int64(math.Copysign(limit*1e6, seconds.ToDouble()))
	}
	return toMicroseconds(seconds.Rescale(scale))
}

func newTimeFromSeconds(c Compiler, arguments []*Expression) *Expression {
	resultType := getSecondsType(arguments[0])
	return newUnaryFunction(resultType, c.toDecimal(arguments[0]), func(seconds Value) (Value, error) {
		return c.newClippedTime(roundToMicroseconds(seconds, resultType.Scale), resultType.Scale)
	})
}

// newTimeFromParts builds MAKETIME.
func newTimeFromParts(c Compiler, arguments []*Expression) *Expression {
	const maxHourCount = 1000
	resultType := getSecondsType(arguments[2])
	arguments[2] = c.toDecimal(arguments[2])
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		hours, minutes, seconds := min(max(values[0].Int(), -maxHourCount), maxHourCount), values[1].Int(), values[2].ToDouble()
		if minutes < 0 || minutes > 59 || seconds < 0 || seconds >= 60 {
			return Value{}, nil
		}
		microseconds := (max(hours, -hours)*60+minutes)*60e6 + roundToMicroseconds(values[2], resultType.Scale)
		if hours < 0 {
			microseconds = -microseconds
		}
		return c.newClippedTime(microseconds, resultType.Scale)
	})
}

// newTimeSum builds ADDTIME for sign 1 and SUBTIME for -1. The result is text unless the first argument is a date or a time.
func newTimeSum(sign int64) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		if arguments[0].IsJSON || arguments[1].IsJSON {
			return c.Fail(syntax.NewUnsupportedError("JSON in ADDTIME, SUBTIME or TIMESTAMP"))
		}
		start, amount := arguments[0], arguments[1].getBoundValue()
		if bound := start.boundValue; bound != nil && start.Kind == rowcodec.KindTime { // A bound datetime keeps its date, as a literal does.
			start = c.toText(bound)
		}
		resultType := Type{Kind: max(start.Kind, rowcodec.KindDateTime), Scale: max(start.Scale, c.toTime(arguments[1]).Scale)}
		operands := []*Expression{start, amount}
		for index, operand := range operands {
			if !operand.isTemporal() {
				operands[index] = newUnaryFunction(fullDateTimeType, operand, c.readTimeSumOperand)
			}
		}
		sum := newStrictFunction(fullDateTimeType, operands, func(values []Value) (Value, error) {
			return c.addTime(values[0], values[1], sign)
		})
		if !start.isTemporal() {
			text := c.toText(sum)
			// MySQL reads a number from the time of day only. The kind keeps a date from being read through uncast.
			text.uncast = newRefusal(sum, "ADDTIME or SUBTIME of a string as a number; CAST the string")
			return text
		}
		result := newUnaryFunction(resultType, sum, resultType.Cast)
		if resultType.Scale > 0 { // MySQL rounds the digits, so a result can have 60 seconds.
			result.integer = newRefusal(result, "ADDTIME, SUBTIME or TIMESTAMP with fractional seconds as an integer")
		}
		return result
	}
}

// readTimeSumOperand refuses a datetime of which only the time of day is valid, such as one that rounds past the year 9999.
func (e *Environment) readTimeSumOperand(value Value) (Value, error) {
	operand, err := e.readTimeOrDateTime(value)
	if err == nil && operand.Kind() == rowcodec.KindTime && resolve.IsInvalidDateTime(value, e.Location) {
		return Value{}, syntax.NewUnsupportedError("the invalid datetime '%.60s' in ADDTIME, SUBTIME or TIMESTAMP", value)
	}
	return operand, err
}

// addTime shows six fractional digits, or none if they are all zero.
func (e *Environment) addTime(start, amount Value, sign int64) (sum Value, err error) {
	microseconds := start.Int() + sign*amount.Int()
	switch wallClock := time.UnixMicro(microseconds).UTC(); {
	case amount.Kind() != rowcodec.KindTime: // MySQL returns NULL or adds its time of day, depending on its type.
		return Value{}, syntax.NewUnsupportedError("adding the date '%s' as a time", amount)
	case start.Kind() == rowcodec.KindTime:
		if sum, err = e.newClippedTime(microseconds, temporal.MaxScale); sum.Duration()%time.Second == 0 {
			sum = rowcodec.NewTime(sum.Duration(), 0)
		}
		return sum, err
	case wallClock.Year() <= 0 || start.Time().Year() == 0:
		return Value{}, errYearZero
	case !temporal.IsInRange(wallClock):
		return Value{}, e.warnDateOverflow()
	default:
		return showFullFraction(rowcodec.NewDateTime(wallClock, 0)), nil
	}
}

func newTimeFormat(c Compiler, arguments []*Expression) *Expression {
	return c.newFormatCall(arguments, func(value Value, format string) (string, bool) {
		return temporal.FormatTime(value.Duration(), format)
	})
}
