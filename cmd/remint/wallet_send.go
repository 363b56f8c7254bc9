package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/tool/wallet"
)

func newWalletKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "new-key FILE", Short: "Create a key file that only you can read, and print its public key", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return wallet.CreateKey(newWalletSession(command, false), arguments[0])
		},
	}
}

func newWalletSendCommand(kind market.OperationKind) *cobra.Command {
	command := &cobra.Command{Use: makeFlagName(kind.String()), Short: kind.GetSummary(), Args: cobra.NoArgs}
	send, flags := &wallet.Send{Operation: market.Operation{Kind: kind}}, command.Flags()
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
	for _, value := range market.ListAllValues(&send.Operation) {
		addFieldFlag(command, market.GetDefinition(kind), value)
	}
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *wallet.Session, _ []string) error {
		market.SelectFields(&send.Operation, func(name string) bool { return flags.Changed(makeFlagName(name)) })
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

// valueFlag is the pflag.Value of a field that is no integer. A list is in JSON.
type valueFlag struct{ market.Value }

func (f valueFlag) String() string {
	if f.Field == nil || f.IsZero() {
		return ""
	}
	return string(f.AppendJSON(nil))
}

func (f valueFlag) Type() string {
	if f.Field.Type == market.TypeBoolean {
		return "bool"
	}
	return "string"
}

func (f valueFlag) Set(text string) error {
	parse := f.SetText
	if f.Field.Type == market.TypeBoolean || f.Field.Type == market.TypeList {
		parse = func(text string) string { return f.ParseJSON([]byte(text)) }
	}
	if expected := parse(text); expected != "" {
		return errors.New("expected " + expected)
	}
	return nil
}

func makeFlagName(name string) string { return strings.ReplaceAll(name, "_", "-") }

// addFieldFlag adds the flag that sets value. The field key has those of addKeyArgumentFlags, and the wallet fetches a seal itself.
func addFieldFlag(command *cobra.Command, definition *market.Definition, value market.Value) {
	flags, name, usage := command.Flags(), makeFlagName(value.Name), definition.GetHelp(value.Field)
	switch value.Type {
	case market.TypePublicKey, market.TypeBytes:
		return
	case market.TypeKey:
		if value.Name == "key" {
			return
		}
		flags.Var(valueFlag{value}, name, usage+", in the `HEX` of \"remint get keys\"")
	case market.TypePermissions:
		flags.Var(permissionsFlag{(*wallet.Permissions)(value.GetInteger())}, name, usage+", separated by commas")
	case market.TypeText, market.TypeReference:
		flags.Var(valueFlag{value}, name, fmt.Sprintf("%s, at most %d bytes of `TEXT`", usage, value.MaxLength))
	case market.TypeList:
		flags.Var(valueFlag{value}, name, fmt.Sprintf("%s, as a `JSON` array of objects with the members %s", usage, listMemberNames(value.Field)))
	case market.TypeBoolean:
		flags.VarPF(valueFlag{value}, name, "", usage).NoOptDefVal = "true"
	default:
		flags.Uint64Var(value.GetInteger(), name, 0, usage)
	}
	if !definition.IsOptional(value.Field) {
		requireFlags(command, name)
	}
}

func listMemberNames(list *market.Field) string {
	var names []string
	for _, member := range list.Members {
		names = append(names, member.Name)
	}
	return strings.Join(names, ", ")
}

func addKeyArgumentFlags(command *cobra.Command, send *wallet.Send) {
	flags, operation := command.Flags(), &send.Operation
	switch argument := market.GetDefinition(operation.Kind).KeyArgument; {
	case argument == market.SignerKey:
	case argument == market.ExistingKey:
		flags.StringVar(&send.PublicKey, "public-key", "", "the key to remove, in the `HEX` of \"remint get keys\"")
		requireFlags(command, "public-key")
	case operation.HasPublicKey() || operation.HasKey():
		flags.StringVar(&send.NewKeyPath, "new-key", "", "the new key's `FILE`, which is created if missing and then records the account")
		flags.StringVar(&send.PublicKey, "public-key", "", "the new public key in `HEX`, if its private key is elsewhere")
		command.MarkFlagsOneRequired("new-key", "public-key")
		command.MarkFlagsMutuallyExclusive("new-key", "public-key")
	}
}
