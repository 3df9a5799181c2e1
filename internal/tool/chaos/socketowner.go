package chaos

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// socketTable maps loopback connections to the processes that opened them, with
// Linux's /proc. It is safe for concurrent use.
type socketTable struct {
	mu sync.Mutex
	// owners is the latest snapshot, and readAt the time at which its reading began.
	owners map[portPair]string
	readAt time.Time
}

type portPair struct{ local, remote int }

// findOwner returns the key in pids of the process at the other end of accepted,
// or "". Concurrent calls share one snapshot.
func (t *socketTable) findOwner(accepted net.Conn, pids map[string]int) string {
	calledAt := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	ports := portPair{accepted.RemoteAddr().(*net.TCPAddr).Port, accepted.LocalAddr().(*net.TCPAddr).Port}
	if _, ok := t.owners[ports]; !ok && t.readAt.Before(calledAt) {
		t.readAt = time.Now()
		t.owners = readSocketOwners(pids)
	}
	return t.owners[ports]
}

func readSocketOwners(pids map[string]int) map[portPair]string {
	namesByLink := make(map[string]string)
	for name, pid := range pids {
		directory := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, _ := os.ReadDir(directory) // A process that has exited has no sockets.
		for _, entry := range entries {
			if link, err := os.Readlink(directory + entry.Name()); err == nil {
				namesByLink[link] = name
			}
		}
	}
	owners := make(map[portPair]string)
	file, err := os.Open("/proc/net/tcp")
	if err != nil {
		return owners
	}
	defer file.Close()
	const localField, remoteField, inodeField = 1, 2, 9
	for scanner := bufio.NewScanner(file); scanner.Scan(); {
		fields := strings.Fields(scanner.Text())
		if len(fields) <= inodeField {
			continue
		}
		if name, ok := namesByLink["socket:["+fields[inodeField]+"]"]; ok {
			owners[portPair{parsePort(fields[localField]), parsePort(fields[remoteField])}] = name
		}
	}
	return owners
}

// parsePort reads an address such as 0100007F:1F90.
func parsePort(address string) int {
	_, text, _ := strings.Cut(address, ":")
	port, _ := strconv.ParseUint(text, 16, 16)
	return int(port)
}
