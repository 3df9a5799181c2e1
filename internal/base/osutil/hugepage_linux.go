package osutil

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// PopulateHugePage backs the byteCount bytes at address with memory, in transparent huge pages where the kernel
// has them. It changes no content, and waits without its Go processor.
func PopulateHugePage(address, byteCount uintptr) error {
	// The empty call fails on a kernel that would leave the long page fault to the memory's next user.
	for _, call := range []struct{ byteCount, advice uintptr }{
		{0, unix.MADV_POPULATE_WRITE}, {byteCount, unix.MADV_HUGEPAGE}, {byteCount, unix.MADV_POPULATE_WRITE},
	} {
		if _, errno := callBlocking(unix.SYS_MADVISE, address, call.byteCount, call.advice, 0); errno != 0 {
			return fmt.Errorf("madvise with advice %d for %d bytes: %w", call.advice, call.byteCount, errno)
		}
	}
	return nil
}
