// Package chaos runs short chaos tests. They check every answer but no delay.
package chaos

import (
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/chaos"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// runChaos runs "hotsplit chaos" and requires that each workload but the audit made progress.
func runChaos(t *testing.T, arguments ...string) *chaos.Report {
	if runtime.GOOS != "linux" {
		t.Skip("hotsplit chaos requires Linux")
	}
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(append([]string{"chaos"}, arguments...), "--rate=300", "--max-delay=0", "--json")...)
	var progress strings.Builder
	command.Stderr = &progress
	output, err := command.Output()
	t.Log("\n" + progress.String())
	if err != nil {
		t.Fatal(err)
	}
	report := &chaos.Report{}
	if err := json.Unmarshal(output, report); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"transfer", "query", "on-call", "booking", "index write", "index audit", "snapshot", "read only"} {
		if report.Transactions[name][history.Acknowledged] == 0 {
			t.Errorf("no %s transaction was acknowledged", name)
		}
	}
	for _, name := range []string{"split", "move"} {
		if report.Repartitions[name][history.Acknowledged] == 0 {
			t.Errorf("no %s succeeded", name)
		}
	}
	return report
}

func countAudits(report *chaos.Report) int {
	return report.Transactions["audit"][history.Acknowledged]
}

// runFaults requires that each of the named faults was injected under load, and that an audit committed.
func runFaults(t *testing.T, names ...string) {
	var injectedNames []string
	report := runChaos(t, "--stores=4", "--zones=1", "--faults="+strings.Join(names, ","))
	require.NotZero(t, countAudits(report), "no audit transaction was acknowledged")
	for _, fault := range report.Faults {
		injectedNames = append(injectedNames, fault.Name)
	}
	require.ElementsMatch(t, names, injectedNames)
}

func TestLocalFaults(t *testing.T) {
	runFaults(t, "kill-routers", "kill-all", "rollback-in-cut", "cut-store-peers", "drop-replies", "restart-store-in-outage")
}

func TestAllFaults(t *testing.T) {
	if os.Getenv("HOTSPLIT_ALL_FAULTS") == "" {
		t.Skip("runs four clusters for three minutes; set HOTSPLIT_ALL_FAULTS=1")
	}
	for names := range slices.Chunk(chaos.ListFaultNames(), (len(chaos.ListFaultNames())+3)/4) {
		t.Run(names[0], func(t *testing.T) {
			t.Parallel()
			runFaults(t, names...)
		})
	}
}

// Most audits conflict with a transfer. On busy CPUs, one commits about every 2 s, so only they get the longer load.
func TestLoadOnRunningCluster(t *testing.T) {
	runLoad := func(duration string) *chaos.Report {
		c := clustertest.Start(t, cluster.Options{StoreCount: 4})
		return runChaos(t, "load", "--dir", c.Directory, "--duration="+duration)
	}
	if countAudits(runLoad("8s")) == 0 {
		require.NotZero(t, countAudits(runLoad("30s")), "no audit transaction was acknowledged")
	}
}
