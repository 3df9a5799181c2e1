package scalar

import (
	"math"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// intervalUnit is a number of months or of microseconds.
type intervalUnit struct {
	months, microseconds int64
}

var intervalUnits = map[string]intervalUnit{
	"microsecond": {0, 1}, "second": {0, 1e6}, "minute": {0, 60e6}, "hour": {0, 3600e6},
	"day": {0, 86400e6}, "week": {0, 7 * 86400e6}, "month": {1, 0}, "quarter": {3, 0}, "year": {12, 0},
}

func (u intervalUnit) isWholeDays() bool { return u.microseconds%temporal.Day.Microseconds() == 0 }

func (c Compiler) lookupUnit(name string) intervalUnit {
	unit, found := intervalUnits[strings.TrimPrefix(strings.ToLower(name), "sql_tsi_")]
	if !found {
		c.Fail(syntax.NewUnsupportedError("the interval unit %.64s", name))
	}
	return unit
}

func (c Compiler) compileDateAdd(node *ast.Call, isSubtraction bool) *Expression {
	if len(node.Arguments) != 2 {
		return c.failArgumentCount(node.Name)
	}
	count, unit := node.Arguments[1], "day"
	if interval, ok := count.(*ast.Interval); ok {
		count, unit = interval.Count, interval.Unit
	}
	return c.newDateAdd(c.Compile(node.Arguments[0]), c.Compile(count), unit, isSubtraction)
}

// convertIntervalCount returns count as an integer number of steps, and the fractional digits of a step.
func (c Compiler) convertIntervalCount(
	count *Expression,
	unit intervalUnit,
) (_ *Expression, step intervalUnit, scale int) {
	switch unit {
	case intervalUnits["microsecond"]:
		return c.toInteger(count), unit, temporal.MaxScale
	case intervalUnits["second"]:
		if scale = temporal.MaxScale; count.getNumericType().Kind.IsExact() || count.Kind == rowcodec.KindNull {
			scale = min(count.Scale, scale)
		}
		return newUnaryFunction(integerType, c.toDecimal(count), func(seconds Value) (Value, error) {
			return rowcodec.NewInt(toMicroseconds(seconds)), nil
		}), intervalUnits["microsecond"], scale
	}
	return c.toInteger(count), unit, 0
}

// newDateAdd returns a string unless operand is a date or a time.
func (c Compiler) newDateAdd(operand, count *Expression, unitName string, isSubtraction bool) *Expression {
	count, step, scale := c.compileIntervalCount(count, unitName)
	count = newUnaryFunction(integerType, count, func(value Value) (Value, error) {
		if value.Int() == math.MaxInt64 || value.Int() == math.MinInt64 {
			// MySQL would wrap around.
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "INTERVAL value is out of range")
		}
		return value, nil
	})
	if isSubtraction {
		step = intervalUnit{-step.months, -step.microseconds}
	}
	resultType := Type{Kind: rowcodec.KindDateTime, Scale: max(operand.Scale, scale)}
	switch {
	case operand.Kind == rowcodec.KindTime && strings.HasPrefix(unitName, "day_"):
		return c.Fail(syntax.NewUnsupportedError("adding an INTERVAL with the unit %s to a TIME", unitName))
	case operand.Kind == rowcodec.KindTime && !step.isWholeDays():
		return c.newTimeAdd(operand, count, step, resultType.Scale)
	case operand.Kind == rowcodec.KindDate && step.isWholeDays():
		resultType = dateType
	}
	sum := newStrictFunction(
		resultType,
		[]*Expression{c.toDateTime(operand.getSelectedValue()), count},
		func(values []Value) (Value, error) {
			sum, ok := step.addTo(values[0].Time(), values[1].Int())
			switch {
			case sum.Year() == 0 || values[0].Time().Year() == 0:
				return Value{}, errYearZero
			case !ok:
				return Value{}, c.warnDateOverflow()
			case values[0].Kind() == rowcodec.KindDate && step.isWholeDays():
				return rowcodec.NewDate(sum), nil
			}
			return showFullFraction(rowcodec.NewDateTime(sum, 0)), nil
		},
	)
	if !operand.isTemporal() {
		text := c.toText(sum)
		text.uncast = sum
		return text
	}
	result := newUnaryFunction(resultType, sum, resultType.Cast)
	result.selected = sum
	return result
}

// errYearZero refuses the year in which MySQL's calendar is inconsistent.
var errYearZero = syntax.NewUnsupportedError("date arithmetic in the year 0")

// showFullFraction gives a datetime six fractional digits, or none if they are all zero.
func showFullFraction(value Value) Value {
	if value.Time().Nanosecond() != 0 {
		return fullDateTimeType.truncateTemporal(value)
	}
	return Type{Kind: value.Kind()}.truncateTemporal(value)
}

func (c Compiler) newTimeAdd(operand, count *Expression, step intervalUnit, scale int) *Expression {
	resultType := Type{Kind: rowcodec.KindTime, Scale: scale}
	return newStrictFunction(resultType, []*Expression{operand, count}, func(values []Value) (Value, error) {
		origin := time.Unix(0, 0)
		sum, ok := step.addTo(origin.Add(values[0].Duration()), values[1].Int())
		if !ok || sum.Sub(origin).Abs() > temporal.MaxTime {
			return Value{}, c.warnDateOverflow()
		}
		return rowcodec.NewTime(sum.Sub(origin), scale), nil
	})
}

// addTo adds count units. Adding months clips the day to the end of the month.
func (u intervalUnit) addTo(wallClock time.Time, count int64) (result time.Time, ok bool) {
	const microsecondsPerMonth = 28 * 86400e6
	if math.Abs(float64(count)*float64(u.microseconds+u.months*microsecondsPerMonth)) > temporal.MaxYear*366*86400e6 {
		return wallClock, false
	}
	result = time.UnixMicro(wallClock.UnixMicro()+count*u.microseconds).UTC().AddDate(0, int(count*u.months), 0)
	if u.months != 0 && result.Day() != wallClock.Day() {
		result = result.AddDate(0, 0, -result.Day())
	}
	return result, temporal.IsInRange(result)
}

// subtractDates returns the microseconds from start to end in MySQL's calendar.
func subtractDates(end, start time.Time) int64 {
	days := int64(temporal.GetDayNumber(end) - temporal.GetDayNumber(start))
	return days*temporal.Day.Microseconds() + (temporal.GetTimeOfDay(end) - temporal.GetTimeOfDay(start)).Microseconds()
}

func newDateDifference(_ Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		return rowcodec.NewInt(
			int64(temporal.GetDayNumber(values[0].Time()) - temporal.GetDayNumber(values[1].Time())),
		), nil
	})
}

// newTimestampDifference counts the whole units from start to end.
func (c Compiler) newTimestampDifference(unitName string, start, end *Expression) *Expression {
	unit, operands := c.lookupUnit(unitName), []*Expression{c.toDateTime(start), c.toDateTime(end)}
	// With all months equally long, an incomplete month truncates away.
	const monthLength = int64(32 * temporal.Day / time.Microsecond)
	getPosition := func(wallClock time.Time) int64 {
		year, month, day := wallClock.Date()
		withinMonth := time.Duration(day)*temporal.Day + temporal.GetTimeOfDay(wallClock)
		return int64(year*12+int(month))*monthLength + withinMonth.Microseconds()
	}
	return newStrictFunction(integerType, operands, func(values []Value) (Value, error) {
		start, end := values[0].Time(), values[1].Time()
		if unit.months == 0 {
			return rowcodec.NewInt(subtractDates(end, start) / unit.microseconds), nil
		}
		return rowcodec.NewInt((getPosition(end) - getPosition(start)) / (unit.months * monthLength)), nil
	})
}

// readTimeOrDateTime reads text such as 10:11:12 as a time, although it could be a date.
func (e *Environment) readTimeOrDateTime(value Value) (Value, error) {
	date, status := value.ReadDateTime(e.Location)
	hasTime := date.Kind() == rowcodec.KindDateTime || status == temporal.Incomplete
	if hasTime && temporal.IsDateTimeSyntax(strings.TrimLeft(getText(value), whitespace)) {
		if status == temporal.Incomplete {
			return Value{}, newIncompleteDateError(value)
		}
		return e.readDateTime(value)
	}
	return e.readTime(value)
}

// newTimeDifference builds TIMEDIFF, which is NULL for a datetime and a time.
func newTimeDifference(c Compiler, arguments []*Expression) *Expression {
	resultType := Type{Kind: rowcodec.KindTime, Scale: max(c.toTime(arguments[0]).Scale, c.toTime(arguments[1]).Scale)}
	hasDate := arguments[0].Kind.HasDate() || arguments[1].Kind.HasDate()
	for index, argument := range arguments {
		argument, read := argument.getBoundValue(), c.readTimeOrDateTime
		if argument.IsJSON {
			return c.Fail(syntax.NewUnsupportedError("TIMEDIFF of JSON"))
		} else if hasDate && argument.Kind != rowcodec.KindTime {
			argument, read = c.refuseIncompleteDate(argument.getSelectedValue()), c.readDateTime
		}
		arguments[index] = newUnaryFunction(resultType, argument, read)
	}
	return newStrictFunction(resultType, arguments, func(values []Value) (_ Value, err error) {
		if values[0].Kind() != values[1].Kind() {
			return Value{}, nil
		}
		return c.newClippedTime(subtractDates(values[0].Time(), values[1].Time()), resultType.Scale)
	})
}
