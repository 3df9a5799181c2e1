// Package testenv handles the programs and commits that tests need besides the sources.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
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

// FindProgram returns the path of a program that scripts/install-test-dependencies.sh installs in a directory of its own.
func FindProgram(t testing.TB, directory, name string) string {
	t.Helper()
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		t.Fatal(err)
	}
	path, err := exec.LookPath(filepath.Join(cacheDirectory, "hotsplit", directory, "bin", name))
	if err != nil {
		SkipOutsideCI(t, "%s of %s is not installed; run scripts/install-test-dependencies.sh", name, directory)
	}
	return path
}
