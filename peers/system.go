//go:build linux

// Package peers starts hotsplit and the databases that it is compared with on
// one machine, each confined to the same CPUs, for package bench to drive.
//
// Every system syncs a write before it acknowledges it, and gets caches that hold
// the benchmark's data. Its programs must be on PATH; scripts/install-peers.sh
// installs them.
package peers

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

const (
	startTimeout = 2 * time.Minute
	pollPeriod   = 200 * time.Millisecond
)

// Environment says where and how a system runs.
type Environment struct {
	// Directory is empty, and receives all data and logs.
	Directory string
	// CPUs is a list such as "0-7".
	CPUs string
	// FirstPort starts a range of 100 free loopback ports.
	FirstPort          int
	HotsplitExecutable string
	// TextProtocol applies to the systems that speak the MySQL protocol.
	TextProtocol bool
}

// System is a running database.
type System struct {
	Environment
	Driver bench.Driver
	// PIDs holds the server processes by role.
	PIDs map[string][]int

	cleanups []func()
}

var starters = map[string]func(context.Context, *System) error{
	"hotsplit":         func(ctx context.Context, s *System) error { return startHotsplit(ctx, s) },
	"hotsplit-leases":  func(ctx context.Context, s *System) error { return startHotsplit(ctx, s, "--lease-reads") },
	"mariadb-threads":  func(ctx context.Context, s *System) error { return startMariaDB(ctx, s, 1) },
	"mariadb-semisync": func(ctx context.Context, s *System) error { return startMariaDB(ctx, s, 3) },
	"mariadb": func(ctx context.Context, s *System) error {
		return startMariaDB(ctx, s, 1, buildThreadPoolArguments(8)...)
	},
	"mariadb-semisync-pool": func(ctx context.Context, s *System) error {
		return startMariaDB(ctx, s, 3, buildThreadPoolArguments(64)...)
	},
	"etcd":    startEtcd,
	"mongodb": startMongoDB,
}

// ListNames returns the names that Start accepts.
func ListNames() []string { return slices.Sorted(maps.Keys(starters)) }

// Start starts the named system. The caller must call Stop.
func Start(ctx context.Context, name string, environment Environment) (*System, error) {
	start := starters[name]
	if start == nil {
		return nil, fmt.Errorf("unknown system %q: expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s := &System{Environment: environment, PIDs: map[string][]int{}}
	if err := start(ctx, s); err != nil {
		s.Stop()
		return nil, fmt.Errorf("start %s (logs are in %s): %w", name, environment.Directory, err)
	}
	return s, nil
}

// Stop kills the system's processes.
func (s *System) Stop() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

func (s *System) getAddress(index int) string {
	return net.JoinHostPort("127.0.0.1", fmt.Sprint(s.FirstPort+index))
}

func (s *System) getDataDirectory(index int) string {
	return filepath.Join(s.Directory, fmt.Sprint("node", index))
}

// startProcess runs server number index on the system's CPUs.
func (s *System) startProcess(role string, index int, arguments ...string) error {
	logFile, err := os.Create(s.getDataDirectory(index) + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return err
	}
	command := exec.Command("taskset", slices.Concat([]string{"--cpu-list", s.CPUs}, arguments)...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	s.PIDs[role] = append(s.PIDs[role], command.Process.Pid)
	s.cleanups = append(s.cleanups, func() {
		_ = command.Process.Kill() // Fails only if the process has ended.
		_ = command.Wait()         // Reports the kill.
	})
	return nil
}

// retryUntilSuccess returns the last error of attempt if ctx ends first.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(pollPeriod)
	}
}
