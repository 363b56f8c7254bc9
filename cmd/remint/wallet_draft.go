package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/tool/wallet"
)

func addDraftFlags(command *cobra.Command, target *wallet.DraftTarget) {
	flags := command.Flags()
	flags.StringVar(&target.Path, "draft", "",
		"append the operation to the atomic transaction in `FILE`, and do not sign it")
	flags.StringSliceVar(&target.SignerKeys, "signer", nil,
		"a public key in `HEX` that will sign --draft for the account (repeatable)")
	flags.DurationVar(&target.Lifetime, "lifetime", 0,
		"the time from now after which --draft expires (default: 5m after its creation)")
	flags.Uint64Var(&target.Occurrence, "occurrence", 0,
		"the `NUMBER` of this operation among the equal ones of --draft, from 1: it is added unless the draft has that many")
	command.MarkFlagsMutuallyExclusive("draft", "sign-only", "receipt")
}

func checkDraftFlags(command *cobra.Command, target *wallet.DraftTarget) error {
	hasLifetime := command.Flags().Changed("lifetime")
	if target.Path == "" && (target.SignerKeys != nil || hasLifetime || target.Occurrence > 0) {
		return errors.New("--occurrence, --signer and --lifetime need --draft FILE")
	}
	if hasLifetime && target.Lifetime <= 0 {
		return fmt.Errorf("--lifetime %s, expected a positive duration", target.Lifetime)
	}
	return nil
}

type draftAction func(ctx context.Context, session *wallet.Session, draft *wallet.Draft) error

// setDraftAction makes command run action on the draft in its only argument.
func setDraftAction(command *cobra.Command, action draftAction) {
	command.Args = cobra.ExactArgs(1)
	setWalletAction(command, 30*time.Second,
		func(ctx context.Context, session *wallet.Session, arguments []string) error {
			draft, err := wallet.ReadDraftFile(session.Ledger, arguments[0])
			if err != nil {
				return err
			}
			return action(ctx, session, draft)
		})
}

func newWalletShowDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show-draft FILE", Short: "Print everything that a signature of a draft covers",
		Annotations: offlineAnnotations,
	}
	setDraftAction(command, func(_ context.Context, session *wallet.Session, draft *wallet.Draft) error {
		return wallet.ShowDraft(session, draft)
	})
	return command
}

func newWalletSignDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign-draft FILE", Short: "Print a draft, and sign it after a confirmation",
		Annotations: offlineAnnotations,
	}
	var signer wallet.Signer
	addSignerFlags(command, &signer, "", "signs")
	isConfirmed := command.Flags().Bool("yes", false, "sign without asking")
	setDraftAction(command, func(ctx context.Context, session *wallet.Session, draft *wallet.Draft) error {
		return wallet.SignDraft(ctx, session, draft, &signer, *isConfirmed)
	})
	return command
}

func newWalletSubmitDraftCommand() *cobra.Command {
	command := &cobra.Command{Use: "submit-draft FILE", Short: "Send a draft that all its keys have signed"}
	var receiptPath string
	addReceiptFlag(command, &receiptPath)
	setDraftAction(command, func(ctx context.Context, session *wallet.Session, draft *wallet.Draft) error {
		return wallet.SubmitDraft(ctx, session, draft, receiptPath)
	})
	return command
}

func newWalletRevokeDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke-draft FILE", Short: "Consume the signer's nonce of a draft, so that it never executes",
	}
	var signer, sponsor wallet.Signer
	addSignerFlags(command, &signer, "", "signs")
	addSignerFlags(command, &sponsor, "sponsor-", "co-signs and pays the fee")
	setDraftAction(command, func(ctx context.Context, session *wallet.Session, draft *wallet.Draft) error {
		return wallet.RevokeDraft(ctx, session, draft, &signer, &sponsor)
	})
	return command
}
