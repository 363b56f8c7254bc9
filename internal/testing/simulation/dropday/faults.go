//go:build byzantine && fakecrypto

package dropday

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// Every machine stalls now and then, as virtual machines do.
	meanStallInterval, meanStallDuration = 500 * time.Millisecond, 6 * time.Millisecond
	stallSpeed                           = 1.0 / 16
	// It also pauses, and more often with the heap of an executor or a gateway.
	meanPauseInterval, meanReplicaPauseInterval = 600 * time.Second, 100 * time.Second
	minPauseDuration, maxPauseDuration          = 50 * time.Millisecond, 250 * time.Millisecond

	// slowSpeed is below a quarter because "remint bench" slows a machine by stopping its processes
	// for 6 ms in every 8, which also delays each timer, sync and message.
	slowSpeed = 0.22
	// linkTimeout is the time that the transport takes to find a silent peer.
	linkTimeout = time.Second
)

// scenarios holds the faults by name. Each is called when the full load starts.
var scenarios = map[string]func(n *network, period time.Duration){
	"healthy":       func(*network, time.Duration) {},
	"slow":          (*network).slowMachines,
	"slowdown":      (*network).slowTenth,
	"outage":        func(n *network, period time.Duration) { n.scheduleOutage(period, false) },
	"leader-outage": func(n *network, period time.Duration) { n.scheduleOutage(period, true) },
	epochScenario:   (*network).scheduleEpochChange,
	"region":        (*network).scheduleRegionOutage,
	"stall":         (*network).scheduleConsensusPause,
	"pauses":        func(n *network, _ time.Duration) { n.pauseRoles(peer.Executor, peer.Consensus, peer.Verifier) },
}

func (n *network) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(n.world.Random().ExpFloat64() * float64(mean))
}

func (n *network) scheduleStall(m *machine) {
	n.world.After(n.drawExponential(meanStallInterval), func() {
		now, duration := n.world.Now(), n.drawExponential(meanStallDuration)
		m.hasFrozen, m.stallEnd = m.hasFrozen || now.Before(m.stallEnd), now.Add(duration)
		n.reduceSpeed(m, stallSpeed, duration)
		n.scheduleStall(m)
	})
}

func (n *network) schedulePause(m *machine) {
	meanInterval := meanPauseInterval
	if role := m.members[0].ID().Role; role == peer.Executor || role == peer.Gateway {
		meanInterval = meanReplicaPauseInterval
	}
	n.world.After(n.drawExponential(meanInterval), func() {
		n.pauseMachine(m, minPauseDuration+time.Duration(n.world.Random().Int64N(int64(maxPauseDuration-minPauseDuration))))
		n.schedulePause(m)
	})
}

func (n *network) pauseMachine(m *machine, duration time.Duration) {
	m.hasFrozen = true
	n.reduceSpeed(m, stallSpeed, duration)
	for _, paused := range m.members {
		paused.Pause()
		n.world.After(duration, paused.Resume)
	}
}

// scheduleConsensusPause pauses all consensus nodes for period, starting after half of it.
func (n *network) scheduleConsensusPause(period time.Duration) {
	n.world.After(period/2, func() {
		for _, m := range n.machines[peer.Consensus] {
			n.pauseMachine(m, period)
		}
	})
}

// takeFrozenVerifiers returns those whose machine has frozen since the last call, and so may have missed a heartbeat.
func (n *network) takeFrozenVerifiers() (frozen bitmap.Bitmap) {
	for _, m := range n.machines[peer.Verifier] {
		for _, verifier := range m.members {
			if m.hasFrozen {
				frozen.Set(verifier.ID().Index)
			}
		}
		m.hasFrozen = false
	}
	return frozen
}

// pauseRoles pauses one machine in the middle of each second, taking it from roles in turn.
func (n *network) pauseRoles(roles ...peer.Role) {
	machines := n.machines[roles[0]]
	n.world.After(time.Second/2, func() { n.pauseMachine(machines[n.world.Random().IntN(len(machines))], maxPauseDuration) })
	n.world.After(time.Second, func() { n.pauseRoles(slices.Concat(roles[1:], roles[:1])...) })
}

func (n *network) reduceSpeed(m *machine, factor float64, duration time.Duration) {
	m.multiplySpeed(factor)
	n.world.After(duration, func() { m.multiplySpeed(1 / factor) })
}

// drawMachines returns one in every divisor machines of each role, and at least one.
func (n *network) drawMachines(divisor int) (drawn []*machine) {
	for role, machines := range n.machines {
		if len(machines) == 0 || n.faultsOnlyVerifiers && peer.Role(role) != peer.Verifier {
			continue
		}
		for _, index := range n.world.Random().Perm(len(machines))[:max(len(machines)/divisor, 1)] {
			drawn = append(drawn, machines[index])
		}
	}
	return drawn
}

// slowTenth runs a tenth of the machines at slowSpeed for period.
func (n *network) slowTenth(period time.Duration) {
	machines := n.drawMachines(10)
	for _, m := range machines {
		n.reduceSpeed(m, slowSpeed, period)
	}
	n.slowedVerifiers = append(n.slowedVerifiers, n.selectVerifiers(machines))
}

// selectVerifiers returns the verifiers that run on machines.
func (n *network) selectVerifiers(machines []*machine) (verifiers bitmap.Bitmap) {
	for _, m := range n.members[peer.Verifier] {
		if slices.Contains(machines, m.machine) {
			verifiers.Set(m.ID().Index)
		}
	}
	return verifiers
}

// slowMachines slows another tenth of the machines in each period.
func (n *network) slowMachines(period time.Duration) {
	n.slowTenth(period)
	n.world.After(period, func() { n.slowMachines(period) })
}

// scheduleOutage cuts the power of a quarter of the machines for period, starting after half of it.
// One executor returns with an empty disk.
func (n *network) scheduleOutage(period time.Duration, includesLeader bool) {
	machines := n.drawMachines(4)
	n.stoppedVerifiers = n.selectVerifiers(machines)
	var leader *machine
	n.world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if _, isProposal := message.(*simplex.Proposal); isProposal {
			leader = n.members[from.Role][from.Index].machine
		}
	})
	n.world.After(period/2, func() {
		index := slices.IndexFunc(machines, func(m *machine) bool { return m.members[0].ID().Role == peer.Consensus })
		if includesLeader && index >= 0 && leader != nil && !slices.Contains(machines, leader) {
			machines[index] = leader
		}
		n.stopMachines(machines, period)
	})
}

func (n *network) stopMachines(machines []*machine, period time.Duration) {
	var members []*member
	for _, m := range machines {
		members = append(members, m.members...)
	}
	emptiedIndex := slices.IndexFunc(members, func(m *member) bool { return m.ID().Role == peer.Executor })
	for index, m := range members {
		restart := m.Restart
		if index == emptiedIndex {
			restart = m.RestartWithEmptyDisk
		}
		m.CrashSilently(linkTimeout)
		n.world.After(period, restart)
	}
}

// scheduleRegionOutage separates one site from the others for period, starting after half of it.
func (n *network) scheduleRegionOutage(period time.Duration) {
	site := n.world.Random().IntN(len(n.sites.Sites))
	var inside, outside []*simulation.Node
	for _, m := range slices.Concat(n.members[:]...) {
		if m.machine.site != site {
			outside = append(outside, m.Node)
			continue
		}
		inside = append(inside, m.Node)
		n.world.After(period/2, func() { m.machine.isCutOff = true })
		n.world.After(period/2+period, func() { m.machine.isCutOff = false })
	}
	n.world.After(period/2, func() { n.world.Partition(inside, outside) })
	n.world.After(period/2+period, n.world.Heal)
}

// assignBehaviors gives the behaviours of list, which is ROLE:BEHAVIOR[@DELAY]:COUNT,..., to the nodes with the lowest
// indexes, as "remint bench" does. That spreads them evenly over sites and machines. DELAY counts from stepAt.
func assignBehaviors(list string, size devkeys.Size, stepAt time.Time) (map[peer.ID]string, error) {
	behaviors, faultyCounts := map[peer.ID]string{}, map[peer.Role]int{}
	honestCounts := map[peer.Role]int{
		peer.Collector: size.Clusters * size.ClusterSize, peer.Consensus: size.Consensus, peer.Executor: size.Executors, peer.Verifier: size.Verifiers,
	}
	for entry := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		roleName, rest, _ := strings.Cut(entry, ":")
		behavior, countText, _ := strings.Cut(rest, ":")
		role, err := peer.ParseRole(roleName)
		if err != nil {
			return nil, err
		}
		if behavior, err = node.ScheduleBehavior(behavior, stepAt); err != nil {
			return nil, err
		}
		count, err := strconv.Atoi(countText)
		if err != nil || count < 0 || count > honestCounts[role] {
			return nil, fmt.Errorf("byzantine=%q, expected ROLE:BEHAVIOR:COUNT with a COUNT of at most %d", entry, honestCounts[role])
		}
		for range count {
			behaviors[peer.ID{Role: role, Index: faultyCounts[role]}] = behavior
			faultyCounts[role]++
		}
		honestCounts[role] -= count
	}
	return behaviors, nil
}
