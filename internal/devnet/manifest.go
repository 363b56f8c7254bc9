package devnet

import (
	"path/filepath"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/peer"
)

const manifestName = "cluster.json"

// Manifest is the content of cluster.json, which lists the nodes of a network.
type Manifest struct {
	Gateways []string    `json:"gateways"`
	Nodes    []NodeEntry `json:"nodes"`
}

// NodeEntry describes one node. The nodes of a role are listed in order of index.
type NodeEntry struct {
	Name string    `json:"name"`
	Role peer.Role `json:"role"`
	// PID and Dir are set when the node is started from this copy of the directory.
	PID  int    `json:"pid"`
	Dir  string `json:"dir"`
	Host string `json:"host"`
	// Monitor is the base URL of the node's /metrics, /healthz and /readyz.
	Monitor string `json:"monitor"`
}

// ReadManifest reads the manifest of the network in directory.
func ReadManifest(directory string) (*Manifest, error) {
	var manifest Manifest
	return &manifest, fileio.ReadJSON(filepath.Join(directory, manifestName), &manifest)
}

func (m *Manifest) write(directory string) error {
	return fileio.WriteJSON(filepath.Join(directory, manifestName), m, 0o644)
}

func getNodePath(directory, name string) string { return filepath.Join(directory, "nodes", name) }
