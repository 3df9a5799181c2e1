package scalar

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

var (
	dateType         = Type{Kind: rowcodec.KindDate}
	fullTimeType     = Type{Kind: rowcodec.KindTime, Scale: temporal.MaxScale}
	fullDateTimeType = Type{Kind: rowcodec.KindDateTime, Scale: temporal.MaxScale}
)

// readDateTime returns KindDate or KindDateTime, or NULL with a warning. A time counts from today's midnight.
func (e *Environment) readDateTime(value Value) (Value, error) {
	if value.Kind() == rowcodec.KindTime {
		return rowcodec.NewDateTime(e.GetNow(0).Time().Truncate(temporal.Day).Add(value.Duration()), value.Scale()), nil
	}
	converted, status := value.ReadDateTime(e.Location)
	if status != temporal.Valid {
		return converted, e.warn(sqlerror.IncorrectTemporalValue, "Incorrect datetime value: '%.60s'", value)
	}
	return converted, nil
}

// checkTimeSign refuses as a time an unsigned integer that MySQL would take for negative.
func checkTimeSign(value Value) error {
	if value.Kind() == rowcodec.KindUint && value.Int() < 0 {
		return sqlerror.New(sqlerror.IncorrectTemporalValue, "Incorrect time value: '%s'", value)
	}
	return nil
}

// readTime returns KindTime, or NULL with a warning.
func (e *Environment) readTime(value Value) (Value, error) {
	converted, status := value.ReadTime(e.Location)
	if err := checkTimeSign(value); err != nil {
		return Value{}, err
	}
	if status != temporal.Valid {
		return converted, e.warnTruncated("time", value)
	}
	return converted, nil
}

// getDateSource returns the expression from which MySQL reads e as a date. It parses the text of NULLIF.
func (e *Expression) getDateSource() *Expression {
	if e.isTextBranch {
		return e
	}
	return e.getBoundValue().getBranchValue()
}

// toDateTime keeps the kind, date or datetime, and the scale of each value, whatever the result's type says.
func (c Compiler) toDateTime(operand *Expression) *Expression {
	c.refuseBoundTimeAsDate(operand)
	if operand.Kind.HasDate() {
		return operand
	}
	resultType := Type{Kind: rowcodec.KindDateTime, Scale: c.inferScale(operand, Value.ReadDateTime)}
	return newUnaryFunction(resultType, operand.getDateSource(), c.readDateTime)
}

// toTime keeps the scale of each value.
func (c Compiler) toTime(operand *Expression) *Expression {
	resultType := Type{Kind: rowcodec.KindTime, Scale: c.inferScale(operand, Value.ReadTime)}
	return newUnaryFunction(resultType, operand.getBoundValue().getBranchValue(), c.readTime)
}

// inferScale returns the most fractional digits that read can find in operand.
func (c Compiler) inferScale(operand *Expression, read func(Value, *time.Location) (Value, temporal.Status)) int {
	if operand.getNumericType().Kind.IsExact() || operand.Kind == rowcodec.KindNull {
		return min(operand.Scale, temporal.MaxScale)
	}
	if !operand.Kind.IsString() || operand.IsJSON || operand.readsParameter {
		return temporal.MaxScale
	}
	return inspectConstant(c, operand, func(value Value) int {
		if !value.IsNull() {
			if converted, status := read(value, c.Location); status.HasValue() {
				return converted.Scale()
			} else if status == temporal.Incomplete {
				return 0
			}
		}
		return temporal.MaxScale
	})
}

// refuseIncompleteDate guards the functions that MySQL answers for a date with a zero month or day.
func (c Compiler) refuseIncompleteDate(operand *Expression) *Expression {
	if operand.isTemporal() {
		return operand
	}
	return newUnaryFunction(operand.Type, operand.getDateSource(), func(value Value) (Value, error) {
		if _, status := value.ReadDateTime(c.Location); status == temporal.Incomplete && value.Kind() != rowcodec.KindTime {
			return Value{}, newIncompleteDateError(value)
		}
		return value, nil
	})
}

func newIncompleteDateError(value Value) error {
	return sqlerror.New(sqlerror.IncorrectTemporalValue,
		"Incorrect datetime value: '%.60s'; a month or day of zero is not supported", value)
}

func (e *Environment) warnDateOverflow() error {
	return e.warn(sqlerror.DateTimeOverflow, "Datetime function: datetime field overflow")
}

func getScaleUnit(scale int) time.Duration { return time.Second / time.Duration(math.Pow10(scale)) }

// truncateTemporal drops the digits of a time, or of a date or datetime, that t does not have.
func (t Type) truncateTemporal(value Value) Value {
	switch {
	case value.IsNull() || value.Kind() == t.Kind && value.Scale() == t.Scale:
		return value
	case t.Kind == rowcodec.KindDate:
		return rowcodec.NewDate(value.Time())
	case t.Kind == rowcodec.KindTime:
		return rowcodec.NewTime(value.Duration().Truncate(getScaleUnit(t.Scale)), t.Scale)
	}
	return rowcodec.NewDateTime(value.Time().Truncate(getScaleUnit(t.Scale)), t.Scale)
}

// newTemporalCast converts a result of toDateTime or toTime to resultType. It rounds the fraction.
func (c Compiler) newTemporalCast(operand *Expression, resultType Type) *Expression {
	unit := getScaleUnit(resultType.Scale)
	return newUnaryFunction(resultType, operand, func(value Value) (Value, error) {
		switch rounded := value.Time().Round(unit); {
		case resultType.Kind == rowcodec.KindTime:
			clipped := min(max(value.Duration().Round(unit), -temporal.MaxTime), temporal.MaxTime)
			return rowcodec.NewTime(clipped, resultType.Scale), nil
		case resultType.Kind == rowcodec.KindDate:
			return rowcodec.NewDate(value.Time()), nil
		case temporal.IsInRange(rounded):
			return rowcodec.NewDateTime(rounded, resultType.Scale), nil
		}
		return Value{}, c.warnDateOverflow()
	})
}
