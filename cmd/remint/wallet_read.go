package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/tool/wallet"
)

// newWalletListCommand returns a command that prints the rows of all pages. Each word of use after the first is an ID,
// which is optional in brackets.
func newWalletListCommand(use, summary string, printRows wallet.List) *cobra.Command {
	idCount, optionalCount := strings.Count(use, " "), strings.Count(use, "[")
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(idCount)}
	if optionalCount > 0 {
		command.Args = cobra.RangeArgs(idCount-optionalCount, idCount)
	}
	cursor := command.Flags().String("cursor", "", "continue at the `CURSOR` that an earlier command printed")
	limit := command.Flags().Uint64("limit", 0, "stop after this many rows (default: all)")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, arguments []string) error {
		ids, err := parseIDs(arguments)
		if err != nil {
			return err
		}
		return printRows(ctx, session, ids, *cursor, *limit)
	})
	return command
}

func newWalletItemsCommand() *cobra.Command {
	var filter client.ItemFilter
	command := newWalletListCommand("items ACCOUNT", "List the items of an account", wallet.MakeItemList(&filter))
	command.Flags().Var(optionalUint64{&filter.Drop}, "drop", "only the items of this drop")
	command.Flags().Var(optionalUint64{&filter.Height}, "height", "the sealed height to read (default: the latest)")
	return command
}

func newWalletEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "Follow executed transactions and verify each", Args: cobra.NoArgs}
	filter := client.EventFilter{WithEarnings: true, WithSponsored: true}
	cursor := command.Flags().String("cursor", "", "start after this `CURSOR`; 0 is the beginning (default: now)")
	command.Flags().Var(optionalUint64{&filter.Account}, "account", "only the transactions that involve, pay or charge this account")
	command.Flags().Var(optionalUint64{&filter.Drop}, "drop", "only the operations on this drop and its items")
	maxCount := command.Flags().Uint64("count", 0, "stop after this many events (default: never)")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, _ []string) error {
		return wallet.FollowEvents(ctx, session, *cursor, filter, *maxCount)
	})
	return command
}

func newWalletWinnersCommand() *cobra.Command {
	command := &cobra.Command{Use: "winners DROP", Short: "Verify the draw of a raffle, and list its winners by serial", Args: cobra.ExactArgs(1)}
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, arguments []string) error {
		drop, err := parseID(arguments[0])
		if err != nil {
			return err
		}
		return wallet.ListWinners(ctx, session, drop)
	})
	return command
}

func newWalletLookupCommand() *cobra.Command {
	command := &cobra.Command{Use: "lookup TRANSACTION_ID", Short: "Fetch and verify the outcome of an earlier transaction", Args: cobra.ExactArgs(1)}
	var receiptPath string
	addReceiptFlag(command, &receiptPath)
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *wallet.Session, arguments []string) error {
		var id client.Hash
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return fmt.Errorf("transaction ID %q: %w", arguments[0], err)
		}
		return wallet.LookUpTransaction(ctx, session, id, receiptPath)
	})
	return command
}

func newWalletVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify a saved receipt offline, from the genesis file alone", Args: cobra.ExactArgs(1)}
	command.Long = command.Short + ".\nThe exit code is 0 if the proof is valid, even for a failed transaction."
	genesisPath := command.Flags().String("genesis", "", "the genesis `FILE`")
	directory := command.Flags().String("dir", "", "the network's `DIRECTORY`, which supplies the genesis file")
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.MarkFlagsOneRequired("genesis", "dir")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *genesisPath == "" {
			*genesisPath = filepath.Join(*directory, genesisfile.GenesisName)
		}
		return wallet.VerifyReceipt(newWalletSession(command, *isJSON), *genesisPath, arguments[0])
	}
	return command
}
