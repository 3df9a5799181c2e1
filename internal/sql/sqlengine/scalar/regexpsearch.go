package scalar

import (
	"cmp"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var regexpFunctions = map[string]builtin{
	"regexp_substr":  {"aa?iis", newRegexpSubstring},
	"regexp_instr":   {"aa?iiis", newRegexpPosition},
	"regexp_replace": {"aas?iis", newRegexpReplacement},
}

// findMatch returns the byte offsets of the first match from offset on, and of its groups, or nil.
func (m *regexpMatcher) findMatch(text string, offset int) (match []int, err error) {
	program, start := m.program.compiled, 0
	if offset > 0 {
		// Package regexp cannot start inside a text. "^" and "\b" need the preceding character, which continuation skips.
		if m.program.continuation == nil {
			if err := m.reservation.addBytes(m.reservation.GetByteCount()); err != nil {
				return nil, err
			} else if m.program.continuation, err = regexp.Compile(`\A(?s:..*?)(` + program.String() + `)`); err != nil {
				return nil, syntax.NewUnsupportedError("the regular expression %.60q", m.source.pattern)
			}
		}
		_, size := utf8.DecodeLastRuneInString(text[:offset])
		program, start = m.program.continuation, offset-size
	}
	if m.program.instructionCount*(len(text)-start) <= maxUncheckedMatchSteps {
		match = program.FindStringSubmatchIndex(text[start:])
	} else {
		match = program.FindReaderSubmatchIndex(interruptibleReader{strings.NewReader(text[start:]), m.Environment})
	}
	if match != nil && offset > 0 {
		match = match[2:]
	}
	for index := range match {
		if match[index] >= 0 {
			match[index] += start
		}
	}
	return match, m.CheckContext()
}

const lineEndCharacters = "\n\v\f\r\u0085\u2028\u2029"

// regexpSearch holds the arguments that the functions share. position counts characters from 1.
type regexpSearch struct {
	text, pattern, matchType string
	position, occurrence     int64
}

// visitMatches calls visit for each match and its number, until that reports false.
func (m *regexpMatcher) visitMatches(search regexpSearch, visit func(match []int, number int64) bool) error {
	text := search.text
	if err := m.selectProgram(text, search.pattern, search.matchType); err != nil {
		return err
	}
	switch {
	case search.position < 1 || search.position > textType.countCharacters(text)+1:
		return newRegexpPositionError(search.position)
	case search.occurrence != int64(int32(search.occurrence)): // MySQL would wrap around.
		return newIntegerRangeError(rowcodec.NewInt(search.occurrence))
	case strings.Contains(search.matchType, "m") && strings.ContainsAny(text, lineEndCharacters),
		strings.Contains(search.pattern, "$") && strings.TrimRight(text, lineEndCharacters) != text:
		// The translation of "$" consumes the line end.
		return syntax.NewUnsupportedError("locating a pattern with $ in text that ends with a line end, or with the match type m in several lines")
	}
	head, _ := textType.cutCharacters(text, search.position-1)
	for offset, number := len(head), int64(1); offset <= len(text); number++ {
		match, err := m.findMatch(text, offset)
		if err != nil || match == nil || !visit(match, number) {
			return err
		}
		if offset = match[1]; match[0] == match[1] {
			_, size := utf8.DecodeRuneInString(text[offset:])
			offset += max(size, 1)
		}
	}
	return nil
}

func newRegexpPositionError(position int64) error {
	return sqlerror.New(sqlerror.RegexpIndexOutOfBounds, "Index %d is out of bounds in regular expression search", position)
}

// findOccurrence returns the match with the number search.occurrence, or nil.
func (m *regexpMatcher) findOccurrence(search regexpSearch) (found []int, err error) {
	err = m.visitMatches(search, func(match []int, number int64) bool {
		if number >= search.occurrence {
			found = match
		}
		return found == nil
	})
	return found, err
}

func newRegexpSubstring(c Compiler, arguments []*Expression) *Expression {
	matcher, resultType := c.newRegexpMatcher(arguments[:2]), c.getResultType(arguments[:2]...)
	arguments = appendDefaults(arguments, 2, rowcodec.NewInt(1), rowcodec.NewInt(1), rowcodec.NewString(""))
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		search := regexpSearch{getText(values[0]), getText(values[1]), values[4].Text(), values[2].Int(), values[3].Int()}
		match, err := matcher.findOccurrence(search)
		if match == nil {
			return Value{}, err
		}
		return resultType.newText(search.text[match[0]:match[1]])
	})
}

// newRegexpPosition builds REGEXP_INSTR, for which the text begins at the given position.
func newRegexpPosition(c Compiler, arguments []*Expression) *Expression {
	matcher := c.newRegexpMatcher(arguments[:2])
	arguments = appendDefaults(arguments, 2, rowcodec.NewInt(1), rowcodec.NewInt(1), rowcodec.NewInt(0), rowcodec.NewString(""))
	return newStrictFunction(integerType, arguments, func(values []Value) (Value, error) {
		position, side := values[2].Int(), values[4].Int()
		_, text := textType.cutCharacters(getText(values[0]), position-1)
		if side != 0 && side != 1 {
			return Value{}, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to regexp_instr: return_option is %d, expected 0 or 1", side)
		} else if position < 1 || position > 1 && text == "" {
			return Value{}, newRegexpPositionError(position)
		}
		match, err := matcher.findOccurrence(regexpSearch{text, getText(values[1]), values[5].Text(), 1, values[3].Int()})
		if match == nil {
			return rowcodec.NewInt(0), err
		}
		return rowcodec.NewInt(position + textType.countCharacters(text[:match[side]])), nil
	})
}

func newRegexpReplacement(c Compiler, arguments []*Expression) *Expression {
	matcher, resultType := c.newRegexpMatcher(arguments[:2]), c.getResultType(arguments[:2]...)
	if arguments[2].isBinary() != resultType.isBinary() {
		return c.Fail(syntax.NewUnsupportedError("REGEXP with a binary and a character string"))
	}
	arguments[2] = convertCharacterSet(arguments[2], resultType)
	arguments = appendDefaults(arguments, 3, rowcodec.NewInt(1), rowcodec.NewInt(0), rowcodec.NewString(""))
	return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
		search := regexpSearch{getText(values[0]), getText(values[1]), values[5].Text(), values[3].Int(), values[4].Int()}
		var replaced []byte
		var expansionErr error
		copiedLength, occurrence := 0, search.occurrence
		err := matcher.visitMatches(search, func(match []int, number int64) bool {
			if number < occurrence || search.text == "" { // MySQL replaces nothing in an empty text.
				return true
			}
			replaced, copiedLength = append(replaced, search.text[copiedLength:match[0]]...), match[1]
			replaced, expansionErr = appendReplacement(replaced, values[2].Text(), search.text, match)
			return occurrence == 0 && expansionErr == nil
		})
		if err = cmp.Or(err, expansionErr); err != nil {
			return Value{}, err
		}
		return resultType.newText(string(replaced) + search.text[copiedLength:])
	})
}

// appendReplacement appends template, in which "$" and a number stand for a group of match, and "\" escapes a character.
func appendReplacement(output []byte, template, text string, match []int) ([]byte, error) {
	for rest := template; rest != ""; {
		character := rest[0]
		rest = rest[1:]
		switch {
		case character == '\\' && (strings.HasPrefix(rest, "u") || strings.HasPrefix(rest, "U")):
			return nil, syntax.NewUnsupportedError(`\u in the replacement %.60q`, template)
		case character == '\\':
			escaped := rest[:min(1, len(rest))]
			output, rest = append(output, escaped...), rest[len(escaped):]
		case character == '$':
			// The number has as many digits as still name a group.
			group, length := 0, 0
			for ; length < len(rest) && rest[length]-'0' <= 9 && 10*group+int(rest[length]-'0') < len(match)/2; length++ {
				group = 10*group + int(rest[length]-'0')
			}
			if length == 0 {
				return nil, sqlerror.New(sqlerror.RegexpIndexOutOfBounds, "Expected the number of a group after $ in the replacement %.60q", template)
			} else if rest = rest[length:]; match[2*group] >= 0 {
				output = append(output, text[match[2*group]:match[2*group+1]]...)
			}
		default:
			output = append(output, character)
		}
		if len(output) > MaxStringBytes {
			return nil, errStringTooLong
		}
	}
	return output, nil
}
