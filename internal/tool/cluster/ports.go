package cluster

import (
	"cmp"
	"fmt"
	"net"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/tool/ports"
)

// Offsets from the base port do not depend on the node counts, so that a node
// keeps its address when the cluster grows: two ports for each of five
// controllers, then three for each index (store, store HTTP, router HTTP).
const (
	controllerPortCount = 10
	portsPerIndex       = 3
	spareIndexCount     = 8 // Stores that can be added within a reserved range.
)

func (c *Cluster) getHost() string { return cmp.Or(c.options.Host, "127.0.0.1") }

func (c *Cluster) formatAddress(port int) string {
	return net.JoinHostPort(c.getHost(), strconv.Itoa(port))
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
	firstPort, reservation, err := ports.Reserve(c.getHost(), portCount)
	if err != nil {
		return 0, fmt.Errorf("%w; set --base-port and --sql-port", err)
	}
	c.cleanups = append(c.cleanups, func() { reservation.Close() })
	return firstPort, nil
}
