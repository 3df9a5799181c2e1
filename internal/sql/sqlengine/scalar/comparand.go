package scalar

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// convertComparands converts the two operands of a comparison, in place, to JSON or to kinds
// that rowcodec.Compare orders, and returns the collation if they are strings. A column
// is wrapped only if MySQL converts it, so that keys and stores see the other columns.
func (c Compiler) convertComparands(operands []*Expression) *rowcodec.Collation {
	for index, operand := range operands {
		if operand.isInvalidTemporal() && operand.Kind.HasDate() {
			operands[index] = c.toDateComparand(operand.boundValue)
		}
	}
	dominant, other := &operands[0], &operands[1]
	if getComparandRank(*dominant) < getComparandRank(*other) {
		dominant, other = other, dominant
	}
	if !(*dominant).Kind.IsNumber() && !(*other).Kind.IsNumber() {
		c.checkCollations([]*Expression{*other})
	}
	switch kind, otherKind := (*dominant).Kind, (*other).Kind; {
	case otherKind == rowcodec.KindNull || kind == rowcodec.KindTime && otherKind == kind:
	case (*dominant).IsJSON && (*other).isTemporal():
		c.Fail(errTemporalJSONComparison)
	case (*dominant).IsJSON && (*dominant).IsConstant() && (*other).hasColumnKind(protocol.TypeKind_TYPE_BIGINT):
		*dominant = newUnaryFunction(Type{Kind: rowcodec.KindDecimal}, *dominant, c.convertJSONForBigint)
	case (*dominant).IsJSON && (*dominant).IsConstant() && (*other).isColumn() && otherKind.IsExact():
		*dominant = newUnaryFunction(Type{Kind: rowcodec.KindDecimal}, *dominant, convertJSONToRank)
	case (*dominant).IsJSON:
		*other = c.toJSONValue(*other)
	case otherKind == rowcodec.KindTime && (*other).isColumn() && (*dominant).isKnown():
		*other, *dominant = c.convertTemporalConstant(*other, *dominant)
	case kind == rowcodec.KindDate && otherKind.IsString() && !(*dominant).IsConstant() && !(*other).IsConstant():
		*other = c.newTemporalCast(c.toDateComparand(*other), dateType)
	case kind.HasDate() && !otherKind.IsNumber():
		*other = c.toDateComparand(*other)
		*dominant, *other = c.compareAsStored(*dominant, *other)
		*other, *dominant = c.compareAsStored(*other, *dominant)
	case ((*dominant).isTemporal() && (*dominant).isColumn() || (*dominant).isMaterializedDate()) && (*other).isKnown():
		if *dominant, *other = c.convertTemporalConstant(*dominant, *other); (*other).Kind.HasDate() {
			*dominant, *other = c.compareAsStored(*dominant, *other)
		}
	case kind.IsNumber() && otherKind.IsNumber():
		*dominant, *other = (*dominant).GetUnrounded(), (*other).GetUnrounded()
	case comparesExactly(*dominant, *other) && (kind == rowcodec.KindDecimal || !c.isBlankLiteral(*other)):
		*dominant, *other = c.toDecimal(*dominant), c.toDecimal(*other)
	case kind.IsNumber() && (*dominant).Scale > 0 && otherKind == rowcodec.KindHex:
		// Unlike a string, a hexadecimal literal has a fixed scale, so getTolerance applies.
		fixedType := Type{Kind: rowcodec.KindDouble, Scale: (*dominant).Scale}
		*dominant, *other = newConversion(fixedType, *dominant, fixedType.Cast), c.toNumeric(*other)
	case kind.IsNumber():
		*dominant, *other = (*dominant).GetUnrounded(), c.toDouble(*other)
	case otherKind == rowcodec.KindDecimal && (*dominant).IsConstant() && !(*other).IsConstant():
		// MySQL applies the rule of comparesExactly to a constant date or time too.
		*dominant, *other = c.toDecimal(*dominant), c.toDecimal(*other)
	case otherKind.IsExact():
		*dominant = c.toDouble(*dominant)
	case otherKind.IsNumber():
		*dominant, *other = c.toDouble(*dominant), (*other).GetUnrounded()
	case kind == rowcodec.KindTime:
		*dominant = newUnaryFunction(newStringType((*other).Collation, coercibilityLiteral), *dominant, textType.Cast)
		fallthrough
	default:
		return c.resolveCollation(operands)
	}
	return nil
}

// getComparandRank is higher for the operand whose type decides how the other is converted.
func getComparandRank(operand *Expression) int {
	switch {
	case operand.IsJSON:
		return 5
	case operand.Kind.HasDate():
		return 4
	case operand.Kind == rowcodec.KindTime:
		return 3
	case operand.Kind.IsNumber():
		return 2
	case operand.Kind.IsString():
		return 1
	}
	return 0
}

// comparesExactly reports whether MySQL compares number with text as decimals, not
// as doubles. It does for a constant text, and for any text that it looks up in an index.
func comparesExactly(number, text *Expression) bool {
	switch {
	case !number.Kind.IsExact() || number.IsConstant():
		return false
	case text.IsConstant():
		return number.isColumn() || number.Kind == rowcodec.KindDecimal
	}
	return number.isColumn() && number.isIndexed()
}

// isIndexed reports whether t has the unchanged values of a column of some index.
func (t Type) isIndexed() bool {
	hasColumn := func(index *rowcodec.Index) bool { return slices.Contains(index.Columns, t.SchemaColumnIndex) }
	return t.Schema != nil && (hasColumn(t.Schema.Primary) || slices.ContainsFunc(t.Schema.AllIndexes, hasColumn))
}

// equatesInstants reports whether an equality between two rows compares instants instead of local
// times. MySQL's does for two TIMESTAMPs when it looks one up in an index.
func equatesInstants(left, right Type) bool {
	return left.location != nil && right.location != nil && (left.isIndexed() || right.isIndexed())
}

// isBlankLiteral reports whether operand is a string that, as a double, is 0 without a warning.
func (c Compiler) isBlankLiteral(operand *Expression) bool {
	return len(operand.Operands) == 0 && inspectConstant(c, operand, isBlank)
}

// convertJSONToRank returns a decimal that compares with a numeric column as the JSON
// value does, so that the column stays usable as a key.
func convertJSONToRank(value Value) (Value, error) {
	number := rowcodec.NewInt(int64(cmp.Compare(getJSONNode(value).Kind, jsondoc.Number)))
	if !number.IsTrue() {
		number = value.GetJSONScalar()
		if decimal, ok := number.ToDecimal(); ok {
			return decimal, nil
		}
	}
	return newLargestDecimal(number, rowcodec.MaxDecimalPrecision+1, 0), nil
}

// convertJSONForBigint is convertJSONToRank for a BIGINT column, for which MySQL reads
// a constant that is not a number as an integer, unless rounding and truncating it differ.
func (e *Environment) convertJSONForBigint(value Value) (Value, error) {
	if getJSONNode(value).Kind == jsondoc.Number {
		return convertJSONToRank(value)
	}
	integer, err := e.readInteger(value)
	if content := value.GetJSONScalar(); err != nil || math.Round(content.ToDouble()) == integer.ToDouble() {
		return integer, err
	}
	return convertJSONToRank(value)
}

var errTemporalJSONComparison = syntax.NewUnsupportedError(
	"comparing a date or time with JSON; compare the result of ->> instead")

// invalidDate is what MySQL compares in place of a row's string that is no date. It is below all dates.
var invalidDate = rowcodec.NewDateTime(time.UnixMicro(math.MinInt64/2), 0)

// toDateComparand converts a string or time that is compared with a date. An invalid
// constant is an error, because the comparison would select all rows or none.
func (c Compiler) toDateComparand(operand *Expression) *Expression {
	c.refuseBoundTimeAsDate(operand)
	if operand.Kind.HasDate() || c.isUntyped(operand) {
		return operand
	}
	return newUnaryFunction(fullDateTimeType, operand, func(value Value) (Value, error) {
		converted, err := c.readDateTime(value)
		switch {
		case err != nil || !converted.IsNull():
			return resolve.KeepInstant(value, converted, c.Location), err
		case operand.IsConstant():
			return Value{}, sqlerror.New(sqlerror.InvalidLiteral, "Incorrect DATETIME value: '%.60s'", value)
		}
		return invalidDate, nil
	})
}

// hasInstant reports whether constant names one instant in a comparison with timestamp. A local time
// that the clock repeats does so only in a primary or unique key, where MySQL seeks the first.
func (c Compiler) hasInstant(timestamp, constant *Expression) bool {
	isKeyPrefix := timestamp.isColumn() && len(timestamp.Schema.Primary.Columns) > 0 &&
		(timestamp.Schema.Primary.Columns[0] == timestamp.SchemaColumnIndex || c.Scope.IsSoughtInKey(timestamp))
	return constant.location != nil || inspectConstant(c, constant, func(value Value) bool {
		_, exists := value.ToInstant(c.Location)
		return !value.IsNull() && exists && (isKeyPrefix || !value.IsAmbiguous(c.Location))
	})
}

// compareAsStored converts a TIMESTAMP and a constant to UTC, so that they compare as instants and
// keys and stores can be used. With a constant that names no single instant, both stay local times.
func (c Compiler) compareAsStored(timestamp, constant *Expression) (_, _ *Expression) {
	if timestamp.location == nil || !constant.IsConstant() || !c.hasInstant(timestamp, constant) {
		return timestamp, constant
	}
	return c.toStoredTimestamp(timestamp), c.toStoredTimestamp(constant)
}

// toStoredTimestamp converts a local time to UTC. A TIMESTAMP column stays a column.
func (c Compiler) toStoredTimestamp(operand *Expression) *Expression {
	// The row of LOAD DATA holds unconverted fields.
	if !operand.isConverted || operand.location == nil || c.IsLoad {
		return newUnaryFunction(fullDateTimeType, operand, func(value Value) (Value, error) {
			instant, _ := value.ToInstant(c.Location)
			return rowcodec.NewDateTime(instant, temporal.MaxScale), nil
		})
	}
	stored := NewColumn(operand.Source, operand.ColumnIndex, operand.Type)
	stored.location, stored.isComputed = nil, operand.isComputed
	return stored
}

// convertTemporalConstant converts a number that is compared with a date or time column, or a
// string that is compared with a time column. An invalid one is an error.
func (c Compiler) convertTemporalConstant(column, constant *Expression) (_, _ *Expression) {
	read := Value.ReadDateTime
	if column.Kind == rowcodec.KindTime {
		read = Value.ReadTime
	}
	value := c.getConstantValue(constant)
	if value.IsNull() {
		return column, NewNull()
	}
	converted, status := read(value, c.Location)
	isPlain := false
	if column.isColumn() {
		_, isPlain = column.getColumn().ConvertComparand(value)
	}
	switch {
	case value.Kind().HasDate() || column.Kind == rowcodec.KindDate && status == temporal.Valid:
		return column, c.newTemporalCast(NewConstant(converted), Type{Kind: column.Kind, Scale: column.Scale})
	case status == temporal.Valid && (isPlain || column.Kind == rowcodec.KindDateTime || value.Kind().IsInteger()):
		return column, NewConstant(converted)
	case constant.Kind.IsNumber() && !value.IsTrue():
		return c.toDouble(column), constant
	}
	return column, c.Fail(sqlerror.New(sqlerror.InvalidLiteral, "Incorrect date or time value: '%.60s'", value))
}
