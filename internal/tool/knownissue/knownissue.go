// Package knownissue marks the test of an open bug as expected to fail.
//
//	knownissue.Expect(t, "list_misses_row", func() error {
//		rows := queryRows(t, db) // A failed setup step fails the test as usual.
//		if len(rows) != 3 {
//			return knownissue.NewViolation("got %d rows, expected 3", len(rows))
//		}
//		return nil
//	})
//
// The check always runs. If the bug does not show, the test is skipped, because that can be chance.
// README.md lists each name, and that of each script in test/knownissues.
package knownissue

import (
	"errors"
	"fmt"
	"testing"
)

var errViolation = errors.New("broken promise")

// NewViolation returns the error by which a check reports the bug that it tests for.
func NewViolation(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errViolation, fmt.Sprintf(format, arguments...))
}

// Expect runs check, and fails the test if it returns another error than one of NewViolation.
func Expect(t testing.TB, name string, check func() error) {
	t.Helper()
	switch err := check(); {
	case err == nil:
		t.Skipf("known issue %s did not show; if it is fixed, remove its marker and its row in README.md", name)
	case !errors.Is(err, errViolation):
		t.Errorf("the check of known issue %s failed for another reason: %v", name, err)
	default:
		t.Logf("known issue %s: %v", name, err)
	}
}
