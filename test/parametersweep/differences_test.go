package parametersweep

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// documentedDifferences holds the forms of "Bound parameters" and "Values that MySQL alters" in docs/sql.md. In each, MySQL loses a value
// and contradicts itself: it has the right result for control, the same statement after another execution or in another form.
var documentedDifferences = []struct {
	// pattern matches testCase.String.
	pattern          *regexp.Regexp
	example, control string
}{
	{
		regexp.MustCompile(`(HOUR|MINUTE|SECOND|TIME)\(\?\).*'\d\d:00:00`),
		"SELECT HOUR(?), ? <- '11:00:00'; 1",
		"SELECT HOUR(?), ? <- '9:00'; 1 <- '11:00:00'; 1",
	},
	{
		regexp.MustCompile(`\b(tm|t2) +(NOT )?IN \(.*, .*\?`),
		"SELECT tm IN (?, ?) FROM t WHERE id = 1 <- '10:00:00'; NULL",
		"SELECT tm IN (?, ?) FROM t WHERE id = 1 <- TIME '10:00:00.000000'; NULL <- '10:00:00'; NULL",
	},
	{
		regexp.MustCompile(`(MIN|MAX)\((IF\(.*, \?, \?\)|CASE WHEN .* THEN \?|(COALESCE|IFNULL|NULLIF|GREATEST|LEAST)\(\?, \?)`),
		"SELECT MAX(COALESCE(?, ?)) FROM t <- 'abc'; 'b'",
		"SELECT MAX(COALESCE(?, ?)) FROM t <- 'abc'; 1.5e0 <- 'abc'; 'b'",
	},
	{
		utcSuffixPattern,
		"SELECT ? + INTERVAL 1 DAY <- '2024-03-05T10:20:30Z'",
		"SELECT ? + INTERVAL 1 DAY <- '2024-03-05 10:00:00' <- '2024-03-05T10:20:30Z'",
	},
	{
		regexp.MustCompile(`, id\) IN \(\(.*(\b[dfg]\b|/|\d\.\d|'1e1')`),
		"SELECT (2, id) IN ((?, 1), (0, 2)) FROM t WHERE id = 1 <- 1.50",
		"SELECT (2, id) IN ((?, 1)) FROM t WHERE id = 1 <- 1.50",
	},
	{
		regexp.MustCompile(`((DATE|TIME|CAST|TZ|JSON)\w*\(.*NULLIF\(|NULLIF\(.*INTERVAL).*(d3|t2|TIME|:00\.\d|'-01)`),
		"SELECT ADDDATE(NULLIF(d3, ?), 1) FROM t WHERE id = 1 <- NULL",
		"SELECT ADDDATE(CONCAT(NULLIF(d3, ?)), 1) FROM t WHERE id = 1 <- NULL",
	},
	{
		regexp.MustCompile(`((GREATEST|LEAST|NULLIF)\(\?, \?|\(\?, id\)|\(\? +(NOT )?(BETWEEN|IN|[<=>]+) \(?\?).*\+01:00'`),
		"SELECT GREATEST(?, ?, ts) FROM t WHERE id = 1 <- '2024-03-05 11:00:00+01:00'; DATE '2024-03-05'",
		"SELECT GREATEST(ts, ?, ?) FROM t WHERE id = 1 <- '2024-03-05 11:00:00+01:00'; DATE '2024-03-05'",
	},
	{
		regexp.MustCompile(`(IF\(.*, \?, \?\)|THEN \? +END|THEN \? ELSE \? END) LIKE|LIKE IF\(.*, \?, \?\)`),
		"SELECT IF(id = 1, ?, ?) LIKE 'abc' FROM t WHERE id = 1 <- 'ABC'; 'b'",
		"SELECT IF(id = 1, ?, ?) = 'abc' FROM t WHERE id = 1 <- 'ABC'; 'b'",
	},
	{
		regexp.MustCompile(`[-+] YEAR\(|YEAR\([\w?]+\) [-+]|BETWEEN YEAR\(`),
		"SELECT YEAR(dt) + ? FROM t WHERE id = 1 <- '1.5'",
		"SELECT YEAR(dt) + ? FROM t WHERE id = 1 <- 1.50",
	},
	{
		regexp.MustCompile(`'abc'.*\bl\b.*'é '`),
		"SELECT CASE id WHEN 2 THEN 'abc' WHEN 3 THEN l ELSE ? END FROM t WHERE id = 1 <- 'é '",
		"SELECT CASE id WHEN 3 THEN l WHEN 2 THEN 'abc' ELSE ? END FROM t WHERE id = 1 <- 'é '",
	},
}

// longJSONTimePattern matches a TIME of 32 hours or more in JSON.
var longJSONTimePattern = regexp.MustCompile(`"-?(3[2-9]|[4-9]\d|\d{3}):\d\d:\d\d\.\d{6}"`)

var latin1ColumnPattern = regexp.MustCompile(`\bl\b`)

var utcSuffixPattern = regexp.MustCompile(`('[\d-]+T[\d:.]+)Z'`)

// matchesWithoutUTCSuffix reports whether actual is MySQL's outcome of the last execution of current, with "Z" removed from each value.
func (c *comparison) matchesWithoutUTCSuffix(current testCase, actual outcome) bool {
	respelled, index := parseCase(c.t, utcSuffixPattern.ReplaceAllString(current.String(), "$1'")), len(current.executions)-1
	expected := c.reference.runCase(respelled)[index]
	return describeDifference(actual, expected) == "" || c.dependsOnEarlierExecution(respelled, index, actual, expected)
}

// isDocumentedDifference judges the execution at index, which later ones cannot affect.
func (c *comparison) isDocumentedDifference(current testCase, index int, actual, expected outcome) bool {
	current.executions = current.executions[:index+1]
	if expected.err != nil && strings.HasPrefix(expected.err.Message, "Illegal mix of collations") {
		return latin1ColumnPattern.MatchString(current.text)
	}
	if strings.Contains(current.String(), "_binary") && strings.Contains(strings.Join(expected.rows, ""), "base64:type15:") {
		return true
	}
	for _, difference := range documentedDifferences {
		if difference.pattern.MatchString(current.String()) && (difference.pattern != utcSuffixPattern || c.matchesWithoutUTCSuffix(current, actual)) {
			return true
		}
	}
	return slices.ContainsFunc(actual.rows, longJSONTimePattern.MatchString)
}

func TestMySQLContradictsItselfInDocumentedDifferences(t *testing.T) {
	c := startServers(t)(t, "documented")
	for _, difference := range documentedDifferences {
		assert.Regexp(t, difference.pattern, difference.example)
		example, control := c.listLastResults(parseCase(t, difference.example)), c.listLastResults(parseCase(t, difference.control))
		assert.NotEqual(t, control[0], example[0], difference.example)
		assert.Equal(t, []string{control[0], control[0]}, example[1:], difference.example)
	}
}

func TestMySQLAltersLongTimeInJSON(t *testing.T) {
	c := startServers(t)(t, "jsontime")
	for text, alteredHours := range map[string]string{"SELECT JSON_ARRAY(tm) FROM t": "04", "UPDATE t SET j = JSON_ARRAY(tm)": "76"} {
		for index, result := range c.listLastResults(parseCase(t, text+" WHERE id = ? <- 2")) {
			assert.Contains(t, result, `["`+[]string{alteredHours, "100", "100"}[index]+`:00:00.000000"]`)
		}
	}
}

// dependsOnEarlierExecution reports whether each value of actual is MySQL's, either in that execution or in a first one.
// In MySQL, the earlier values also decide how many zeros end the fraction of a bound time.
func (c *comparison) dependsOnEarlierExecution(current testCase, index int, actual, expected outcome) bool {
	first := c.reference.runCase(testCase{current.text, current.executions[index : index+1], current.isNamed})[0]
	if describeDifference(actual, first) == "" {
		return true
	}
	actualValues, expectedValues, firstValues := actual.listValues(), expected.listValues(), first.listValues()
	if actual.err != nil || expected.err != nil || first.err != nil || len(actualValues) != len(expectedValues) || len(actualValues) != len(firstValues) {
		return false
	}
	for index, value := range actualValues {
		if value = trimFractionZeros(value); value != trimFractionZeros(firstValues[index]) && value != trimFractionZeros(expectedValues[index]) {
			return false
		}
	}
	return true
}

var fractionZerosPattern = regexp.MustCompile(`(:\d\d)(?:\.0+\b|(\.\d*[1-9])0+)`)

func trimFractionZeros(text string) string {
	return fractionZerosPattern.ReplaceAllString(text, "$1$2")
}

// refusalPattern matches the messages for the generated operands that docs/sql.md lists as refused.
var refusalPattern = regexp.MustCompile(`a binary string inside JSON|this mix of numbers with dates or times|; CAST the parameter$`)

// textAsNumberPattern matches the error of a write that reads other text as a number. MySQL omits it for some operands.
var textAsNumberPattern = regexp.MustCompile(`^Truncated incorrect (INTEGER|DOUBLE) value`)

func isDocumentedRefusal(actual outcome) bool {
	return actual.err != nil && (refusalPattern.MatchString(actual.err.Message) || textAsNumberPattern.MatchString(actual.err.Message))
}

func TestMySQLRefusesTextAsNumberByColumnType(t *testing.T) {
	c := startServers(t)(t, "textasnumber")
	assert.Nil(t, c.reference.runCase(parseCase(t, "DELETE FROM t WHERE x = ? <- 1"))[0].err)
	assert.ErrorContains(t, c.reference.runCase(parseCase(t, "DELETE FROM t WHERE s = ? <- 1"))[0].err, "Truncated incorrect DOUBLE")
}
