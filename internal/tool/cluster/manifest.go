package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const manifestName = "cluster.json"

// Role is the kind of a node and the name of its subcommand.
type Role string

const (
	RoleController Role = "controller"
	RoleStore      Role = "store"
	RoleRouter     Role = "router"
	RoleCollector  Role = "feed"
)

// NodeInfo is the part of a node's description that never changes.
type NodeInfo struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Address serves SQL on a router, HTTP on a collector, and traffic between nodes otherwise.
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	Zone          string   `json:"zone,omitempty"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log_file"`
	Command       []string `json:"command"`
}

// ManifestNode is one entry of cluster.json.
type ManifestNode struct {
	NodeInfo
	PID int `json:"pid"`
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// ReadManifest reads the cluster.json in directory.
func ReadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; start a cluster with \"hotsplit cluster start --dir %s\"", err, directory)
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("read %s: it lists no nodes", path)
	}
	return &manifest, nil
}

// ListAddresses returns the addresses of the nodes of a role.
func (m *Manifest) ListAddresses(role Role) []string {
	var addresses []string
	for _, node := range m.Nodes {
		if node.Role == role {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// BuildManifest describes the nodes as they are now.
func (c *Cluster) BuildManifest() *Manifest {
	var manifest Manifest
	for _, node := range c.ListNodes() {
		manifest.Nodes = append(manifest.Nodes, ManifestNode{node.NodeInfo, node.GetPID()})
	}
	return &manifest
}

// writeManifest does nothing until the cluster has first been ready.
func (c *Cluster) writeManifest() error {
	c.manifestMu.Lock()
	defer c.manifestMu.Unlock()
	if !c.isPublished {
		return nil
	}
	return writeJSONAtomically(filepath.Join(c.Directory, manifestName), c.BuildManifest())
}

func writeJSONAtomically(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// GroupPIDsByRole returns the nodes' current process ids under the plural of
// their role. It follows nodes that were started again from their command lines.
func (m *Manifest) GroupPIDsByRole() map[string][]int {
	var infos []NodeInfo
	for _, node := range m.Nodes {
		infos = append(infos, node.NodeInfo)
	}
	found := FindProcesses(infos)
	groups := make(map[string][]int)
	for _, node := range m.Nodes {
		group := string(node.Role) + "s"
		groups[group] = append(groups[group], cmp.Or(found[node.Name], node.PID))
	}
	return groups
}
