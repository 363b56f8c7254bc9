package devnet

import "github.com/remint/remint/internal/peer"

// oversubscribedNodesPerCore is the density from which nodes run with few threads and coarse timers.
// No core is idle then, so waking another thread adds only context switches. See journal/fixed-costs.md.
const oversubscribedNodesPerCore = 16

// oversubscribedMaxProcs is the GOMAXPROCS of each role on an oversubscribed machine.
var oversubscribedMaxProcs = [peer.RoleCount]int{
	peer.Collector: 1, peer.Consensus: 1, peer.Verifier: 1, peer.Executor: 4, peer.Gateway: 4, peer.Worker: 4,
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
