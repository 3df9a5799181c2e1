package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO makes writes to file bypass the page cache, which lowers the
// CPU cost of a sync (journal/raft-log.md). A file system that does not support
// direct I/O with blockBytes alignment keeps the page cache, and is equally durable.
func enableDirectIO(file vfs.File) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return
	}
	var status unix.Statx_t
	if unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil &&
		status.Mask&unix.STATX_DIOALIGN != 0 && max(status.Dio_offset_align, status.Dio_mem_align) > blockBytes {
		return
	}
	if flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, flags|unix.O_DIRECT)
	}
}
