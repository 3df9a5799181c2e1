package parametersweep

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// inlineValues returns c, which has one execution, with literals in place of its placeholders.
func (c testCase) inlineValues() testCase {
	parts := strings.Split(c.text, "?")
	for index, bound := range c.executions[0] {
		parts[index] += bound.literal
	}
	return testCase{text: strings.ReplaceAll(strings.Join(parts, ""), "--", "- -"), executions: [][]value{nil}}
}

func keepSpelling(text string) string { return text }

func newReplacement(pattern, replacement string) func(string) string {
	compiled := regexp.MustCompile(pattern)
	return func(text string) string { return compiled.ReplaceAllString(text, replacement) }
}

// convertLatin1Column leaves the target of an assignment unchanged.
func convertLatin1Column(text string) string {
	return newReplacement(`(SET|UPDATE) CONVERT\(l USING utf8mb3\)`, "$1 l")(newReplacement(`\bl\b`, "CONVERT(l USING utf8mb3)")(text))
}

// splitList returns the items of the parenthesized list that begins text, and the length of that list.
func splitList(text string) (items []string, length int) {
	depth, start, isQuoted := 0, 1, false
	for offset, character := range text {
		switch {
		case character == '\'':
			isQuoted = !isQuoted
		case isQuoted:
		case character == '(':
			depth++
		case character == ',' && depth == 1:
			items, start = append(items, text[start:offset]), offset+1
		case character == ')':
			if depth--; depth == 0 {
				return append(items, text[start:offset]), offset + 1
			}
		}
	}
	return nil, len(text)
}

// newCallRewrite returns a function that replaces each call of one of names by format, which gets the name and the argument list.
func newCallRewrite(names, format string) func(string) string {
	pattern := regexp.MustCompile(`\b(` + names + `)\(`)
	return func(text string) string {
		for _, match := range slices.Backward(pattern.FindAllStringIndex(text, -1)) {
			start, listStart := match[0], match[1]-1
			_, length := splitList(text[listStart:])
			text = text[:start] + fmt.Sprintf(format, text[start:listStart], text[listStart:listStart+length]) + text[listStart+length:]
		}
		return text
	}
}

// listPattern matches a column, a literal or a row with "id" before IN, up to the list.
var listPattern = regexp.MustCompile(`(\b(?:tm|t2)|\((?:[^()]|\([^()]*\))*, id\)) +(NOT )?IN \(`)

// expandLists replaces IN by equalities, unless that would repeat a placeholder.
func expandLists(text string) string {
	for _, match := range slices.Backward(listPattern.FindAllStringSubmatchIndex(text, -1)) {
		subject, negation, listStart := text[match[2]:match[3]], "", match[1]-1
		if match[4] >= 0 {
			negation = "NOT "
		}
		if items, length := splitList(text[listStart:]); !strings.Contains(subject, "?") {
			text = text[:match[0]] + negation + "(" + subject + " = " + strings.Join(items, " OR "+subject+" = ") + ")" + text[listStart+length:]
		}
	}
	return text
}

func (o outcome) replaceInRows(pattern *regexp.Regexp, replacement string) outcome {
	o.rows = slices.Clone(o.rows)
	for index, row := range o.rows {
		o.rows[index] = pattern.ReplaceAllString(row, replacement)
	}
	return o
}

func removeJSONHours(o outcome) outcome { return o.replaceInRows(jsonHoursPattern, "$1") }

var trailingZerosPattern = regexp.MustCompile(`(\d)(?:\.0+\b|(\.\d*[1-9])0+\b)`)

// trimNumbers removes the zeros that end a fraction. A literal has fewer of them than a parameter.
func trimNumbers(o outcome) outcome { return o.replaceInRows(trailingZerosPattern, "$1$2") }
