package valuesweep

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// readExclusions returns the lines of testdata/excluded.txt that start with keyword, without it.
func readExclusions(t *testing.T, keyword string) (texts []string) {
	for _, line := range readLines(t, "testdata/excluded.txt") {
		if text, found := strings.CutPrefix(line, keyword+" "); found {
			texts = append(texts, text)
		}
	}
	return texts
}

// exclusion is a "match" line, with the "respell" and "mask" lines that follow it.
type exclusion struct {
	pattern            *regexp.Regexp
	respellings, masks []func(text string) string
}

// operandPattern matches a literal or a placeholder in a list or in BETWEEN.
const operandPattern = `((?:/\*[^*]*\*/|[^',]|'[^']*')+)`

func compileRewrite(rule string) func(text string) string {
	source, replacement, _ := strings.Cut(rule, " => ")
	pattern := regexp.MustCompile(strings.ReplaceAll(source, "@", operandPattern))
	return func(text string) string { return pattern.ReplaceAllString(text, replacement) }
}

func compileExclusions(t *testing.T) (exclusions []exclusion) {
	for _, line := range readLines(t, "testdata/excluded.txt") {
		switch keyword, text, _ := strings.Cut(line, " "); keyword {
		case "match":
			exclusions = append(exclusions, exclusion{pattern: regexp.MustCompile(text)})
		case "respell":
			last := &exclusions[len(exclusions)-1]
			last.respellings = append(last.respellings, compileRewrite(text))
		case "mask":
			last := &exclusions[len(exclusions)-1]
			last.masks = append(last.masks, compileRewrite(text))
		}
	}
	return exclusions
}

// listExclusions returns the exclusions whose patterns match c.
func (w *worker) listExclusions(c testCase) []exclusion {
	return slices.DeleteFunc(slices.Clone(w.exclusions), func(e exclusion) bool { return !e.pattern.MatchString(c.getLiteralText()) })
}

func (e exclusion) applyMasks(result outcome) outcome {
	result.values = slices.Clone(result.values)
	for _, mask := range e.masks {
		for index, value := range result.values {
			result.values[index] = mask(value)
		}
	}
	return result
}

// isExcluded reports whether actual, which is not MySQL's outcome of c, is its outcome without the fault of an exclusion.
func (w *worker) isExcluded(c testCase, actual outcome) bool {
	return slices.ContainsFunc(w.listExclusions(c), func(e exclusion) bool {
		respelled := c
		respelled.equivalents = slices.Clone(c.equivalents)
		for _, respell := range e.respellings {
			respelled.addEquivalents(respell)
		}
		// A respelling that repeats a placeholder has no values for it.
		respelled.equivalents = slices.DeleteFunc(respelled.equivalents, func(spelling statement) bool {
			return len(spelling.parameters) > 0 && strings.Count(spelling.text, "?") != len(spelling.parameters)
		})
		return slices.ContainsFunc(append(respelled.equivalents, c.statement), func(spelling statement) bool {
			expected := w.run(w.reference, spelling, c.verification)
			if expected.err != nil && expected.err.Number == uint16(sqlerror.Syntax) {
				w.t.Errorf("the respelling %s is invalid: %s", spelling.text, expected)
			}
			return c.matches(e.applyMasks(actual), e.applyMasks(expected))
		})
	})
}

// checkEvidence requires for each exclusion two equivalent statements on which MySQL contradicts itself.
func (s *sweep) checkEvidence(t *testing.T) {
	faults, equivalents := readExclusions(t, "fault"), readExclusions(t, "equivalent")
	if count := len(readExclusions(t, "match")); len(faults) != count || len(equivalents) != count {
		t.Fatalf("%d exclusions have %d faults and %d equivalents", count, len(faults), len(equivalents))
	}
	for _, e := range s.exclusions {
		if len(e.respellings)+len(e.masks) == 0 {
			t.Errorf("the exclusion %s has neither a respelling nor a mask", e.pattern)
		}
	}
	w := s.newWorker(t)
	for index, fault := range faults {
		text, verification, _ := strings.Cut(equivalents[index], " ; ")
		expected := w.run(w.reference, statement{text: text}, verification)
		text, verification, _ = strings.Cut(fault, " ; ")
		if w.run(w.reference, statement{text: text}, verification).equals(expected) {
			t.Errorf("%s: MySQL gives %s for the equivalent too; remove the exclusion", fault, expected)
		}
		if actual := w.run(w.cached, statement{text: text}, verification); !actual.equals(expected) {
			t.Errorf("%s gives %s, expected %s", fault, actual, expected)
		}
	}
}
