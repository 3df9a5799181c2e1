package mysqlserver

import "bytes"

// cutStatement returns the first statement of query, without its semicolon, and
// the remaining statements. rest is empty if only spaces, semicolons and
// comments follow.
func cutStatement(query []byte) (statement, rest []byte) {
	if bytes.IndexByte(query, ';') < 0 {
		return query, nil
	}
	end := 0
	for end < len(query) && query[end] != ';' {
		end += measureToken(query[end:])
	}
	for rest = query[end:]; len(rest) > 0; rest = rest[measureToken(rest):] {
		isExecutableComment := bytes.HasPrefix(rest, []byte("/*!"))
		if rest[0] > ' ' && rest[0] != ';' && (measureComment(rest) == 0 || isExecutableComment) {
			break
		}
	}
	return query[:end], rest
}

// measureToken returns the length of the comment or quoted text at the start of
// text, or else 1. A doubled quote counts as two adjacent tokens.
func measureToken(text []byte) int {
	quote := text[0]
	if quote != '\'' && quote != '"' && quote != '`' {
		return max(1, measureComment(text))
	}
	for index := 1; index < len(text); index++ {
		if text[index] == quote {
			return index + 1
		}
		if text[index] == '\\' && quote != '`' {
			index++
		}
	}
	return len(text)
}

// measureComment returns the length of the comment at the start of text, or 0.
func measureComment(text []byte) int {
	var start int
	var terminator string
	switch {
	case text[0] == '#', bytes.HasPrefix(text, []byte("--")) && (len(text) == 2 || text[2] <= ' '):
		start, terminator = 1, "\n"
	case bytes.HasPrefix(text, []byte("/*")):
		start, terminator = 2, "*/"
	default:
		return 0
	}
	if length := bytes.Index(text[start:], []byte(terminator)); length >= 0 {
		return start + length + len(terminator)
	}
	return len(text)
}
