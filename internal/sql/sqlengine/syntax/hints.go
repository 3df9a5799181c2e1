package syntax

import (
	"regexp"
	"time"
)

var (
	timeoutHintPattern = regexp.MustCompile(
		`(?i)\b(?:MAX_EXECUTION_TIME\s*\(|SET_VAR\s*\(\s*\W?max_execution_time\W?\s*=)\s*(\d{1,10})\s*\)`)
	variableHintPattern = regexp.MustCompile(`(?i)\bSET_VAR\s*\(\W*(\w+)`)
	// harmlessVariablePattern matches the timeout, and the variables that only tune MySQL's plans, buffers and internal checks.
	harmlessVariablePattern = regexp.MustCompile(`(?i)^(max_execution_time|optimizer_\w+|\w+_size|eq_range_index_dive_limit|` +
		`max_seeks_for_key|max_length_for_sort_data|internal_tmp_mem_storage_engine|use_secondary_engine|big_tables|sql_buffer_result|unique_checks|lock_wait_timeout)$`)
)

// readHints returns the timeout that a hint comment sets, or zero.
func readHints(text string) (time.Duration, error) {
	for _, match := range variableHintPattern.FindAllStringSubmatch(text, -1) {
		if !harmlessVariablePattern.MatchString(match[1]) {
			return 0, NewUnsupportedError("the hint SET_VAR(%.64s); set the session's variable", match[1])
		}
	}
	match := timeoutHintPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, nil
	}
	return time.ParseDuration(match[1] + "ms")
}
