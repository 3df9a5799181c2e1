package simulation

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic"
)

const failureLineCount = 60

var (
	firstSeed       = flag.Uint64("seed", 1, "first seed")
	seedCount       = flag.Uint64("seeds", 0, "number of seeds for each test; 0 selects the test's quick set")
	shouldPrintLogs = flag.Bool("logs", false, "print the whole log of each run")
	tracedPartition = flag.Uint64("trace-partition", 0, "log the Raft messages of this partition")
	shouldDump      = flag.Bool("stacks", false, "print all goroutines at a failure")
)

func TestMain(m *testing.M) { deterministic.Main(m) }

// runSeed runs body in a child process and returns its log.
func runSeed(t *testing.T, seed uint64, body func()) (string, error) {
	flags := []string{fmt.Sprintf("-trace-partition=%d", *tracedPartition), fmt.Sprintf("-stacks=%t", *shouldDump)}
	return deterministic.Run(t, seed, flags, func(uint64) { body() })
}

// runSeeds runs body once for each selected seed, in parallel, and returns the
// last line of each run that passed.
func runSeeds(t *testing.T, quickSeedCount uint64, body func()) []string {
	if *seedCount != 0 {
		quickSeedCount = *seedCount
	}
	if deterministic.IsChild() {
		_, _ = runSeed(t, 0, body) // Does not return.
	}
	lastLines := make([]string, quickSeedCount)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range quickSeedCount {
		runs.Go(func() error {
			seed := *firstSeed + index
			output, err := runSeed(t, seed, body)
			if *shouldPrintLogs {
				fmt.Print(output)
			}
			if err != nil {
				t.Errorf("seed %d: %v\n%s\nreplay: go test ./internal/tool/simulation -run '^%s$' -seed %d -seeds 1 -logs", seed, err, selectFailure(output), t.Name(), seed)
			} else {
				output = strings.TrimSpace(output)
				lastLines[index] = strings.Clone(output[strings.LastIndexByte(output, '\n')+1:])
			}
			return nil
		})
	}
	_ = runs.Wait() // Failures are reported through t.
	return lastLines
}

// expectSymptom runs body with the first seed. A failure whose log contains symptom is the known issue issueName.
func expectSymptom(t *testing.T, issueName, symptom string, body func()) {
	output, err := runSeed(t, *firstSeed, body)
	knownissue.Expect(t, issueName, func() error {
		if err == nil {
			return nil
		} else if strings.Contains(output, symptom) {
			return knownissue.NewViolation("%s", selectFailure(output))
		}
		return fmt.Errorf("%w\n%s", err, selectFailure(output))
	})
}

// selectFailure returns the lines from the first failure message on, or the last lines.
func selectFailure(output string) string {
	lines := strings.Split(strings.TrimSpace(output), "\n")
	for index, line := range lines {
		for _, prefix := range []string{"FAILURE", "panic:", "fatal error:", "SIGQUIT"} {
			if strings.HasPrefix(line, prefix) {
				return strings.Join(lines[index:min(index+failureLineCount, len(lines))], "\n")
			}
		}
	}
	return strings.Join(lines[max(0, len(lines)-failureLineCount):], "\n")
}

func formatTime(instant time.Time) string { return instant.UTC().Format("04:05.000000") }

func logf(format string, arguments ...any) {
	fmt.Printf("time=%s TEST %s\n", formatTime(time.Now()), fmt.Sprintf(format, arguments...))
}

// failf ends the run from any goroutine.
func failf(format string, arguments ...any) {
	deterministic.RunUnobserved(func() {
		fmt.Printf("FAILURE at %s: %s\n", formatTime(time.Now()), fmt.Sprintf(format, arguments...))
		if *shouldDump {
			_ = pprof.Lookup("goroutine").WriteTo(os.Stdout, 1)
		}
		os.Exit(1)
	})
}

func requireSuccess(operation string, err error) {
	if err != nil {
		failf("%s: %v", operation, err)
	}
}

// logStateAtTimeout describes the running cluster.
var logStateAtTimeout = func() {}

// waitUntil repeats attempt until it succeeds, and fails the run after timeout.
func waitUntil(description string, timeout time.Duration, attempt func() error) {
	deadline := time.Now().Add(timeout)
	for delay := 10 * time.Millisecond; ; delay = min(2*delay, 500*time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			logStateAtTimeout()
			failf("%s: not within %v: %v", description, timeout, err)
		}
		time.Sleep(delay)
	}
}

func TestClusterServesWithoutFaults(t *testing.T) {
	runSeeds(t, 1, func() { startCluster(newDefaultOptions()).verifyAndReport() })
}
