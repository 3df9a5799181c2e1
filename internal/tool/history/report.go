package history

import (
	"fmt"
	"maps"
	"slices"
)

// Category classifies a violation.
type Category string

const (
	// Lost: an acknowledged or observed write is missing from the final state.
	Lost Category = "lost"
	// Doubled: a row was returned twice, or a write was applied twice.
	Doubled Category = "doubled"
	// Misplaced: a row is under a key that was not written, or a scan returns it
	// and a read by key does not.
	Misplaced Category = "misplaced"
	// RefusedButPresent: a write that was reported as not applied took effect.
	RefusedButPresent Category = "refused but present"
	// IncompleteOrder: an order lacks items, or items lack their order.
	IncompleteOrder Category = "incomplete order"
	// StaleRead: a read missed a write that was acknowledged or observed before it started.
	StaleRead Category = "stale read"
	// WrongValue: an answer holds a value that no write explains.
	WrongValue Category = "wrong value"
	// NotLinearizable: Porcupine found no valid order of a row's operations.
	NotLinearizable Category = "not linearizable"
	// NotSerializable: no serial order of the transactions explains the answers.
	NotSerializable Category = "not serializable"
	// Inconclusive: a check could not be completed. It counts as a failure.
	Inconclusive Category = "inconclusive"
)

const maxExampleCount = 5

// Report lists violations. The zero value is an empty report.
type Report struct {
	// Counts holds the number of violations of each category.
	Counts map[Category]int `json:"counts,omitempty"`
	// Examples describes the first few violations of each category.
	Examples map[Category][]string `json:"examples,omitempty"`
}

// Addf records one violation.
func (r *Report) Addf(category Category, format string, arguments ...any) {
	if len(r.Examples[category]) < maxExampleCount {
		r.add(category, 1, []string{fmt.Sprintf(format, arguments...)})
	} else {
		r.Counts[category]++
	}
}

// Merge adds the violations of other.
func (r *Report) Merge(other Report) {
	for category, count := range other.Counts {
		r.add(category, count, other.Examples[category])
	}
}

func (r *Report) add(category Category, count int, examples []string) {
	if r.Counts == nil {
		r.Counts = make(map[Category]int)
	}
	if r.Examples == nil {
		r.Examples = make(map[Category][]string)
	}
	r.Counts[category] += count
	merged := append(r.Examples[category], examples...)
	r.Examples[category] = merged[:min(len(merged), maxExampleCount)]
}

// CountViolations returns the number of violations of all categories.
func (r Report) CountViolations() int {
	total := 0
	for _, count := range r.Counts {
		total += count
	}
	return total
}

// FormatLines returns one line for each category, followed by its examples.
func (r Report) FormatLines() []string {
	var lines []string
	for _, category := range slices.Sorted(maps.Keys(r.Counts)) {
		lines = append(lines, fmt.Sprintf("%s: %d", category, r.Counts[category]))
		for _, example := range r.Examples[category] {
			lines = append(lines, "  "+example)
		}
	}
	return lines
}
