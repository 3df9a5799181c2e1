package scalar

import (
	"errors"
	"regexp"
	regexpsyntax "regexp/syntax"
	"strings"
	"unicode"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// MySQL matches with ICU, whose character classes and line ends cover all of
// Unicode. Patterns are translated to RE2, whose time is linear in the text.

const (
	lineEnds       = `\n\v\f\r\x{85}\x{2028}\x{2029}`
	letters        = `\pL\p{Nl}`
	spaces         = `\t\pZ` + lineEnds
	wordCharacters = letters + `\pM\p{Nd}\p{Pc}`
)

var (
	characterClasses = map[string]string{
		`\d`: `\p{Nd}`, `\s`: spaces, `\w`: wordCharacters, `\h`: `\t\p{Zs}`, `\v`: lineEnds,
		"[:alpha:]": letters, "[:digit:]": `\p{Nd}`, "[:alnum:]": letters + `\p{Nd}`, "[:word:]": wordCharacters,
		"[:lower:]": `\p{Ll}`, "[:upper:]": `\p{Lu}`, "[:punct:]": `\pP`, "[:cntrl:]": `\p{Cc}`,
		"[:space:]": spaces, "[:blank:]": `\t\p{Zs}`, "[:xdigit:]": `\p{Nd}a-fA-F`,
		"[:graph:]": `\pL\pM\pN\pP\pS\p{Cf}\p{Co}`, "[:print:]": `\pL\pM\pN\pP\pS\p{Cf}\p{Co}\p{Zs}`,
	}
	regexpTokenPattern = regexp.MustCompile(
		`(?s)\\[pPx]\{\w+\}|\\[pP]\w|\\x[[:xdigit:]]{2}|\(\?P?<\w+>|` +
			`\{\d+,?\d*\}|\\Q.*?(\\E|$)|\\.|\[:[^\]]+:\]|\(\?[a-z-]+[:)]|\[\^?\]?|&&|--|.`)
)

// translateRegexp reports false for a construct that RE2 would read differently from ICU.
func translateRegexp(pattern, flags string) (translated string, ok bool) {
	isInClass, ok := false, true
	translated = regexpTokenPattern.ReplaceAllStringFunc(pattern, func(token string) string {
		class, complement := characterClasses[token], characterClasses[strings.ToLower(token)]
		switch {
		case class != "" && isInClass:
			return class
		case class != "":
			return "[" + class + "]"
		case complement != "" && !isInClass:
			return "[^" + complement + "]"
		case isInClass:
			ok = ok && complement == "" && token[0] != '[' && token != "&&" && token != "--"
			isInClass = token != "]"
		case token[0] == '[':
			isInClass, ok = true, ok && !strings.HasPrefix(token, "[:")
		case strings.HasPrefix(token, "(?") && !strings.HasSuffix(token, ">"):
			ok = ok && !strings.ContainsAny(token, "ms")
		case token == "{" || token == "}":
			ok = false
		case token == "." && !strings.Contains(flags, "s"):
			return "[^" + lineEnds + "]"
		case token == "$":
			return `(?:(?:\r\n|[` + lineEnds + `])?$)`
		}
		return token
	})
	return "(?" + flags + ")" + translated, ok
}

// regexpSource holds all that a program depends on.
type regexpSource struct {
	pattern, matchType string
	// ignoresCase applies unless matchType or pattern says otherwise.
	ignoresCase bool
	// matchesExpansions is required for a text with a character whose case folding has several characters.
	matchesExpansions bool
}

func compileRegexp(source regexpSource, reservation *Reservation) (none regexpProgram, _ error) {
	pattern, matchType, ignoresCase := source.pattern, source.matchType, source.ignoresCase
	if strings.Trim(matchType, "cimnu") != "" {
		return none, sqlerror.New(sqlerror.WrongArguments, "Incorrect match type %.20q for regexp_like", matchType)
	}
	if index := strings.LastIndexAny(matchType, "ci"); index >= 0 {
		ignoresCase = matchType[index] == 'i'
	}
	flags := strings.NewReplacer("n", "s", "c", "", "i", "").Replace(matchType) + "-i"
	if ignoresCase {
		flags = strings.Replace(flags, "-", "", 1)
	}
	reservation.Release()
	if err := reservation.addBytes(bytesPerPatternByte * len(pattern)); err != nil {
		return none, err
	}
	folded, isFolded := foldLiterals(pattern, ignoresCase, source.matchesExpansions)
	if err := reservation.addBytes(bytesPerPatternByte * max(len(folded)-len(pattern), 0)); err != nil {
		return none, err
	}
	translated, isSupported := translateRegexp(folded, flags)
	compiled, err := compileProgram(translated, reservation)
	if sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
		return none, err
	}
	if problem, ok := errors.AsType[*regexpsyntax.Error](err); ok {
		switch problem.Code {
		case regexpsyntax.ErrMissingParen, regexpsyntax.ErrUnexpectedParen, regexpsyntax.ErrMissingBracket,
			regexpsyntax.ErrMissingRepeatArgument, regexpsyntax.ErrTrailingBackslash:
		default:
			isSupported = false
		}
	}
	switch {
	case !isSupported || !isFolded:
		return none, syntax.NewUnsupportedError("the regular expression %.60q", pattern)
	case err != nil || pattern == "":
		return none, sqlerror.New(sqlerror.InvalidRegexp, "Invalid regular expression %.60q", pattern)
	}
	return compiled, nil
}

// regexpMatcher holds the latest program of one call of a function, so that a constant pattern is compiled once.
type regexpMatcher struct {
	*Environment
	collation   *rowcodec.Collation
	source      regexpSource
	program     regexpProgram
	reservation *Reservation
}

// newRegexpMatcher converts the text and the pattern in operands, in place, to one collation.
func (c Compiler) newRegexpMatcher(operands []*Expression) *regexpMatcher {
	if left, right := operands[0].Collation, operands[1].Collation; left != nil && right != nil &&
		(left == rowcodec.BinaryCollation) != (right == rowcodec.BinaryCollation) {
		c.Fail(syntax.NewUnsupportedError("REGEXP with a binary and a character string"))
	}
	m := &regexpMatcher{Environment: c.Environment, collation: c.resolveCollation(operands), reservation: c.NewReservation("the regular expression")}
	m.source.ignoresCase = strings.HasSuffix(m.collation.Name, "_ci")
	return m
}

// selectProgram makes m.program that of pattern, for a search in text.
func (m *regexpMatcher) selectProgram(text, pattern, matchType string) (err error) {
	needsExpansions := hasCaseExpansion(text)
	if m.program.compiled == nil || m.source.pattern != pattern || m.source.matchType != matchType || needsExpansions && !m.source.matchesExpansions {
		m.source = regexpSource{strings.Clone(pattern), strings.Clone(matchType), m.source.ignoresCase, needsExpansions}
		if m.program, err = compileRegexp(m.source, m.reservation); err != nil {
			return err
		}
		if m.reservation.GetByteCount() > maxIdleRegexpBytes {
			m.IsReusable = false // An idle plan is charged to no session.
		}
	}
	needsASCII := m.collation == rowcodec.BinaryCollation || strings.Contains(pattern, `\b`) || strings.Contains(pattern, `\B`)
	if needsASCII && strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII }) {
		return syntax.NewUnsupportedError("a word boundary or a binary pattern on text that is not ASCII")
	}
	return nil
}

func newRegexpLike(c Compiler, arguments []*Expression) *Expression {
	matcher := c.newRegexpMatcher(arguments[:2])
	return newStrictFunction(booleanType, appendDefaults(arguments, 2, rowcodec.NewString("")), func(values []Value) (Value, error) {
		text := getText(values[0])
		if err := matcher.selectProgram(text, getText(values[1]), values[2].Text()); err != nil {
			return Value{}, err
		}
		isMatch, err := matcher.program.matchText(c.Environment, text)
		return rowcodec.NewBoolean(isMatch), err
	})
}

// appendDefaults adds the optional arguments that a call lacks. Those follow requiredCount others.
func appendDefaults(arguments []*Expression, requiredCount int, defaults ...Value) []*Expression {
	for _, value := range defaults[len(arguments)-requiredCount:] {
		arguments = append(arguments, NewConstant(value))
	}
	return arguments
}
