package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/tool/devnet"
	"github.com/remint/remint/internal/tool/monitor"
)

func newStatsCommand() *cobra.Command {
	command := &cobra.Command{Use: "stats --dir DIRECTORY", Short: "Measure CPU and memory by role, and the time of each pipeline stage", Args: cobra.NoArgs}
	directory := addDirectoryFlag(command, "the network's directory")
	interval := command.Flags().Duration("interval", 10*time.Second, "how long to measure")
	scrapeCount := command.Flags().Int("scrapes", 2, "readings in the interval; more than 2 print memory over time")
	verbose := command.Flags().Bool("verbose", false, "also print every counter and gauge")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		manifest, err := devnet.ReadManifest(*directory)
		if err != nil {
			return err
		}
		report, err := monitor.Measure(command.Context(), manifest.Nodes, *interval, *scrapeCount)
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		return report.WriteTables(command.OutOrStdout(), *verbose)
	}
	return command
}
