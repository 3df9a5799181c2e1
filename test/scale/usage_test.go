package scale_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// lowerPriority sets the nice value of nodes, for later starts too. Otherwise a role with
// hundreds of processes would starve those that have machines of their own in production.
func lowerPriority(t *testing.T, nodes []*cluster.Node, niceValue int) {
	for _, node := range nodes {
		require.NoError(t, unix.Setpriority(unix.PRIO_PGRP, node.GetPID(), niceValue))
		node.Command = append([]string{"nice", "-n", fmt.Sprint(niceValue)}, node.Command...)
	}
}

// readUsage returns zero for a process that has ended.
func readUsage(pid int) (cpuSeconds float64, residentBytes int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	statistics, _ := process.Stat()
	return statistics.CPUTime(), statistics.ResidentMemory()
}

// measurePhase logs the duration of run, and the CPU time and memory of each role.
// It omits the processes that end meanwhile.
func (d *deployment) measurePhase(t *testing.T, name string, run func()) {
	initialCPUSeconds := map[int]float64{}
	for _, node := range d.ListNodes() {
		initialCPUSeconds[node.GetPID()], _ = readUsage(node.GetPID())
	}
	startTime := time.Now()
	run()
	elapsed := time.Since(startTime)
	text := fmt.Sprintf("%s: %v", name, elapsed.Round(time.Millisecond))
	for _, nodes := range [][]*cluster.Node{d.Controllers, d.Stores, d.Routers} {
		coreCount, totalBytes := 0.0, 0
		for _, node := range nodes {
			cpuSeconds, residentBytes := readUsage(node.GetPID())
			coreCount += max(0, cpuSeconds-initialCPUSeconds[node.GetPID()]) / elapsed.Seconds()
			totalBytes += residentBytes
		}
		text += fmt.Sprintf("; %ss %.2f cores (each %.2f%%, %d MiB)", nodes[0].Role, coreCount, 100*coreCount/float64(len(nodes)), totalBytes/len(nodes)>>20)
	}
	t.Log(text)
}
