package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/hotsplit/hotsplit/internal/kv/archive"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// DefaultSQLPort is the port of the first router unless a flag sets another.
const DefaultSQLPort = 4000

const layoutName = "layout.json"

// Options describe a local cluster. A zero count selects the value saved in the
// directory or, for a new cluster, the default.
type Options struct {
	// Executable is the path of the hotsplit binary.
	Executable string
	Directory  string

	ControllerCount   int // Default 3.
	StoreCount        int // Default 3.
	RouterCount       int // Default 1.
	ReplicationFactor int // Default 3. Zero keeps the setting of an existing cluster.
	ZoneCount         int // Default 1.

	// Host is the loopback address of all nodes. Default 127.0.0.1.
	Host string
	// SQLPort and BasePort start two port ranges. Zero selects a free range.
	SQLPort  int
	BasePort int

	// CPUsPerStore, if positive, pins each store to CPUs of its own.
	CPUsPerStore      int
	StoreMemoryBytes  int64
	MaxPartitionBytes int64
	// DisableAutoSplit is nil for the cluster's current or default setting.
	DisableAutoSplit *bool
	// SpreadValueBytes is nil for the cluster's current or default setting.
	SpreadValueBytes *uint64
	// LogVoterMode is nil for the cluster's current setting.
	LogVoterMode *protocol.LogVoterMode
	// Archive is nil for the cluster's current setting, and empty to turn the change feed off.
	Archive *string
	// ArchiveStreamCount is zero for the cluster's current setting.
	ArchiveStreamCount uint32

	// ExtraArguments are appended to the command line of each node of a role.
	ExtraArguments map[Role][]string
	// Advertise, if set, returns the address at which others reach the controller
	// or store that listens on listenAddress, such as that of a proxy.
	Advertise func(name, listenAddress string) (string, error)
	// OnExit, if set, is called when a node of a ready cluster exits without Kill or Stop.
	OnExit func(node *Node, err error)
}

// layout holds the options that a directory's data depends on.
type layout struct {
	ControllerCount   int `json:"controllers"`
	StoreCount        int `json:"stores"`
	RouterCount       int `json:"routers"`
	ReplicationFactor int `json:"replication_factor"`
	ZoneCount         int `json:"zones"`
	BasePort          int `json:"base_port"`
}

// resolveOptions completes c.options from the saved layout and the defaults,
// validates them and assigns ports and CPUs.
func (c *Cluster) resolveOptions() error {
	saved, err := c.loadLayout()
	if err != nil {
		return err
	}
	c.isRestart = saved != layout{}
	o := &c.options
	c.setsReplicationFactor = o.ReplicationFactor != 0
	o.ControllerCount = cmp.Or(o.ControllerCount, saved.ControllerCount, 3)
	o.StoreCount = cmp.Or(o.StoreCount, saved.StoreCount, 3)
	o.RouterCount = cmp.Or(o.RouterCount, saved.RouterCount, 1)
	o.ReplicationFactor = cmp.Or(o.ReplicationFactor, saved.ReplicationFactor, 3)
	o.ZoneCount = cmp.Or(o.ZoneCount, saved.ZoneCount, 1)
	o.BasePort = cmp.Or(o.BasePort, saved.BasePort)
	if err := o.validate(saved); err != nil {
		return err
	}
	if err := c.assignCPUs(); err != nil {
		return err
	}
	return c.assignPorts()
}

func (o *Options) validate(saved layout) error {
	isQuorumSize := func(count int) bool { return count == 1 || count == 3 || count == 5 }
	if o.Archive != nil && *o.Archive != "" {
		if _, err := archive.OpenBucket(*o.Archive); err != nil {
			return err
		}
	}
	switch {
	case !isQuorumSize(o.ControllerCount):
		return fmt.Errorf("invalid --controllers %d: expected 1, 3 or 5", o.ControllerCount)
	case !isQuorumSize(o.ReplicationFactor):
		return fmt.Errorf("invalid --replication-factor %d: expected 1, 3 or 5", o.ReplicationFactor)
	case o.StoreCount < o.ReplicationFactor:
		return fmt.Errorf("invalid --stores %d: expected at least --replication-factor, which is %d", o.StoreCount, o.ReplicationFactor)
	case o.CPUsPerStore < 0:
		return fmt.Errorf("invalid --cpus-per-store %d: expected 0 or more", o.CPUsPerStore)
	case saved == layout{}:
		return nil
	case o.ControllerCount != saved.ControllerCount:
		return fmt.Errorf("invalid --controllers %d: the directory holds a cluster with %d", o.ControllerCount, saved.ControllerCount)
	case o.StoreCount < saved.StoreCount:
		return fmt.Errorf("invalid --stores %d: the directory holds the data of %d stores", o.StoreCount, saved.StoreCount)
	case o.BasePort != saved.BasePort:
		return fmt.Errorf("invalid --base-port %d: the directory was created with %d, and a store keeps its address", o.BasePort, saved.BasePort)
	}
	return nil
}

// assignCPUs gives the stores the last CPUs that this process may use.
func (c *Cluster) assignCPUs() error {
	if c.options.CPUsPerStore == 0 {
		return nil
	}
	cpus, err := GetCPUAffinity()
	if err != nil {
		return err
	}
	if c.options.CPUsPerStore > len(cpus)/c.options.StoreCount {
		return fmt.Errorf("invalid --cpus-per-store %d: there are %d stores and %d available CPUs", c.options.CPUsPerStore, c.options.StoreCount, len(cpus))
	}
	sharedCount := len(cpus) - c.options.StoreCount*c.options.CPUsPerStore
	c.sharedCPUs = cpus[:sharedCount]
	for start := sharedCount; start < len(cpus); start += c.options.CPUsPerStore {
		c.storeCPUs = append(c.storeCPUs, cpus[start:start+c.options.CPUsPerStore])
	}
	return nil
}

func (c *Cluster) loadLayout() (layout, error) {
	var saved layout
	path := filepath.Join(c.Directory, layoutName)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	if err := json.Unmarshal(data, &saved); err != nil {
		return saved, fmt.Errorf("read %s: %w", path, err)
	}
	return saved, nil
}

func (c *Cluster) saveLayout() error {
	o := c.options
	return writeJSONAtomically(filepath.Join(c.Directory, layoutName),
		layout{o.ControllerCount, o.StoreCount, o.RouterCount, o.ReplicationFactor, o.ZoneCount, o.BasePort})
}
