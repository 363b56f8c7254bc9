package benchmark

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

// generator sends one share of the load, and checks what it was answered.
type generator struct {
	*Config
	index, count int
	// gatewayFlags list the gateways of the generator's site first.
	gatewayFlags []string
}

// findGenerator returns the generator of config.Start.Host, or nil if that machine has nodes.
func findGenerator(config *Config, manifest *devnet.Manifest) (*generator, error) {
	if config.Start.Host == "" {
		return &generator{Config: config, count: 1}, nil
	}
	sites := map[string]string{}
	var addresses []string
	for _, host := range config.Hosts {
		if sites[host.Address] = host.Site; host.Counts == [peer.RoleCount]int{} {
			addresses = append(addresses, host.Address)
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("the hosts file has no load generator, expected a line with only an address and site=NAME")
	}
	g := &generator{Config: config, index: slices.Index(addresses, config.Start.Host), count: len(addresses)}
	if g.index < 0 {
		return nil, nil
	}
	var near, distant []string
	// The manifest lists the gateways first, in the order of their URLs.
	for index, url := range manifest.Gateways {
		if sites[manifest.Nodes[index].Host] == sites[config.Start.Host] {
			near = append(near, "--gateway="+url)
		} else {
			distant = append(distant, "--gateway="+url)
		}
	}
	g.gatewayFlags = append(slices.Concat(near, distant), fmt.Sprint("--prefer=", len(near)))
	return g, nil
}

func (g *generator) getHistoryPath(p *period) string {
	return filepath.Join(g.Directory, fmt.Sprintf("%s-history-%d.jsonl", p.name, g.index))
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
	group.Go(func() error {
		return g.runCommand(ctx, g.getResultPath("%s-summary-%d.txt", p.name, g.index), slices.Concat([]string{
			"load", "--workload=drop", "--timeline", fmt.Sprint("--rate=", g.Rate), fmt.Sprint("--duration=", p.Duration),
			fmt.Sprint("--warmup=", g.Warmup), fmt.Sprint("--warmup-rate=", g.WarmupRate),
			fmt.Sprintf("--shard=%d/%d", g.index, g.count), fmt.Sprint("--start-at=", p.warmupTime.Unix()),
			"--report=" + g.getResultPath("%s-report-%d.json", p.name, g.index), "--history=" + g.getHistoryPath(p),
		}, g.gatewayFlags, p.loadFlags)...)
	})
	return group.Wait()
}

// checkLedger compares the generator's histories with a replay of the ledger. The first generator also audits it.
func (g *generator) checkLedger(ctx context.Context, periods []period) error {
	exportPath := filepath.Join(g.Directory, fmt.Sprintf("export-%d.jsonl", g.index))
	if err := g.runCommand(ctx, exportPath, append([]string{"export"}, g.gatewayFlags...)...); err != nil {
		return err
	}
	arguments := []string{"check", "--export=" + exportPath}
	for index := range periods {
		arguments = append(arguments, g.getHistoryPath(&periods[index]))
	}
	if err := g.runCommand(ctx, g.getResultPath("check-%d.txt", g.index), arguments...); err != nil || g.index > 0 {
		return err
	}
	return g.runCommand(ctx, g.getResultPath("audit.txt"), append([]string{"audit", fmt.Sprint("--sample=", g.AuditFraction)}, g.gatewayFlags...)...)
}

// runCommand runs a command on the network's directory, with its standard output in a new file at outputPath.
func (g *generator) runCommand(ctx context.Context, outputPath string, arguments ...string) error {
	output, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	defer output.Close()
	command := exec.CommandContext(ctx, g.Start.Executable, append(arguments, "--dir="+g.Directory)...)
	command.Stdout, command.Stderr = output, g.Log
	if err := command.Run(); err != nil {
		return fmt.Errorf("remint %s, with output in %s: %w", arguments[0], outputPath, err)
	}
	_, err = fmt.Fprintln(g.Log, "wrote", outputPath)
	return err
}
