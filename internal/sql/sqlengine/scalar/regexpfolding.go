package scalar

import (
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
)

// ICU compares adjacent literals of a case-insensitive pattern under full case folding, so "ss" matches "ß", though
// "[s]s" and "s+" do not. RE2 folds one character to one, so such literals are rewritten to list their alternatives.

const (
	// maxExpansionLength is the most characters that one character folds to.
	maxExpansionLength = 3
	// maxOverlapLength limits a literal such as "ssss", whose alternatives grow quadratically with its length.
	maxOverlapLength = 32
)

// caseExpansions has the characters that fold to several characters.
type caseExpansions struct {
	charactersByFolding map[string]string
	isExpanded          map[rune]bool
}

var getCaseExpansions = sync.OnceValue(func() caseExpansions {
	expansions := caseExpansions{map[string]string{}, map[rune]bool{}}
	for character := range rune(0x10000) { // No other plane has any.
		if folded := cases.Fold().String(string(character)); utf8.RuneCountInString(folded) > 1 {
			expansions.charactersByFolding[folded] += string(character)
			expansions.isExpanded[character] = true
		}
	}
	return expansions
})

func hasCaseExpansion(text string) bool {
	for _, character := range text {
		if character > unicode.MaxASCII && getCaseExpansions().isExpanded[character] {
			return true
		}
	}
	return false
}

// foldedPatternBuilder builds the result of foldLiterals.
type foldedPatternBuilder struct {
	strings.Builder
	matchesExpansions, isTooLong bool
}

// foldLiterals replaces the case-insensitive literals of pattern by their full case folding. With matchesExpansions,
// they also match the characters that fold to several of theirs, and ok is false beyond maxOverlapLength.
func foldLiterals(pattern string, ignoresCase, matchesExpansions bool) (folded string, ok bool) {
	builder := foldedPatternBuilder{matchesExpansions: matchesExpansions}
	var literal []byte
	var enclosingIgnoresCase []bool
	isInClass := false
	for _, token := range regexpTokenPattern.FindAllString(pattern, -1) {
		if text, isLiteral := decodeLiteralToken(token); isLiteral && ignoresCase && !isInClass {
			literal = append(literal, text...)
			continue
		}
		if _, size := utf8.DecodeLastRune(literal); size > 0 && strings.Contains("*+?{", token[:1]) {
			builder.writeLiteral(literal[:len(literal)-size])
			builder.WriteString("(?:")
			builder.writeLiteral(literal[len(literal)-size:])
			builder.WriteString(")")
		} else {
			builder.writeLiteral(literal)
		}
		literal = literal[:0]
		builder.WriteString(token)
		switch {
		case isInClass || token[0] == '[':
			isInClass = token != "]"
		case token[0] == '(':
			if !strings.HasSuffix(token, ")") {
				enclosingIgnoresCase = append(enclosingIgnoresCase, ignoresCase)
			}
			if index := strings.LastIndexByte(token, 'i'); index >= 0 && !strings.HasSuffix(token, ">") {
				ignoresCase = !strings.Contains(token[:index], "-")
			}
		case token == ")" && len(enclosingIgnoresCase) > 0:
			last := len(enclosingIgnoresCase) - 1
			ignoresCase, enclosingIgnoresCase = enclosingIgnoresCase[last], enclosingIgnoresCase[:last]
		}
	}
	builder.writeLiteral(literal)
	return builder.String(), !builder.isTooLong
}

// decodeLiteralToken omits escaped punctuation and control characters, which are in no folding.
func decodeLiteralToken(token string) (text string, isLiteral bool) {
	if quoted, isQuoted := strings.CutPrefix(token, `\Q`); isQuoted {
		return strings.TrimSuffix(quoted, `\E`), true
	}
	if digits, isCode := strings.CutPrefix(token, `\x`); isCode {
		code, err := strconv.ParseInt(strings.Trim(digits, "{}"), 16, 32)
		return string(rune(code)), err == nil && utf8.ValidRune(rune(code))
	}
	return token, token == regexp.QuoteMeta(token)
}

// writeLiteral cuts the folding of literal wherever no expansion crosses.
func (b *foldedPatternBuilder) writeLiteral(literal []byte) {
	folded, start := []rune(cases.Fold().String(string(literal))), 0
	for end := 1; end <= len(folded); end++ {
		if b.matchesExpansions && len(listCrossingExpansions(folded, end)) > 0 {
			continue
		}
		if b.isTooLong = b.isTooLong || end-start > maxOverlapLength; !b.isTooLong {
			b.writeAlternatives(folded[start:end])
		}
		start = end
	}
}

// writeAlternatives writes a pattern for the strings that fold to folded. In each, a character ends at the middle or crosses it.
func (b *foldedPatternBuilder) writeAlternatives(folded []rune) {
	if len(folded) <= 1 {
		b.WriteString(regexp.QuoteMeta(string(folded)))
		return
	}
	middle := len(folded) / 2
	b.WriteString("(?:")
	b.writeAlternatives(folded[:middle])
	b.writeAlternatives(folded[middle:])
	for _, expansion := range listCrossingExpansions(folded, middle) {
		b.WriteString("|")
		b.writeAlternatives(folded[:expansion.start])
		b.WriteString("[" + expansion.characters + "]")
		b.writeAlternatives(folded[expansion.end:])
	}
	b.WriteString(")")
}

// expansionSpan is a part of a folded literal, with the characters that fold to it.
type expansionSpan struct {
	start, end int
	characters string
}

// listCrossingExpansions returns the spans of folded that start before index and end after it.
func listCrossingExpansions(folded []rune, index int) (spans []expansionSpan) {
	for start := max(index+1-maxExpansionLength, 0); start < index; start++ {
		for end := index + 1; end <= min(start+maxExpansionLength, len(folded)); end++ {
			if characters := getCaseExpansions().charactersByFolding[string(folded[start:end])]; characters != "" {
				spans = append(spans, expansionSpan{start, end, characters})
			}
		}
	}
	return spans
}
