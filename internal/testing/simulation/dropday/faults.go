//go:build byzantine && fakecrypto

package dropday

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devkeys"
)

const (
	// Every machine stalls now and then, as virtual machines do. The three values are assumptions.
	meanStallInterval, meanStallDuration = 5 * time.Second, 12 * time.Millisecond
	stallSpeed                           = 1.0 / 16

	slowSpeed = 0.25
	// linkTimeout is the time that the transport takes to find a silent peer.
	linkTimeout = time.Second
)

// scenarios holds the faults by name. Each is called when the full load starts.
var scenarios = map[string]func(n *network, period time.Duration){
	"healthy": func(*network, time.Duration) {},
	"slow":    (*network).slowMachines,
	"outage":  (*network).scheduleOutage,
}

func (n *network) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(n.world.Random().ExpFloat64() * float64(mean))
}

func (n *network) scheduleStall(m *machine) {
	n.world.After(n.drawExponential(meanStallInterval), func() {
		n.reduceSpeed(m, stallSpeed, n.drawExponential(meanStallDuration))
		n.scheduleStall(m)
	})
}

func (n *network) reduceSpeed(m *machine, factor float64, duration time.Duration) {
	m.multiplySpeed(factor)
	n.world.After(duration, func() { m.multiplySpeed(1 / factor) })
}

// drawMachines returns one in every divisor machines of each role, and at least one.
func (n *network) drawMachines(divisor int) (drawn []*machine) {
	for _, machines := range n.machines {
		for _, index := range n.world.Random().Perm(len(machines))[:max(len(machines)/divisor, 1)] {
			drawn = append(drawn, machines[index])
		}
	}
	return drawn
}

// slowMachines runs another tenth of the machines at slowSpeed in each period.
func (n *network) slowMachines(period time.Duration) {
	for _, m := range n.drawMachines(10) {
		n.reduceSpeed(m, slowSpeed, period)
	}
	n.world.After(period, func() { n.slowMachines(period) })
}

// scheduleOutage cuts the power of a quarter of the machines for period, starting after half of it.
// One executor returns with an empty disk.
func (n *network) scheduleOutage(period time.Duration) {
	var members []*member
	for _, m := range n.drawMachines(4) {
		members = append(members, m.members...)
	}
	emptiedIndex := slices.IndexFunc(members, func(m *member) bool { return m.ID().Role == peer.Executor })
	for index, m := range members {
		restart := m.Restart
		if index == emptiedIndex {
			restart = m.RestartWithEmptyDisk
		}
		n.world.After(period/2, func() { m.CrashSilently(linkTimeout) })
		n.world.After(period/2+period, restart)
	}
}

// drawBehaviors gives the behaviours of list, which is ROLE:BEHAVIOR:COUNT,..., to random nodes.
func drawBehaviors(list string, size devkeys.Size, random *rand.Rand) (map[peer.ID]string, error) {
	behaviors := map[peer.ID]string{}
	honest := map[peer.Role][]int{
		peer.Collector: random.Perm(size.Clusters * size.ClusterSize), peer.Consensus: random.Perm(size.Consensus),
		peer.Executor: random.Perm(size.Executors), peer.Verifier: random.Perm(size.Verifiers),
	}
	for entry := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		roleName, rest, _ := strings.Cut(entry, ":")
		behavior, countText, _ := strings.Cut(rest, ":")
		role, err := peer.ParseRole(roleName)
		if err != nil {
			return nil, err
		}
		count, err := strconv.Atoi(countText)
		if err != nil || count < 0 || count > len(honest[role]) {
			return nil, fmt.Errorf("byzantine=%q, expected ROLE:BEHAVIOR:COUNT with a COUNT of at most %d", entry, len(honest[role]))
		}
		for _, index := range honest[role][:count] {
			behaviors[peer.ID{Role: role, Index: index}] = behavior
		}
		honest[role] = honest[role][count:]
	}
	return behaviors, nil
}
