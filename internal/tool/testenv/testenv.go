// Package testenv handles the programs, commits and ports that tests need besides the sources.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/ports"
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

// ReservePort returns a port of 127.0.0.1 for a process that starts or restarts during the test.
// Unlike the port of a closed listener on port 0, no outgoing connection can take it meanwhile.
func ReservePort(t testing.TB) string {
	t.Helper()
	port, reservation, err := ports.Reserve("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return strconv.Itoa(port)
}
