package scalar

import (
	"math"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxUnixSeconds is 3001-01-18 23:59:59 UTC, the end of the range that MySQL converts between time zones.
const maxUnixSeconds = 32536771199

var temporalFunctions = map[string]builtin{
	"now current_timestamp localtime localtimestamp sysdate": {"?i", newCurrentTime(rowcodec.KindDateTime, false)},

	"curdate current_date": {"", newCurrentTime(rowcodec.KindDate, false)},
	"curtime current_time": {"?i", newCurrentTime(rowcodec.KindTime, false)},
	"utc_timestamp":        {"?i", newCurrentTime(rowcodec.KindDateTime, true)},
	"utc_date":             {"", newCurrentTime(rowcodec.KindDate, true)},
	"utc_time":             {"?i", newCurrentTime(rowcodec.KindTime, true)},
	"date": {"d", func(c Compiler, arguments []*Expression) *Expression {
		return c.newTemporalCast(arguments[0], dateType)
	}},
	"time":           {"t", newTemporalValue},
	"timestamp":      {"a?a", newTimestamp},
	"unix_timestamp": {"?a", newUnixTimestamp},
	"from_unixtime":  {"n?s", newFromUnixTime},
	"convert_tz":     {"dss", newZoneConversion},
	"date_format":    {"ps", newDateFormat},
	"str_to_date":    {"ss", newDateParser},
	"datediff":       {"dd", newDateDifference},
	"timediff":       {"aa", newTimeDifference},
}

func newCurrentTime(kind rowcodec.Kind, isUTC bool) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType := Type{Kind: kind}
		if len(arguments) > 0 {
			resultType = c.newTemporalType(kind, int(c.getConstantValue(arguments[0]).Int()))
		}
		return c.newInput(func() (Value, error) {
			now := c.GetNow(resultType.Scale)
			if isUTC {
				now = rowcodec.NewDateTime(c.Now, temporal.MaxScale)
			}
			if kind == rowcodec.KindTime {
				now, _ = now.ReadTime(c.Location)
			}
			return resultType.truncateTemporal(now), nil
		})
	}
}

func newTimestamp(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) > 1 {
		return newTimeSum(1)(c, []*Expression{c.toDateTime(c.refuseIncompleteDate(arguments[0])), arguments[1]})
	}
	return newTemporalValue(c, []*Expression{c.toDateTime(arguments[0])})
}

func newTemporalValue(c Compiler, arguments []*Expression) *Expression {
	return c.newTemporalCast(
		arguments[0],
		Type{Kind: max(arguments[0].Kind, rowcodec.KindDateTime), Scale: arguments[0].Scale},
	)
}

// convertToInstant keeps the fractional seconds of a local time that the clock skips, as MySQL's functions do.
// Unlike Value.ToInstant it is not monotonic, so it cannot convert the bound of a range.
func convertToInstant(local Value, location *time.Location) time.Time {
	instant, exists := local.ToInstant(location)
	if !exists {
		return instant.Add(time.Duration(local.Time().Nanosecond()))
	}
	return instant
}

// newUnixTimestamp builds UNIX_TIMESTAMP, which is 0 for a date that is invalid or out of range.
func newUnixTimestamp(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) == 0 {
		return c.newInput(func() (Value, error) { return rowcodec.NewInt(c.Now.Unix()), nil })
	}
	argumentType := c.toDateTime(arguments[0]).Type
	if arguments[0].Kind.IsString() && !arguments[0].IsJSON {
		if scale, isIncomplete := temporal.GetIncompleteDateScale(c.getConstantValue(arguments[0]).Text()); isIncomplete {
			argumentType.Scale = scale
		}
	}
	resultType := argumentType.getNumericType()
	seconds := newUnaryFunction(resultType, arguments[0].getDateSource(), func(value Value) (Value, error) {
		local, err := c.readDateTime(value)
		instant := convertToInstant(local, c.Location)
		if local.IsNull() || instant.Unix() < 1 || instant.Unix() > maxUnixSeconds {
			instant = time.Unix(0, 0)
		}
		switch {
		case resultType.Kind == rowcodec.KindInt:
			return rowcodec.NewInt(instant.Unix()), err
		case instant.Nanosecond() == 0:
			return rowcodec.NewDecimal(instant.Unix(), 0), err
		}
		return rowcodec.NewDecimal(instant.UnixMicro(), temporal.MaxScale), err
	})
	return c.truncateForIntegers(newRoundedIf(resultType.Kind == rowcodec.KindDecimal, seconds))
}

func newFromUnixTime(c Compiler, arguments []*Expression) *Expression {
	resultType := fullDateTimeType
	if arguments[0].Kind.IsExact() || arguments[0].Kind == rowcodec.KindNull {
		resultType.Scale = min(arguments[0].Scale, temporal.MaxScale)
	}
	result := newUnaryFunction(resultType, c.toDecimal(arguments[0]), func(seconds Value) (Value, error) {
		instant := time.UnixMicro(toMicroseconds(seconds.Rescale(resultType.Scale)))
		if seconds.ToDouble() < 0 || instant.Unix() > maxUnixSeconds {
			return Value{}, nil
		}
		return rowcodec.NewDateTime(temporal.ToWallClock(instant, c.Location), resultType.Scale), nil
	})
	if len(arguments) > 1 {
		return newDateFormat(c, []*Expression{result, arguments[1]})
	}
	return result
}

// toMicroseconds truncates an exact number of seconds. The result is math.MaxInt64 on overflow.
func toMicroseconds(seconds Value) int64 {
	truncated, _ := roundToZero.applyToExact(
		seconds,
		temporal.MaxScale,
		Type{Kind: rowcodec.KindDecimal, Scale: temporal.MaxScale},
	)
	if microseconds, fits := truncated.GetSmallCoefficient(); fits {
		return microseconds
	}
	return math.MaxInt64
}

// newZoneConversion builds CONVERT_TZ, which is NULL for an unknown zone.
func newZoneConversion(_ Compiler, arguments []*Expression) *Expression {
	// Loading a named zone reads a file.
	zones := map[string]*time.Location{}
	loadZone := func(name string) (*time.Location, bool) {
		location, found := zones[name]
		if !found {
			if location, found = temporal.LoadZone(name); found {
				zones[strings.Clone(name)] = location
			}
		}
		return location, found
	}
	resultType := Type{Kind: rowcodec.KindDateTime, Scale: arguments[0].Scale}
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		from, isFromKnown := loadZone(values[1].Text())
		to, isToKnown := loadZone(values[2].Text())
		if !isFromKnown || !isToKnown {
			return Value{}, nil
		}
		wallClock := values[0].Time()
		instant := convertToInstant(rowcodec.NewDateTime(wallClock, temporal.MaxScale), from)
		if instant.Unix() > 0 && instant.Unix() <= maxUnixSeconds {
			wallClock = temporal.ToWallClock(instant, to)
		}
		return rowcodec.NewDateTime(wallClock, resultType.Scale), nil
	})
}

func newDateFormat(c Compiler, arguments []*Expression) *Expression {
	return c.newFormatCall(arguments, func(value Value, format string) (string, bool) {
		return temporal.Format(value.Time(), format), true
	})
}

// newFormatCall builds a function of a value and a format. It is NULL for an empty format, and if formatValue reports false.
func (c Compiler) newFormatCall(arguments []*Expression, formatValue func(value Value, format string) (string, bool)) *Expression {
	resultType := newStringType(c.Collation, arguments[1].coercibility)
	arguments[1] = convertCharacterSet(arguments[1], resultType)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		if text, ok := formatValue(values[0], values[1].Text()); ok && values[1].Text() != "" {
			return resultType.newText(text)
		}
		return Value{}, nil
	})
}

// newDateParser builds STR_TO_DATE. A constant format decides the result type.
func newDateParser(c Compiler, arguments []*Expression) *Expression {
	resultType := fullDateTimeType
	if layout, ok := temporal.NewLayout(c.getConstantValue(arguments[1]).Text()); ok {
		if !layout.HasFraction {
			resultType.Scale = 0
		}
		if !layout.HasTime {
			resultType.Kind = rowcodec.KindDate
		} else if !layout.HasDate {
			resultType.Kind = rowcodec.KindTime
		}
	}
	return newStrictFunction(resultType, arguments, func(values []Value) (_ Value, err error) {
		layout, ok := temporal.NewLayout(values[1].Text())
		if !ok {
			return Value{}, syntax.NewUnsupportedError("STR_TO_DATE with the format %.60q", values[1].Text())
		}
		wallClock, status := layout.Parse(values[0].Text())
		if !status.HasValue() || layout.HasDate != resultType.Kind.HasDate() ||
			layout.HasDate && wallClock.Year() == 0 {
			return Value{}, c.addWarning(newInvalidArgumentError(values[0]))
		} else if status == temporal.Truncated {
			err = c.warnTruncated("datetime", values[0])
		}
		if resultType.Kind == rowcodec.KindTime {
			return rowcodec.NewTime(temporal.GetTimeOfDay(wallClock), resultType.Scale), err
		}
		return resultType.truncateTemporal(rowcodec.NewDateTime(wallClock, resultType.Scale)), err
	})
}
