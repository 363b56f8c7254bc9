package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/tool/audit"
)

// auditProgressSeconds is the time between progress lines.
const auditProgressSeconds = 10

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "audit --dir DIRECTORY [--sample FRACTION] [--recent N] [--to HEIGHT]", Args: cobra.NoArgs,
		Short: "Check every seal from genesis and execute the sealed heights again",
		Long: "Checks the seal, executor signatures, draw and approvals of every height, and executes the heights again on all cores.\n" +
			"With --sample it executes a random part of them, from state proofs if it is small and the executors still serve\n" +
			"those, and otherwise from the genesis state and the sealed writes. It exits with status 1 on any mismatch.\n" +
			"Each executor keeps the latest 384 MiB of state proofs of the current epoch.\n" +
			"Without --to, it fails if no gateway is ready and within --max-staleness after 30 s.",
	}
	var config audit.Config
	network, flags := addConnectionFlags(command), command.Flags()
	flags.Float64Var(&config.SampleFraction, "sample", 1, "the `FRACTION` of the heights to execute again, above 0 and at most 1")
	flags.Uint64Var(&config.RecentHeightCount, "recent", 0, "check only the latest `N` heights, from state proofs alone (default: all heights)")
	flags.StringVar(&config.AccountsPath, "accounts", "", "the accounts `FILE` of the genesis state (default: the one in --dir, or the development accounts)")
	flags.StringVar(&config.TemporaryDirectory, "temp-dir", "", "the `DIRECTORY` that holds the state during the audit (default: the system's temporary directory)")
	toHeight := flags.Uint64("to", 0, "the last `HEIGHT`, for a ledger that has halted (default: the sealed height, which must be current)")
	isJSON := flags.Bool("json", false, "print the report as JSON")
	command.MarkFlagsMutuallyExclusive("recent", "accounts")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := refuseZeroFlags(flags, "recent", "to"); err != nil {
			return err
		}
		if flags.Changed("to") {
			config.ToHeight = toHeight
		}
		if fraction := config.SampleFraction; !(fraction > 0 && fraction <= 1) {
			return fmt.Errorf("--sample is %v, expected above 0 and at most 1", fraction)
		}
		if config.Client, err = network.openClient(); err != nil {
			return err
		}
		defer config.Client.Close()
		if config.AccountsPath == "" && network.directory != "" {
			path := filepath.Join(network.directory, genesisfile.AccountsName)
			if _, err := os.Stat(path); err == nil {
				config.AccountsPath = path
			}
		}
		config.OnProgress = makeAuditProgressPrinter(command.ErrOrStderr())
		report, err := audit.Run(command.Context(), config)
		if errors.Is(err, genesisfile.ErrNoAccountsFile) {
			return fmt.Errorf("%w: pass --accounts FILE, or --recent N to check the latest heights without the state", err)
		} else if err != nil {
			return fmt.Errorf("audit failed after %d heights: %w", report.HeightCount, err)
		}
		return printAuditReport(command.OutOrStdout(), report, *isJSON)
	}
	return command
}

func makeAuditProgressPrinter(output io.Writer) func(audit.Report) {
	var printedSeconds float64
	return func(report audit.Report) {
		if report.Seconds >= printedSeconds+auditProgressSeconds {
			printedSeconds = report.Seconds
			fmt.Fprintf(output, "checked %d heights and %d transactions; the sealed height is %d\n", report.HeightCount, report.TransactionCount, report.SealedHeight)
		}
	}
}

func printAuditReport(output io.Writer, report audit.Report, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(report)
	}
	_, err := fmt.Fprintf(output, "audit passed: %d heights and %d transactions (%d re-executed) in %.1f s, %.0f tx/s; state root %s\n",
		report.HeightCount, report.TransactionCount, report.ReexecutedCount, report.Seconds, report.TransactionsPerSecond, report.StateRoot)
	if err == nil && report.RepeatedRecordCount > 0 {
		_, err = fmt.Fprintf(output, "%d operations, from height %d on, have a repeated record. Releases without rules version 7 exported and "+
			"indexed their amounts as 0, so export those heights again.\n", report.RepeatedRecordCount, report.FirstRepeatedHeight)
	}
	return err
}
