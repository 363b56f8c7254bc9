package benchmark

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

const (
	slowPeriod           = 20 * time.Second
	slowSpeed            = 0.25
	outageDuration       = 30 * time.Second
	regionOutageDuration = 25 * time.Second
	// maxOnsetJitter spans many views, so that each seed meets another phase.
	maxOnsetJitter = 2 * time.Second
)

// mixedSpeeds spans the factor of 2 that is common between the processors of one cloud.
var mixedSpeeds = []float64{1, 0.75, 0.5}

// machine is the nodes that fail together. Its role is that of its first node.
type machine struct {
	name      string
	role      peer.Role
	nodeNames []string
	// nodeNamesBySite has several entries only if the sites are emulated.
	nodeNamesBySite map[string][]string
}

// listMachines groups nodes by host. If all are on one host, each node counts as a machine.
func listMachines(nodes []devnet.NodeEntry, nodeSites []string) (machines []*machine) {
	hasSeveralHosts := slices.ContainsFunc(nodes, func(node devnet.NodeEntry) bool { return node.Host != nodes[0].Host })
	machinesByName := map[string]*machine{}
	for index, node := range nodes {
		name := node.Name
		if hasSeveralHosts {
			name = node.Host
		}
		if machinesByName[name] == nil {
			machinesByName[name] = &machine{name: name, role: node.Role, nodeNamesBySite: map[string][]string{}}
			machines = append(machines, machinesByName[name])
		}
		m, site := machinesByName[name], nodeSites[index]
		m.nodeNames = append(m.nodeNames, node.Name)
		m.nodeNamesBySite[site] = append(m.nodeNamesBySite[site], node.Name)
	}
	return machines
}

// fault runs the nodes of one machine at a fraction of their speed. Its times count from the end of the warm-up.
type fault struct {
	Machine   string        `json:"machine"`
	NodeNames []string      `json:"nodes"`
	Start     time.Duration `json:"start_ns"`
	End       time.Duration `json:"end_ns"`
	Speed     float64       `json:"speed"`
	// Restarts kills and restarts the nodes at the end, those in EmptiedNames without their data.
	Restarts     bool     `json:"restarts,omitempty"`
	EmptiedNames []string `json:"emptied_nodes,omitempty"`
	// LeaderMachines holds the nodes of the consensus machines without a fault, by machine. If one of them leads at Start, the
	// fault moves to its machine.
	LeaderMachines map[string][]string `json:"leader_machines,omitempty"`
}

// faultSchedule holds what the faults of all roles have in common.
type faultSchedule struct {
	duration time.Duration
	// onset is the start of an outage, and site is the one that a regional outage affects.
	onset time.Duration
	site  string
}

// faultPlanner returns the faults of the shuffled machines of one role. Those of one node do not overlap.
type faultPlanner func(machines []*machine, schedule faultSchedule) []fault

// listFaults returns the same faults for the same arguments.
func (s *Scenario) listFaults(machines []*machine, gatewaySites []string, random *rand.Rand) (faults []fault) {
	if s.planFaults == nil {
		return nil
	}
	schedule := faultSchedule{duration: s.Duration, site: gatewaySites[random.IntN(len(gatewaySites))]}
	schedule.onset = s.Duration/10 + time.Duration(random.Int64N(int64(min(maxOnsetJitter, s.Duration/10))))
	for role := range peer.RoleCount {
		ofRole := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.role != role })
		random.Shuffle(len(ofRole), func(a, b int) { ofRole[a], ofRole[b] = ofRole[b], ofRole[a] })
		faults = append(faults, s.planFaults(ofRole, schedule)...)
	}
	return faults
}

func (m *machine) makeFault(start, end time.Duration, speed float64) fault {
	return fault{Machine: m.name, NodeNames: m.nodeNames, Start: start, End: end, Speed: speed}
}

// planSlowTenths slows a tenth of machines, rounded up, and the next tenth in each slowPeriod.
func planSlowTenths(machines []*machine, schedule faultSchedule) (faults []fault) {
	for start := time.Duration(0); start < schedule.duration; start += slowPeriod {
		for range (len(machines) + 9) / 10 {
			end := min(start+slowPeriod, schedule.duration)
			faults = append(faults, machines[len(faults)%len(machines)].makeFault(start, end, slowSpeed))
		}
	}
	return faults
}

func planMixedSpeeds(machines []*machine, schedule faultSchedule) (faults []fault) {
	for index, m := range machines {
		if speed := mixedSpeeds[index%len(mixedSpeeds)]; speed < 1 {
			faults = append(faults, m.makeFault(0, schedule.duration, speed))
		}
	}
	return faults
}

// planOutage silences a quarter of machines, rounded down. They restart after outageDuration, or a third
// of the scenario if that is shorter. The leader is among them, and the first executor returns without its data.
func planOutage(machines []*machine, schedule faultSchedule) (faults []fault) {
	for index, m := range machines[:len(machines)/4] {
		outage := m.makeFault(schedule.onset, schedule.onset+min(outageDuration, schedule.duration/3), 0)
		outage.Restarts = true
		if index == 0 && m.role == peer.Executor {
			outage.EmptiedNames = m.nodeNames[:1]
		}
		if index == 0 && m.role == peer.Consensus {
			outage.LeaderMachines = map[string][]string{}
			for _, spared := range machines[len(machines)/4:] {
				outage.LeaderMachines[spared.name] = spared.nodeNames
			}
		}
		faults = append(faults, outage)
	}
	return faults
}

// planRegionOutage silences the nodes of one site. They resume after regionOutageDuration, or half of the
// scenario if that is shorter.
func planRegionOutage(machines []*machine, schedule faultSchedule) (faults []fault) {
	for _, m := range machines {
		outage := m.makeFault(schedule.onset, schedule.onset+min(regionOutageDuration, schedule.duration/2), 0)
		outage.NodeNames = m.nodeNamesBySite[schedule.site]
		if len(outage.NodeNames) > 0 {
			faults = append(faults, outage)
		}
	}
	return faults
}
