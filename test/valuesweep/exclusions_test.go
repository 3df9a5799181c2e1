package valuesweep

import (
	"regexp"
	"slices"
	"strings"
	"testing"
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

// exclusion is a "match" line, with the "respell" lines that follow it.
type exclusion struct {
	pattern     *regexp.Regexp
	respellings []func(text string) string
}

// operandPattern matches a literal or a placeholder in a list or in BETWEEN.
const operandPattern = `((?:[^',]|'[^']*')+)`

func compileExclusions(t *testing.T) (exclusions []exclusion) {
	for _, line := range readLines(t, "testdata/excluded.txt") {
		switch keyword, text, _ := strings.Cut(line, " "); keyword {
		case "match":
			exclusions = append(exclusions, exclusion{pattern: regexp.MustCompile(text)})
		case "respell":
			source, replacement, _ := strings.Cut(text, " => ")
			pattern, last := regexp.MustCompile(strings.ReplaceAll(source, "@", operandPattern)), &exclusions[len(exclusions)-1]
			last.respellings = append(last.respellings, func(text string) string { return pattern.ReplaceAllString(text, replacement) })
		}
	}
	return exclusions
}

// isExcluded reports whether an exclusion allows actual, which is not MySQL's outcome of c.
// If it can respell c, actual must be MySQL's outcome of such a spelling.
func (w *worker) isExcluded(c testCase, actual outcome) bool {
	return slices.ContainsFunc(w.exclusions, func(e exclusion) bool {
		if !e.pattern.MatchString(c.getLiteralText()) {
			return false
		}
		respelled := c
		respelled.equivalents = slices.Clone(c.equivalents)
		for _, respell := range e.respellings {
			respelled.addEquivalents(respell)
		}
		added := respelled.equivalents[len(c.equivalents):]
		return len(added) == 0 || slices.ContainsFunc(added, func(equivalent statement) bool {
			return c.matches(actual, w.run(w.reference, equivalent, c.verification))
		})
	})
}

// checkEvidence requires for each exclusion two equivalent statements on which MySQL contradicts itself.
func (s *sweep) checkEvidence(t *testing.T) {
	faults, equivalents := readExclusions(t, "fault"), readExclusions(t, "equivalent")
	if count := len(readExclusions(t, "match")); len(faults) != count || len(equivalents) != count {
		t.Fatalf("%d exclusions have %d faults and %d equivalents", count, len(faults), len(equivalents))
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
