package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

const (
	maxErrorGroupCount = 32
	errorPatternLength = 60
)

// ErrorGroup counts the final errors whose messages differ only in numbers.
type ErrorGroup struct {
	Count   int    `json:"count"`
	Example string `json:"example"`
	// Unexpected errors are neither retryable nor of unknown outcome.
	Unexpected bool `json:"unexpected,omitempty"`
}

// ErrorTally groups errors by their message. The zero value is empty.
type ErrorTally map[string]ErrorGroup

// Add counts err.
func (t *ErrorTally) Add(err error) {
	message := err.Error()
	pattern := strings.Map(func(character rune) rune {
		if unicode.IsDigit(character) {
			return -1
		}
		return character
	}, message)
	isUnexpected := !errors.Is(err, ErrRetryable) && !errors.Is(err, ErrUnknown)
	t.addGroup(pattern[:min(len(pattern), errorPatternLength)], ErrorGroup{1, message, isUnexpected})
}

// Merge adds the errors of other.
func (t *ErrorTally) Merge(other ErrorTally) {
	for pattern, group := range other {
		t.addGroup(pattern, group)
	}
}

func (t *ErrorTally) addGroup(pattern string, group ErrorGroup) {
	if *t == nil {
		*t = ErrorTally{}
	}
	if _, ok := (*t)[pattern]; !ok && len(*t) >= maxErrorGroupCount {
		pattern = fmt.Sprintf("other, unexpected=%t", group.Unexpected)
	}
	group.Count += (*t)[pattern].Count
	(*t)[pattern] = group
}

// ListGroups returns the groups, largest first.
func (t ErrorTally) ListGroups() []ErrorGroup {
	return slices.SortedFunc(maps.Values(t), func(a, b ErrorGroup) int { return b.Count - a.Count })
}
