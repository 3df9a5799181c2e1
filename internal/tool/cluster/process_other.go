//go:build !linux

package cluster

import (
	"errors"
	"syscall"
)

var errPinningUnsupported = errors.New("CPU pinning requires Linux")

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// GetCPUAffinity is unsupported on this system.
func GetCPUAffinity() ([]int, error) { return nil, errPinningUnsupported }

// PinProcess is unsupported on this system.
func PinProcess([]int) error { return errPinningUnsupported }

// FindProcesses finds nothing on a system without /proc.
func FindProcesses([]NodeInfo) map[string]int { return nil }

func stopRestartedNodes([]*Node) {}

// isStopped assumes that SIGSTOP takes effect at once.
func isStopped(int) bool { return true }
