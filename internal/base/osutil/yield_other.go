//go:build !linux

package osutil

import "runtime"

// NewYield returns a function that lets other goroutines run.
func NewYield() func() { return runtime.Gosched }

// NewNetworkYield is NewYield on this platform.
func NewNetworkYield() func() { return runtime.Gosched }
