//go:build !linux

package osutil

// ReadFromPageCache returns false: on this platform any read may wait for the disk.
func ReadFromPageCache(uintptr, []byte, int64) bool { return false }

// ReadFromDisk returns false, so that the caller makes an ordinary read.
func ReadFromDisk(uintptr, []byte, int64) bool { return false }
