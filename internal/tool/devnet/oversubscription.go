package devnet

import "github.com/remint/remint/internal/protocol/peer"

// From these densities nodes run with few threads and coarse timers, because waking another thread adds
// mostly context switches. See journal/one-machine-capacity.md and journal/fixed-costs.md.
const denseNodesPerCore, oversubscribedNodesPerCore = 4, 16

// minDenseCoreCount exempts smaller machines, whose core count already limits the threads of a node.
const minDenseCoreCount = 8

// roleEnvironments holds the environment variables of each role.
type roleEnvironments [peer.RoleCount][]string

var denseEnvironments = roleEnvironments{
	peer.Collector: {"GOMAXPROCS=1"}, peer.Consensus: {"GOMAXPROCS=2"}, peer.Verifier: {"GOMAXPROCS=2"},
	peer.Executor: {"GOMAXPROCS=4"}, peer.Gateway: {"GOMAXPROCS=4"}, peer.Worker: {"GOMAXPROCS=4"},
}

// With GOGC set, a node reserves no heap in advance, which would take 19 GiB in the full profile.
var oversubscribedEnvironments = roleEnvironments{
	peer.Collector: {"GOMAXPROCS=1"}, peer.Consensus: {"GOMAXPROCS=1", "GOGC=200"}, peer.Verifier: {"GOMAXPROCS=1", "GOGC=300"},
	peer.Executor: {"GOMAXPROCS=4"}, peer.Gateway: {"GOMAXPROCS=4"}, peer.Worker: {"GOMAXPROCS=4"},
}

// selectEnvironments returns the variables for nodeCount nodes on coreCount cores, or nil if the nodes keep their defaults.
func selectEnvironments(nodeCount, coreCount int) *roleEnvironments {
	switch {
	case nodeCount >= oversubscribedNodesPerCore*coreCount:
		return &oversubscribedEnvironments
	case nodeCount >= denseNodesPerCore*coreCount && coreCount >= minDenseCoreCount:
		return &denseEnvironments
	}
	return nil
}

// countNodes returns the number of nodes on host, or on all hosts if host is empty.
func (m *Manifest) countNodes(host string) (count int) {
	for index := range m.Nodes {
		if host == "" || m.Nodes[index].Host == host {
			count++
		}
	}
	return count
}
