package scalar

import (
	"slices"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// MaxStringBytes limits the result of a string function.
const MaxStringBytes = 16 << 20

var errStringTooLong = sqlerror.New(sqlerror.ResultTooLong, "Result of a string function is larger than max_allowed_packet (%d)", MaxStringBytes)

func lookupStringFunction(name string) (builtin, bool) {
	one := NewConstant(rowcodec.NewInt(1))
	switch name {
	case "concat":
		return builtin{1, anyCount, newConcat}, true
	case "concat_ws":
		return builtin{2, anyCount, newConcatWithSeparator}, true
	case "length", "octet_length":
		return builtin{1, 1, func(_ Compiler, arguments []*Expression) *Expression { return newLength(arguments[0], bytesType) }}, true
	case "char_length", "character_length":
		return builtin{1, 1, func(_ Compiler, arguments []*Expression) *Expression {
			return newLength(arguments[0], getResultType(arguments[0]))
		}}, true
	case "substring", "substr", "mid":
		return builtin{2, 3, newSubstring}, true
	case "left":
		return builtin{2, 2, func(c Compiler, arguments []*Expression) *Expression {
			return newSubstring(c, []*Expression{arguments[0], one, arguments[1]})
		}}, true
	case "substring_index":
		return builtin{3, 3, newSubstringIndex}, true
	case "right":
		return builtin{2, 2, newRight}, true
	case "lpad", "rpad":
		return builtin{3, 3, newPadding(name == "lpad")}, true
	case "repeat":
		return builtin{2, 2, newRepeat}, true
	case "space":
		return builtin{1, 1, func(c Compiler, arguments []*Expression) *Expression {
			return newRepeat(c, []*Expression{c.newLiteral(rowcodec.NewString(" ")), arguments[0]})
		}}, true
	case "replace":
		return builtin{3, 3, newReplace}, true
	case "strcmp":
		return builtin{2, 2, newStringOrder}, true
	case "locate", "position":
		return builtin{2, 3, newLocate}, true
	case "instr":
		return builtin{2, 2, func(c Compiler, arguments []*Expression) *Expression {
			return newLocate(c, []*Expression{arguments[1], arguments[0]})
		}}, true
	case "find_in_set":
		return builtin{2, 2, newFindInSet}, true
	case "regexp_like":
		return builtin{2, 2, newRegexpLike}, true
	case "collation", "charset":
		return builtin{1, 1, func(_ Compiler, arguments []*Expression) *Expression {
			return describeCollation(arguments[0].Collation, name == "charset")
		}}, true
	}
	return builtin{}, false
}

// getResultType returns the type of a string made from operands.
func getResultType(operands ...*Expression) Type {
	resultType, _ := getStringType(ListTypes(operands)...)
	return resultType
}

// newText returns text as a value of the string type t.
func (t Type) newText(text string) (Value, error) {
	if len(text) > MaxStringBytes {
		return Value{}, errStringTooLong
	}
	return t.Cast(rowcodec.NewString(text))
}

// countCharacters counts bytes in a binary string.
func (t Type) countCharacters(text string) int64 {
	if t.Kind == rowcodec.KindBytes {
		return int64(len(text))
	}
	return int64(utf8.RuneCountInString(text))
}

// cutCharacters splits text after count characters, or at the nearer end.
func (t Type) cutCharacters(text string, count int64) (head, tail string) {
	offset := 0
	for ; count > 0 && offset < len(text); count-- {
		size := 1
		if t.Kind != rowcodec.KindBytes {
			_, size = utf8.DecodeRuneInString(text[offset:])
		}
		offset += size
	}
	return text[:offset], text[offset:]
}

func (t Type) joinTexts(values []Value, separator string) (Value, error) {
	var texts []string
	byteCount := 0
	for _, value := range values {
		if !value.IsNull() {
			texts = append(texts, getText(value))
			byteCount += len(texts[len(texts)-1]) + len(separator)
		}
	}
	if byteCount-len(separator) > MaxStringBytes {
		return Value{}, errStringTooLong
	}
	return t.newText(strings.Join(texts, separator))
}

func newConcat(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments...)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		return resultType.joinTexts(values, "")
	}).withOperator(expression.Concat)
}

func newConcatWithSeparator(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments...)
	return newFunction(resultType, arguments, func(values []Value) (Value, error) {
		if values[0].IsNull() {
			return Value{}, nil
		}
		return resultType.joinTexts(values[1:], getText(values[0]))
	})
}

func newLength(operand *Expression, unit Type) *Expression {
	return newUnaryFunction(integerType, operand, func(value Value) (Value, error) {
		return rowcodec.NewInt(unit.countCharacters(getText(value))), nil
	})
}

func newSubstring(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments[0])
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, position := getText(values[0]), toInteger(values[1])
		if position < 0 {
			position += resultType.countCharacters(text) + 1
		}
		if position <= 0 {
			return resultType.newText("")
		}
		if _, text = resultType.cutCharacters(text, position-1); len(values) > 2 {
			text, _ = resultType.cutCharacters(text, toInteger(values[2]))
		}
		return resultType.newText(text)
	})
}

func newSubstringIndex(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments[0])
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, delimiter, count := getText(values[0]), getText(values[1]), toInteger(values[2])
		if delimiter == "" || count == 0 {
			return resultType.newText("")
		}
		start, end := 0, len(text)
		for ; count > 0; count-- {
			offset := strings.Index(text[start:], delimiter)
			if offset < 0 {
				break
			}
			if start += offset + len(delimiter); count == 1 {
				return resultType.newText(text[:start-len(delimiter)])
			}
		}
		for ; count < 0 && end >= 0; count++ {
			if end = strings.LastIndex(text[:end], delimiter); end >= 0 && count == -1 {
				return resultType.newText(text[end+len(delimiter):])
			}
		}
		return resultType.newText(text)
	})
}

func newRight(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments[0])
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text := getText(values[0])
		_, text = resultType.cutCharacters(text, resultType.countCharacters(text)-max(toInteger(values[1]), 0))
		return resultType.newText(text)
	})
}

func newPadding(isLeft bool) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		resultType := getResultType(arguments[0], arguments[2])
		return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
			length, unit := toInteger(values[1]), getText(values[2])
			text, _ := resultType.cutCharacters(getText(values[0]), length)
			missingCount := length - resultType.countCharacters(text)
			switch {
			case length > MaxStringBytes:
				return Value{}, errStringTooLong
			case length < 0 || missingCount > 0 && unit == "":
				return Value{}, nil
			case missingCount == 0:
				return resultType.newText(text)
			}
			padding, _ := resultType.cutCharacters(strings.Repeat(unit, int(missingCount/resultType.countCharacters(unit))+1), missingCount)
			if isLeft {
				return resultType.newText(padding + text)
			}
			return resultType.newText(text + padding)
		})
	}
}

func newRepeat(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments[0])
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, count := getText(values[0]), int(min(max(toInteger(values[1]), 0), MaxStringBytes+1))
		if len(text)*count > MaxStringBytes {
			return Value{}, errStringTooLong
		}
		return resultType.newText(strings.Repeat(text, count))
	})
}

func newReplace(_ Compiler, arguments []*Expression) *Expression {
	resultType := getResultType(arguments...)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, search, replacement := getText(values[0]), getText(values[1]), getText(values[2])
		switch {
		case search == "":
			return resultType.newText(text)
		case strings.Count(text, search)*len(replacement) > MaxStringBytes:
			return Value{}, errStringTooLong
		}
		return resultType.newText(strings.ReplaceAll(text, search, replacement))
	})
}

func newTrim(operand, pattern *Expression, direction string) *Expression {
	resultType := getResultType(operand)
	return newStrictFunction(resultType, []*Expression{operand, pattern}, func(values []Value) (Value, error) {
		text, removed := getText(values[0]), getText(values[1])
		for found := removed != "" && direction != ast.Trailing; found; {
			text, found = strings.CutPrefix(text, removed)
		}
		for found := removed != "" && direction != ast.Leading; found; {
			text, found = strings.CutSuffix(text, removed)
		}
		return resultType.newText(text)
	})
}

func newStringOrder(c Compiler, arguments []*Expression) *Expression {
	collation := c.resolveCollation(arguments...)
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		return rowcodec.NewInt(int64(min(max(collation.Compare(getText(values[0]), getText(values[1])), -1), 1))), nil
	})
}

func newFindInSet(c Compiler, arguments []*Expression) *Expression {
	collation := c.resolveCollation(arguments...)
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		if getText(values[1]) == "" {
			return rowcodec.NewInt(0), nil
		}
		return rowcodec.NewInt(1 + int64(slices.IndexFunc(strings.Split(getText(values[1]), ","), func(item string) bool {
			return collation.Compare(item, getText(values[0])) == 0
		}))), nil
	})
}

func describeCollation(collation *rowcodec.Collation, selectsCharacterSet bool) *Expression {
	if collation == nil {
		collation = rowcodec.BinaryCollation
	}
	if selectsCharacterSet {
		return NewConstant(rowcodec.NewString(collation.CharacterSet))
	}
	return NewConstant(rowcodec.NewString(collation.Name))
}
