package scalar

import (
	"math"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

const maxYear = 9999

// intervalUnit is a number of months or of microseconds.
type intervalUnit struct {
	months, microseconds int64
}

var intervalUnits = map[string]intervalUnit{
	"microsecond": {0, 1}, "second": {0, 1e6}, "minute": {0, 60e6}, "hour": {0, 3600e6},
	"day": {0, 86400e6}, "week": {0, 7 * 86400e6}, "month": {1, 0}, "quarter": {3, 0}, "year": {12, 0},
}

func lookupTemporalFunction(name string) (builtin, bool) {
	switch name {
	case "now", "current_timestamp", "localtime", "localtimestamp", "sysdate", "utc_timestamp":
		return builtin{0, 1, newCurrentTime(rowcodec.KindDateTime, name == "utc_timestamp")}, true
	case "curdate", "current_date", "utc_date":
		return builtin{0, 0, newCurrentTime(rowcodec.KindDate, name == "utc_date")}, true
	case "curtime", "current_time", "utc_time":
		return builtin{0, 1, newCurrentTime(rowcodec.KindTime, name == "utc_time")}, true
	case "date":
		return builtin{1, 1, newTemporalPart(rowcodec.KindDate)}, true
	case "time":
		return builtin{1, 1, newTemporalPart(rowcodec.KindTime)}, true
	case "timestamp":
		return builtin{1, 1, newTemporalPart(rowcodec.KindDateTime)}, true
	case "unix_timestamp":
		return builtin{0, 1, newUnixTimestamp}, true
	case "from_unixtime":
		return builtin{1, 2, newFromUnixTime}, true
	case "hour":
		return builtin{1, 1, newClockPart(time.Hour, math.MaxInt64)}, true
	case "minute":
		return builtin{1, 1, newClockPart(time.Minute, time.Hour)}, true
	case "second":
		return builtin{1, 1, newClockPart(time.Second, time.Minute)}, true
	case "microsecond":
		return builtin{1, 1, newClockPart(time.Microsecond, time.Second)}, true
	case "time_to_sec":
		return builtin{1, 1, newTimeToSeconds}, true
	case "timediff":
		return builtin{2, 2, newTimeDifference}, true
	case "week":
		return builtin{1, 2, newWeek}, true
	case "weekofyear":
		return builtin{1, 1, func(c Compiler, arguments []*Expression) *Expression { return c.newDateNumber(arguments[0], "%v") }}, true
	case "str_to_date":
		return builtin{2, 2, newDateParser}, true
	case "datediff":
		return builtin{2, 2, newDateDifference}, true
	}
	return builtin{}, false
}

func newCurrentTime(kind rowcodec.Kind, isUTC bool) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType := Type{Kind: kind}
		if len(arguments) > 0 {
			scale, _ := c.evaluateConstant(arguments[0])
			resultType.Scale = c.checkTemporalScale(int(scale))
		}
		now := c.GetNow(maxTemporalScale)
		if isUTC {
			now = rowcodec.NewDateTime(c.Now, maxTemporalScale)
		}
		return c.newTemporalCast(NewConstant(now), resultType)
	}
}

// inferTemporalType returns the type of operand as a date or time. A string
// that is not a constant may have any number of fractional digits.
func (c Compiler) inferTemporalType(operand *Expression) Type {
	if operand.isTemporal() {
		return Type{Kind: operand.Kind, Scale: operand.Scale}
	}
	if c.err == nil && operand.IsConstant() {
		value, _ := operand.Evaluate()
		if converted, ok := value.ToDateTime(); ok {
			return getValueType(converted)
		}
		converted, _ := value.ToTime()
		return Type{Kind: rowcodec.KindDateTime, Scale: converted.Scale()}
	}
	return Type{Kind: rowcodec.KindDateTime, Scale: maxTemporalScale}
}

func newTemporalPart(kind rowcodec.Kind) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType := Type{Kind: kind}
		if kind != rowcodec.KindDate {
			resultType.Scale = c.inferTemporalType(arguments[0]).Scale
		}
		return c.newTemporalCast(arguments[0], resultType)
	}
}

func newUnixTimestamp(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) == 0 {
		return NewConstant(rowcodec.NewInt(c.Now.Unix()))
	}
	operand := newTemporalPart(rowcodec.KindDateTime)(c, arguments)
	resultType := operand.getNumericType()
	return newUnaryFunction(resultType, operand, func(value Value) (Value, error) {
		switch instant := c.toInstant(value.Time()); {
		case instant.Unix() < 0:
			return Value{}, nil
		case resultType.Kind == rowcodec.KindInt:
			return rowcodec.NewInt(instant.Unix()), nil
		default:
			return resultType.Cast(rowcodec.NewDecimal(instant.UnixMicro(), maxTemporalScale))
		}
	})
}

func newFromUnixTime(c Compiler, arguments []*Expression) *Expression {
	seconds := c.toNumeric(arguments[0])
	resultType := Type{Kind: rowcodec.KindDateTime, Scale: maxTemporalScale}
	if seconds.Kind.IsExact() {
		resultType.Scale = min(seconds.Scale, maxTemporalScale)
	}
	result := newUnaryFunction(resultType, seconds, func(value Value) (Value, error) {
		local := c.toLocalTime(time.UnixMicro(toMicroseconds(value)))
		if value.ToDouble() < 0 || local.Year() > maxYear {
			return Value{}, nil
		}
		return newTruncatedDateTime(local, resultType.Scale), nil
	})
	if len(arguments) > 1 {
		return c.newLibraryCall("date_format", []*Expression{result, arguments[1]})
	}
	return result
}

// toMicroseconds converts a number of seconds, saturating.
func toMicroseconds(seconds Value) int64 {
	decimal, ok := seconds.ToDecimal()
	microseconds, isSmall := decimal.Rescale(maxTemporalScale).GetSmallCoefficient()
	if !ok || !isSmall {
		return math.MaxInt64
	}
	return microseconds
}

func (c Compiler) compileDateAdd(node *ast.FuncExpr, isSubtraction bool) *Expression {
	if len(node.Exprs) != 2 {
		return c.failArgumentCount(node.Name.String())
	}
	plain, unit := *node, "day"
	if second, ok := node.Exprs[1].(*ast.AliasedExpr); ok {
		if interval, ok := second.Expr.(*ast.IntervalExpr); ok {
			plain.Exprs, unit = ast.SelectExprs{node.Exprs[0], &ast.AliasedExpr{Expr: interval.Expr}}, interval.Unit
		}
	}
	arguments := c.CompileArguments(&plain, 2, 2)
	return c.newDateAdd(arguments[0], arguments[1], unit, isSubtraction)
}

func (c Compiler) newDateAdd(operand, count *Expression, unitName string, isSubtraction bool) *Expression {
	unit, ok := intervalUnits[strings.ToLower(unitName)]
	if !ok || operand.Kind == rowcodec.KindTime {
		return c.Fail(syntax.NewUnsupportedError("INTERVAL with unit %s on this type", unitName))
	}
	resultType := c.inferTemporalType(operand)
	operand = c.newTemporalCast(operand, resultType)
	if unit.microseconds%intervalUnits["day"].microseconds != 0 {
		resultType.Kind = rowcodec.KindDateTime
	}
	isSeconds := unit == intervalUnits["second"]
	if unit == intervalUnits["microsecond"] {
		resultType.Scale = maxTemporalScale
	} else if isSeconds {
		resultType.Scale = min(max(resultType.Scale, count.Scale), maxTemporalScale)
	}
	return newStrictFunction(resultType, []*Expression{operand, count}, func(values []Value) (Value, error) {
		step, stepCount := unit, toInteger(values[1])
		if isSeconds {
			step, stepCount = intervalUnits["microsecond"], toMicroseconds(values[1])
		}
		if isSubtraction {
			stepCount = -stepCount
		}
		instant, ok := step.addTo(values[0].Time(), stepCount)
		switch {
		case !ok:
			return Value{}, c.warn(sqlerror.DateTimeOverflow, "Datetime function: datetime field overflow")
		case resultType.Kind == rowcodec.KindDate:
			return rowcodec.NewDate(instant), nil
		}
		return newTruncatedDateTime(instant, resultType.Scale), nil
	})
}

// addTo adds count units. Adding months clips the day to the end of the month.
func (u intervalUnit) addTo(instant time.Time, count int64) (result time.Time, ok bool) {
	const microsecondsPerMonth = 28 * 86400e6
	if math.Abs(float64(count))*float64(u.microseconds+u.months*microsecondsPerMonth) > maxYear*366*86400e6 {
		return instant, false
	}
	result = time.UnixMicro(instant.UnixMicro()+count*u.microseconds).UTC().AddDate(0, int(count*u.months), 0)
	if u.months != 0 && result.Day() != instant.Day() {
		result = result.AddDate(0, 0, -result.Day())
	}
	return result, result.Year() >= 1 && result.Year() <= maxYear
}
