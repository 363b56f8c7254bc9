package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

func newWalletCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "wallet", Short: "Keep keys, send transactions and verify their outcomes",
		Example: "  remint wallet create-account --dir D --dev-account 1 --new-key alice.key\n" +
			"  remint wallet buy-drop --dir D --key alice.key --drop 7 --max-price 10 --receipt purchase.json\n" +
			"  remint wallet verify purchase.json --genesis D/genesis.json",
	}
	command.AddCommand(
		newWalletKeyCommand(), newWalletLookupCommand(), newWalletVerifyCommand(), newWalletEventsCommand(),
		newWalletListCommand("items ACCOUNT", "List the items of an account", adaptList((*client.Client).ListItems), formatItemRow),
		newWalletListCommand("listings DROP", "List a drop's offers by price", adaptList((*client.Client).ListListings), formatItemRow),
		newWalletListCommand(
			"history ACCOUNT", "List an account's transactions, earnings and sponsorships, newest first",
			adaptList((*client.Client).ListFullHistory), formatEvent,
		),
		newWalletListCommand("payouts ACCOUNT", "List an account's shares of the fee pool, newest first",
			adaptList((*client.Client).ListPayouts), formatPayout),
		newWalletListCommand("item-history DROP SERIAL", "List the changes of an item, newest first", listItemHistory, formatEvent),
		newWalletSettleCommand(), newWalletWinnersCommand(),
		newWalletShowDraftCommand(), newWalletSignDraftCommand(), newWalletSubmitDraftCommand(),
		newWalletRevokeDraftCommand(),
	)
	for _, kind := range market.ListOperationKinds() {
		command.AddCommand(newWalletSendCommand(kind))
	}
	return command
}

const offlineAnnotation = "offline"

// offlineAnnotations mark a command that needs no gateway.
var offlineAnnotations = map[string]string{offlineAnnotation: "true"}

// walletSession is what a wallet command needs to reach the network and print.
type walletSession struct {
	*cobra.Command
	ledger *client.Client
	isJSON bool
}

// setWalletAction makes command run action with an open client, under the flag --timeout. A
// defaultTimeout of 0 is none.
func setWalletAction(command *cobra.Command, defaultTimeout time.Duration, action func(ctx context.Context, session *walletSession, arguments []string) error) {
	connection, session := addConnectionFlags(command), &walletSession{Command: command}
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to run at most (0: no limit)")
	command.Flags().BoolVar(&session.isJSON, "json", false, "print JSON Lines")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		// A command without the flag gets false.
		isSignOnly, _ := command.Flags().GetBool("sign-only")
		connection.isOffline = isSignOnly || command.Flags().Changed("draft") ||
			command.Annotations[offlineAnnotation] != ""
		if session.ledger, err = connection.openClient(); err != nil {
			return err
		}
		defer session.ledger.Close()
		ctx := command.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		return action(ctx, session, arguments)
	}
}

func (s *walletSession) printLine(line string) error {
	_, err := fmt.Fprintln(s.OutOrStdout(), line)
	return err
}

func parseID(argument string) (uint64, error) {
	id, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("argument %q, expected an unsigned 64-bit integer", argument)
	}
	return id, nil
}

func parseIDs(arguments []string) (ids []uint64, err error) {
	ids = make([]uint64, len(arguments))
	for index := 0; err == nil && index < len(ids); index++ {
		ids[index], err = parseID(arguments[index])
	}
	return ids, err
}
