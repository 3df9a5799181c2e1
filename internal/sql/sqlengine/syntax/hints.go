package syntax

import (
	"regexp"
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

// readHints returns the timeout that a hint comment sets, or zero.
func readHints(text string) (time.Duration, error) {
	if match := resultHintPattern.FindStringSubmatch(text); match != nil {
		return 0, NewUnsupportedError("the hint SET_VAR(%s); set the session's variable", match[1])
	}
	match := timeoutHintPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, nil
	}
	return time.ParseDuration(match[1] + "ms")
}
