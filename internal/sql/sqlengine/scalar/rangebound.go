package scalar

import (
	"cmp"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// RangeBound returns the limit of a RANGE frame for the ORDER BY value key, which is not NULL.
// The limit is NULL if it lies beyond all values of the type.
type RangeBound func(key Value) (Value, error)

// ErrIllegalFrame reports bounds in the wrong order, or an invalid offset.
var ErrIllegalFrame = sqlerror.New(sqlerror.IllegalFrame,
	"A window frame's start is after its end, or its offset is negative, NULL or of non-integral type")

// CompileRangeBound compiles the offset of PRECEDING or FOLLOWING for an ORDER BY value of keyType.
func (c Compiler) CompileRangeBound(keyType Type, offset ast.Expr, isSubtraction bool) RangeBound {
	interval, isInterval := offset.(*ast.Interval)
	switch {
	case !keyType.Kind.IsNumber() && !keyType.isTemporal():
		c.Fail(ErrRangeOrderType)
	case keyType.isTemporal() && !isInterval:
		c.Fail(sqlerror.New(sqlerror.RangeFrameNeedsInterval, "A RANGE frame over a date or time requires an INTERVAL as its offset"))
	case isInterval && !keyType.isTemporal():
		c.Fail(sqlerror.New(sqlerror.RangeFrameNeedsNumber, "A RANGE frame over a number cannot have an INTERVAL as its offset"))
	case isInterval:
		return c.compileIntervalBound(keyType, interval, isSubtraction)
	}
	distance, calculate := c.compileFrameOffset(offset), rowcodec.Add
	if isSubtraction {
		calculate = rowcodec.Subtract
	}
	distance = c.toNumeric(distance)
	return func(key Value) (Value, error) {
		if key.Kind().IsInteger() {
			key = key.Rescale(0) // A limit can lie outside the integer type.
		}
		amount, err := distance.Evaluate()
		if err != nil {
			return Value{}, err
		}
		return calculate(key, amount)
	}
}

// ErrRangeOrderType reports a RANGE frame with an offset, but without a value to apply it to.
var ErrRangeOrderType = sqlerror.New(sqlerror.RangeFrameOrderType,
	"A window with RANGE N PRECEDING or FOLLOWING requires exactly one ORDER BY expression, of numeric or temporal type")

// compileFrameOffset returns a constant that is checked in each execution.
func (c Compiler) compileFrameOffset(node ast.Expr) *Expression {
	offset := c.Compile(node)
	if !offset.isKnown() && !offset.readsParameter {
		return c.Fail(ErrIllegalFrame)
	}
	if c.compiledOperands == nil && c.err == nil {
		c.RunOnBind(func() error {
			value, err := offset.Evaluate()
			if err == nil && (value.IsNull() || value.ToDouble() < 0) {
				return ErrIllegalFrame
			}
			return err
		})
	}
	return offset
}

func (c Compiler) compileIntervalBound(keyType Type, interval *ast.Interval, isSubtraction bool) RangeBound {
	count, step, _ := c.compileIntervalCount(c.compileFrameOffset(interval.Count), interval.Unit)
	if keyType.Kind == rowcodec.KindTime && step.isWholeDays() {
		c.Fail(syntax.NewUnsupportedError("a RANGE frame of days or longer over a TIME"))
	}
	if isSubtraction {
		step = intervalUnit{-step.months, -step.microseconds}
	}
	return func(key Value) (Value, error) {
		amount, err := count.Evaluate()
		limit, ok := step.addTo(key.Time(), amount.Int())
		switch {
		case amount.IsNull():
			return Value{}, cmp.Or[error](err, ErrIllegalFrame)
		case !ok:
			return Value{}, nil
		case key.Kind() == rowcodec.KindTime:
			return rowcodec.NewTime(limit.Sub(time.Unix(0, 0)), temporal.MaxScale), nil
		}
		return rowcodec.NewDateTime(limit, temporal.MaxScale), nil
	}
}
