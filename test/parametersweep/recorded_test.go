package parametersweep

import (
	"flag"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var casesPath = flag.String("cases", "testdata/cases.txt", "file with one case on each line, as a failure prints it")

const (
	namedPrefix        = "PREPARE "
	executionSeparator = " <- "
	valueSeparator     = "; "
)

func (c testCase) String() string {
	parts := []string{c.text}
	if c.isNamed {
		parts[0] = namedPrefix + c.text
	}
	for _, values := range c.executions {
		var literals []string
		for _, bound := range values {
			literals = append(literals, bound.literal)
		}
		if literals != nil {
			parts = append(parts, strings.Join(literals, valueSeparator))
		}
	}
	return strings.Join(parts, executionSeparator)
}

// parseCase is the inverse of testCase.String. A statement without values is executed once.
func parseCase(t *testing.T, line string) (result testCase) {
	line, result.isNamed = strings.CutPrefix(line, namedPrefix)
	parts := strings.Split(line, executionSeparator)
	if result.text = parts[0]; len(parts) == 1 {
		result.executions = [][]value{nil}
	}
	for _, execution := range parts[1:] {
		var values []value
		for literal := range strings.SplitSeq(execution, valueSeparator) {
			values = append(values, parseValue(t, literal))
		}
		result.executions = append(result.executions, values)
	}
	return result
}

func parseValue(t *testing.T, literal string) value {
	for _, values := range valuesByClass {
		for _, candidate := range values {
			if candidate.literal == literal {
				return candidate
			}
		}
	}
	if instant, err := time.Parse(dateTimeLayout, literal); err == nil {
		return newDateTime(instant.Day(), instant.Hour(), instant.Nanosecond()/1000)
	} else if integer, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return newInteger(integer)
	} else if text, isString := strings.CutPrefix(literal, "'"); isString {
		return newString(strings.TrimSuffix(text, "'"))
	}
	number, err := strconv.ParseFloat(literal, 64)
	require.NoError(t, err)
	if strings.HasSuffix(literal, "e0") {
		return newDouble(number)
	}
	return newDecimal(literal)
}

func TestRecordedCasesMatchMySQL(t *testing.T) {
	content, err := os.ReadFile(*casesPath)
	require.NoError(t, err)
	c := startServers(t)(t, "recorded")
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			if err := c.checkCase(parseCase(t, line)); err != nil {
				t.Errorf("%s => %v", line, err)
			}
		}
	}
}
