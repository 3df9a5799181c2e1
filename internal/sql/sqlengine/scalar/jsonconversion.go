package scalar

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var errBinaryJSON = sqlerror.New(sqlerror.BinaryJSONArgument,
	"Cannot create a JSON value from a string with CHARACTER SET 'binary'")

var errBinaryInsideJSON = syntax.NewUnsupportedError(
	"a binary string inside JSON; use HEX or TO_BASE64, or CAST the parameter or number to CHAR")

// textAsJSON is the conversion of a string to JSON.
type textAsJSON uint8

const (
	// textAsContextDecides is a document for CAST, and a JSON string elsewhere.
	textAsContextDecides textAsJSON = iota
	// textAsDocument is for the type JSON with a bound value that is invalid. MySQL fails only if it parses that.
	textAsDocument
	// textAsString is for the type ENUM.
	textAsString
)

func isNoDocument(operand *Expression) bool {
	return !operand.IsJSON && operand.Kind != rowcodec.KindNull && operand.textAsJSON != textAsDocument
}

// hasOnlyOneEnum reports whether branches are one ENUM and any number of NULLs, whose merged type MySQL leaves an ENUM.
func hasOnlyOneEnum(branches []*Expression) bool {
	typed := slices.DeleteFunc(slices.Clone(branches), func(branch *Expression) bool { return branch.Kind == rowcodec.KindNull })
	return len(typed) == 1 && (typed[0].Kind == rowcodec.KindEnum || typed[0].textAsJSON == textAsString)
}

// toJSONDocument fails for a value other than JSON or text. Value.ParseJSON parses the result.
func (c Compiler) toJSONDocument(operand *Expression) *Expression {
	switch {
	case operand.Collation == rowcodec.BinaryCollation:
		return newUnaryFunction(textType, operand, func(Value) (Value, error) { return Value{}, errBinaryJSON })
	case operand.Kind == rowcodec.KindString || operand.Kind == rowcodec.KindNull:
		return operand
	}
	return c.Fail(sqlerror.New(sqlerror.WrongJSONArgumentType,
		"Invalid data type for JSON data; a JSON string or JSON type is required"))
}

// toJSONValue converts an SQL value to a JSON scalar. Unlike CAST, it takes text for a string.
func (c Compiler) toJSONValue(operand *Expression) *Expression {
	if operand.IsJSON {
		return operand
	} else if operand.IsBit() {
		return c.Fail(syntax.NewUnsupportedError("BIT inside JSON; add + 0"))
	} else if operand.textAsJSON == textAsDocument && operand.Kind == rowcodec.KindString {
		return c.newJSONCast(operand)
	}
	source, isBinary := operand.GetUnrounded(), operand.Collation == rowcodec.BinaryCollation || operand.keepsBinaryText
	if operand.Kind.IsString() && operand.selected != nil {
		source, isBinary = operand.selected, c.Collation == rowcodec.BinaryCollation
	}
	if source.Kind == rowcodec.KindDecimal && source.uncast != nil {
		source = source.uncast
	}
	return newUnaryFunction(jsonType, source, func(value Value) (Value, error) {
		switch kind := value.Kind(); {
		case kind == rowcodec.KindDecimal && !value.IsTrue() &&
			(operand.Operator == expression.Multiply || operand.Operator == expression.Subtract ||
				value.Scale() > operand.Scale):
			value = value.Rescale(0)
		case operand.isBoolean:
			return rowcodec.NewJSON(strconv.FormatBool(value.IsTrue())), nil
		case kind.IsExact() || kind == rowcodec.KindDate:
		case kind.IsNumber():
			return rowcodec.NewJSON(rowcodec.FormatJSONDouble(value.Float())), nil
		case kind == rowcodec.KindDateTime:
			value = fullDateTimeType.truncateTemporal(value)
		case kind == rowcodec.KindTime:
			value = fullTimeType.truncateTemporal(value)
		case isBinary || getValueType(value).isBinary() || !jsonType.Collation.CanRepresent(value.Text()):
			return Value{}, errBinaryInsideJSON
		default:
			return jsonType.newText(string(jsondoc.AppendQuoted(nil, value.Text())))
		}
		node := jsondoc.NewTypedScalar(operand.getJSONScalarType(), value.String())
		return rowcodec.NewJSON(node.Encode()), nil
	})
}

var jsonScalarTypes = map[rowcodec.Kind]jsondoc.SQLType{
	rowcodec.KindInt: jsondoc.TypeSigned, rowcodec.KindUint: jsondoc.TypeUnsigned,
	rowcodec.KindDecimal: jsondoc.TypeDecimal, rowcodec.KindDate: jsondoc.TypeDate,
	rowcodec.KindTime: jsondoc.TypeTime, rowcodec.KindDateTime: jsondoc.TypeDateTime,
}

func (t Type) getJSONScalarType() jsondoc.SQLType {
	if t.hasColumnKind(protocol.TypeKind_TYPE_TIMESTAMP) {
		return jsondoc.TypeTimestamp
	}
	return jsonScalarTypes[t.Kind]
}

func (c Compiler) newJSONCast(operand *Expression) *Expression {
	if operand.IsJSON || operand.Kind != rowcodec.KindString || operand.textAsJSON == textAsString || operand.keepsBinaryText {
		return c.toJSONValue(operand)
	} else if branchType := operand.Type; operand.selected != nil {
		operand = newUnaryFunction(branchType, operand.selected, func(value Value) (Value, error) {
			if getValueType(value).isBinary() {
				return Value{}, errBinaryInsideJSON
			}
			return branchType.Cast(value)
		})
	}
	return c.newDocumentFunction(jsonType, []*Expression{operand}, func(document *jsondoc.Node, _ []Value) (Value, error) {
		return newJSONResult(document)
	})
}

func newJSONResult(document *jsondoc.Node) (Value, error) {
	if document.GetDepth() > jsondoc.MaxDepth {
		return Value{}, jsondoc.ErrTooDeep
	}
	return jsonType.newText(document.Encode())
}

// getJSONNode parses a value of the JSON type, which is always valid. NULL becomes null.
func getJSONNode(value Value) jsondoc.Node {
	text := cmp.Or(value.Text(), "null")
	// A sort comes here for each comparison, often with plain strings.
	if text[0] == '"' && !jsondoc.HasTypeMarks(text) && !strings.Contains(text, `\`) {
		return jsondoc.Node{Kind: jsondoc.String, Text: strings.Trim(text, `"`)}
	}
	node, _ := rowcodec.NewJSON(text).ParseJSON()
	return node
}

func compareJSON(left, right Value) int {
	return jsondoc.Compare(getJSONNode(left), getJSONNode(right))
}

// compareJSONForSort differs from compareJSON in that MySQL sorts arrays by their length.
func compareJSONForSort(left, right Value) int {
	first, second := getJSONNode(left), getJSONNode(right)
	return cmp.Or(cmp.Compare(first.Kind, second.Kind), len(first.Children)-len(second.Children),
		jsondoc.Compare(first, second))
}
