package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

const walletHelp = `Keeps keys, sends transactions and verifies their outcomes.

Retries: a command with --idempotency-key reports the first outcome, and one with --nonce fails after its execution.
Without either, the wallet records each transaction until it has reported the outcome. While that record exists:
  - An equal payment reports the earlier one and exits with 3, also if that is still running. Only lookup then
    removes the record.
  - The command signs again only if that cannot pay twice: after a proof that the first has expired, or with the same
    nonce if the first was refused and the signer or sponsor differs.
  - An operation that succeeds only once, such as create-drop, issue or any with --new-key, reports the earlier
    outcome as its own.
  - An operation that only sets a value, such as list-item or cancel-recovery, is sent again for another fee. If it
    finds nothing to change, the earlier success stands.

Drafts: --nonce and --idempotency-key apply to the account of the first operation, and are an error for another.
In a draft with either, a command that may be a retry is an error. With --occurrence, a command is safe to repeat.
An account with a threshold withdraws its signature by drafting revoke --nonce with the nonce that show-draft prints.

New keys: after add-key, rotate-key or finish-recovery, the key of --new-key signs link-key, for one more fee, so that it
signs in to that account. With --public-key, --draft or --sign-only, its holder does that. create-account needs a gateway
for an existing file of --new-key, to check that it has no account.
After --draft or --sign-only, the file of --new-key gets its account when submit-draft or lookup sees the
success on the same machine. That needs a writable configuration directory; without one, use the file with --account.
A file whose key is linked to another account stays unchanged. create-account and open-account refuse the file of an
earlier such command, whose transaction may still give the key an account, unless both are open-account or a direct
command is repeated. After an expiry, use a new file or --public-key.`

func newWalletCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "wallet", Short: "Keep keys, send transactions and verify their outcomes", Long: walletHelp,
		Example: "  remint wallet create-account --dir D --dev-account 1 --new-key alice.key\n" +
			"  remint wallet buy-drop --dir D --key alice.key --drop 7 --max-price 10 --receipt purchase.json\n" +
			"  remint wallet verify purchase.json --genesis D/genesis.json",
	}
	command.AddCommand(
		newWalletKeyCommand(), newWalletLookupCommand(), newWalletVerifyCommand(), newWalletEventsCommand(),
		newWalletItemsCommand(),
		newWalletListCommand("sales DROP", "List the sales and resales of a drop, newest first", wallet.Sales),
		newWalletListCommand("listings DROP", "List a drop's listed items by price", wallet.Listings),
		newWalletListCommand("offers DROP [SERIAL]", "List the open offers for a drop, or for one of its items, highest first", wallet.Offers),
		newWalletListCommand("orders ACCOUNT", "List an account's offers, highest bids, auctions and listings", wallet.Orders),
		newWalletListCommand("history ACCOUNT", "List an account's transactions, earnings and sponsorships, newest first", wallet.History),
		newWalletListCommand("payouts ACCOUNT", "List an account's shares of the fee pool, newest first", wallet.Payouts),
		newWalletListCommand("item-history DROP SERIAL", "List the changes of an item, newest first", wallet.ItemHistory),
		newWalletSettleCommand(), newWalletDeliverCommand(), newWalletWinnersCommand(), newWalletFloorCommand(), newWalletAirdropCommand(),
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

// newWalletSession returns a session without a client on the streams of command.
func newWalletSession(command *cobra.Command, isJSON bool) *wallet.Session {
	return &wallet.Session{Stdin: command.InOrStdin(), Stdout: command.OutOrStdout(), Stderr: command.ErrOrStderr(), IsJSON: isJSON, Exit: exitProcess}
}

// setWalletAction makes command run action with an open client, under the flag --timeout. A
// defaultTimeout of 0 is none.
func setWalletAction(command *cobra.Command, defaultTimeout time.Duration, action func(ctx context.Context, session *wallet.Session, arguments []string) error) {
	connection := addConnectionFlags(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to run at most (0: no limit)")
	isJSON := command.Flags().Bool("json", false, "print JSON Lines")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		// A command without the flag gets false.
		isSignOnly, _ := command.Flags().GetBool("sign-only")
		connection.isOffline = isSignOnly || command.Flags().Changed("draft") ||
			command.Annotations[offlineAnnotation] != ""
		session := newWalletSession(command, *isJSON)
		if session.Ledger, err = connection.openClient(); err != nil {
			return err
		}
		defer session.Ledger.Close()
		ctx := command.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		return action(ctx, session, arguments)
	}
}

// optionalUint64 is the pflag.Value of an integer that is nil without its flag.
type optionalUint64 struct{ target **uint64 }

func (optionalUint64) Type() string { return "uint64" }

func (o optionalUint64) String() string {
	if *o.target == nil {
		return ""
	}
	return strconv.FormatUint(**o.target, 10)
}

func (o optionalUint64) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	*o.target = &value
	return err
}

// addSignerFlags adds the flags of a signer, whose role completes "the key that". The name of each starts with prefix.
func addSignerFlags(command *cobra.Command, signer *wallet.Signer, prefix, role string) {
	signer.FlagPrefix = prefix
	flags := command.Flags()
	flags.StringVar(&signer.KeyPath, prefix+"key", "", "the key `FILE` that "+role)
	flags.Var(optionalUint64{&signer.Account}, prefix+"account", "the account `ID` of --"+prefix+"key (default: the one in the key file, or to which the key is linked)")
	flags.Var(optionalUint64{&signer.DevelopmentAccount}, prefix+"dev-account", "the genesis account `ID` of a development network that "+role)
	command.MarkFlagsMutuallyExclusive(prefix+"key", prefix+"dev-account")
	command.MarkFlagsMutuallyExclusive(prefix+"account", prefix+"dev-account")
}

func addReceiptFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "receipt", "", "save the transaction and its proof to the new `FILE`")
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
