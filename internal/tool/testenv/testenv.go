// Package testenv handles the programs and commits that tests need besides the sources.
package testenv

import (
	"os"
	"testing"
)

// SkipOutsideCI skips a test whose dependency is missing. If $CI is set, it fails the test instead.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
