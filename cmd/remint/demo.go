package main

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/tool/audit"
	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/load"
)

// demoRatePerCore leaves slack, although every executor and verifier of the demo runs each transaction.
const demoRatePerCore = 40

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Start a small network, run a drop, audit it and stop", Args: cobra.NoArgs}
	var spec devnet.Spec
	config := load.Config{Workload: "drop", Progress: getProgressOutput()}
	flags := command.Flags()
	addSpecFlags(flags, &spec)
	flags.Lookup("block-interval-ms").Usage += "; by default up to 400 on fewer than 8 cores"
	flags.Float64Var(&config.Rate, "rate", float64(demoRatePerCore*runtime.GOMAXPROCS(0)), "transactions per second")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "length of the drop")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := config.Validate(); err != nil {
			return err
		}
		directory, err := os.MkdirTemp("", "remint-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		network, err := startDemoNetwork(command, directory, spec)
		if err != nil {
			return err
		}
		defer network.Stop()
		if config.Client, err = (&connection{directory: directory}).openClient(); err != nil {
			return err
		}
		defer config.Client.Close()
		return runDemoDrop(command, config)
	}
	return command
}

func startDemoNetwork(command *cobra.Command, directory string, spec devnet.Spec) (*devnet.Network, error) {
	profile, err := devnet.GetProfile("small")
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(command.OutOrStdout(), "starting %d collectors, %d consensus nodes, %d executors, %d verifiers and %d gateways\n",
		profile.Clusters*profile.ClusterSize, profile.Consensus, profile.Executors, profile.Verifiers, profile.Gateways)
	applyProfile(&spec, profile, command.Flags())
	if err := devnet.Generate(directory, spec); err != nil {
		return nil, err
	}
	return startNetwork(command, directory, devnet.StartOptions{})
}

func runDemoDrop(command *cobra.Command, config load.Config) error {
	ctx, output := command.Context(), command.OutOrStdout()
	fmt.Fprintf(output, "players buy from one drop and trade at %.0f tx/s for %s\n", config.Rate, config.Duration)
	summary, err := load.Run(ctx, config)
	if err != nil {
		return err
	}
	if err := summary.WriteText(output); err != nil {
		return err
	}
	report, err := audit.Run(ctx, audit.Config{Client: config.Client})
	if err != nil {
		return fmt.Errorf("audit failed after %d heights: %w", report.HeightCount, err)
	}
	if unansweredCount := summary.RefusedCount + summary.TimeoutCount; unansweredCount > 0 {
		return fmt.Errorf("%d of %d transactions got no receipt: try a --rate below %.0f", unansweredCount, summary.TransactionCount, config.Rate)
	}
	return printAuditReport(output, report, false)
}
