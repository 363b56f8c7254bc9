package devnet

import "github.com/remint/remint/internal/protocol/peer"

// oversubscribedNodesPerCore is the density from which nodes run with few threads and coarse timers.
// No core is idle then, so waking another thread adds only context switches. See journal/fixed-costs.md.
const oversubscribedNodesPerCore = 16

// oversubscribedEnvironments holds the variables of each role on an oversubscribed machine. With GOGC set, a node
// reserves no heap in advance, which would take 19 GiB in the full profile.
var oversubscribedEnvironments = [peer.RoleCount][]string{
	peer.Collector: {"GOMAXPROCS=1"}, peer.Consensus: {"GOMAXPROCS=1", "GOGC=200"}, peer.Verifier: {"GOMAXPROCS=1", "GOGC=300"},
	peer.Executor: {"GOMAXPROCS=4"}, peer.Gateway: {"GOMAXPROCS=4"}, peer.Worker: {"GOMAXPROCS=4"},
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
