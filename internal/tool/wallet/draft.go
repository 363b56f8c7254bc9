package wallet

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/remint/remint/client"
)

// ShowDraft prints everything that a signature of draft covers.
func ShowDraft(session *Session, draft *Draft) error {
	return session.printLine(draft.formatContent(session.IsJSON))
}

// SignDraft prints draft, and saves the signature of signer if isConfirmed is set or the user confirms it.
func SignDraft(ctx context.Context, session *Session, draft *Draft, signer *Signer, isConfirmed bool) error {
	key, _, err := signer.loadKey(session)
	if err != nil {
		return err
	}
	content := draft.formatContent(session.IsJSON)
	err = draft.Sign(key)
	if err != nil {
		return err
	}
	err = session.printLine(content)
	if err != nil {
		return err
	}
	if !isConfirmed && !askConfirmation(session, "Sign all of this?") {
		return errors.New("nothing was signed: answer yes, or add --yes")
	}
	return saveSignature(ctx, session, draft, key)
}

// saveSignature adds the signature of key to the file of shown, which other commands may have changed since it was read.
// It keeps their signatures, and signs only what the user has seen.
func saveSignature(ctx context.Context, session *Session, shown *Draft, key client.Signer) error {
	lock, err := lockDraftFile(ctx, shown.path)
	if err != nil {
		return err
	}
	defer releaseLock(lock)
	current, err := ReadDraftFile(session.Ledger, shown.path)
	if err != nil {
		return err
	}
	if !bytes.Equal(current.decodeEnvelope().MakeSenderStatement(), shown.decodeEnvelope().MakeSenderStatement()) {
		return fmt.Errorf("nothing was signed: another command has changed draft %s since it was printed: sign it again", shown.path)
	}
	if err := current.Sign(key); err != nil {
		return err
	}
	return current.writeFile()
}

func askConfirmation(session *Session, question string) bool {
	fmt.Fprintf(session.Stderr, "%s [y/N] ", question)
	line, _ := bufio.NewReader(session.Stdin).ReadString('\n') // The end of the input declines.
	answer := strings.ToLower(strings.TrimSpace(line))
	return answer == "y" || answer == "yes"
}

// SubmitDraft sends draft, and saves its receipt unless receiptPath is empty.
func SubmitDraft(ctx context.Context, session *Session, draft *Draft, receiptPath string) error {
	send := &Send{ReceiptPath: receiptPath}
	transaction, err := draft.Complete()
	err = cmp.Or(err, checkReceiptPath(send.ReceiptPath))
	if err != nil {
		return err
	}
	return send.reportAttempt(ctx, session, makeAttempt(ctx, session, transaction))
}

// RevokeDraft consumes the nonce that signer has in draft.
func RevokeDraft(ctx context.Context, session *Session, draft *Draft, signer, feePayer *Signer) error {
	account, key, signerErr := signer.loadSigner(ctx, session)
	sponsor, sponsorErr := feePayer.loadSponsor(ctx, session)
	err := cmp.Or(signerErr, sponsorErr)
	if err != nil {
		return err
	}
	receipt, err := session.Ledger.RevokeDraft(ctx, draft.Draft, account, []client.Signer{key}, sponsor)
	switch {
	case errors.Is(err, client.ErrNonceUsed), errors.Is(err, client.ErrDraftExpired):
		return fmt.Errorf("%w: the draft cannot execute from now on, and `remint wallet history %d` shows "+
			"whether it has executed already", err, account)
	case err != nil:
		return fmt.Errorf("revoke the draft: %w", err)
	case receipt.Status != client.StatusOK:
		return fmt.Errorf("the revocation was %s with %s: %s",
			receipt.Status, receipt.Code, getAdvice(receipt.Code))
	case session.IsJSON:
		return session.printLine(
			fmt.Sprintf(`{"id":"%s","status":"ok","height":%d}`, receipt.TransactionID, receipt.Height),
		)
	}
	return session.printLine(fmt.Sprintf("ok: revoke height=%d id=%s", receipt.Height, receipt.TransactionID))
}
