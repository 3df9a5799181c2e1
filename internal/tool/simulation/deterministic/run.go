// Package deterministic runs a test body so that its seed alone decides every
// goroutine switch, random number and map iteration order.
//
// Each run is a child process: the same test, rebuilt with a few patches to the
// Go runtime, on one thread, inside a testing/synctest bubble. The body may use
// math/rand and crypto/rand freely. It must not use real files or sockets, or a
// sync.Map with pointer keys, whose locking depends on their addresses. Nor may it
// depend on the iteration order of a map with more than eight pointer keys; locking in such a loop is a fatal error.
package deterministic

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	seedVariable = "HOTSPLIT_DETERMINISTIC_SEED"
	// childTimeout is real time. It ends a run that loops without blocking, and must not
	// end one that shares its CPU. The timeouts of the tests are in simulated time.
	childTimeout = 15 * time.Minute
	// The collector runs only at this interval of simulated time, while every
	// goroutine is blocked, because a concurrent collection preempts goroutines.
	collectionInterval = 2 * time.Second
)

type runtimeHooks struct {
	randomState *uint64
	beforeLock  *func()
	beforeCrash *func(any)
	getProcess  func() *any
}

// patchedRuntime is nil except in a child process.
var patchedRuntime *runtimeHooks

var (
	buildDirectory string
	getTestBinary  = sync.OnceValues(func() (_ string, err error) {
		if buildDirectory, err = os.MkdirTemp("", "hotsplit-simulation"); err != nil {
			return "", err
		}
		return buildTestBinary(buildDirectory)
	})
)

// childSlots limits the children of all parallel tests together.
var childSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// Main is the body of TestMain in a package that calls Run.
func Main(m *testing.M) {
	m.Run()
	if buildDirectory != "" {
		_ = os.RemoveAll(buildDirectory)
	}
}

// IsChild reports whether this process is one that Run started.
func IsChild() bool { return patchedRuntime != nil }

// Run starts a child process, which runs only the test or subtest t with the
// given flags, and returns its output. In the child, that test's first call to
// Run executes body with the parent's seed, and exits.
func Run(t *testing.T, seed uint64, flags []string, body func(seed uint64)) (string, error) {
	if IsChild() {
		runBody(t, body)
	}
	testBinary, err := getTestBinary()
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	childSlots <- struct{}{}
	defer func() { <-childSlots }()
	ctx, cancel := context.WithTimeout(t.Context(), childTimeout)
	defer cancel()
	child := exec.CommandContext(ctx, testBinary, append([]string{"-test.run=" + pattern}, flags...)...)
	child.Env = append(os.Environ(), fmt.Sprintf("%s=%d", seedVariable, seed), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "GODEBUG=asyncpreemptoff=1")
	// The seed also decides the names of temporary files, and a name that exists costs another random number.
	child.Env = append(child.Env, "TMPDIR="+t.TempDir())
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGQUIT) } // Prints the stacks.
	output, err := child.CombinedOutput()
	if err == nil && strings.Contains(string(output), "testing: warning: no tests to run") {
		err = fmt.Errorf("the child has no test that matches %s", pattern)
	}
	return string(output), err
}

func runBody(t *testing.T, body func(seed uint64)) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		t.Fatalf("parse %s: %v", seedVariable, err)
	}
	// Unlike testing/cryptotest, this reader takes no lock. The Raft library reads
	// it under a global lock, which a killed process would never release.
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	cryptorand.Reader = rand.NewChaCha8(key)
	*patchedRuntime.randomState = seed * 0xd1342543de82ef95
	*patchedRuntime.beforeLock = yieldToFaults
	*patchedRuntime.beforeCrash = containPanic
	synctest.Test(t, func(*testing.T) {
		go func() {
			for range time.Tick(collectionInterval) {
				synctest.Wait()
				runtime.GC()
			}
		}()
		body(seed)
		os.Exit(0) // The goroutines of killed processes never end.
	})
}
