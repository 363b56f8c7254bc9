package benchmark

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

// maxClientGateways is the limit of client.Config.Gateways.
const maxClientGateways = 64

// generator sends one share of the load, and checks what it was answered.
type generator struct {
	*Config
	index, count int
	// gatewayFlags list the gateways of the generator's site first, followerFlags likewise the followers, and playerFlags both.
	gatewayFlags, followerFlags, playerFlags []string
}

// listGenerators returns the generators that run on this machine. If that is the only machine, each site
// with a gateway has one.
func listGenerators(config *Config, manifest *devnet.Manifest) (generators []*generator, err error) {
	nodeSites, gatewaySites := config.listNodeSites(manifest), config.listGatewaySites(manifest)
	addGenerator := func(index, count int, site string) {
		generators = append(generators, &generator{
			Config: config, index: index, count: count,
			gatewayFlags:  makeGatewayFlags(manifest.Gateways, nodeSites, site),
			followerFlags: makeGatewayFlags(manifest.Followers, nodeSites[len(gatewaySites):], site),
			playerFlags:   makeGatewayFlags(slices.Concat(manifest.Gateways, manifest.Followers), nodeSites, site),
		})
	}
	if config.Start.Host == "" {
		sites := slices.Compact(slices.Sorted(slices.Values(gatewaySites)))
		for index, site := range sites {
			addGenerator(index, len(sites), site)
		}
		return generators, nil
	}
	hosts := slices.DeleteFunc(slices.Clone(config.Hosts), devnet.Host.HasNodes)
	if len(hosts) == 0 {
		return nil, errors.New(
			"the hosts file has no load generator, expected a line with only an address and site=NAME",
		)
	}
	for index, host := range hosts {
		if host.Address == config.Start.Host {
			addGenerator(index, len(hosts), host.Site)
		}
	}
	return generators, nil
}

// makeGatewayFlags returns the flags of a client that prefers the gateways in site.
func makeGatewayFlags(urls, gatewaySites []string, site string) []string {
	var near, distant []string
	for index, url := range urls {
		if gatewaySites[index] == site {
			near = append(near, "--gateway="+url)
		} else {
			distant = append(distant, "--gateway="+url)
		}
	}
	flags := slices.Concat(near, distant)
	return append(flags[:min(len(flags), maxClientGateways)], fmt.Sprint("--prefer=", min(len(near), maxClientGateways)))
}

func (g *generator) getHistoryPath(p *period) string {
	return filepath.Join(g.Directory, fmt.Sprintf("%s-history-%d.jsonl", p.name, g.index))
}

func (g *generator) getReportPath(p *period) string {
	return g.getResultPath("%s-report-%d.json", p.name, g.index)
}

// mergeReports writes the summary of each period over all generators.
func mergeReports(ctx context.Context, generators []*generator, periods []period) error {
	all := slices.Clone(periods)
	for _, p := range periods {
		if p.followerReadRate > 0 {
			all = append(all, *p.makeReadPeriod())
		}
	}
	for _, p := range all {
		arguments := []string{"load", "merge"}
		for _, g := range generators {
			arguments = append(arguments, g.getReportPath(&p))
		}
		first := generators[0]
		err := first.runExecutable(ctx, first.getResultPath("%s-summary.txt", p.name), arguments...)
		if err != nil {
			return err
		}
	}
	return nil
}

// offerLoad runs the load of p. The first generator also measures the nodes.
func (g *generator) offerLoad(ctx context.Context, p *period) error {
	if err := load.SleepUntil(ctx, p.warmupTime.Add(-setupTime)); err != nil {
		return err
	}
	var group errgroup.Group
	if g.index == 0 {
		group.Go(func() error {
			if err := load.SleepUntil(ctx, p.startTime); err != nil {
				return err
			}
			return g.runCommand(ctx, g.getResultPath("%s-stats.json", p.name), "stats", "--json", fmt.Sprint("--interval=", p.Duration))
		})
	}
	gatewayFlags := g.gatewayFlags
	if slices.Contains(p.loadFlags, playersFlag) {
		gatewayFlags = g.playerFlags
	}
	group.Go(func() error {
		return g.runLoad(ctx, p, slices.Concat([]string{
			fmt.Sprint("--rate=", g.Rate), fmt.Sprint("--warmup-rate=", g.WarmupRate), "--history=" + g.getHistoryPath(p),
		}, gatewayFlags, p.loadFlags))
	})
	if p.followerReadRate > 0 {
		group.Go(func() error {
			return g.runLoad(ctx, p.makeReadPeriod(), append([]string{"--rate=0", fmt.Sprint("--read-rate=", p.followerReadRate)}, g.followerFlags...))
		})
	}
	return group.Wait()
}

// makeReadPeriod returns p under the name of the result files of its reads from followers.
func (p *period) makeReadPeriod() *period {
	reads := *p
	reads.name += "-reads"
	return &reads
}

func (g *generator) runLoad(ctx context.Context, p *period, flags []string) error {
	return g.runCommand(ctx, g.getResultPath("%s-summary-%d.txt", p.name, g.index), append([]string{
		"load", "--workload=drop", "--timeline", fmt.Sprint("--duration=", p.Duration), fmt.Sprint("--warmup=", g.Warmup),
		fmt.Sprintf("--shard=%d/%d", g.index, g.count), fmt.Sprint("--start-at=", p.warmupTime.Unix()), "--report=" + g.getReportPath(p),
	}, flags...)...)
}

// checkLedger compares the histories of this machine's generators with a replay of the ledger. The machine of
// the first generator also audits it.
func checkLedger(ctx context.Context, generators []*generator, periods []period) error {
	g := generators[0]
	exportPath := filepath.Join(g.Directory, fmt.Sprintf("export-%d.jsonl", g.index))
	if err := g.runCommand(ctx, exportPath, append([]string{"export"}, g.gatewayFlags...)...); err != nil {
		return err
	}
	arguments := []string{"check", "--export=" + exportPath}
	for index := range periods {
		for _, sender := range generators {
			arguments = append(arguments, sender.getHistoryPath(&periods[index]))
		}
	}
	if err := g.runCommand(ctx, g.getResultPath("check-%d.txt", g.index), arguments...); err != nil || g.index > 0 {
		return err
	}
	return g.runCommand(ctx, g.getResultPath("audit.txt"), append([]string{"audit", fmt.Sprint("--sample=", g.AuditFraction)}, g.gatewayFlags...)...)
}

// runCommand runs a command on the network's directory, with its standard output in a new file at outputPath.
func (g *generator) runCommand(ctx context.Context, outputPath string, arguments ...string) error {
	return g.runExecutable(ctx, outputPath, append(arguments, "--dir="+g.Directory)...)
}

func (g *generator) runExecutable(ctx context.Context, outputPath string, arguments ...string) error {
	output, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, g.Start.Executable, arguments...)
	command.Stdout, command.Stderr = output, g.Log
	if err := command.Run(); err != nil {
		return fmt.Errorf("remint %s, with output in %s: %w", arguments[0], outputPath, err)
	}
	_, err = fmt.Fprintln(g.Log, "wrote", outputPath)
	return err
}
