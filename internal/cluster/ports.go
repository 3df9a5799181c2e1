package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Offsets from the base port do not depend on the node counts, so that a node
// keeps its address when the cluster grows: two ports for each of five
// controllers, then three for each index (store, store HTTP, router HTTP).
const (
	controllerPortCount = 10
	portsPerIndex       = 3
	spareIndexCount     = 8 // Stores that can be added within a reserved range.
)

// Free ranges start at blocks below the ephemeral ports. A listener on the first
// port of a block reserves it against other clusters.
const (
	firstFreePort   = 20000
	lastFreePort    = 32767
	portBlockSize   = 96
	maxPortAttempts = 200
)

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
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
	startCount := (lastFreePort - firstFreePort - portCount) / portBlockSize
	for attempt := 0; attempt < maxPortAttempts && startCount > 0; attempt++ {
		start := firstFreePort + rand.IntN(startCount)*portBlockSize
		if c.reserveRange(start, portCount) {
			return start + 1, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in %d to %d; set --base-port and --sql-port", portCount, firstFreePort, lastFreePort)
}

func (c *Cluster) reserveRange(start, portCount int) bool {
	reservation, err := net.Listen("tcp", formatLoopbackAddress(start))
	if err != nil {
		return false
	}
	for port := start + 1; port <= start+portCount; port++ {
		if checkAddressFree(formatLoopbackAddress(port)) != nil {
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
	return listener.Close()
}
