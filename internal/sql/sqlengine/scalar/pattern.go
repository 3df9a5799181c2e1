package scalar

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// characterMatcher compares strings character by character, without padding.
type characterMatcher struct {
	*Environment
	collation *rowcodec.Collation
}

func (m characterMatcher) cutCharacter(text string) (character, rest string) {
	size := min(1, len(text))
	if m.collation != rowcodec.BinaryCollation {
		_, size = utf8.DecodeRuneInString(text)
	}
	return text[:size], text[size:]
}

// areEqual appends a delimiter so that trailing spaces count.
func (m characterMatcher) areEqual(left, right string) bool {
	return left == right || m.collation.Compare(left, right) == 0 && m.collation.Compare(left+",", right+",") == 0
}

// parseEscape returns the escape character of LIKE or JSON_SEARCH. As in MySQL, NULL means the default, and "" means NUL.
func parseEscape(value Value) (string, error) {
	if value.IsNull() {
		return `\`, nil
	}
	escape := getText(value)
	if utf8.RuneCountInString(escape) > 1 {
		return "", sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to ESCAPE")
	}
	return cmp.Or(escape, "\x00"), nil
}

// matchLike backtracks only to the latest "%", which is sufficient.
func (m characterMatcher) matchLike(text, pattern, escape string) (bool, error) {
	var hasWildcard bool
	var retryText, retryPattern string
	for text != "" || pattern != "" {
		if err := m.CheckInterrupt(); err != nil {
			return false, err
		}
		actual, restText := m.cutCharacter(text)
		expected, restPattern := m.cutCharacter(pattern)
		isEscaped := expected == escape
		if isEscaped && restPattern != "" {
			expected, restPattern = m.cutCharacter(restPattern)
		}
		switch {
		case expected == "%" && !isEscaped:
			hasWildcard, retryText, retryPattern, pattern = true, text, restPattern, restPattern
		case actual != "" && expected != "" && (expected == "_" && !isEscaped || m.areEqual(actual, expected)):
			text, pattern = restText, restPattern
		case hasWildcard && retryText != "":
			_, retryText = m.cutCharacter(retryText)
			text, pattern = retryText, retryPattern
		default:
			return false, nil
		}
	}
	return true, nil
}

func (c Compiler) compileLike(node *ast.Comparison) *Expression {
	operands := append(c.compileAll(node.Left, node.Right), NewConstant(rowcodec.NewString(`\`)))
	if node.Escape != nil {
		operands[2] = newFunction(textType, c.compileAll(node.Escape), func(values []Value) (Value, error) {
			character, err := parseEscape(values[0])
			return rowcodec.NewString(character), err
		})
		c.checkConstant(operands[2])
	}
	for index, operand := range []ast.Expr{node.Left, node.Right} {
		if c.ParameterTypes.IsBinaryInLike(operand) && operands[1-index].coercibility <= coercibilityLiteral {
			binary := newStringType(rowcodec.BinaryCollation, coercibilityLiteral)
			operands[index] = newUnaryFunction(binary, operands[index], binary.Cast)
		}
	}
	collation := c.resolveCollation(operands[:2])
	matcher := characterMatcher{c.Environment, collation}
	like := newStrictFunction(booleanType, operands, func(values []Value) (Value, error) {
		isMatch, err := matcher.matchLike(getText(values[0]), getText(values[1]), values[2].Text())
		return rowcodec.NewBoolean(isMatch), err
	})
	like.IsLike = node.Escape == nil && operands[0].Kind == rowcodec.KindString && operands[1].Kind == rowcodec.KindString && operands[0].Collation == collation
	return like
}

// newLocate compares, as MySQL does, search with each substring that has as many bytes.
func newLocate(c Compiler, arguments []*Expression) *Expression {
	textType := arguments[1].Type
	arguments[0] = convertCharacterSet(arguments[0], textType)
	matcher := characterMatcher{c.Environment, textType.Collation}
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		search, text, start := values[0].Text(), values[1].Text(), int64(1)
		if len(values) > 2 {
			start = values[2].Int()
		}
		for position := int64(1); start > 0; position++ {
			if position >= start && search == "" && matcher.collation.CharacterSet != "latin1" {
				return rowcodec.NewInt(int64(len(values[1].Text()) - len(text) + 1)), nil // MySQL counts bytes here.
			} else if position >= start && matcher.hasPrefix(text, search) {
				return rowcodec.NewInt(position), nil
			}
			if err := c.CheckInterrupt(); err != nil || text == "" {
				return rowcodec.NewInt(0), err
			}
			_, text = matcher.cutCharacter(text)
		}
		return rowcodec.NewInt(0), nil
	})
}

func (m characterMatcher) hasPrefix(text, prefix string) bool {
	length := len(prefix)
	if m.collation.CharacterSet == "latin1" {
		head, _ := textType.cutCharacters(text, textType.countCharacters(prefix))
		if length = len(head); textType.countCharacters(head) < textType.countCharacters(prefix) {
			return false
		}
	}
	isWhole := length == len(text) || length < len(text) && utf8.RuneStart(text[length])
	return strings.HasPrefix(text, prefix) || isWhole && m.areEqual(text[:length], prefix)
}

func newStringOrder(c Compiler, arguments []*Expression) *Expression {
	// MySQL first converts a constant to the type of such an operand.
	if slices.ContainsFunc(
		arguments,
		func(e *Expression) bool { return e.Kind.HasDate() || e.isColumn() && e.Collation == nil },
	) {
		return c.Fail(syntax.NewUnsupportedError("STRCMP of a date, or of a column that is not a string"))
	}
	hasNumber, collation := newTypeSet(arguments).hasNumber, c.resolveCollation(arguments)
	if hasNumber {
		collation = rowcodec.BinaryCollation
	}
	return newStrictFunction(booleanType, arguments, func(values []Value) (Value, error) {
		return rowcodec.NewInt(int64(min(max(collation.Compare(getText(values[0]), getText(values[1])), -1), 1))), nil
	})
}

func newFindInSet(c Compiler, arguments []*Expression) *Expression {
	collation := c.resolveCollation(arguments)
	matcher := characterMatcher{c.Environment, collation}
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		// MySQL does not search a list that has fewer bytes than the item.
		if len(collation.EncodeText(getText(values[1]))) < max(len(collation.EncodeText(getText(values[0]))), 1) {
			return rowcodec.NewInt(0), nil
		}
		expected, position := getText(values[0]), int64(0)
		for item := range strings.SplitSeq(getText(values[1]), ",") {
			if position++; matcher.areEqual(item, expected) {
				return rowcodec.NewInt(position), nil
			}
			if err := c.CheckInterrupt(); err != nil {
				return Value{}, err
			}
		}
		return rowcodec.NewInt(0), nil
	})
}
