package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

// core is a processor on which nodes of this machine may run. Its role is that of most of them.
type core struct {
	index int
	role  peer.Role
	// injectedNs is the time that stealTime has taken.
	injectedNs atomic.Int64
}

// listCores returns the cores of the nodes that network, which may be nil, has started.
func listCores(network *devnet.Network) (cores []*core, err error) {
	if network == nil {
		return nil, nil
	}
	nodeCounts := map[int][peer.RoleCount]int{}
	for _, node := range network.ListStartedNodes() {
		indexes, err := listAllowedCores(node.PID)
		if err != nil {
			return nil, fmt.Errorf("read the CPU affinity of %s: %w", node.Name, err)
		}
		for _, index := range indexes {
			counts := nodeCounts[index]
			counts[node.Role]++
			nodeCounts[index] = counts
		}
	}
	for _, index := range slices.Sorted(maps.Keys(nodeCounts)) {
		counts := nodeCounts[index]
		cores = append(cores, &core{index: index, role: peer.Role(slices.Index(counts[:], slices.Max(counts[:])))})
	}
	return cores, nil
}

// stealCores takes time from cores during p and its warm-up.
func stealCores(ctx context.Context, cores []*core, p *period, random *rand.Rand) error {
	var group errgroup.Group
	endTime := p.startTime.Add(p.Duration)
	for role := range peer.RoleCount {
		ofRole := slices.DeleteFunc(slices.Clone(cores), func(c *core) bool { return c.role != role })
		for index, shares := range planStolenShares(role, len(ofRole), endTime.Sub(p.warmupTime), random) {
			group.Go(func() error { return ofRole[index].stealTime(ctx, shares, p.warmupTime, endTime) })
		}
	}
	return group.Wait()
}

// coreUsage divides the time of a core, in seconds or in percent. System includes interrupts, and Stolen both the
// hypervisor's and the injected time.
type coreUsage struct {
	Core   int       `json:"core"`
	Role   peer.Role `json:"role"`
	User   float64   `json:"user_percent"`
	System float64   `json:"system_percent"`
	IOWait float64   `json:"io_wait_percent"`
	Idle   float64   `json:"idle_percent"`
	Stolen float64   `json:"stolen_percent"`
}

// readCoreSeconds returns the usage of each of cores since the boot.
func readCoreSeconds(cores []*core) (usages []coreUsage, err error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := filesystem.Stat()
	for _, c := range cores {
		cpu, injected := stat.CPU[int64(c.index)], time.Duration(c.injectedNs.Load()).Seconds()
		usages = append(usages, coreUsage{
			c.index, c.role, cpu.User + cpu.Nice - injected, cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Iowait, cpu.Idle, cpu.Steal + injected,
		})
	}
	return usages, err
}

// computePercentsSince returns the shares of the time between earlier and u, which are in seconds. All are 0 if no time has passed.
func (u coreUsage) computePercentsSince(earlier coreUsage) coreUsage {
	u.User, u.System, u.IOWait = u.User-earlier.User, u.System-earlier.System, u.IOWait-earlier.IOWait
	u.Idle, u.Stolen = u.Idle-earlier.Idle, u.Stolen-earlier.Stolen
	total := cmp.Or(u.User+u.System+u.IOWait+u.Idle+u.Stolen, 1)
	for _, part := range []*float64{&u.User, &u.System, &u.IOWait, &u.Idle, &u.Stolen} {
		*part = math.Round(1000*max(*part, 0)/total) / 10
	}
	return u
}

// recordUsage writes the usage of cores from the step of p to its end, and logs the stolen time of each role.
func (c *Config) recordUsage(ctx context.Context, cores []*core, p *period) error {
	var samples [2][]coreUsage
	for index, sampleTime := range []time.Time{p.startTime, p.startTime.Add(p.Duration)} {
		err := load.SleepUntil(ctx, sampleTime)
		if err == nil {
			samples[index], err = readCoreSeconds(cores)
		}
		if err != nil {
			return err
		}
	}
	usages := samples[1]
	var stolenPercents [peer.RoleCount][]float64
	for index := range usages {
		usages[index] = usages[index].computePercentsSince(samples[0][index])
		stolenPercents[usages[index].Role] = append(stolenPercents[usages[index].Role], usages[index].Stolen)
	}
	for role, percents := range stolenPercents {
		if len(percents) > 0 {
			fmt.Fprintf(c.Log, "%s: percent stolen from each %s core: %.0f\n", p.name, peer.Role(role), percents)
		}
	}
	name := p.name + "-cores"
	if c.Start.Host != "" {
		name += "-" + c.Start.Host
	}
	return fileio.WriteJSON(c.getResultPath("%s.json", name), usages, 0o644)
}
