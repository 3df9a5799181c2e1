package scalar

import (
	"regexp"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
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

func (m characterMatcher) areEqual(left, right string) bool {
	return left == right || left != "" && m.collation.Compare(left, right) == 0
}

// matchLike backtracks only to the latest "%", which is sufficient.
func (m characterMatcher) matchLike(text, pattern, escape string) (bool, error) {
	var hasWildcard bool
	var retryText, retryPattern string
	for text != "" || pattern != "" {
		actual, restText := m.cutCharacter(text)
		expected, restPattern := m.cutCharacter(pattern)
		isEscaped := expected == escape && restPattern != ""
		if isEscaped {
			expected, restPattern = m.cutCharacter(restPattern)
		}
		switch {
		case expected == "%" && !isEscaped:
			hasWildcard, retryText, retryPattern, pattern = true, text, restPattern, restPattern
		case actual != "" && expected != "" && (expected == "_" && !isEscaped || m.areEqual(actual, expected)):
			text, pattern = restText, restPattern
		case hasWildcard && retryText != "":
			if err := m.CheckInterrupt(); err != nil {
				return false, err
			}
			_, retryText = m.cutCharacter(retryText)
			text, pattern = retryText, retryPattern
		default:
			return false, nil
		}
	}
	return true, nil
}

func (m characterMatcher) hasPrefix(text, prefix string) bool {
	for prefix != "" {
		var actual, expected string
		actual, text = m.cutCharacter(text)
		if expected, prefix = m.cutCharacter(prefix); !m.areEqual(actual, expected) {
			return false
		}
	}
	return true
}

func (c Compiler) compileLike(node *ast.ComparisonExpr) *Expression {
	operands := append(c.compileAll(node.Left, node.Right), NewConstant(rowcodec.NewString(`\`)))
	if node.Escape != nil {
		operands[2] = c.Compile(node.Escape)
	}
	matcher := characterMatcher{c.Environment, c.resolveCollation(operands[:2]...)}
	return newStrictFunction(booleanType, operands, func(values []Value) (Value, error) {
		escape := getText(values[2])
		if utf8.RuneCountInString(escape) > 1 {
			return Value{}, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to ESCAPE")
		}
		isMatch, err := matcher.matchLike(getText(values[0]), getText(values[1]), escape)
		return rowcodec.NewBoolean(isMatch), err
	})
}

func newLocate(c Compiler, arguments []*Expression) *Expression {
	matcher := characterMatcher{c.Environment, c.resolveCollation(arguments[:2]...)}
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		search, text, start := getText(values[0]), getText(values[1]), int64(1)
		if len(values) > 2 {
			start = toInteger(values[2])
		}
		for position := int64(1); start > 0; position++ {
			if position >= start && matcher.hasPrefix(text, search) {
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

// newRegexpLike uses RE2, whose time is linear in the text.
func newRegexpLike(c Compiler, arguments []*Expression) *Expression {
	flags := ""
	if strings.HasSuffix(c.resolveCollation(arguments...).Name, "_ci") {
		flags = "(?i)"
	}
	var compiled *regexp.Regexp
	return newStrictFunction(integerType, arguments, func(values []Value) (_ Value, err error) {
		if pattern := flags + getText(values[1]); compiled == nil || compiled.String() != pattern {
			if compiled, err = regexp.Compile(pattern); err != nil {
				return Value{}, sqlerror.New(sqlerror.InvalidRegexp, "Regex error: %.200s", err.Error())
			}
		}
		return rowcodec.NewBoolean(compiled.MatchString(getText(values[0]))), nil
	})
}
