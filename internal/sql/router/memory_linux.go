package router

import (
	"bufio"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// unmapExecutablePages drops the executable's code and constants from the resident
// set. Most of those pages were used only at start; the others come back from the
// page cache with a minor fault each. A mapping with modified pages, as after
// relocation or a debugger's breakpoint, is left alone.
func unmapExecutablePages() {
	executable, err := os.Readlink("/proc/self/exe")
	if err != nil {
		return
	}
	mappings, err := os.Open("/proc/self/smaps")
	if err != nil {
		return
	}
	defer mappings.Close()
	var start, end uintptr
	var isCandidate bool
	for lines := bufio.NewScanner(mappings); lines.Scan(); {
		switch fields := strings.Fields(lines.Text()); {
		case len(fields) < 2:
		case !strings.HasSuffix(fields[0], ":"): // "start-end permissions offset device inode path"
			_, err := fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			isCandidate = err == nil && !strings.Contains(fields[1], "w") && strings.HasSuffix(lines.Text(), " "+executable)
		case fields[0] == "Anonymous:" || fields[0] == "Swap:":
			isCandidate = isCandidate && fields[1] == "0"
		case fields[0] == "VmFlags:" && isCandidate: // The last line of a mapping.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED) // A failure only leaves the pages resident.
		}
	}
}
