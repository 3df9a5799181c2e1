package osutil

import "golang.org/x/sys/unix"

// ReadFromPageCache fills buffer from offset of a file, and reports whether that was possible without
// waiting for the disk. It also returns false after any error, which an ordinary read then reports.
func ReadFromPageCache(descriptor uintptr, buffer []byte, offset int64) bool {
	byteCount, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && byteCount == len(buffer)
}
