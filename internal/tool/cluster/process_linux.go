package cluster

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes gives a node its own process group, so that a terminal's
// SIGINT reaches only the launcher, which stops the nodes in order.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// GetCPUAffinity returns the CPUs that the calling thread may use.
func GetCPUAffinity() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	var cpus []int
	for cpu := range maxCPUCount {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// PinProcess restricts this process to cpus. Unless that already holds, it
// replaces the process image and does not return, because the Go runtime sizes
// itself at startup and affinity is a property of each thread. Call it on the
// process's first thread, which holds the parent-death signal.
func PinProcess(cpus []int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if current, err := GetCPUAffinity(); err != nil || slices.Equal(current, cpus) {
		return err
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("pin to CPUs %s: %w", FormatCPUList(cpus), err)
	}
	if current, _ := GetCPUAffinity(); !slices.Equal(current, cpus) {
		return fmt.Errorf("pin to CPUs %s: only %s are available", FormatCPUList(cpus), FormatCPUList(current))
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}

// FindProcesses returns, for each of nodes that has one, the id of a process of
// this user with exactly the node's command line. A command line contains paths
// in the cluster's directory, so no process of another cluster matches.
func FindProcesses(nodes []NodeInfo) map[string]int {
	names := make(map[string]string)
	for _, node := range nodes {
		names[formatCommandLine(node)] = node.Name
	}
	pids := make(map[string]int)
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if name, ok := names[readCommandLine(pid)]; ok {
				pids[name] = pid
			}
		}
	}
	return pids
}

func formatCommandLine(node NodeInfo) string {
	return strings.Join(node.Command, "\x00") + "\x00"
}

// readCommandLine returns "" unless pid is a live process of this user.
func readCommandLine(pid int) string {
	var status unix.Stat_t
	if err := unix.Stat(fmt.Sprintf("/proc/%d", pid), &status); err != nil || int(status.Uid) != os.Geteuid() {
		return ""
	}
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(data)
}

// stopRestartedNodes stops the processes that others started from the command
// lines of nodes.
func stopRestartedNodes(nodes []*Node) {
	var infos []NodeInfo
	for _, node := range nodes {
		infos = append(infos, node.NodeInfo)
	}
	pids := FindProcesses(infos)
	var group sync.WaitGroup
	for _, node := range nodes {
		if pid, ok := pids[node.Name]; ok && pid != node.GetPID() {
			group.Go(func() { stopForeignProcess(pid, formatCommandLine(node.NodeInfo)) })
		}
	}
	group.Wait()
}

func stopForeignProcess(pid int, commandLine string) {
	// The handle holds a pidfd. Comparing the command line after it is opened
	// excludes a reused pid.
	handle, err := os.FindProcess(pid)
	if err != nil {
		return
	}
	defer func() { _ = handle.Release() }()
	if readCommandLine(pid) != commandLine {
		return
	}
	_ = handle.Signal(syscall.SIGTERM) // Signal fails only after the exit.
	_ = handle.Signal(syscall.SIGCONT)
	for deadline := time.Now().Add(stopTimeout); readCommandLine(pid) == commandLine; time.Sleep(probeInterval) {
		if time.Now().After(deadline) {
			_ = handle.Kill()
			return
		}
	}
}

// isStopped reports whether all threads of a child process have stopped, or it has exited.
func isStopped(pid int) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) != nil || info.Signo != 0
}
