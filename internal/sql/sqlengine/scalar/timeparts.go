package scalar

import (
	"math"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var datePartFunctions = map[string]builtin{
	"year":           {"p", newDatePart(time.Time.Year)},
	"quarter":        {"p", newDatePart(func(date time.Time) int { return (int(date.Month()) + 2) / 3 })},
	"month":          {"p", newDatePart(func(date time.Time) int { return int(date.Month()) })},
	"day dayofmonth": {"p", newDatePart(time.Time.Day)},
	"dayofyear":      {"d", newDatePart(temporal.GetDayOfYear)},
	"to_days":        {"d", newDatePart(temporal.GetDayNumber)},
	"dayofweek":      {"d", newDatePart(func(date time.Time) int { return int(temporal.GetWeekday(date)) + 1 })},
	"weekday":        {"d", newDatePart(countDaysSinceMonday)},
	"weekofyear":     {"d", newWeek(temporal.GetWeek, temporal.ISOWeekMode)},
	"week":           {"d?u", newWeek(temporal.GetWeek, 0)},
	"yearweek":       {"d?u", newWeek(getYearWeekNumber, 0)},
	"dayname":        {"d", newDayName},
	"monthname":      {"p", newDateName("%M")},
	"last_day":       {"p", newLastDay},
	"hour":           {"t", newUnsignedClockPart("hour")},
	"minute":         {"t", newUnsignedClockPart("minute")},
	"second":         {"t", newUnsignedClockPart("second")},
	"microsecond":    {"t", newUnsignedClockPart("microsecond")},
	"time_to_sec":    {"t", clockPart{time.Second, math.MaxInt64}.newCall},
}

func newDatePart(getPart func(time.Time) int) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
			return rowcodec.NewInt(int64(getPart(value.Time()))), nil
		})
	}
}

func getYearWeekNumber(date time.Time, mode int) int {
	year, week := temporal.GetYearWeek(date, mode)
	return year*100 + week
}

// newWeek takes defaultMode for a mode that is absent or NULL.
func newWeek(getWeek func(date time.Time, mode int) int, defaultMode int) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newFunction(integerType, append(arguments, NewNull()), func(values []Value) (Value, error) {
			if values[0].IsNull() {
				return Value{}, nil
			}
			return rowcodec.NewInt(int64(uint32(getWeek(values[0].Time(), defaultMode|int(values[1].Int()))))), nil
		})
	}
}

func newDateName(format string) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newDateFormat(c, append(arguments, NewConstant(rowcodec.NewString(format))))
	}
}

func countDaysSinceMonday(date time.Time) int { return (int(temporal.GetWeekday(date)) + 6) % 7 }

// newDayName builds DAYNAME, which as a number is WEEKDAY.
func newDayName(c Compiler, arguments []*Expression) *Expression {
	name := newDateName("%W")(c, arguments)
	name.uncast = newDatePart(countDaysSinceMonday)(c, arguments)
	return name
}

func newLastDay(_ Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(dateType, arguments[0], func(value Value) (Value, error) {
		year, month, day := value.Time().Date()
		return rowcodec.NewDate(value.Time().AddDate(0, 0, temporal.CountDaysInMonth(year, month)-day)), nil
	})
}

// clockPart counts the units within period of a time, with its sign.
type clockPart struct{ unit, period time.Duration }

var clockParts = map[string]clockPart{
	"hour": {time.Hour, math.MaxInt64}, "minute": {time.Minute, time.Hour},
	"second": {time.Second, time.Minute}, "microsecond": {time.Microsecond, time.Second},
}

func (p clockPart) newCall(_ Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(value.Duration() % p.period / p.unit)), nil
	})
}

func newUnsignedClockPart(unitName string) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newAbsoluteValue(c, []*Expression{clockParts[unitName].newCall(c, arguments)})
	}
}

func (c Compiler) newExtract(unitName string, operand *Expression) *Expression {
	switch unitName = strings.ToLower(unitName); unitName {
	case "year_month":
		getPart := func(date time.Time) int { return date.Year()*100 + int(date.Month()) }
		return c.newCall(builtin{"p", newDatePart(getPart)}, operand)
	case "year", "quarter", "month", "week", "day":
		return c.newCall(builtin{"p", builtins[unitName].build}, operand)
	case "hour", "minute", "second", "microsecond":
		return c.newCall(builtin{"t", clockParts[unitName].newCall}, operand)
	}
	// MySQL includes the day of a string, but not that of a date.
	if fields := listUnitFields(unitName); fields != nil && fields[0] != "day" {
		return c.newCompoundExtract(fields, operand)
	}
	return c.Fail(syntax.NewUnsupportedError("EXTRACT with unit %s", unitName))
}
