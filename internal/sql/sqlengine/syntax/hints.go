package syntax

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	timeoutHintPattern = regexp.MustCompile(
		`(?i)\b(?:MAX_EXECUTION_TIME\s*\(|SET_VAR\s*\(\s*max_execution_time\s*=)\s*(\d{1,10})\s*\)`)
	// resultHintPattern matches the hints that would change a result. All others only choose a plan.
	resultHintPattern = regexp.MustCompile(`(?i)\bSET_VAR\s*\(\s*(auto_increment_\w+|cte_max_recursion_depth|` +
		`div_precision_increment|group_concat_max_len|sql_auto_is_null|sql_mode|sql_safe_updates|sql_select_limit|` +
		`time_zone|timestamp)\b`)
)

// readHints reads the text of a hint comment.
func (l *lexer) readHints(text string) error {
	if match := resultHintPattern.FindStringSubmatch(text); match != nil {
		return NewUnsupportedError("the hint SET_VAR(%s); set the session's variable", match[1])
	}
	match := timeoutHintPattern.FindStringSubmatch(text)
	if match != nil && l.timeout == 0 && l.followsOutermostSelect() {
		milliseconds, _ := strconv.ParseInt(match[1], 10, 64)
		l.timeout = time.Duration(milliseconds) * time.Millisecond
	}
	return nil
}

func (l *lexer) followsOutermostSelect() bool {
	depth := len(l.enclosingTokens)
	return strings.EqualFold(string(l.output[l.lastToken.start:l.lastToken.end]), "SELECT") &&
		(depth == 0 || depth == l.tokenCount-1)
}
