package benchmark

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

// setupTime precedes each warm-up. In it the last scenario drains, and the next one's drops are created.
const setupTime = 10 * time.Second

// Config describes a benchmark. All machines need the same one, apart from Start.Host.
type Config struct {
	// Directory holds the network that was generated from Hosts.
	Directory, ResultDirectory string
	Hosts                      []devnet.Host
	// Start.Host is this machine's address in Hosts. If it is empty, this process does the part of every machine.
	Start     devnet.StartOptions
	Scenarios []Scenario
	// StartTime begins the first scenario. If it is zero, that begins when the network is ready.
	StartTime time.Time
	// Seed selects the machines that fail, and when.
	Seed uint64
	// Each scenario steps from WarmupRate to Rate after Warmup.
	Rate, WarmupRate uint64
	Warmup           time.Duration
	// AuditFraction is the share of the heights that the audit executes again.
	AuditFraction float64
	Log           *os.File
}

func (c *Config) getResultPath(format string, arguments ...any) string {
	return filepath.Join(c.ResultDirectory, fmt.Sprintf(format, arguments...))
}

// listNodeSites returns the site of each node of manifest: the emulated one, or else that of its host.
func (c *Config) listNodeSites(manifest *devnet.Manifest) (sites []string) {
	hostSites := map[string]string{}
	for _, host := range c.Hosts {
		hostSites[host.Address] = host.Site
	}
	executorCount := 0
	for index, id := range manifest.ListIDs() {
		// The executors precede the workers, which were dealt to them in turn.
		switch id.Role {
		case peer.Executor:
			executorCount++
		case peer.Worker:
			id.Index %= executorCount
		}
		emulated := c.Start.EmulatedSites
		if emulated != nil {
			sites = append(sites, emulated.Sites[emulated.GetSite(id.Index)])
		} else {
			sites = append(sites, hostSites[manifest.Nodes[index].Host])
		}
	}
	return sites
}

// listGatewaySites returns the site of each of manifest.Gateways, which are the first nodes of a manifest.
func (c *Config) listGatewaySites(manifest *devnet.Manifest) []string {
	return c.listNodeSites(manifest)[:len(manifest.Gateways)]
}

func (c *Config) checkSites(manifest *devnet.Manifest) error {
	sites := c.listGatewaySites(manifest)
	for _, scenario := range c.Scenarios {
		if scenario.followerReadRate > 0 && len(manifest.Followers) == 0 {
			return fmt.Errorf("scenario %s has follower-reads, but the network has no follower: add follower=COUNT to the hosts file", scenario.Name)
		}
		if scenario.needsSites && slices.Min(sites) == slices.Max(sites) {
			return fmt.Errorf(
				"scenario %s needs gateways in at least two sites: use --emulate-sites, or site=NAME in the hosts file",
				scenario.Name,
			)
		}
	}
	return nil
}

func (c *Config) isLocal(host string) bool { return c.Start.Host == "" || c.Start.Host == host }

// period is a scheduled scenario.
type period struct {
	Scenario
	// name is the prefix of its result files.
	name                  string
	warmupTime, startTime time.Time
	faults                []fault
	// The first of consensusNodes proposes, if the scenario changes the epoch.
	consensusNodes []devnet.NodeEntry
}

func (c *Config) schedulePeriods(manifest *devnet.Manifest) (periods []period) {
	machines, nextTime := listMachines(manifest.Nodes, c.listNodeSites(manifest)), c.StartTime
	for index, scenario := range c.Scenarios {
		p := period{Scenario: scenario, name: fmt.Sprintf("%d-%s", index+1, scenario.Name), warmupTime: nextTime.Add(setupTime)}
		p.startTime = p.warmupTime.Add(c.Warmup)
		p.faults = scenario.listFaults(machines, c.listGatewaySites(manifest),
			rand.New(rand.NewPCG(c.Seed, uint64(index))))
		p.consensusNodes = slices.DeleteFunc(slices.Clone(manifest.Nodes), func(node devnet.NodeEntry) bool { return node.Role != peer.Consensus })
		periods, nextTime = append(periods, p), p.startTime.Add(p.Duration)
	}
	return periods
}

// Run does this machine's part. If that is only to run nodes, it keeps them running until ctx ends, even after an
// error, because the generators still await their last answers and check the ledger.
func Run(ctx context.Context, config Config) error {
	manifest, err := devnet.ReadManifest(config.Directory)
	if err != nil {
		return err
	}
	generators, err := listGenerators(&config, manifest)
	err = errors.Join(err, config.checkSites(manifest), os.MkdirAll(config.ResultDirectory, 0o755))
	if err != nil {
		return err
	}
	var network *devnet.Network
	if len(generators) == 0 || config.Start.Host == "" {
		if network, err = devnet.Start(ctx, config.Directory, config.Start); err != nil {
			return err
		}
		defer network.Stop()
		if err := network.WaitUntilReady(ctx); err != nil {
			return err
		}
		fmt.Fprintf(config.Log, "ready: %d nodes\n", network.CountNodes())
	}
	if config.StartTime.IsZero() {
		config.StartTime = time.Now().Truncate(time.Second)
	}
	periods := config.schedulePeriods(manifest)
	if lateness := time.Since(periods[0].warmupTime); lateness > 0 {
		fmt.Fprintf(config.Log, "late: this machine became ready %s after the load began\n", lateness.Round(time.Millisecond))
	}
	err = runPeriods(ctx, &config, periods, network, generators)
	if len(generators) == 0 {
		if err != nil {
			fmt.Fprintln(config.Log, "keeping the nodes running after an error:", err)
		}
		<-ctx.Done()
		return err
	}
	if err != nil {
		return err
	}
	if config.Start.Host == "" {
		err := mergeReports(ctx, generators, periods)
		if err != nil {
			return err
		}
	}
	return checkLedger(ctx, generators, periods)
}

// runPeriods continues after a failed period, since the other machines do. network may be nil.
func runPeriods(
	ctx context.Context, config *Config, periods []period, network *devnet.Network, generators []*generator,
) error {
	cores, err := listCores(network)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for periodIndex, p := range periods {
		if len(cores) > 0 {
			group.Go(func() error { return config.recordUsage(ctx, cores, &p) })
		}
		if p.stealsTime {
			random := rand.New(rand.NewPCG(config.Seed, uint64(crc32.ChecksumIEEE(fmt.Append(nil, config.Start.Host, periodIndex)))))
			group.Go(func() error { return stealCores(ctx, cores, &p, random) })
		}
		for _, f := range p.faults {
			group.Go(func() error {
				if err := f.moveToLeader(ctx, config, p.consensusNodes, p.startTime); err != nil || !config.isLocal(f.Machine) {
					return err
				}
				return f.inject(ctx, network, p.startTime)
			})
		}
		for index, node := range p.consensusNodes {
			if p.changesEpoch && config.isLocal(node.Host) {
				group.Go(func() error { return config.runOperator(ctx, &p, node.Name, index == 0) })
			}
		}
		for _, g := range generators {
			group.Go(func() error { return g.offerLoad(ctx, &p) })
		}
		if len(generators) == 0 || generators[0].index > 0 {
			continue
		}
		if p.changesEpoch {
			group.Go(func() error { return config.recordChange(ctx, &p) })
		}
		if len(p.faults) > 0 {
			group.Go(func() error { return fileio.WriteJSON(config.getResultPath("%s-faults.json", p.name), p.faults, 0o644) })
		}
	}
	return group.Wait()
}
