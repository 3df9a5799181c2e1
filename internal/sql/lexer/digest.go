package lexer

import (
	"bytes"
	"strings"
)

const (
	maxDigestBytes = 1024
	// maxDigestInputBytes bounds the time for a long statement, which is mostly a list of values.
	maxDigestInputBytes = 16 << 10
	// EmptyDigestText stands for a statement without tokens.
	EmptyDigestText = "(empty)"
)

// FormatDigestText returns text without its literals and comments, for summaries and logs. Statements that
// differ only in values, spaces, or the lengths of their lists of values get the same result. It ends with
// " ..." if it is incomplete. Nothing after IDENTIFIED is kept, because a mistyped password can be any token.
func FormatDigestText(text string, hasANSIQuotes bool) string {
	l := Lexer{Text: text, ANSIQuotes: hasANSIQuotes}
	digest := make([]byte, 0, min(len(text), maxDigestBytes)+16)
	for l.ScanToken(); l.Kind != End; l.ScanToken() {
		isValue := l.Kind.IsLiteral() || l.Kind == Placeholder || l.Is("TRUE") || l.Is("FALSE")
		isFull := len(digest) > maxDigestBytes || !isValue && l.End-l.Start > maxDigestBytes
		if l.Kind == Unterminated || l.Start > maxDigestInputBytes || isFull || l.Is("IDENTIFIED") {
			return strings.TrimSpace(string(trimOpenList(digest)) + " ...")
		}
		switch {
		case l.Kind == Hint:
		case isValue:
			digest = appendValue(digest)
		case l.Is(")"):
			digest = closeList(digest)
		case l.Is(",") || l.Is("."):
			digest = append(digest, l.GetToken()...)
		case l.Is("(") && l.Start == l.PreviousEnd && !hasSuffixFold(digest, " IN") && !hasSuffixFold(digest, " VALUES"):
			digest = append(digest, '(')
		default:
			digest = appendToken(digest, l.GetToken())
		}
	}
	if len(digest) == 0 {
		return EmptyDigestText
	}
	return strings.ToValidUTF8(string(digest), "\uFFFD")
}

func hasSuffixFold(digest []byte, suffix string) bool {
	return len(digest) >= len(suffix) && bytes.EqualFold(digest[len(digest)-len(suffix):], []byte(suffix))
}

func appendToken(digest []byte, token string) []byte {
	if len(digest) > 0 && digest[len(digest)-1] != '(' && digest[len(digest)-1] != '.' {
		digest = append(digest, ' ')
	}
	return append(digest, token...)
}

// appendValue drops the value's sign, and merges it with the values before it in a list.
func appendValue(digest []byte) []byte {
	for _, sign := range [...]string{"(-", ", -", "= -", "< -", "> -"} {
		if hasSuffixFold(digest, sign) {
			digest = bytes.TrimRight(digest, " -")
		}
	}
	if hasSuffixFold(digest, "(?,") {
		return digest[:len(digest)-len(",")]
	}
	return appendToken(digest, "?")
}

// closeList writes a list of values as "(...)", and drops a list that repeats the one before it.
func closeList(digest []byte) []byte {
	if hasSuffixFold(digest, "(?") {
		digest = append(digest[:len(digest)-len("?")], "..."...)
	}
	digest = append(digest, ')')
	if start := findOpenList(digest[:len(digest)-1]); start >= 0 {
		if before, isElement := bytes.CutSuffix(bytes.TrimRight(digest[:start], " "), []byte(",")); isElement && bytes.HasSuffix(before, digest[start:]) {
			return before
		}
	}
	return digest
}

// findOpenList returns the index of the last parenthesis that is not closed, or -1.
func findOpenList(digest []byte) int {
	for index, depth := len(digest)-1, 0; index >= 0; index-- {
		switch digest[index] {
		case ')':
			depth++
		case '(':
			if depth--; depth < 0 {
				return index
			}
		}
	}
	return -1
}

// trimOpenList removes an unfinished list, so that the result does not depend on where in its values a statement was cut.
func trimOpenList(digest []byte) []byte {
	if start := findOpenList(digest); start >= 0 {
		digest = digest[:start]
	}
	return bytes.ToValidUTF8(bytes.TrimRight(digest, ", "), []byte("\uFFFD"))
}
