// Package knownissues runs the scripts that show open bugs. Each is expected to fail; see testdata/support/harness.py.
package knownissues

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

const (
	firstPort, portsPerScript = 19000, 200
	scriptTimeout             = 10 * time.Minute
)

func TestScripts(t *testing.T) {
	if os.Getenv("HOTSPLIT_KNOWN_ISSUES") == "" {
		t.Skip("run make test-known-issues")
	}
	for index, path := range listScripts(t, "testdata") {
		t.Run(getScriptName(path), func(t *testing.T) {
			t.Parallel()
			runScript(t, path, firstPort+index*portsPerScript)
		})
	}
}

func TestScriptsAtTheLimits(t *testing.T) {
	if os.Getenv("HOTSPLIT_KNOWN_ISSUES") == "" || os.Getenv("HOTSPLIT_FULL_SIZE") == "" {
		t.Skip("run HOTSPLIT_FULL_SIZE=1 make test-known-issues as root, on nine idle CPUs")
	}
	for _, path := range listScripts(t, "testdata/limits") {
		t.Run(getScriptName(path), func(t *testing.T) { runScript(t, path, firstPort) })
	}
}

// The scripts of testdata/overload must pass.
func TestOverloadAndRecovery(t *testing.T) {
	if os.Getenv("HOTSPLIT_KNOWN_ISSUES") == "" || os.Getenv("HOTSPLIT_FULL_SIZE") == "" {
		t.Skip("run HOTSPLIT_FULL_SIZE=1 make test-known-issues, on five idle CPUs")
	}
	for _, path := range listScripts(t, "testdata/overload") {
		t.Run(getScriptName(path), func(t *testing.T) { require.NoError(t, executeScript(t, path, firstPort)) })
	}
}

func listScripts(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.py"))
	require.NoError(t, err)
	return paths
}

func getScriptName(path string) string {
	return strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
}

func runScript(t *testing.T, path string, port int) {
	err := executeScript(t, path, port)
	knownissue.Expect(t, getScriptName(path), func() error { return err })
}

// executeScript returns the script's finding as a violation.
func executeScript(t *testing.T, path string, port int) error {
	supportDirectory, err := filepath.Abs("testdata/support")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/usr/bin/python3", path, clustertest.BuildBinary(t))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // The script then stops its cluster.
	command.WaitDelay = time.Minute
	command.Env = append(os.Environ(), "PYTHONPATH="+supportDirectory, "PYTHONDONTWRITEBYTECODE=1",
		"PATH="+os.Getenv("PATH")+":/usr/sbin", fmt.Sprintf("REPRO_PORTS=%d-%d", port, port+portsPerScript-1))
	output, err := command.CombinedOutput()
	_, finding, hasFinding := bytes.Cut(output, []byte("BUG: "))
	switch {
	case hasFinding:
		return knownissue.NewViolation("%s", bytes.TrimSpace(finding))
	case command.ProcessState.ExitCode() == 2: // For example on a busy machine.
		t.Skipf("the script could not measure: %s", output)
	case err != nil:
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
