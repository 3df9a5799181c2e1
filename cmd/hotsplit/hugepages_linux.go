package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks the kernel to back the next byteCount bytes of the Go heap
// with huge pages, which most distributions provide only on request. Memtable
// searches are bound by TLB misses. The region is freed untouched, and the
// allocator then reuses it before it grows the heap. See journal/store-cpu.md.
func adviseHugePages(byteCount int64) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // Fails if the kernel has none.
	debug.FreeOSMemory()
}
