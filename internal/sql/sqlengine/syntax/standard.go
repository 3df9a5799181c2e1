package syntax

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxQuotedNameCount limits how often one statement is parsed again.
const maxQuotedNameCount = 32

// ordinaryWords are names that MariaDB accepts without quotes, but that the
// library's grammar reserves in some or all positions.
var ordinaryWords = strings.Fields(`account attribute avg cast comment contained copy count cube empty encrypted event exclusive
	execute extract file first format function get groups inplace lag lead max min next none now off password plan position process
	rank reload shared shutdown std sum super system transactional variance vector versions view virtual yes`)

var errorPositionPattern = regexp.MustCompile(`at position (\d+) near '(\w+)'`)

// parseStandard parses text with the library's grammar.
func (p *parser) parseStandard(text string) ast.Statement {
	options := ast.ParserOptions{AnsiQuotes: p.mode.ANSIQuotes, PipesAsConcat: p.mode.PipesAsConcat}
	for quotedCount := 0; ; quotedCount++ {
		statement, err := callLibraryParser(text, options)
		if err == nil {
			return statement
		}
		message, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "Code: INVALID_ARGUMENT\n"), "\n")
		var isQuoted bool
		if text, isQuoted = quoteOrdinaryWord(text, message); !isQuoted || quotedCount == maxQuotedNameCount {
			p.fail(sqlerror.New(sqlerror.Syntax, "%.300s", message))
			return nil
		}
	}
}

func callLibraryParser(text string, options ast.ParserOptions) (_ ast.Statement, err error) {
	defer func() {
		// The library slices the text by token offsets after parsing, outside
		// its own recovery.
		if recovered := recover(); recovered != nil {
			err = fmt.Errorf("syntax error: %v", recovered)
		}
	}()
	return ast.ParseWithOptions(context.Background(), text, options)
}

// quoteOrdinaryWord quotes the word at which parsing failed if it can be a name.
func quoteOrdinaryWord(text, errorMessage string) (result string, isQuoted bool) {
	match := errorPositionPattern.FindStringSubmatch(errorMessage)
	if match == nil || !slices.Contains(ordinaryWords, strings.ToLower(match[2])) {
		return text, false
	}
	position, _ := strconv.Atoi(match[1])
	word := match[2]
	start := strings.LastIndex(text[:min(position, len(text))], word)
	if start <= 0 || isWordByte(text[start-1]) || strings.IndexByte("`'\"", text[start-1]) >= 0 {
		return text, false
	}
	return text[:start] + QuoteName(word) + text[start+len(word):], true
}
