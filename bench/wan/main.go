//go:build linux

// Command wan runs a command once for each line of a hosts file, each in its own network namespace, and
// forwards their IP packets with the delays of a sites file and random loss. Unlike --emulate-sites, it
// exercises the kernel's TCP. It needs root and the ip command. No packet leaves this process.
//
//	wan -hosts hosts -sites six-regions.json -loss 0.01 remint bench --host '{host}' ...
//
// If some hosts have no nodes, they are load generators, and it stops all commands once theirs have ended.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/tool/devnet"
)

var (
	hostsPath = flag.String("hosts", "", "a hosts file with IPv4 addresses in 10.0.0.0/8, and a site on each line")
	sitesPath = flag.String("sites", "", "a sites file")
	lossRate  = flag.Float64("loss", 0, "share of the packets between hosts with nodes that are lost")
)

func main() {
	flag.Parse()
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "wan:", err)
		os.Exit(1)
	}
}

func run() error {
	if flag.NArg() == 0 || *hostsPath == "" || *sitesPath == "" {
		return errors.New("expected -hosts FILE, -sites FILE and a command")
	}
	hosts, hostsErr := devnet.ReadHosts(*hostsPath)
	sites, sitesErr := topology.Read(*sitesPath)
	err := errors.Join(hostsErr, sitesErr)
	if err != nil {
		return err
	}
	r, err := newRouter(hosts, sites, *lossRate)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	servers, ctx := errgroup.WithContext(ctx)
	var generators errgroup.Group
	hasGenerators := slices.ContainsFunc(hosts, func(host devnet.Host) bool { return !host.HasNodes() })
	for _, host := range hosts {
		group := servers
		if !host.HasNodes() || !hasGenerators {
			group = &generators
		}
		group.Go(func() error { return runInNamespace(ctx, r, host.Address, flag.Args()) })
	}
	err = generators.Wait()
	stop()
	return errors.Join(err, servers.Wait())
}
