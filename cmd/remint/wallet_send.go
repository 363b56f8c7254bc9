package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

var operationFields = map[string]struct {
	usage      string
	isOptional bool
}{
	"to":            {usage: "the recipient's account"},
	"delay_ms":      {usage: "the time in milliseconds for which the owner can cancel a recovery, such as 259200000 for 3 days"},
	"amount":        {usage: "the funds to move"},
	"drop":          {usage: "the drop's ID"},
	"serial":        {usage: "the item's serial in its drop"},
	"price":         {usage: "the price of one item"},
	"max_price":     {usage: "the highest price to accept"},
	"end_time_ms":   {usage: "the Unix time in milliseconds at which the entries end, or the key expires"},
	"entry":         {usage: "the entry's index in its raffle"},
	"permissions":   {usage: "what the key may sign: sponsor and names of operations, separated by commas"},
	"daily_limit":   {usage: "the most that the key's fees, amounts and maximum prices add up to in a UTC day"},
	"threshold":     {usage: "the number of unlimited keys that must sign, from 1 to 4"},
	"supply":        {usage: "the number of items"},
	"limit":         {"the purchases per account (default: no limit)", true},
	"royalty_bps":   {"the creator's share of each resale, in units of 0.01%", true},
	"start_time_ms": {"the Unix time in milliseconds from which the drop sells", true},
	"cosigner":      {"the account that must sponsor each purchase or entry (default: none)", true},
	"creator":       {"the account that must have created the drop (default: any)", true},
}

func newWalletKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "new-key FILE", Short: "Create a key file that only you can read, and print its public key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return wallet.CreateKey(newWalletSession(command, false), arguments[0])
		},
	}
}

func newWalletSendCommand(kind market.OperationKind) *cobra.Command {
	command := &cobra.Command{Use: strings.ReplaceAll(kind.String(), "_", "-"), Short: kind.GetSummary(), Args: cobra.NoArgs}
	send, flags := &wallet.Send{Operation: market.MakeOperation(kind, func(string) bool { return true })}, command.Flags()
	addSignerFlags(command, &send.Signer, "", "signs")
	addSignerFlags(command, &send.Sponsor, "sponsor-", "co-signs and pays the fee")
	addKeyArgumentFlags(command, send)
	addReceiptFlag(command, &send.ReceiptPath)
	flags.BoolVar(&send.IsSignOnly, "sign-only", false, "print the signed transaction in base64, and do not send it (its expiry follows this machine's clock)")
	addDraftFlags(command, &send.Draft)
	flags.Var(optionalUint64{&send.Nonce}, "nonce", "an order `NUMBER`, with which the signer executes at most one transaction ever")
	flags.StringVar(&send.IdempotencyKey, "idempotency-key", "",
		"the payment's unique name, such as an order ID, in at most 255 bytes of `TEXT`: a retry from any machine reports the first outcome")
	command.MarkFlagsMutuallyExclusive("nonce", "idempotency-key")
	if kind == market.Revoke {
		flags.Lookup("idempotency-key").Usage = "the idempotency key `TEXT` of the transaction to revoke"
		flags.Lookup("nonce").Usage = "the nonce `NUMBER` of the transaction to revoke"
		command.MarkFlagsOneRequired("nonce", "idempotency-key")
	}
	send.Operation.VisitFields(func(name string, value *uint64) { addFieldFlag(command, kind, name, value) })
	if send.Operation.HasReference() {
		flags.StringVar(&send.Operation.Reference, "reference", "", "the payment's unique ID, at most 128 bytes of `TEXT`")
		requireFlags(command, "reference")
	}
	var metadata string
	if send.Operation.HasMetadata() {
		flags.StringVar(&metadata, "metadata", "", "the drop's description, at most 512 bytes of `TEXT`")
	}
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *wallet.Session, _ []string) error {
		send.Operation.HasCreator, send.Operation.HasCosigner = flags.Changed("creator"), flags.Changed("cosigner")
		send.Operation.Metadata = []byte(metadata)
		if err := checkDraftFlags(command, &send.Draft); err != nil {
			return err
		}
		return send.Run(ctx, session)
	})
	return command
}

// permissionsFlag is the pflag.Value of Operation.Permissions.
type permissionsFlag struct{ *wallet.Permissions }

func (permissionsFlag) Type() string { return "names" }

// addFieldFlag adds the flag that sets value, the field with name of an operation of kind.
func addFieldFlag(command *cobra.Command, kind market.OperationKind, name string, value *uint64) {
	flagName, field := strings.ReplaceAll(name, "_", "-"), operationFields[name]
	if kind == market.AddLimitedKey && name == "end_time_ms" {
		field.usage, field.isOptional = "the Unix time in milliseconds at which the key expires (default: never)", true
	}
	if name == "permissions" {
		command.Flags().Var(permissionsFlag{(*wallet.Permissions)(value)}, flagName, field.usage)
	} else {
		command.Flags().Uint64Var(value, flagName, 0, field.usage)
	}
	if !field.isOptional {
		requireFlags(command, flagName)
	}
}

func addKeyArgumentFlags(command *cobra.Command, send *wallet.Send) {
	switch flags, operation := command.Flags(), &send.Operation; {
	case operation.Kind == market.LinkKey:
	case operation.Kind == market.RemoveKey:
		flags.StringVar(&send.PublicKey, "public-key", "", "the key to remove, in the `HEX` of \"remint get keys\"")
		requireFlags(command, "public-key")
	case operation.HasPublicKey() || operation.HasKey():
		flags.StringVar(&send.NewKeyPath, "new-key", "", "the new key's `FILE`, which is created if missing and then records the account")
		flags.StringVar(&send.PublicKey, "public-key", "", "the new public key in `HEX`, if its private key is elsewhere")
		command.MarkFlagsOneRequired("new-key", "public-key")
		command.MarkFlagsMutuallyExclusive("new-key", "public-key")
	}
}

func newWalletSettleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settle-raffle", Short: "Close and draw a raffle, award its items and refund the other entries", Args: cobra.NoArgs,
		Long: "Any account can settle a raffle after its end time, for one fee per entry. A repeated command continues with the remaining entries.",
	}
	var signer, sponsor wallet.Signer
	addSignerFlags(command, &signer, "", "signs")
	addSignerFlags(command, &sponsor, "sponsor-", "pays the fees")
	drop := command.Flags().Uint64("drop", 0, operationFields["drop"].usage)
	var entry *uint64
	command.Flags().Var(optionalUint64{&entry}, "entry", "settle only the entry with this index (default: all)")
	requireFlags(command, "drop")
	setWalletAction(command, 0, func(ctx context.Context, session *wallet.Session, _ []string) error {
		return wallet.SettleRaffle(ctx, session, &signer, &sponsor, *drop, entry)
	})
	return command
}
