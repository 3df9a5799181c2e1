package scalar

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

func (c Compiler) compileCast(node *ast.ConvertExpr) *Expression {
	operand := c.Compile(node.Expr)
	length, scale := parseLength(node.Type.Length, -1), parseLength(node.Type.Scale, 0)
	switch strings.ToLower(node.Type.Type) {
	case "signed":
		return newUnaryFunction(integerType, operand, func(value Value) (Value, error) {
			if value.Kind() == rowcodec.KindUint || value.Kind().IsString() {
				return rowcodec.NewInt(int64(toBits(value))), nil
			}
			return rowcodec.NewInt(toInteger(value)), nil
		})
	case "unsigned":
		return newUnaryFunction(unsignedType, operand, func(value Value) (Value, error) { return rowcodec.NewUint(toBits(value)), nil })
	case "double", "real":
		return newUnaryFunction(doubleType, c.toNumeric(operand).GetUnrounded(), doubleType.Cast)
	case "decimal":
		return c.newDecimalCast(operand, length, scale)
	case "char", "nchar":
		characterSet := node.Type.Charset
		if characterSet == "" {
			characterSet = c.Collation.CharacterSet
		}
		text := c.newCharacterSetCast(operand, characterSet, coercibilityColumn)
		if length < 0 {
			return text
		}
		return newSubstring(c, []*Expression{text, NewConstant(rowcodec.NewInt(1)), NewConstant(rowcodec.NewInt(int64(length)))})
	case "binary":
		data := c.newCharacterSetCast(operand, "binary", coercibilityColumn)
		if length < 0 {
			return data
		}
		return newPadding(false)(c, []*Expression{data, NewConstant(rowcodec.NewInt(int64(length))), NewConstant(rowcodec.NewBytes([]byte{0}))})
	case "date":
		return c.newTemporalCast(operand, Type{Kind: rowcodec.KindDate})
	case "datetime":
		return c.newRoundingCast(operand, Type{Kind: rowcodec.KindDateTime, Scale: c.checkTemporalScale(max(length, 0))})
	case "time":
		return c.newRoundingCast(operand, Type{Kind: rowcodec.KindTime, Scale: c.checkTemporalScale(max(length, 0))})
	case "json":
		return c.newJSONCast(operand)
	}
	return c.failUnsupported(node)
}

func parseLength(literal *ast.SQLVal, defaultLength int) int {
	if literal == nil {
		return defaultLength
	}
	// ParseInt saturates, and every caller refuses a length that large.
	length, _ := strconv.ParseInt(string(literal.Val), 10, 32)
	return int(length)
}

func (c Compiler) checkTemporalScale(scale int) int {
	if scale < 0 || scale > maxTemporalScale {
		c.Fail(sqlerror.New(sqlerror.PrecisionTooBig, "Too big precision %d specified. Maximum is %d", scale, maxTemporalScale))
		return 0
	}
	return scale
}

func (c Compiler) newDecimalCast(operand *Expression, precision, scale int) *Expression {
	const defaultPrecision = 10
	if precision <= 0 {
		precision = defaultPrecision
	}
	if _, err := rowcodec.NewType(&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: uint64(precision), Scale: uint32(scale)}); err != nil {
		return c.Fail(err)
	}
	resultType := Type{Kind: rowcodec.KindDecimal, Scale: scale}
	return newUnaryFunction(resultType, operand.GetUnrounded(), func(value Value) (Value, error) {
		if decimal, err := resultType.Cast(value); err == nil && decimal.CountDigits() <= precision {
			return decimal, nil
		}
		largest := new(big.Int).Sub(getPowerOfTen(precision), big.NewInt(1))
		if value.ToDouble() < 0 {
			largest.Neg(largest)
		}
		return rowcodec.NewBigDecimal(largest, scale), c.warn(sqlerror.OutOfRange, "Out of range value for DECIMAL(%d,%d): '%.70s'", precision, scale, value)
	})
}

func (c Compiler) newCharacterSetCast(operand *Expression, characterSet string, coercibility int) *Expression {
	collation, err := rowcodec.LookupCharacterSet(characterSet)
	if err != nil {
		return c.Fail(err)
	}
	if collation.CharacterSet == c.Collation.CharacterSet {
		collation = c.Collation
	}
	return c.newCollationCast(operand, collation, coercibility)
}

func (c Compiler) compileCollate(node *ast.CollateExpr) *Expression {
	collation, err := rowcodec.LookupCollation(node.Collation)
	if err != nil {
		return c.Fail(err)
	}
	return c.newCollationCast(c.Compile(node.Expr), collation, coercibilityExplicit)
}

func (c Compiler) newCollationCast(operand *Expression, collation *rowcodec.Collation, coercibility int) *Expression {
	resultType, _ := getStringType(Type{Collation: collation, coercibility: coercibility})
	return newUnaryFunction(resultType, operand, func(value Value) (Value, error) {
		if !collation.CanRepresent(getText(value)) {
			return Value{}, sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string: %.40q", collation.CharacterSet, getText(value))
		}
		return resultType.Cast(value)
	})
}

// newTemporalCast yields NULL, with a warning, for an invalid value.
func (c Compiler) newTemporalCast(operand *Expression, resultType Type) *Expression {
	return newUnaryFunction(resultType, operand, func(value Value) (Value, error) {
		if resultType.Kind == rowcodec.KindTime {
			if converted, ok := value.ToTime(); ok {
				return rowcodec.NewTime(converted.Duration().Truncate(getScaleUnit(resultType.Scale)), resultType.Scale), nil
			}
		} else if converted, ok := value.ToDateTime(); ok {
			if resultType.Kind == rowcodec.KindDate {
				return rowcodec.NewDate(converted.Time()), nil
			}
			return newTruncatedDateTime(converted.Time(), resultType.Scale), nil
		}
		return Value{}, c.warn(sqlerror.IncorrectTemporalValue, "Incorrect datetime value: '%.60s'", value)
	})
}

// newRoundingCast is newTemporalCast, but rounds the fraction instead of truncating it.
func (c Compiler) newRoundingCast(operand *Expression, resultType Type) *Expression {
	unit := getScaleUnit(resultType.Scale)
	return newUnaryFunction(resultType, c.newTemporalCast(operand, Type{Kind: resultType.Kind, Scale: maxTemporalScale}), func(value Value) (Value, error) {
		if resultType.Kind == rowcodec.KindTime {
			return rowcodec.NewTime(value.Duration().Round(unit), resultType.Scale), nil
		}
		if instant := value.Time().Round(unit); instant.Year() <= maxYear {
			return rowcodec.NewDateTime(instant, resultType.Scale), nil
		}
		return Value{}, c.warn(sqlerror.DateTimeOverflow, "Datetime function: datetime field overflow")
	})
}

func getScaleUnit(scale int) time.Duration { return time.Second / time.Duration(math.Pow10(scale)) }

func newTruncatedDateTime(instant time.Time, scale int) Value {
	return rowcodec.NewDateTime(instant.Truncate(getScaleUnit(scale)), scale)
}

func (c Compiler) newJSONCast(operand *Expression) *Expression {
	columnType, err := rowcodec.NewType(&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON})
	if err != nil {
		return c.Fail(err)
	}
	column := &rowcodec.Column{Type: columnType, Name: "CAST"}
	return newUnaryFunction(jsonType, operand, func(value Value) (Value, error) {
		return column.Convert(rowcodec.NewString(getText(value)), 1)
	})
}
