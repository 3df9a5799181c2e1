package deterministic

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

func TestMain(m *testing.M) { Main(m) }

func TestPauseAndKillStopGoroutines(t *testing.T) {
	output, err := Run(t, 1, nil, func(uint64) {
		var process Process
		var mu sync.Mutex
		stepCount := 0
		process.Go(func() {
			go func() {
				for range time.Tick(10 * time.Millisecond) {
					mu.Lock()
					stepCount++
					mu.Unlock()
				}
			}()
		})
		for _, action := range []func(){process.Resume, process.Pause, process.Resume, process.Kill} {
			action()
			previousCount := stepCount
			time.Sleep(3 * time.Second)
			fmt.Print(stepCount > previousCount, " ")
		}
	})
	if expected := "true false true false "; err != nil || output != expected {
		t.Fatalf("output %q and error %v, expected %q", output, err, expected)
	}
}

func TestRunDoesNotDependOnTheMachineOrEarlierRuns(t *testing.T) {
	var outputs []string
	for range 2 {
		output, err := Run(t, 1, nil, func(uint64) {
			directory, err := os.MkdirTemp("", "leftover")
			fmt.Print(osutil.GetOpenFileLimit(), " ", osutil.GetProcessCPUTime(), " ", err, " ", filepath.Base(directory))
		})
		require.NoError(t, err, output)
		outputs = append(outputs, output)
	}
	require.Regexp(t, "^20000 0s <nil> leftover", outputs[0])
	require.Equal(t, outputs[0], outputs[1])
}
