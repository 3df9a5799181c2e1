package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// IsBit reports whether t is that of a BIT column, whose value is a number, and in string context its bytes.
func (t Type) IsBit() bool { return t.Schema != nil && t.getColumn().IsBit() }

// toBitString returns the bytes of an operand for which IsBit holds.
func toBitString(operand *Expression) *Expression {
	bitCount := operand.getColumn().Length
	return newUnaryFunction(bytesType, operand, func(value Value) (Value, error) {
		return rowcodec.NewBytes(rowcodec.AppendBitString(nil, value, bitCount)), nil
	})
}

// mergeBitTypes returns the widest of types if all are BIT or NULL. It refuses BIT beside a string.
func (e *Environment) mergeBitTypes(types ...Type) (widest Type, areBits bool) {
	if !slices.ContainsFunc(types, Type.IsBit) {
		return widest, false
	}
	areBits = true
	for _, other := range types {
		switch {
		case other.IsBit() && (!widest.IsBit() || other.getColumn().Length > widest.getColumn().Length):
			widest = other.GetDerivedType()
		case other.Kind.IsNumber():
			areBits = areBits && other.IsBit()
		case other.Kind != rowcodec.KindNull:
			e.Fail(syntax.NewUnsupportedError("BIT with a string or a date in one result; add + 0 to the BIT value"))
		}
	}
	return widest, areBits
}
