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

// newTimeDifference builds TIMEDIFF, which is NULL for a datetime and a time.
func newTimeDifference(c Compiler, arguments []*Expression) *Expression {
	const maxTime = 839*time.Hour - time.Second
	// Text such as 10:11:12 is a time, although it could be a date.
	parse := func(value Value) Value {
		if converted, ok := rowcodec.ParseTime(getText(value)); ok {
			return converted
		}
		if converted, ok := value.ToDateTime(); ok {
			return rowcodec.NewDateTime(converted.Time(), converted.Scale())
		}
		return Value{}
	}
	resultType := Type{Kind: rowcodec.KindTime}
	for _, argument := range arguments {
		scale := c.inferTemporalType(argument).Scale
		if c.err == nil && argument.IsConstant() {
			value, _ := argument.Evaluate()
			scale = parse(value).Scale()
		}
		resultType.Scale = max(resultType.Scale, scale)
	}
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		end, start := parse(values[0]), parse(values[1])
		if end.IsNull() || end.Kind() != start.Kind() {
			return Value{}, nil
		}
		microseconds := min(max(end.Int()-start.Int(), -maxTime.Microseconds()), maxTime.Microseconds())
		return rowcodec.NewTime(time.Duration(microseconds)*time.Microsecond, resultType.Scale), nil
	})
}

// newDateNumber returns the number that DATE_FORMAT writes for format.
func (c Compiler) newDateNumber(operand *Expression, format string) *Expression {
	return c.convertArgument(c.newLibraryCall("date_format", []*Expression{operand, NewConstant(rowcodec.NewString(format))}), 'i')
}

func newWeek(c Compiler, arguments []*Expression) *Expression {
	formats := []string{"%U", "%u", "%V", "%v"}
	mode, isConstant := int64(0), true
	if len(arguments) > 1 {
		mode, isConstant = c.evaluateConstant(arguments[1])
	}
	if !isConstant || mode < 0 || mode >= int64(len(formats)) {
		return c.Fail(syntax.NewUnsupportedError("WEEK with a mode other than a constant from 0 to 3"))
	}
	return c.newDateNumber(arguments[0], formats[mode])
}

func (c Compiler) newExtract(unitName string, operand *Expression) *Expression {
	switch unitName = strings.ToLower(unitName); unitName {
	case "year_month":
		return c.newDateNumber(operand, "%Y%m")
	case "year", "quarter", "month", "day":
		return c.newLibraryCall(unitName, []*Expression{operand})
	case "week":
		return newWeek(c, []*Expression{operand})
	case "hour", "minute", "second", "microsecond":
		part, _ := lookupTemporalFunction(unitName)
		operands := []*Expression{part.build(c, []*Expression{operand}), c.newTemporalCast(operand, fullTimeType)}
		return newStrictFunction(integerType, operands, func(values []Value) (Value, error) {
			if values[1].Duration() < 0 {
				return rowcodec.Negate(values[0])
			}
			return values[0], nil
		})
	}
	return c.Fail(syntax.NewUnsupportedError("EXTRACT with unit %s", unitName))
}
