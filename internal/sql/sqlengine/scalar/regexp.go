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

func newRegexpLike(c Compiler, arguments []*Expression) *Expression {
	if left, right := arguments[0].Collation, arguments[1].Collation; left != nil && right != nil &&
		(left == rowcodec.BinaryCollation) != (right == rowcodec.BinaryCollation) {
		return c.Fail(syntax.NewUnsupportedError("REGEXP with a binary and a character string"))
	}
	collation := c.resolveCollation(arguments[:2])
	if len(arguments) == 2 {
		arguments = append(arguments, NewConstant(rowcodec.NewString("")))
	}
	var program regexpProgram
	reservation := c.NewReservation("the regular expression")
	source := regexpSource{ignoresCase: strings.HasSuffix(collation.Name, "_ci")}
	return newStrictFunction(booleanType, arguments, func(values []Value) (_ Value, err error) {
		text, pattern, matchType := getText(values[0]), getText(values[1]), values[2].Text()
		needsExpansions := hasCaseExpansion(text)
		if program.compiled == nil || source.pattern != pattern || source.matchType != matchType ||
			needsExpansions && !source.matchesExpansions {
			source = regexpSource{strings.Clone(pattern), strings.Clone(matchType), source.ignoresCase, needsExpansions}
			if program, err = compileRegexp(source, reservation); err != nil {
				return Value{}, err
			}
			if reservation.GetByteCount() > maxIdleRegexpBytes {
				c.IsReusable = false // An idle plan is charged to no session.
			}
		}
		needsASCII := collation == rowcodec.BinaryCollation || strings.Contains(pattern, `\b`) ||
			strings.Contains(pattern, `\B`)
		if needsASCII && strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII }) {
			return Value{}, syntax.NewUnsupportedError("a word boundary or a binary pattern on text that is not ASCII")
		}
		isMatch, err := program.matchText(c.Environment, text)
		return rowcodec.NewBoolean(isMatch), err
	})
}
