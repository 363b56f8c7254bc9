//go:build byzantine && fakecrypto

package dropday

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/tool/monitor"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// The network is idle for idleDuration, and then has warmupShare of the rate for the warm-up.
	idleDuration, defaultWarmup = 4 * time.Second, 3 * time.Second
	warmupShare                 = 0.12
	// maxWarmupRate keeps the warm-up of an overload below the capacity.
	maxWarmupRate = 6000
	// drainSeconds is how long answers are awaited after the load.
	drainSeconds = 10
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Network is A, C, E, H, R, W or small, and Scenario is healthy, slow, slowdown, outage, leader-outage, region, pauses or epoch.
	Network, Scenario string
	// VerifierCount, unless it is 0, replaces that of Network. The number of their machines changes in proportion.
	VerifierCount int
	// Work, unless it is 0, replaces the iterations of the contract.
	Work int
	// LinkBitsPerSecond, unless it is 0, replaces the bandwidth of each machine.
	LinkBitsPerSecond float64
	Noise             Noise
	// Sites is nil for three sites 80 ms apart. Labeling selects what the nodes register.
	Sites    *topology.Topology
	Labeling topology.Labeling
	// PacketLossRate is that of simulation.Network.
	PacketLossRate float64
	// FaultsOnlyVerifiers limits the slow and outage scenarios to verifier machines.
	FaultsOnlyVerifiers bool
	// Byzantine is a list of ROLE:BEHAVIOR[@DELAY]:COUNT, separated by commas. DELAY counts from the step.
	Byzantine string
	// Rate is in transactions per second, each of which goes to CopyCount gateways.
	Rate, CopyCount int
	// MaxCopyCount, if it is larger, gives each transaction of the full load a uniform count up to it.
	MaxCopyCount int
	// IsSponsored makes one account pay every fee.
	IsSponsored bool
	// Duration is that of the full load. FaultPeriod is how long machines stay slow or silent.
	Duration, FaultPeriod time.Duration
	// Warmup is the duration of the light load, or 0 for the default.
	Warmup time.Duration
	Logger *slog.Logger
}

// Run simulates a step from a light load to config.Rate.
func Run(config Config) (*Report, error) {
	shape, isKnown := layouts[config.Network]
	injectFaults := scenarios[config.Scenario]
	if !isKnown || injectFaults == nil {
		return nil, fmt.Errorf("network=%q and scenario=%q, expected one of %v and one of %v",
			config.Network, config.Scenario, slices.Sorted(maps.Keys(layouts)), slices.Sorted(maps.Keys(scenarios)))
	}
	if config.Rate < shape.scale || config.CopyCount < 1 || config.Duration < time.Second || config.FaultPeriod <= 0 {
		return nil, fmt.Errorf(
			"%+v: expected a Rate of at least %d, a Duration of at least 1s, and a positive CopyCount and FaultPeriod",
			config, shape.scale,
		)
	}
	if config.VerifierCount > 0 {
		machineCount := &shape.machineCounts[peer.Verifier]
		*machineCount = max(*machineCount*config.VerifierCount/shape.size.Verifiers, 1)
		shape.size.Verifiers = config.VerifierCount
	}
	shape.work, shape.linkBitsPerSecond = cmp.Or(config.Work, shape.work), config.LinkBitsPerSecond
	shape.sites, shape.labeling = cmp.Or(config.Sites, topology.NewEquidistant(3, 80*time.Millisecond)), config.Labeling
	credit.ConfigureModel(uint64(shape.scale))
	executor.ConfigureModel(shape.scale)
	execution.ConfigureModel(shape.coreCount, shape.scale, shape.work)
	world := simulation.NewWorld(config.Seed, simulation.Options{
		Network: simulation.Network{
			Delay: localDelay, Jitter: 3 * time.Millisecond, PacketLossRate: config.PacketLossRate,
		},
		MaxSyncDelay: 3500 * time.Microsecond, Logger: config.Logger,
	})
	warmupDuration := cmp.Or(config.Warmup, defaultWarmup)
	behaviors, err := assignBehaviors(config.Byzantine, shape.size, world.Now().Add(idleDuration+warmupDuration))
	if err != nil {
		return nil, err
	}
	n, err := startNetwork(world, shape, behaviors, config.Scenario == epochScenario)
	if err != nil {
		return nil, err
	}
	for _, m := range slices.Concat(n.machines[:]...) {
		n.scheduleStall(m)
		n.schedulePause(m)
	}
	n.applyNoise(config.Noise, config.Seed)
	world.RunFor(idleDuration)
	g := startGenerator(n, config.CopyCount, config.IsSponsored)
	g.scheduleLoad(min(int(warmupShare*float64(config.Rate)), maxWarmupRate), warmupDuration)
	world.RunFor(warmupDuration)
	g.requests, g.maxCopyCount = nil, config.MaxCopyCount
	g.scheduleLoad(config.Rate, config.Duration)
	n.faultsOnlyVerifiers = config.FaultsOnlyVerifiers
	injectFaults(n, config.FaultPeriod)
	return g.measureLoad(config.Duration)
}

// measureLoad runs the load, and then until every transaction has an answer.
func (g *generator) measureLoad(duration time.Duration) (*Report, error) {
	report := &Report{scale: g.scale, StoppedVerifiers: g.stoppedVerifiers, Roles: monitor.Report{}}
	before, err := g.takeSnapshots()
	if err != nil {
		return nil, err
	}
	g.takeFrozenVerifiers()
	var flagged, demoted bitmap.Bitmap
	g.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if sent, isReport := message.(*protocol.DemotionReport); isReport && to.Index == 0 {
			flagged = flagged.Union(sent.Flagged)
		} else if proposal, isProposal := message.(*simplex.Proposal); isProposal {
			demoted = demoted.Union(g.committee.Sampling().DecodePopulation(proposal.Block.Header.ChainState.Demoted).Demoted)
		}
	})
	for range duration / time.Second {
		flagged, demoted = nil, nil
		cpuTime := g.sumVerifierTime()
		g.world.RunFor(time.Second)
		report.Seconds = append(report.Seconds, Second{
			Demoted: g.getDemoted(), DemotedInAnyBlock: demoted, Failed: flagged, Frozen: g.takeFrozenVerifiers(),
			VerifierCores: (g.sumVerifierTime() - cpuTime).Seconds(),
		})
	}
	report.SlowedVerifiers = g.slowedVerifiers
	after, err := g.takeSnapshots()
	if err != nil {
		return nil, err
	}
	for _, m := range slices.Concat(g.members[:]...) {
		report.Roles.AddSnapshots(m.ID().Role, before[m.Metrics()], after[m.Metrics()])
	}
	for second := 0; second < drainSeconds && slices.ContainsFunc(g.requests, func(r *request) bool { return !r.isAnswered() }); second++ {
		g.world.RunFor(time.Second)
	}
	report.addRequests(g.requests)
	return report, g.world.Err()
}

// takeSnapshots is keyed by registry, so that a node which restarts has no pair of snapshots.
func (n *network) takeSnapshots() (snapshots map[*prometheus.Registry]monitor.Snapshot, err error) {
	snapshots = map[*prometheus.Registry]monitor.Snapshot{}
	for _, m := range slices.Concat(n.members[:]...) {
		if snapshots[m.Metrics()], err = monitor.TakeSnapshot(m.Metrics(), n.world.Now(), m.GetCPUTime()); err != nil {
			return nil, fmt.Errorf("%s: %w", m.ID(), err)
		}
	}
	return snapshots, nil
}

func (n *network) sumVerifierTime() (total time.Duration) {
	for _, m := range n.members[peer.Verifier] {
		total += m.GetCPUTime()
	}
	return total
}

// getDemoted returns the demoted verifiers of the highest finalized block.
func (n *network) getDemoted() (demoted bitmap.Bitmap) {
	var height uint64
	for _, m := range n.members[peer.Consensus] {
		if role, isHonest := m.role.(*consensus.Node); isHonest {
			if tip := role.GetStatus().Tip; tip.Height > height {
				height, demoted = tip.Height, n.committee.Sampling().DecodePopulation(tip.ChainState.Demoted).Demoted
			}
		}
	}
	return demoted
}
