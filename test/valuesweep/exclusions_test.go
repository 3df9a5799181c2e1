package valuesweep

import (
	"regexp"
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

func compileExclusions(t *testing.T) *regexp.Regexp {
	return regexp.MustCompile(strings.Join(readExclusions(t, "match"), "|"))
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
