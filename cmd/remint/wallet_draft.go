package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
)

type draftAction func(ctx context.Context, session *walletSession, draft *walletDraft) error

// setDraftAction makes command run action on the draft in its only argument.
func setDraftAction(command *cobra.Command, action draftAction) {
	command.Args = cobra.ExactArgs(1)
	setWalletAction(command, 30*time.Second,
		func(ctx context.Context, session *walletSession, arguments []string) error {
			draft, err := readDraftFile(session.ledger, arguments[0])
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
	setDraftAction(command, func(_ context.Context, session *walletSession, draft *walletDraft) error {
		return session.printLine(draft.formatContent(session.isJSON))
	})
	return command
}

func newWalletSignDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign-draft FILE", Short: "Print a draft, and sign it after a confirmation",
		Annotations: offlineAnnotations,
	}
	signer := addSignerFlags(command, "", "signs")
	isConfirmed := command.Flags().Bool("yes", false, "sign without asking")
	setDraftAction(command, func(_ context.Context, session *walletSession, draft *walletDraft) error {
		key, _, err := signer.loadKey(session)
		if err != nil {
			return err
		}
		content := draft.formatContent(session.isJSON)
		err = draft.Sign(key)
		if err != nil {
			return err
		}
		err = session.printLine(content)
		if err != nil {
			return err
		}
		if !*isConfirmed && !askConfirmation(command, "Sign all of this?") {
			return errors.New("nothing was signed: answer yes, or add --yes")
		}
		return draft.writeFile()
	})
	return command
}

func askConfirmation(command *cobra.Command, question string) bool {
	fmt.Fprintf(command.ErrOrStderr(), "%s [y/N] ", question)
	line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input declines.
	answer := strings.ToLower(strings.TrimSpace(line))
	return answer == "y" || answer == "yes"
}

func newWalletSubmitDraftCommand() *cobra.Command {
	command := &cobra.Command{Use: "submit-draft FILE", Short: "Send a draft that all its keys have signed"}
	send := &walletSend{keyArgument: &keyArgumentFlags{}}
	addReceiptFlag(command, &send.receiptPath)
	setDraftAction(command, func(ctx context.Context, session *walletSession, draft *walletDraft) error {
		transaction, err := draft.Complete()
		err = cmp.Or(err, checkReceiptPath(send.receiptPath))
		if err != nil {
			return err
		}
		return send.reportAttempt(ctx, session, makeAttempt(ctx, session, transaction))
	})
	return command
}

func newWalletRevokeDraftCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke-draft FILE", Short: "Consume the signer's nonce of a draft, so that it never executes",
	}
	signer := addSignerFlags(command, "", "signs")
	sponsorFlags := addSignerFlags(command, "sponsor-", "co-signs and pays the fee")
	setDraftAction(command, func(ctx context.Context, session *walletSession, draft *walletDraft) error {
		account, key, signerErr := signer.loadSigner(ctx, session)
		sponsor, sponsorErr := sponsorFlags.loadSponsor(ctx, session)
		err := cmp.Or(signerErr, sponsorErr)
		if err != nil {
			return err
		}
		receipt, err := session.ledger.RevokeDraft(ctx, draft.Draft, account, []client.Signer{key}, sponsor)
		switch {
		case errors.Is(err, client.ErrNonceUsed), errors.Is(err, client.ErrDraftExpired):
			return fmt.Errorf("%w: the draft cannot execute from now on, and `remint wallet history %d` shows "+
				"whether it has executed already", err, account)
		case err != nil:
			return fmt.Errorf("revoke the draft: %w", err)
		case receipt.Status != client.StatusOK:
			return fmt.Errorf("the revocation was %s with %s: %s",
				receipt.Status, receipt.Code, getAdvice(receipt.Code))
		case session.isJSON:
			return session.printLine(
				fmt.Sprintf(`{"id":"%s","status":"ok","height":%d}`, receipt.TransactionID, receipt.Height),
			)
		}
		return session.printLine(fmt.Sprintf("ok: revoke height=%d id=%s", receipt.Height, receipt.TransactionID))
	})
	return command
}
