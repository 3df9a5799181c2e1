package parametersweep

import (
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// grammar maps each symbol to its alternatives.
type grammar map[string][]string

func readGrammar(t *testing.T) grammar {
	content, err := os.ReadFile("testdata/grammar.txt")
	require.NoError(t, err)
	rules := grammar{}
	for line := range strings.Lines(string(content)) {
		if symbol, alternatives, isRule := strings.Cut(strings.TrimSpace(line), ": "); isRule && line[0] != '#' {
			rules[symbol] = append(rules[symbol], strings.Split(alternatives, "; ")...)
		}
	}
	return rules
}

type generator struct {
	*rand.Rand
	rules grammar
}

var (
	choicePattern      = regexp.MustCompile(`\{[^{}]*\}`)
	placeholderPattern = regexp.MustCompile(`\?[a-z]`)
	scalarClasses      = []string{"N", "N", "S", "D", "T"}
)

func pickElement[Element any](g generator, elements []Element) Element {
	return elements[g.IntN(len(elements))]
}

// expandSymbol returns text whose expressions have at most depth levels of operations.
func (g generator) expandSymbol(symbol string, depth int) string {
	class := pickElement(g, scalarClasses)
	if isExpression := len(symbol) == 1; isExpression {
		isScalar := strings.Contains("NSDT", symbol)
		switch depth--; {
		case depth < 0 && isScalar && g.IntN(100) < *mixedPercent:
			symbol = strings.ToLower(class)
		case depth < 0 || g.IntN(8) == 0:
			symbol = strings.ToLower(symbol)
		case isScalar && g.IntN(3) == 0:
			class, symbol = symbol, "generic"
		}
	}
	text := choicePattern.ReplaceAllStringFunc(pickElement(g, g.rules[symbol]), func(choice string) string {
		return pickElement(g, strings.Split(strings.Trim(choice, "{}"), "|"))
	})
	return os.Expand(strings.ReplaceAll(text, "$A", "$"+class), func(name string) string { return g.expandSymbol(name, depth) })
}

// testCase is a statement that is prepared once and executed with each list of values.
type testCase struct {
	text       string
	executions [][]value
	// isNamed selects PREPARE and EXECUTE instead of the binary protocol.
	isNamed bool
}

func (g generator) generateCase() testCase {
	const executionCount = 3
	text := g.expandSymbol("statement", 1+g.IntN(*maxDepth))
	result := testCase{text: placeholderPattern.ReplaceAllString(text, "?"), isNamed: g.IntN(5) == 0}
	if result.text == text {
		return g.generateCase()
	}
	for range executionCount {
		var values []value
		for _, placeholder := range placeholderPattern.FindAllString(text, -1) {
			values = append(values, pickElement(g, valuesByClass[placeholder[1]]))
		}
		result.executions = append(result.executions, values)
	}
	return result
}
