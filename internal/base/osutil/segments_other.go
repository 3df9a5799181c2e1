//go:build !linux

package osutil

// CountSegments returns zeros: only Linux's counts are read.
func CountSegments(uintptr) (sentCount, lostCount uint32) { return 0, 0 }
