package main

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/history"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check --dir DIRECTORY --export FILE [--history FILE...]", Short: "Check exports and client histories against the ledger's promises",
		Long: "Replays the largest export through an independent model of the marketplace, and compares the histories and the\n" +
			"other exports with it. Exports must start at genesis, and one must be taken after the histories end.\n" +
			"Further arguments are histories too.",
	}
	directory := addDirectoryFlag(command, "the directory of a development network, with genesis.json")
	exportPaths := command.Flags().StringArray("export", nil, "a `FILE` written by remint export (repeatable)")
	requireFlags(command, "export")
	historyPaths := command.Flags().StringArray("history", nil, "a `FILE` written by remint load --history (repeatable)")
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		genesis, err := readModelGenesis(filepath.Join(*directory, genesisfile.GenesisName))
		if err != nil {
			return err
		}
		report, err := history.Check(genesis, *exportPaths, append(*historyPaths, arguments...))
		if err != nil {
			return err
		}
		if err := printCheckReport(command.OutOrStdout(), report, *isJSON); err != nil {
			return err
		}
		if report.ViolationCount > 0 {
			return fmt.Errorf("violation_count=%d, expected 0", report.ViolationCount)
		}
		return nil
	}
	return command
}

func readModelGenesis(path string) (history.Genesis, error) {
	committee, err := genesisfile.Load(path)
	if err != nil {
		return history.Genesis{}, err
	}
	genesis := &committee.Genesis
	if !genesis.Development {
		return history.Genesis{}, fmt.Errorf("%s has development=false, but the model starts from the development state", path)
	}
	aging, err := market.PlanAging(genesis.AccountCount, genesis.AgedEntryCount)
	var oldDrops []history.OldDrop
	for id, old := range aging.VisitDrops {
		oldDrops = append(oldDrops, history.OldDrop{ID: id, Creator: old.Creator, Supply: old.Supply, Price: old.Price, Limit: old.Limit, RoyaltyBps: old.RoyaltyBps})
	}
	return history.Genesis{
		AccountCount: genesis.AccountCount, RulesVersion: uint64(genesis.Parameters.RulesVersion), Fee: genesis.Parameters.Fee, TimeMs: genesis.TimeMs,
		OldDrops: oldDrops, FindOldOwner: aging.FindOwner,
	}, err
}

func printCheckReport(output io.Writer, report *history.Report, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(report)
	}
	for _, violation := range report.Violations {
		fmt.Fprintln(output, violation)
	}
	_, err := fmt.Fprintf(output, "checked %d transactions (%d executed) up to height %d, %d confirmed outcomes and %d reads: %d violations\n",
		report.TransactionCount, report.ExecutedCount, report.LastHeight, report.OutcomeCount, report.ReadCount, report.ViolationCount)
	return err
}
