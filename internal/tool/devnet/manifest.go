package devnet

import (
	"fmt"
	"path/filepath"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	manifestName    = "cluster.json"
	manifestVersion = 1
)

// Manifest is the content of cluster.json, which lists the nodes of a network.
type Manifest struct {
	Version  int      `json:"version,omitempty"`
	Gateways []string `json:"gateways"`
	// Followers holds the URLs of the gateways that follow others. Their nodes come after those of Gateways.
	Followers []string    `json:"followers,omitempty"`
	Nodes     []NodeEntry `json:"nodes,omitempty"`
}

// NodeEntry describes one node. The nodes of a role are listed in order of index.
type NodeEntry struct {
	Name string    `json:"name"`
	Role peer.Role `json:"role"`
	// PID and Dir are set when the node is started from this copy of the directory.
	PID  int    `json:"pid"`
	Dir  string `json:"dir"`
	Host string `json:"host,omitempty"`
	// Monitor is the base URL of the node's /metrics, /healthz and /readyz.
	Monitor string `json:"monitor,omitempty"`
}

// ReadManifest reads the manifest of the network in directory.
func ReadManifest(directory string) (*Manifest, error) {
	// The field is optional in version 1.
	manifest, path := Manifest{Version: 1}, filepath.Join(directory, manifestName)
	err := fileio.ReadJSON(path, &manifest)
	if manifest.Version != manifestVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, manifest.Version, manifestVersion)
	}
	return &manifest, err
}

// ListIDs returns the ID of each entry of Nodes.
func (m *Manifest) ListIDs() (ids []peer.ID) {
	var counts [peer.RoleCount]int
	for _, entry := range m.Nodes {
		ids = append(ids, peer.ID{Role: entry.Role, Index: counts[entry.Role]})
		counts[entry.Role]++
	}
	return ids
}

func (m *Manifest) checkNodeCounts(minCounts [peer.RoleCount]int) error {
	var counts [peer.RoleCount]int
	for _, entry := range m.Nodes {
		counts[entry.Role]++
	}
	for role, count := range counts {
		if count < minCounts[role] {
			return fmt.Errorf("the flags name %d %s nodes, but the network has %d", minCounts[role], peer.Role(role), count)
		}
	}
	return nil
}

func (m *Manifest) write(directory string) error {
	return fileio.WriteJSON(filepath.Join(directory, manifestName), m, 0o644)
}

// GetNodePath returns the directory of the node with name in the network in directory.
func GetNodePath(directory, name string) string { return filepath.Join(directory, "nodes", name) }
