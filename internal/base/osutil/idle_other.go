//go:build !linux

package osutil

import (
	"runtime"
	"time"
)

// NewRunUntilIdle returns a function that lets other goroutines run.
func NewRunUntilIdle() func() { return runtime.Gosched }

// SleepWithProcessor returns false on this platform.
func SleepWithProcessor(time.Duration) bool { return false }
