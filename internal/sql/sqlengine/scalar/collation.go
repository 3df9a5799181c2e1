package scalar

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// A higher coercibility decides the collation of an operation. MySQL's
// COERCIBILITY function counts in the opposite direction.
const (
	coercibilityNumber = iota
	coercibilityLiteral
	coercibilityColumn
	// coercibilityConflict marks a mix of two collations with equal claims, which cannot be compared.
	coercibilityConflict
	coercibilityExplicit
)

// newStringType returns the type of a string or binary string.
func newStringType(collation *rowcodec.Collation, coercibility int) Type {
	if collation == rowcodec.BinaryCollation {
		return Type{Kind: rowcodec.KindBytes, Collation: collation, coercibility: coercibility}
	}
	return Type{Kind: rowcodec.KindString, Collation: collation, coercibility: coercibility}
}

// getStringType returns the type of a string computed from values of types. ok
// is false if two of them have different collations with equal claims.
func getStringType(types ...Type) (result Type, ok bool) {
	collation, coercibility, yields, ok := defaultCollation, coercibilityNumber, false, true
	for _, other := range types {
		if other.IsBit() {
			other = newStringType(rowcodec.BinaryCollation, coercibilityColumn)
		}
		switch {
		case other.Collation == nil:
		case other.coercibility > coercibility:
			collation, coercibility, yields = other.Collation, other.coercibility, other.yieldsCollation
			ok = other.coercibility != coercibilityConflict
		case !ok && other.Collation == rowcodec.BinaryCollation:
		case other.coercibility == coercibility && other.Collation != collation:
			order := cmp.Compare(getCollationRank(other.Collation), getCollationRank(collation))
			if order == 0 && other.yieldsCollation {
				order = -1
			} else if order == 0 && yields {
				order = 1
			}
			if ok = ok && order != 0 && coercibility < coercibilityConflict; order > 0 {
				collation, yields = other.Collation, other.yieldsCollation
			}
		case other.coercibility == coercibility:
			yields = yields && other.yieldsCollation
		}
	}
	if !ok {
		coercibility = coercibilityConflict
	}
	result = newStringType(collation, coercibility)
	result.yieldsCollation = yields
	return result, ok
}

// getCollationRank prefers binary, then the larger character set, then _bin.
func getCollationRank(collation *rowcodec.Collation) int {
	rank := map[string]int{"ascii": 0, "latin1": 2, "utf8mb3": 4, "utf8mb4": 6, "binary": 8}[collation.CharacterSet]
	if strings.HasSuffix(collation.Name, "_bin") {
		rank++
	}
	return rank
}

// getTextType returns the type of a string literal.
func (e *Environment) getTextType() Type { return newStringType(e.Collation, coercibilityLiteral) }

// getResultType returns the type of a string made from operands.
func (e *Environment) getResultType(operands ...*Expression) Type {
	if resultType, _ := getStringType(ListTypes(operands)...); resultType.coercibility != coercibilityNumber {
		return resultType
	}
	return e.getTextType()
}

// unifyStrings converts operands, in place, to the character set of their result type.
func (c Compiler) unifyStrings(operands []*Expression) Type {
	resultType := c.getResultType(operands...)
	for index, operand := range operands {
		operands[index] = convertCharacterSet(operand, resultType)
	}
	return resultType
}

// resolveCollation is unifyStrings for operands that are compared.
func (c Compiler) resolveCollation(operands []*Expression) *rowcodec.Collation {
	stringType := c.unifyStrings(operands)
	if stringType.coercibility == coercibilityConflict {
		c.Fail(newCollationMixError(stringType.Collation))
	}
	return stringType.Collation
}

// checkLiterals fails if a literal among operands does not convert to stringType, even if no row reads it.
func (c Compiler) checkLiterals(operands []*Expression, stringType Type) {
	for _, operand := range operands {
		if operand.Kind == rowcodec.KindString && len(operand.Operands) == 0 {
			c.checkConstant(convertCharacterSet(operand, stringType))
		}
	}
}

func newCollationMixError(collation *rowcodec.Collation) error {
	return sqlerror.New(sqlerror.IllegalCollationMix,
		"Illegal mix of collations (%s and another); add COLLATE or CONVERT to one operand", collation.Name)
}

// convertCharacterSet returns operand itself if getText of its values needs no change to be of type target.
func convertCharacterSet(operand *Expression, target Type) *Expression {
	if operand = cmp.Or(operand.selectedText, operand.getBoundValue()); operand.IsBit() {
		operand = toBitString(operand)
	}
	if operand.Kind == rowcodec.KindDouble && operand.isColumn() {
		// MySQL allows a column's value two more characters than a computed double.
		return newUnaryFunction(target, operand, func(value Value) (Value, error) {
			return target.newText(value.FormatWithin(rowcodec.DoubleWidth + 2))
		})
	} else if operand.isFloating() && operand.getBranchValue() != operand {
		return newUnaryFunction(target, operand.getBranchValue(), target.Cast)
	} else if operand.Collation == nil {
		return operand
	}
	from, to := operand.Collation.CharacterSet, target.Collation.CharacterSet
	if operand.IsJSON && from != to {
		operand = newUnaryFunction(jsonTextType, operand, jsonTextType.Cast)
	}
	if from == to || to == "binary" && from != "latin1" || to == "utf8mb4" && from != "binary" {
		return operand
	}
	return newUnaryFunction(target, operand, func(value Value) (Value, error) {
		switch text := target.Collation.DecodeText(TagBinaryText(value, operand.Collation, target.Collation)); {
		case to == "binary":
			return rowcodec.NewBytes(operand.Collation.EncodeText(text)), nil
		case target.Collation.CanRepresent(text):
			return rowcodec.NewString(text), nil
		case from == "binary":
			return Value{}, sqlerror.New(
				sqlerror.InvalidCharacterString,
				"Invalid %s character string: %.40q",
				to,
				text,
			)
		}
		return Value{}, newCollationMixError(target.Collation)
	})
}

// TagBinaryText makes a string of the collation source a binary string if Collation.DecodeText of target must convert it.
// The literals and parameters of a session with SET NAMES binary have KindString, but their bytes need not be UTF-8.
func TagBinaryText(value Value, source, target *rowcodec.Collation) Value {
	if value.Kind() == rowcodec.KindString && needsDecoding(source, target) {
		return rowcodec.NewBytes(value.Bytes())
	}
	return value
}

func needsDecoding(source, target *rowcodec.Collation) bool {
	return source == rowcodec.BinaryCollation && target != nil && target.CharacterSet == "latin1"
}

// toText converts operand to KindString or KindBytes.
func (c Compiler) toText(operand *Expression) *Expression {
	resultType := c.getResultType(operand)
	if operand.Kind == resultType.Kind && !operand.IsJSON {
		return operand
	}
	return newUnaryFunction(resultType, convertCharacterSet(operand, resultType), resultType.Cast)
}

// toBytes converts operand to the bytes that it has in its character set.
func (c Compiler) toBytes(operand *Expression) *Expression {
	return newUnaryFunction(bytesType, convertCharacterSet(operand, bytesType), bytesType.Cast)
}

func newCollationName(selectsCharacterSet bool) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		collation := cmp.Or(arguments[0].Collation, rowcodec.BinaryCollation)
		if selectsCharacterSet {
			return NewConstant(rowcodec.NewString(collation.CharacterSet))
		}
		return NewConstant(rowcodec.NewString(collation.Name))
	}
}

// newCaseConversion builds UPPER or LOWER, which leave a binary string as it is.
func newCaseConversion(convert func(rune) rune) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType := c.getResultType(arguments[0])
		return newUnaryFunction(resultType, arguments[0], func(value Value) (Value, error) {
			if value.Kind() == rowcodec.KindBytes {
				return value, nil
			}
			return resultType.newText(strings.Map(func(character rune) rune {
				converted := convert(character)
				if character < utf8.RuneSelf || converted == character ||
					hasCasePair(resultType.Collation, character, converted) {
					return converted
				}
				return character
			}, value.Text()))
		})
	}
}

// hasCasePair reports whether MySQL converts between the two cases of a letter. The collations
// before Unicode 5.2 know only the pairs that utf8mb4_general_ci takes for equal.
func hasCasePair(collation *rowcodec.Collation, character, converted rune) bool {
	isRecent := strings.Contains(collation.Name, "_0900_") || strings.Contains(collation.Name, "_520_")
	return collation.CanRepresent(string(converted)) &&
		(isRecent || defaultCollation.Compare(string(character), string(converted)) == 0)
}
