package cluster

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/tool/ports"
)

// defineNodes creates the nodes with their command lines, without starting them.
func (c *Cluster) defineNodes() error {
	o := c.options
	for index := range o.ControllerCount {
		node, err := c.newNode(RoleController, index, o.BasePort+2*index, o.BasePort+2*index+1)
		if err != nil {
			return err
		}
		c.Controllers = append(c.Controllers, node)
	}
	for _, node := range c.Controllers {
		arguments := []string{"--replication-factor", strconv.Itoa(o.ReplicationFactor)}
		if o.MaxPartitionBytes > 0 {
			arguments = append(arguments, "--max-partition-size", strconv.FormatInt(o.MaxPartitionBytes, 10))
		}
		if o.SpreadValueBytes != nil {
			arguments = append(arguments, "--spread-size", strconv.FormatUint(*o.SpreadValueBytes, 10))
		}
		if o.DisableAutoSplit != nil && *o.DisableAutoSplit {
			arguments = append(arguments, "--auto-split=false")
		}
		c.setCommand(node, c.sharedCPUs, arguments)
	}
	for index := range o.StoreCount {
		node, err := c.defineStore(index)
		if err != nil {
			return err
		}
		c.Stores = append(c.Stores, node)
	}
	for index := range o.RouterCount {
		node, err := c.newNode(RoleRouter, index, o.SQLPort+index, c.getIndexPort(index)+2)
		if err != nil {
			return err
		}
		c.setCommand(node, c.sharedCPUs, nil)
		c.Routers = append(c.Routers, node)
	}
	return nil
}

func (c *Cluster) getIndexPort(index int) int {
	return c.options.BasePort + controllerPortCount + portsPerIndex*index
}

func (c *Cluster) defineStore(index int) (*Node, error) {
	node, err := c.newNode(RoleStore, index, c.getIndexPort(index), c.getIndexPort(index)+1)
	if err != nil {
		return nil, err
	}
	// Each local store stands for a machine of its own.
	node.Zone = fmt.Sprintf("zone-%d", index%c.options.ZoneCount)
	arguments := []string{"--zone", node.Zone, "--machine", node.Name}
	if c.options.StoreMemoryBytes > 0 {
		arguments = append(arguments, "--memory", strconv.FormatInt(c.options.StoreMemoryBytes, 10))
	}
	cpus := c.sharedCPUs
	if index < len(c.storeCPUs) {
		cpus = c.storeCPUs[index]
	}
	c.setCommand(node, cpus, arguments)
	return node, nil
}

func (c *Cluster) newNode(role Role, index, port, httpPort int) (*Node, error) {
	name := fmt.Sprintf("%s-%d", role, index)
	node := &Node{cluster: c, listenAddress: c.formatAddress(port), NodeInfo: NodeInfo{
		Name:        name,
		Role:        role,
		Address:     c.formatAddress(port),
		HTTPAddress: c.formatAddress(httpPort),
		LogPath:     filepath.Join(c.Directory, "logs", name+".log"),
	}}
	for _, address := range []string{node.Address, node.HTTPAddress} {
		if err := ports.CheckAddressFree(address); err != nil {
			return nil, fmt.Errorf("%s: %w; stop the process on that port, or set another --sql-port or --base-port", name, err)
		}
	}
	if role == RoleRouter || role == RoleCollector {
		return node, nil
	}
	node.DataDirectory = filepath.Join(c.Directory, name)
	var err error
	if c.options.Advertise != nil {
		node.Address, err = c.options.Advertise(name, node.listenAddress)
	}
	return node, err
}

func (c *Cluster) setCommand(node *Node, cpus []int, arguments []string) {
	command := []string{c.options.Executable, string(node.Role)}
	if node.Role != RoleCollector {
		command = append(command, "--listen", node.listenAddress)
	}
	command = append(command,
		"--http-listen", node.HTTPAddress,
		"--join", strings.Join(c.ListAddresses(RoleController), ","),
		"--log-file", node.LogPath)
	if node.DataDirectory != "" {
		command = append(command, "--advertise", node.Address, "--data-dir", node.DataDirectory)
	}
	if len(cpus) > 0 {
		command = append(command, "--cpus", FormatCPUList(cpus))
	}
	node.Command = append(append(command, arguments...), c.options.ExtraArguments[node.Role]...)
}

// SetExecutable replaces Options.Executable for the nodes that are added later.
func (c *Cluster) SetExecutable(path string) { c.options.Executable = path }
