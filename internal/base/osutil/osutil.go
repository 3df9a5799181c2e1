// Package osutil holds the operating system calls that several packages make.
package osutil

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetOpenFileLimit returns the number of descriptors that this process may have.
func GetOpenFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an invalid argument.
	return limit.Cur
}

var pollTime atomic.Int64

// RecordPollTime notes CPU time in which this process only waited for the network.
func RecordPollTime(duration time.Duration) { pollTime.Add(int64(duration)) }

// GetPollTime returns the sum of the arguments of RecordPollTime.
func GetPollTime() time.Duration { return time.Duration(pollTime.Load()) }

// GetProcessCPUTime returns the user and system time of this process, without GetPollTime.
func GetProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) - GetPollTime()
}
