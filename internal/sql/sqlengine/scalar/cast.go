package scalar

import (
	"cmp"
	"math"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

func (c Compiler) compileCast(node *ast.Cast) *Expression {
	operand := c.Compile(node.Operand)
	length, scale := node.Type.Length, max(node.Type.Scale, 0)
	switch node.Type.Name {
	case "":
		return c.newCharacterSetCast(operand, node.Type.CharacterSet, coercibilityColumn)
	case "signed":
		return c.newSignedCast(dropBranchValue(operand))
	case "unsigned":
		return c.newUnsignedCast(dropBranchValue(operand))
	case "double", "real":
		return c.newFloatingCast(operand, doubleType)
	case "float":
		const singlePrecisionBits = 24
		if length > singlePrecisionBits {
			return c.newFloatingCast(operand, doubleType)
		}
		return c.newFloatingCast(operand, Type{Kind: rowcodec.KindFloat})
	case "decimal":
		return c.newDecimalCast(operand, length, scale)
	case "char":
		return c.newStringCast(operand, cmp.Or(node.Type.CharacterSet, c.Collation.CharacterSet), length)
	case "nchar":
		return c.newStringCast(operand, "utf8mb3", length)
	case "binary":
		return c.newStringCast(operand, "binary", length)
	case "date":
		return c.newTemporalCast(c.toDateTime(operand), dateType)
	case "datetime":
		return c.newTemporalCast(c.toDateTime(operand), c.newTemporalType(rowcodec.KindDateTime, max(length, 0)))
	case "time":
		return c.newTemporalCast(c.toTime(operand), c.newTemporalType(rowcodec.KindTime, max(length, 0)))
	case "json":
		return c.newJSONCast(operand)
	}
	return c.failUnsupported(node)
}

// dropBranchValue makes a cast to an integer parse the text of a string, whatever value that was made from.
func dropBranchValue(operand *Expression) *Expression {
	if operand.uncast == nil || operand.uncast == operand.integer || !operand.Kind.IsString() {
		return operand
	}
	return newUnaryFunction(operand.Type, operand, operand.Cast)
}

func (c Compiler) newSignedCast(operand *Expression) *Expression {
	return newUnaryFunction(integerType, c.toBits(operand), func(value Value) (Value, error) {
		return rowcodec.NewInt(value.Int()), nil
	})
}

// newUnsignedCast differs from toBits in that a decimal can exceed math.MaxInt64.
func (c Compiler) newUnsignedCast(operand *Expression) *Expression {
	if operand.Kind == rowcodec.KindDecimal {
		operand = newConversion(textType, operand, func(value Value) (Value, error) {
			return textType.Cast(value.Rescale(0))
		})
	}
	return c.toBits(operand)
}

func (c Compiler) newFloatingCast(operand *Expression, resultType Type) *Expression {
	return c.truncateForIntegers(newUnaryFunction(resultType, c.toDouble(operand), func(value Value) (Value, error) {
		if resultType.Kind == rowcodec.KindFloat && math.Abs(value.Float()) > math.MaxFloat32 {
			return Value{}, errDoubleOverflow
		}
		return resultType.Cast(value)
	}))
}

func (c Compiler) newTemporalType(kind rowcodec.Kind, scale int) Type {
	if scale < 0 || scale > temporal.MaxScale {
		c.Fail(sqlerror.New(sqlerror.PrecisionTooBig, "Too big precision %d. Maximum is %d", scale, temporal.MaxScale))
		scale = 0
	}
	return Type{Kind: kind, Scale: scale}
}

func (c Compiler) newDecimalCast(operand *Expression, precision, scale int) *Expression {
	const defaultPrecision = 10
	if precision <= 0 {
		precision = defaultPrecision
	}
	if _, err := rowcodec.NewType(
		&protocol.ColumnType{Kind: protocol.TypeKind_TYPE_DECIMAL, Length: uint64(precision), Scale: uint32(scale)},
	); err != nil {
		return c.Fail(err)
	}
	resultType := Type{Kind: rowcodec.KindDecimal, Scale: scale}
	result := newUnaryFunction(resultType, c.toDecimal(operand), func(value Value) (Value, error) {
		if decimal, err := resultType.Cast(value); err == nil && decimal.CountDigits() <= precision {
			return decimal, nil
		}
		if operand.Kind.IsString() && value.CountDigits() >= rowcodec.MaxDecimalPrecision {
			// MySQL clips the number or takes it for 0, depending on its exponent.
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DECIMAL value is out of range in a string")
		}
		return newLargestDecimal(value, precision, scale),
			c.warn(sqlerror.OutOfRange, "Out of range value for DECIMAL(%d,%d): '%.70s'", precision, scale, value)
	})
	result.countIntegerDigits = func() int { return precision - scale }
	return result
}

// newStringCast truncates to length unless that is negative, and pads a binary string to it with zero bytes.
func (c Compiler) newStringCast(operand *Expression, characterSet string, length int) *Expression {
	text := c.newCharacterSetCast(operand, characterSet, coercibilityColumn)
	if length < 0 {
		return text
	}
	if text = c.newTruncation(text, length); text.Collation != rowcodec.BinaryCollation {
		return text
	}
	return newPadding(false)(c, []*Expression{
		text, NewConstant(rowcodec.NewInt(int64(length))), NewConstant(rowcodec.NewBytes([]byte{0})),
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

func (c Compiler) compileCollate(node *ast.Collate) *Expression {
	collation, err := rowcodec.LookupCollation(node.Collation)
	if err != nil {
		return c.Fail(err)
	}
	operand := c.Compile(node.Operand)
	if operand.Collation != nil && operand.Collation.CharacterSet != collation.CharacterSet && !operand.IsConstant() ||
		operand.Collation == rowcodec.BinaryCollation && collation != operand.Collation {
		return c.Fail(sqlerror.New(sqlerror.CollationMismatch,
			"COLLATION '%s' is not valid for CHARACTER SET '%s'", collation.Name, operand.Collation.CharacterSet))
	}
	return c.newCollationCast(operand, collation, coercibilityExplicit)
}

// newCollationCast replaces a character that the character set lacks by "?". Invalid bytes give NULL.
func (c Compiler) newCollationCast(operand *Expression, collation *rowcodec.Collation, coercibility int) *Expression {
	resultType := newStringType(collation, coercibility)
	if collation == rowcodec.BinaryCollation {
		operand = c.toBytes(operand)
	}
	return newUnaryFunction(resultType, c.toText(operand), func(value Value) (Value, error) {
		text := collation.DecodeText(value)
		switch {
		case collation.CanRepresent(text):
		case value.Kind() == rowcodec.KindBytes && collation.CharacterSet == "ascii":
			// MySQL would keep the bytes.
			return Value{}, sqlerror.New(sqlerror.InvalidCharacterString, "Invalid ascii character string: %.40q", text)
		case value.Kind() == rowcodec.KindBytes || !utf8.ValidString(text):
			return Value{}, c.warn(sqlerror.InvalidCharacterString,
				"Invalid %s character string: %.40q", collation.CharacterSet, text)
		case coercibility == coercibilityLiteral: // An introducer converts nothing, so MySQL would keep the bytes.
			return Value{}, sqlerror.New(sqlerror.InvalidCharacterString, "Invalid %s character string: %.40q", collation.CharacterSet, text)
		default:
			text = collation.ReplaceMissingCharacters(text)
		}
		return resultType.newText(text)
	})
}

// newTruncation keeps the first length characters, with a warning if there are more.
func (c Compiler) newTruncation(operand *Expression, length int) *Expression {
	return newUnaryFunction(operand.Type, operand, func(value Value) (Value, error) {
		head, tail := operand.cutCharacters(value.Text(), int64(length))
		if tail != "" {
			if err := c.warnTruncated("CHAR", value); err != nil {
				return Value{}, err
			}
		}
		return operand.newText(head)
	})
}
