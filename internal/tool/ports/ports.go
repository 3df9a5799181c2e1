// Package ports reserves ports for processes that start later.
package ports

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

// Free ranges start at multiples of portBlockSize. A listener on that first port
// reserves the block against other clusters. The top sixth of the interval has small blocks, for routers and collectors.
const (
	portBlockSize      = 96
	smallPortBlockSize = 8
	maxPortAttempts    = 200
)

// selectPortInterval returns ports [first, end) that the kernel does not give to
// outgoing connections, which could take the port of a node that is not running.
func selectPortInterval(firstEphemeral, lastEphemeral int) (first, end int) {
	const minLength = 2000
	// Higher ports are less likely to be some other service's default.
	for _, first := range []int{20000, 5000} {
		if firstEphemeral-first >= minLength {
			return first, firstEphemeral
		}
	}
	if 1<<16-lastEphemeral > minLength {
		return lastEphemeral + 1, 1 << 16
	}
	return 20000, 1 << 15
}

// readEphemeralPorts returns Linux's default on a system without /proc.
func readEphemeralPorts() (first, last int) {
	data, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(data), &first, &last); err != nil {
		return 32768, 60999
	}
	return first, last
}

// Reserve returns the first of portCount free ports of host. They stay reserved until reservation is closed.
func Reserve(host string, portCount int) (firstPort int, reservation io.Closer, err error) {
	first, end := selectPortInterval(readEphemeralPorts())
	blockSize := portBlockSize
	if boundary := end - (end-first)/6; portCount < smallPortBlockSize {
		blockSize, first = smallPortBlockSize, boundary
	} else {
		end = boundary
	}
	firstBlock := first/blockSize + 1
	startCount := (end-max(portCount, blockSize))/blockSize - firstBlock
	for attempt := 0; attempt < maxPortAttempts && startCount > 0; attempt++ {
		start := (firstBlock + rand.IntN(startCount)) * blockSize
		if reservation := reserveRange(host, start, portCount); reservation != nil {
			return start + 1, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("found no %d free ports in %d to %d", portCount, first, end-1)
}

// reserveRange returns nil if a port is in use.
func reserveRange(host string, start, portCount int) io.Closer {
	reservation, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(start)))
	if err != nil {
		return nil
	}
	for port := start + 1; port <= start+portCount; port++ {
		if CheckAddressFree(net.JoinHostPort(host, strconv.Itoa(port))) != nil {
			reservation.Close()
			return nil
		}
	}
	return reservation
}

// CheckAddressFree returns the error of a listener on address.
func CheckAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// A child process holds a copy of the listener between its fork and its exec.
	// A shutdown frees the port at once, where Close alone would not.
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close()
}
