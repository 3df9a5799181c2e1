package parametersweep

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// documentedDifferences holds the forms of "Bound parameters" and "Values that MySQL alters" in docs/sql.md. In each, MySQL loses a value
// and contradicts itself: it has the right result for control, the same statement after another execution or in another form.
var documentedDifferences = []struct {
	// pattern matches testCase.String.
	pattern          *regexp.Regexp
	example, control string
	// respell rewrites testCase.String into an equivalent without the form.
	respell func(text string) string
}{
	{
		regexp.MustCompile(`(HOUR|MINUTE|SECOND|TIME)\(\?\).*'\d\d:00:00`),
		"SELECT HOUR(?), ? <- '11:00:00'; 1",
		"SELECT HOUR(?), ? <- '9:00'; 1 <- '11:00:00'; 1",
		keepSpelling,
	},
	{
		regexp.MustCompile(`\b(tm|t2) +(NOT )?IN \(.*, .*\?`),
		"SELECT tm IN (?, ?) FROM t WHERE id = 1 <- '10:00:00'; NULL",
		"SELECT tm IN (?, ?) FROM t WHERE id = 1 <- TIME '10:00:00.000000'; NULL <- '10:00:00'; NULL",
		expandLists,
	},
	{
		regexp.MustCompile(`(MIN|MAX)\((IF\(.*, \?, \?\)|CASE WHEN .* THEN \?|(COALESCE|IFNULL|NULLIF|GREATEST|LEAST)\(\?, \?)`),
		"SELECT MAX(COALESCE(?, ?)) FROM t <- 'abc'; 'b'",
		"SELECT MAX(COALESCE(?, ?)) FROM t <- 'abc'; 1.5e0 <- 'abc'; 'b'",
		newCallRewrite("MIN|MAX", "%s(CONCAT%s)"),
	},
	{
		utcSuffixPattern,
		"SELECT ? + INTERVAL 1 DAY <- '2024-03-05T10:20:30Z'",
		"SELECT ? + INTERVAL 1 DAY <- '2024-03-05 10:00:00' <- '2024-03-05T10:20:30Z'",
		newReplacement(utcSuffixPattern.String(), "$1'"),
	},
	{
		regexp.MustCompile(`, id\) IN \(\(.*(\b[dfg]\b|/|\d\.\d|'1e1')`),
		"SELECT (2, id) IN ((?, 1), (0, 2)) FROM t WHERE id = 1 <- 1.50",
		"SELECT (2, id) IN ((?, 1)) FROM t WHERE id = 1 <- 1.50",
		expandLists,
	},
	{
		regexp.MustCompile(`((DATE|TIME|CAST|TZ|JSON)\w*\(.*NULLIF\(|NULLIF\(.*INTERVAL).*(d3|t2|TIME|:00\.\d|'-01)`),
		"SELECT ADDDATE(NULLIF(d3, ?), 1) FROM t WHERE id = 1 <- NULL",
		"SELECT ADDDATE(CONCAT(NULLIF(d3, ?)), 1) FROM t WHERE id = 1 <- NULL",
		newCallRewrite("NULLIF", "CONCAT(%s%s)"),
	},
	{
		regexp.MustCompile(`((GREATEST|LEAST|NULLIF)\(\?, \?|\(\?, id\)|\(\? +(NOT )?(BETWEEN|IN|[<=>]+) \(?\?).*\+01:00'`),
		"SELECT GREATEST(?, ?, ts) FROM t WHERE id = 1 <- '2024-03-05 11:00:00+01:00'; DATE '2024-03-05'",
		"SELECT GREATEST(ts, ?, ?) FROM t WHERE id = 1 <- '2024-03-05 11:00:00+01:00'; DATE '2024-03-05'",
		newReplacement(`11:00:00\+01:00`, "10:00:00"),
	},
	{
		regexp.MustCompile(`[-+] YEAR\(|YEAR\([\w?]+\) [-+]|BETWEEN YEAR\(`),
		"SELECT YEAR(dt) + ? FROM t WHERE id = 1 <- '1.5'",
		"SELECT YEAR(dt) + ? FROM t WHERE id = 1 <- 1.50",
		newCallRewrite("YEAR", "CAST(%s%s AS SIGNED)"),
	},
	{
		regexp.MustCompile(`'abc'.*\bl\b.*'é '`),
		"SELECT CASE id WHEN 2 THEN 'abc' WHEN 3 THEN l ELSE ? END FROM t WHERE id = 1 <- 'é '",
		"SELECT CASE id WHEN 3 THEN l WHEN 2 THEN 'abc' ELSE ? END FROM t WHERE id = 1 <- 'é '",
		convertLatin1Column,
	},
	{
		regexp.MustCompile(`\bl\b`),
		"SELECT CONCAT(?, l) FROM t WHERE id = 1 <- DATE '2024-03-05'",
		"SELECT CONCAT(DATE '2024-03-05', l) FROM t WHERE id = 1",
		convertLatin1Column,
	},
	{
		regexp.MustCompile(`JSON.*_binary`),
		"SELECT JSON_ARRAY(COALESCE(?, s)) FROM t WHERE id = 1 <- _binary'abc'",
		"SELECT JSON_ARRAY(COALESCE(?, s)) FROM t WHERE id = 1 <- 'abc'",
		newReplacement("_binary", ""),
	},
	{ // CONVERT ignores @@default_collation_for_utf8mb4. That of utf8mb3 has the same rules as hotsplit's default.
		regexp.MustCompile(`USING utf8mb4`),
		"SELECT CONVERT(? USING utf8mb4) = s FROM t WHERE id = 1 <- 'abc'",
		"SELECT CAST(? AS CHAR) = s FROM t WHERE id = 1 <- 'abc'",
		newReplacement("USING utf8mb4", "USING utf8mb3"),
	},
}

// longJSONTimePattern matches a TIME of 32 hours or more in JSON, and jsonHoursPattern the hours of any.
var (
	longJSONTimePattern = regexp.MustCompile(`"-?(3[2-9]|[4-9]\d|\d{3}):\d\d:\d\d\.\d{6}"`)
	jsonHoursPattern    = regexp.MustCompile(`"\-?\d+(:\d\d:\d\d\.\d{6}")`)
)

var utcSuffixPattern = regexp.MustCompile(`('[\d-]+T[\d:.]+)Z'`)

// isDocumentedDifference judges the execution at index, which later ones cannot affect. For a documented form,
// actual must be MySQL's outcome of an equivalent statement: with the form respelled, with the values as literals, or both.
func (c *comparison) isDocumentedDifference(current testCase, index int, actual, expected outcome) bool {
	if slices.ContainsFunc(actual.rows, longJSONTimePattern.MatchString) && describeDifference(removeJSONHours(actual), removeJSONHours(expected)) == "" {
		return true
	}
	current.executions = current.executions[index : index+1]
	var spellings []testCase
	for _, difference := range documentedDifferences {
		if !difference.pattern.MatchString(current.String()) {
			continue
		} else if spellings == nil {
			spellings = []testCase{current, current.inlineValues()}
		}
		for _, spelling := range spellings {
			if text := difference.respell(spelling.String()); text != spelling.String() {
				spellings = append(spellings, parseCase(c.t, text))
			}
		}
	}
	return slices.ContainsFunc(spellings, func(spelling testCase) bool {
		return describeDifference(trimNumbers(actual), trimNumbers(c.reference.runCase(spelling)[0])) == ""
	})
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
