package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

// Offsets from the base port do not depend on the node counts, so that a node
// keeps its address when the cluster grows: two ports for each of five
// controllers, then three for each index (store, store HTTP, router HTTP).
const (
	controllerPortCount = 10
	portsPerIndex       = 3
	spareIndexCount     = 8 // Stores that can be added within a reserved range.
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

func (c *Cluster) formatAddress(port int) string {
	return net.JoinHostPort(cmp.Or(c.options.Host, "127.0.0.1"), strconv.Itoa(port))
}

func (c *Cluster) assignPorts() error {
	o := &c.options
	basePortCount := controllerPortCount + portsPerIndex*max(o.StoreCount, o.RouterCount)
	var err error
	if o.BasePort == 0 {
		if o.BasePort, err = c.reservePorts(basePortCount + portsPerIndex*spareIndexCount); err != nil {
			return err
		}
	}
	if o.SQLPort == 0 {
		if o.SQLPort, err = c.reservePorts(o.RouterCount); err != nil {
			return err
		}
	}
	switch {
	case o.BasePort < 1 || o.BasePort+basePortCount > 1<<16:
		return fmt.Errorf("invalid --base-port %d: %d ports from it must be in 1 to 65535", o.BasePort, basePortCount)
	case o.SQLPort < 1 || o.SQLPort+o.RouterCount > 1<<16:
		return fmt.Errorf("invalid --sql-port %d: %d ports from it must be in 1 to 65535", o.SQLPort, o.RouterCount)
	case o.SQLPort < o.BasePort+basePortCount && o.BasePort < o.SQLPort+o.RouterCount:
		return fmt.Errorf("--sql-port %d overlaps the %d ports from --base-port %d", o.SQLPort, basePortCount, o.BasePort)
	}
	return nil
}

// reservePorts returns the first of portCount free ports. They stay reserved
// until the cluster stops.
func (c *Cluster) reservePorts(portCount int) (int, error) {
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
		if c.reserveRange(start, portCount) {
			return start + 1, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in %d to %d; set --base-port and --sql-port", portCount, first, end-1)
}

func (c *Cluster) reserveRange(start, portCount int) bool {
	reservation, err := net.Listen("tcp", c.formatAddress(start))
	if err != nil {
		return false
	}
	for port := start + 1; port <= start+portCount; port++ {
		if checkAddressFree(c.formatAddress(port)) != nil {
			reservation.Close()
			return false
		}
	}
	c.cleanups = append(c.cleanups, func() { reservation.Close() })
	return true
}

func checkAddressFree(address string) error {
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
