package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/tool/backoffice"
)

func newIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "index --dir DIRECTORY --postgres URL",
		Short: "Follow the verified ledger into PostgreSQL tables, and send webhooks",
		// The error of cobra.NoArgs would print a URL with its password.
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return errors.New("index takes no arguments, expected --postgres URL")
			}
			return nil
		},
	}
	var index backoffice.Index
	flags := command.Flags()
	url := flags.String("postgres", "", "the database's `URL`, such as postgres://USER@HOST/DATABASE; PGPASSWORD can supply the password")
	webhooksPath := flags.String("webhooks", "", "a JSON `FILE` with the endpoints of webhooks")
	flags.BoolVar(&index.SkipsPrunedHeights, "skip-pruned", false, "if all gateways lack the next height, load the state again and leave a gap in the history")
	reconciles := flags.Bool("reconcile", false, "compare the tables with proofs, and exit with status 1 if they differ")
	historyHeightCount := flags.Uint64("history-heights", 0, "with --reconcile, compare the history of only the last `N` heights (default all)")
	requireFlags(command, "postgres")
	command.MarkFlagsMutuallyExclusive("reconcile", "webhooks")
	command.MarkFlagsMutuallyExclusive("reconcile", "skip-pruned")
	setClientAction(command, func(ledger *client.Client) (err error) {
		index.Ledger = ledger
		if index.Database, err = backoffice.ParseDatabaseURL(*url); err != nil {
			return fmt.Errorf("--postgres: %w", err)
		}
		if *reconciles {
			if !flags.Changed("history-heights") {
				*historyHeightCount = math.MaxUint64
			}
			return index.Reconcile(command.Context(), *historyHeightCount, command.OutOrStdout())
		} else if flags.Changed("history-heights") {
			return errors.New("--history-heights needs --reconcile")
		}
		if *webhooksPath != "" {
			if index.Endpoints, err = backoffice.ReadEndpoints(*webhooksPath); err != nil {
				return fmt.Errorf("--webhooks: %w", err)
			}
		}
		command.SetErr(logqueue.Stderr)
		index.Logger = slog.New(slog.NewTextHandler(logqueue.Stderr, nil))
		if err := index.Run(command.Context()); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
	return command
}
