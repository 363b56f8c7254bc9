package benchmark

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

const (
	slowPeriod     = 20 * time.Second
	slowSpeed      = 0.25
	outageDuration = 30 * time.Second
)

// mixedSpeeds spans the factor of 2 that is common between the processors of one cloud.
var mixedSpeeds = []float64{1, 0.75, 0.5}

// machine is the nodes that fail together. Its role is that of its first node.
type machine struct {
	name      string
	role      peer.Role
	nodeNames []string
}

// listMachines groups nodes by host. If all are on one host, each node counts as a machine.
func listMachines(nodes []devnet.NodeEntry) (machines []*machine) {
	hasSeveralHosts := slices.ContainsFunc(nodes, func(node devnet.NodeEntry) bool { return node.Host != nodes[0].Host })
	machinesByName := map[string]*machine{}
	for _, node := range nodes {
		name := node.Name
		if hasSeveralHosts {
			name = node.Host
		}
		if machinesByName[name] == nil {
			machinesByName[name] = &machine{name: name, role: node.Role}
			machines = append(machines, machinesByName[name])
		}
		machinesByName[name].nodeNames = append(machinesByName[name].nodeNames, node.Name)
	}
	return machines
}

// fault runs the nodes of one machine at a fraction of their speed. Its times count from the end of the
// warm-up. After a Speed of 0 the nodes are killed and restarted, those in EmptiedNames without their data.
type fault struct {
	Machine      string        `json:"machine"`
	NodeNames    []string      `json:"nodes"`
	Start        time.Duration `json:"start_ns"`
	End          time.Duration `json:"end_ns"`
	Speed        float64       `json:"speed"`
	EmptiedNames []string      `json:"emptied_nodes,omitempty"`
}

// faultPlanner returns the faults of the shuffled machines of one role. Those of one machine do not overlap.
type faultPlanner func(machines []*machine, duration time.Duration) []fault

// listFaults returns the same faults for the same arguments.
func (s *Scenario) listFaults(machines []*machine, random *rand.Rand) (faults []fault) {
	if s.planFaults == nil {
		return nil
	}
	for role := range peer.RoleCount {
		ofRole := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.role != role })
		random.Shuffle(len(ofRole), func(a, b int) { ofRole[a], ofRole[b] = ofRole[b], ofRole[a] })
		faults = append(faults, s.planFaults(ofRole, s.Duration)...)
	}
	return faults
}

func (m *machine) makeFault(start, end time.Duration, speed float64) fault {
	return fault{Machine: m.name, NodeNames: m.nodeNames, Start: start, End: end, Speed: speed}
}

// planSlowTenths slows a tenth of machines, rounded up, and the next tenth in each slowPeriod.
func planSlowTenths(machines []*machine, duration time.Duration) (faults []fault) {
	for start := time.Duration(0); start < duration; start += slowPeriod {
		for range (len(machines) + 9) / 10 {
			faults = append(faults, machines[len(faults)%len(machines)].makeFault(start, min(start+slowPeriod, duration), slowSpeed))
		}
	}
	return faults
}

func planMixedSpeeds(machines []*machine, duration time.Duration) (faults []fault) {
	for index, m := range machines {
		if speed := mixedSpeeds[index%len(mixedSpeeds)]; speed < 1 {
			faults = append(faults, m.makeFault(0, duration, speed))
		}
	}
	return faults
}

// planOutage silences a quarter of machines, rounded down, after a tenth of duration. They return after
// outageDuration, or a third of duration if that is shorter. The first executor returns without its data.
func planOutage(machines []*machine, duration time.Duration) (faults []fault) {
	start := duration / 10
	for index, m := range machines[:len(machines)/4] {
		outage := m.makeFault(start, start+min(outageDuration, duration/3), 0)
		if index == 0 && m.role == peer.Executor {
			outage.EmptiedNames = m.nodeNames[:1]
		}
		faults = append(faults, outage)
	}
	return faults
}
