//go:build !linux

package osutil

import "syscall"

// AvoidBBR does nothing on this platform.
func AvoidBBR(_, _ string, _ syscall.RawConn) error { return nil }
