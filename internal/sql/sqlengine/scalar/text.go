package scalar

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MaxStringBytes limits the result of a string function.
const MaxStringBytes = 16 << 20

var errStringTooLong = sqlerror.New(sqlerror.ResultTooLong, "Result of a string function is larger than max_allowed_packet (%d)", MaxStringBytes)

var stringFunctions = map[string]builtin{
	"concat":                       {"a*", newConcat},
	"concat_ws":                    {"aa*", newConcatWithSeparator},
	"length octet_length":          {"b", newLength(1)},
	"bit_length":                   {"b", newLength(8)},
	"char_length character_length": {"s", newCharacterFunction(newLength(1))},
	"substring substr mid":         {"si?i", newCharacterFunction(newSubstring)},
	"substring_index":              {"ssi", newSubstringIndex},
	"left": {"si", func(c Compiler, arguments []*Expression) *Expression {
		return newCharacterFunction(newSubstring)(c, slices.Insert(arguments, 1, NewConstant(rowcodec.NewInt(1))))
	}},
	"right":  {"si", newCharacterFunction(newRight)},
	"lpad":   {"sis", newCharacterFunction(newPadding(true))},
	"rpad":   {"sis", newCharacterFunction(newPadding(false))},
	"repeat": {"si", newRepeat},
	"space": {"i", func(c Compiler, arguments []*Expression) *Expression {
		return newRepeat(c, []*Expression{c.newLiteral(rowcodec.NewString(" ")), arguments[0]})
	}},
	"replace":         {"sss", newReplace},
	"ltrim":           {"s", newSpaceTrim("leading")},
	"rtrim":           {"s", newSpaceTrim("trailing")},
	"reverse":         {"s", newCharacterFunction(newReverse)},
	"upper ucase":     {"s", newCaseConversion(unicode.ToUpper)},
	"lower lcase":     {"s", newCaseConversion(unicode.ToLower)},
	"elt":             {"ia*", newElement},
	"strcmp":          {"aa", newStringOrder},
	"locate position": {"ss?i", newLocate},
	"instr": {"ss", func(c Compiler, arguments []*Expression) *Expression {
		return newLocate(c, []*Expression{arguments[1], arguments[0]})
	}},
	"find_in_set": {"aa", newFindInSet},
	"regexp_like": {"aa?s", newRegexpLike},
	"collation":   {"a", newCollationName(false)},
	"charset":     {"a", newCollationName(true)},
}

// adoptFirstCollation converts the other strings among operands, in place, to the type of the first.
func (c Compiler) adoptFirstCollation(operands []*Expression) Type {
	resultType := c.getResultType(operands[0])
	for index, operand := range operands {
		operands[index] = convertCharacterSet(operand, resultType)
	}
	return resultType
}

// newCharacterFunction makes build count the characters of a COALESCE of text and binary strings as MySQL
// does: in the character set of the selected value.
func newCharacterFunction(build callBuilder) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		selected, result := arguments[0].selected, build(c, slices.Clone(arguments))
		if selected == nil {
			return result
		}
		var current Value
		c.AddReset(func() { current = Value{} })
		buildVariant := func(operandType Type) *Expression {
			operand := newOperation(operandType, []*Expression{newVolatileOperand()}, func() (Value, error) { return operandType.Cast(current) })
			variant := build(c, append([]*Expression{operand}, arguments[1:]...))
			if result.Kind.IsString() {
				return convertCharacterSet(variant, result.Type)
			}
			return variant
		}
		ofText, ofBytes := buildVariant(textType), buildVariant(bytesType)
		return newOperation(result.Type, arguments, func() (_ Value, err error) {
			variant := ofText
			if current, err = selected.Evaluate(); err != nil {
				return Value{}, err
			} else if getValueType(current).isBinary() {
				variant = ofBytes
			}
			value, err := variant.Evaluate()
			if err != nil {
				return Value{}, err
			}
			return result.Cast(value)
		})
	}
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

func newConcat(c Compiler, arguments []*Expression) *Expression {
	resultType := c.unifyStrings(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		return resultType.joinTexts(values, "")
	}).withOperator(expression.Concat)
}

func newConcatWithSeparator(c Compiler, arguments []*Expression) *Expression {
	resultType := c.unifyStrings(arguments)
	return newFunction(resultType, arguments, func(values []Value) (Value, error) {
		if values[0].IsNull() {
			return Value{}, nil
		}
		return resultType.joinTexts(values[1:], getText(values[0]))
	})
}

func newLength(unitsPerCharacter int64) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
			return rowcodec.NewInt(unitsPerCharacter * arguments[0].countCharacters(value.Text())), nil
		})
	}
}

func newSubstring(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, position := getText(values[0]), values[1].Int()
		if position < 0 {
			position += resultType.countCharacters(text) + 1
		}
		if position <= 0 {
			return resultType.newText("")
		}
		if _, text = resultType.cutCharacters(text, position-1); len(values) > 2 {
			text, _ = resultType.cutCharacters(text, values[2].Int())
		}
		return resultType.newText(text)
	})
}

func newSubstringIndex(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, delimiter, count := getText(values[0]), getText(values[1]), values[2].Int()
		if delimiter == "" || count == 0 {
			return resultType.newText("")
		}
		for start := 0; count > 0; count-- {
			offset := strings.Index(text[start:], delimiter)
			if offset < 0 {
				break
			}
			if start += offset + len(delimiter); count == 1 {
				return resultType.newText(text[:start-len(delimiter)])
			}
		}
		if count < 0 && resultType.Collation.CharacterSet != "utf8mb4" && resultType.Collation.CharacterSet != "utf8mb3" {
			for end := len(text); count < 0 && end >= 0; count++ {
				if end = strings.LastIndex(text[:end], delimiter); end >= 0 && count == -1 {
					return resultType.newText(text[end+len(delimiter):])
				}
			}
		} else if count < 0 {
			// In a multibyte character set MySQL counts from the left, which matters if the delimiters overlap.
			for skipCount := int64(strings.Count(text, delimiter)) + count + 1; skipCount > 0; skipCount-- {
				_, text, _ = strings.Cut(text, delimiter)
			}
		}
		return resultType.newText(text)
	})
}

func newRight(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text := getText(values[0])
		_, text = resultType.cutCharacters(text, resultType.countCharacters(text)-max(values[1].Int(), 0))
		return resultType.newText(text)
	})
}

func newPadding(isLeft bool) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType := c.adoptFirstCollation(arguments)
		return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
			length, unit := values[1].Int(), getText(values[2])
			text, _ := resultType.cutCharacters(getText(values[0]), length)
			missingCount := length - resultType.countCharacters(text)
			switch {
			case length > MaxStringBytes:
				return Value{}, errStringTooLong
			case length < 0:
				return Value{}, nil
			case missingCount > 0 && unit == "":
				return resultType.newText("")
			case missingCount == 0:
				return resultType.newText(text)
			}
			unitCount := int(missingCount/resultType.countCharacters(unit)) + 1
			return c.buildText(resultType, len(text)+2*unitCount*len(unit), func() string {
				padding, _ := resultType.cutCharacters(strings.Repeat(unit, unitCount), missingCount)
				if isLeft {
					return padding + text
				}
				return text + padding
			})
		})
	}
}

func newRepeat(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, count := getText(values[0]), int(min(max(values[1].Int(), 0), MaxStringBytes+1))
		if len(text)*count > MaxStringBytes {
			return Value{}, errStringTooLong
		}
		return c.buildText(resultType, len(text)*count, func() string { return strings.Repeat(text, count) })
	})
}

func newReplace(c Compiler, arguments []*Expression) *Expression {
	resultType := c.adoptFirstCollation(arguments)
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		text, search, replacement := getText(values[0]), getText(values[1]), getText(values[2])
		switch {
		case search == "":
			return resultType.newText(text)
		case strings.Count(text, search)*len(replacement) > MaxStringBytes:
			return Value{}, errStringTooLong
		}
		byteCount := len(text) + strings.Count(text, search)*(len(replacement)-len(search))
		return c.buildText(resultType, byteCount, func() string {
			return strings.ReplaceAll(text, search, replacement)
		})
	})
}

func newSpaceTrim(direction string) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return c.newTrim(arguments[0], NewConstant(rowcodec.NewString(" ")), direction)
	}
}

func (c Compiler) newTrim(operand, pattern *Expression, direction string) *Expression {
	operands := []*Expression{operand, pattern}
	resultType := c.adoptFirstCollation(operands)
	return newStrictFunction(resultType, operands, func(values []Value) (Value, error) {
		text, removed := getText(values[0]), getText(values[1])
		for found := removed != "" && direction != "trailing"; found; {
			text, found = strings.CutPrefix(text, removed)
		}
		for found := removed != "" && direction != "leading"; found; {
			text, found = strings.CutSuffix(text, removed)
		}
		return resultType.newText(text)
	})
}

func newReverse(c Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(c.getResultType(arguments[0]), arguments[0], func(value Value) (Value, error) {
		if value.Kind() == rowcodec.KindBytes {
			data := []byte(value.Text())
			slices.Reverse(data)
			return rowcodec.NewBytes(data), nil
		}
		var reversed strings.Builder
		reversed.Grow(len(value.Text()))
		for rest := value.Text(); rest != ""; {
			character, size := utf8.DecodeLastRuneInString(rest)
			reversed.WriteRune(character)
			rest = rest[:len(rest)-size]
		}
		return rowcodec.NewString(reversed.String()), nil
	})
}

// newElement builds ELT.
func newElement(c Compiler, arguments []*Expression) *Expression {
	elements := slices.Clone(arguments)
	resultType := c.unifyStrings(arguments[1:])
	newSelector := func(operands []*Expression) *Expression {
		return newOperation(resultType, operands, func() (Value, error) {
			index, err := operands[0].Evaluate()
			if err != nil || index.Int() < 1 || index.Int() >= int64(len(operands)) {
				return Value{}, err
			}
			return operands[index.Int()].Evaluate()
		})
	}
	result := newUnaryFunction(resultType, newSelector(arguments), resultType.Cast)
	result.uncast = newSelector(elements)
	return result
}
