package scalar

import (
	"math"
	"strings"
)

var textBuildingFunctions = map[string]builtin{
	"insert":   {"siis", newInsertion},
	"quote":    {"s", newQuotation},
	"make_set": {"ua*", newSetOfBits},
}

// newInsertion builds INSERT, which replaces a range of characters.
func newInsertion(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, position, length := getText(values[0]), values[1].Int(), values[2].Int()
		if position < 1 || position > int64(len(resultType.Collation.EncodeText(text))) {
			return resultType.newText(text)
		} else if length < 0 {
			length = math.MaxInt64
		}
		head, tail := resultType.cutCharacters(text, position-1)
		if position > resultType.countCharacters(text)+1 {
			return resultType.newText(text)
		}
		_, tail = resultType.cutCharacters(tail, length)
		return resultType.newText(head + getText(values[3]) + tail)
	})
}

var quotationEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

// newQuotation builds QUOTE, which returns a string literal or the word NULL.
func newQuotation(c Compiler, arguments []*Expression) *Expression {
	resultType := c.getResultType(arguments[0])
	if resultType.isBinary() {
		resultType = c.getTextType()
	}
	return newFunction(resultType, []*Expression{convertCharacterSet(arguments[0], resultType)}, func(values []Value) (Value, error) {
		if values[0].IsNull() {
			return resultType.newText("NULL")
		}
		return resultType.newText("'" + quotationEscaper.Replace(getText(values[0])) + "'")
	})
}

// newSetOfBits builds MAKE_SET, which joins the strings whose bits are set.
func newSetOfBits(c Compiler, arguments []*Expression) *Expression {
	resultType := c.unifyStrings(arguments[1:])
	return newFunction(resultType, arguments, func(values []Value) (Value, error) {
		if values[0].IsNull() {
			return Value{}, nil
		}
		for index := range values[1:] {
			if values[0].Uint()>>index&1 == 0 {
				values[1+index] = Value{}
			}
		}
		return resultType.joinTexts(values[1:], ",")
	})
}
