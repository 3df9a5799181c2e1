package scalar

import (
	"cmp"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var calendarFunctions = map[string]builtin{
	"makedate":  {"ii", newDateFromDayOfYear},
	"from_days": {"i", newDateFromDayNumber},
	"to_seconds": {"d", newDatePart(func(date time.Time) int {
		return temporal.GetDayNumber(date)*86400 + int(temporal.GetTimeOfDay(date)/time.Second)
	})},
	"period_add":  {"ii", newPeriodSum},
	"period_diff": {"ii", newPeriodDifference},
}

// maxDayNumber is TO_DAYS('9999-12-31').
const maxDayNumber = 3652424

// expandYear reads a year of two digits as one from 1970 to 2069.
func expandYear(year int64) int64 {
	if year < 100 {
		return 1970 + (year+30)%100
	}
	return year
}

// newDateFromDayOfYear builds MAKEDATE.
func newDateFromDayOfYear(_ Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(dateType, arguments, func(values []Value) (Value, error) {
		year, day := values[0].Int(), values[1].Int()
		if year >= 0 && year <= temporal.MaxYear && day > 0 && day <= maxDayNumber {
			if date := time.Date(int(expandYear(year)), time.January, int(day), 0, 0, 0, 0, time.UTC); temporal.IsInRange(date) {
				return rowcodec.NewDate(date), nil
			}
		}
		return Value{}, nil
	})
}

// newDateFromDayNumber builds FROM_DAYS. Outside the years 1 to 9999, MySQL can return a zero date.
func newDateFromDayNumber(_ Compiler, arguments []*Expression) *Expression {
	firstDayNumber := int64(temporal.GetDayNumber(time.Time{}))
	return newUnaryFunction(dateType, arguments[0], func(dayNumber Value) (Value, error) {
		if dayNumber.Int() < firstDayNumber || dayNumber.Int() > maxDayNumber {
			return Value{}, syntax.NewUnsupportedError("FROM_DAYS(%s), which is outside the years 1 to 9999", dayNumber)
		}
		return rowcodec.NewDate(time.Time{}.AddDate(0, 0, int(dayNumber.Int()-firstDayNumber))), nil
	})
}

// maxPeriod keeps the arithmetic on periods from overflowing.
const maxPeriod = 1 << 31

// countPeriodMonths returns the months from the year 0 to period, which has the digits YYMM or YYYYMM.
func countPeriodMonths(period Value) (int64, error) {
	year, month := period.Int()/100, period.Int()%100
	if month < 1 || month > 12 {
		return 0, sqlerror.New(sqlerror.WrongArguments, "Incorrect period %s: expected YYMM or YYYYMM", period)
	} else if period.Int() > maxPeriod {
		return 0, newIntegerRangeError(period)
	}
	return expandYear(year)*12 + month - 1, nil
}

func newPeriodSum(_ Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		months, err := countPeriodMonths(values[0])
		if months += min(values[1].Int(), maxPeriod); err == nil && (months < 100*12 || months > maxPeriod) {
			err = newIntegerRangeError(values[1])
		}
		return rowcodec.NewInt(months/12*100 + months%12 + 1), err
	})
}

func newPeriodDifference(_ Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		end, endErr := countPeriodMonths(values[0])
		start, startErr := countPeriodMonths(values[1])
		return rowcodec.NewInt(end - start), cmp.Or(endErr, startErr)
	})
}
