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

// lowerPriority adds increment to the nice value of nodes, for later starts too. Otherwise a role with
// hundreds of processes would starve those that have machines of their own in production.
func lowerPriority(t *testing.T, nodes []*cluster.Node, increment int) {
	for _, node := range nodes {
		// Like "nice", this is relative. Otherwise restarted nodes would preempt the others in a test with a raised priority.
		process, err := procfs.NewProc(node.GetPID())
		require.NoError(t, err)
		statistics, err := process.Stat()
		require.NoError(t, err)
		require.NoError(t, unix.Setpriority(unix.PRIO_PGRP, node.GetPID(), statistics.Nice+increment))
		node.Command = append([]string{"nice", "-n", fmt.Sprint(increment)}, node.Command...)
	}
}

// usage omits the memory of the executable, which all nodes share.
type usage struct {
	cpuSeconds                                   float64
	anonymousBytes, descriptorCount, threadCount int
}

// readUsage returns zero for a process that has ended.
func readUsage(pid int) usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}
	}
	statistics, _ := process.Stat()
	status, _ := process.NewStatus()
	descriptorCount, _ := process.FileDescriptorsLen()
	return usage{statistics.CPUTime(), int(status.RssAnon), descriptorCount, statistics.NumThreads}
}

// measurePhase logs the duration of run, and the CPU time, memory and file descriptors of each role.
// It omits the processes that end meanwhile.
func (d *deployment) measurePhase(t *testing.T, name string, run func()) {
	initialCPUSeconds := map[int]float64{}
	for _, node := range d.ListNodes() {
		initialCPUSeconds[node.GetPID()] = readUsage(node.GetPID()).cpuSeconds
	}
	startTime := time.Now()
	run()
	elapsed := time.Since(startTime)
	text := fmt.Sprintf("%s: %v", name, elapsed.Round(time.Millisecond))
	for _, nodes := range [][]*cluster.Node{d.Controllers, d.Stores, d.Routers, d.Collectors} {
		if len(nodes) == 0 {
			continue
		}
		var total, highest usage
		for _, node := range nodes {
			current := readUsage(node.GetPID())
			current.cpuSeconds = max(0, current.cpuSeconds-initialCPUSeconds[node.GetPID()])
			total = usage{total.cpuSeconds + current.cpuSeconds, total.anonymousBytes + current.anonymousBytes,
				total.descriptorCount + current.descriptorCount, total.threadCount + current.threadCount}
			highest = usage{cpuSeconds: max(highest.cpuSeconds, current.cpuSeconds), anonymousBytes: max(highest.anonymousBytes, current.anonymousBytes),
				descriptorCount: max(highest.descriptorCount, current.descriptorCount)}
		}
		coreCount := total.cpuSeconds / elapsed.Seconds()
		text += fmt.Sprintf("\n%ss: %.2f cores, %d threads; mean and highest: %.2f%% and %.1f%% of a core, %d and %d MiB, %d and %d descriptors",
			nodes[0].Role, coreCount, total.threadCount, 100*coreCount/float64(len(nodes)), 100*highest.cpuSeconds/elapsed.Seconds(),
			total.anonymousBytes/len(nodes)>>20, highest.anonymousBytes>>20, total.descriptorCount/len(nodes), highest.descriptorCount)
	}
	t.Log(text)
}
