package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
)

// unchangedCodes has the operations that only set a value, which another operation may have undone since. Each is safe
// to execute twice, and gets the given code, if any, while the value is still set.
var unchangedCodes = map[client.OperationKind]string{
	client.KindListItem: "", client.KindCancelListing: "not_listed", client.KindPauseDrop: "", client.KindResumeDrop: "",
	client.KindLinkKey: "", client.KindAddKey: "key_exists", client.KindAddLimitedKey: "", client.KindRemoveKey: "unknown_key",
	client.KindSetThreshold: "too_few_signatures", client.KindSetRecovery: "", client.KindStartRecovery: "recovery_pending",
	client.KindCancelRecovery: "no_recovery",
}

// repeatableKinds has the operations that can succeed twice with the same fields, and then have their effect twice.
var repeatableKinds = []client.OperationKind{
	client.KindTransfer, client.KindBuyDrop, client.KindBuyItem, client.KindTransferItem, client.KindEnterRaffle,
	client.KindCreateAccount, client.KindRotateKey, client.KindFinishRecovery,
}

// attempt is the result of submitting transaction.
type attempt struct {
	transaction *client.Transaction
	receipt     *client.Receipt
	err         error
	// isOfEarlierRun is set if an earlier run of the command signed transaction.
	isOfEarlierRun bool
}

func makeAttempt(ctx context.Context, session *Session, transaction *client.Transaction) attempt {
	// The ID is printed first, so that it survives an interruption.
	fmt.Fprintln(session.Stderr, "Sending transaction", transaction.ID())
	receipt, err := session.Ledger.Submit(ctx, transaction)
	return attempt{transaction: transaction, receipt: receipt, err: err}
}

func (a attempt) isExecuted() bool { return a.err == nil && a.receipt.Status != client.StatusSkipped }

// hasCode reports whether the transaction failed, was skipped or was refused with code.
func (a attempt) hasCode(code string) bool {
	if refusal, isRefused := errors.AsType[*client.RefusalError](a.err); isRefused {
		return refusal.IsProven && refusal.Code == code
	}
	return a.err == nil && a.receipt.Status != client.StatusOK && a.receipt.Code == code
}

// isExpired reports a proof that the transaction never executes.
func (a attempt) isExpired() bool {
	return errors.Is(a.err, client.ErrExpired) || a.err == nil && a.receipt.Code == protocol.CodeExpired.String()
}

// isRejected reports whether the transaction was skipped or refused, but may still execute.
func (a attempt) isRejected() bool {
	return !a.isExecuted() && !a.isExpired() && (a.err == nil || errors.As(a.err, new(*client.RefusalError)))
}

// sendOnce sends the operation of a command without --nonce. While an earlier run of the command has not reported a
// final outcome, it resolves the transaction of that run instead.
func (s *Send) sendOnce(ctx context.Context, session *Session, account uint64, key client.Signer) error {
	var record *pendingRecord
	// The name of the record must not depend on the rules, which can change before a repetition.
	path, err := getStatePath(session.Ledger, "pending", account, *cmp.Or(s.boundedPurchase, &s.Operation))
	if err == nil {
		record, err = openPendingRecord(ctx, session.Ledger, path)
	}
	if err != nil {
		return explainRecordError(err)
	}
	defer record.releaseLock()
	var rejected []attempt
	var nonceErr error
	_, isReversible := unchangedCodes[s.Operation.Kind]
	for _, transaction := range record.transactions {
		fmt.Fprintf(session.Stderr, "An earlier run of this command did not finish. Resolving its transaction, "+
			"which has expiry %s.\n", transaction.Expiry().Format(time.RFC3339))
		result := makeAttempt(ctx, session, transaction)
		result.isOfEarlierRun = true
		if errors.Is(result.err, client.ErrNonceEvicted) {
			result.err = checkEvictedNonce(ctx, session.Ledger, account, transaction)
		}
		switch {
		case isReversible && result.isExecuted():
			// That outcome may concern an earlier state, so only a new transaction can answer this run.
			if result.receipt.Status == client.StatusOK {
				fmt.Fprintf(session.Stderr, "It succeeded at height %d, but may have been undone.\n", result.receipt.Height)
				s.earlierSuccess = &result
			}
		case s.isAmbiguousSuccess(ctx, session, result):
			return fmt.Errorf("this run sent no new transaction: an earlier run of the command succeeded at %s, with transaction %s\n"+
				"If this was a retry, nothing is left to send. To execute the operation again, add a new --nonce, or run "+
				"`remint wallet lookup %[2]s` and then repeat the command", result.receipt.Time.UTC().Format(time.RFC3339), transaction.ID())
		case result.isExpired():
		case result.isRejected():
			rejected = append(rejected, result)
		case errors.Is(result.err, client.ErrNonceUsed), errors.Is(result.err, client.ErrNonceEvicted):
			nonceErr = result.err // A later transaction of the record may have the receipt.
		default:
			return s.reportRecordedAttempt(ctx, session, record, result)
		}
	}
	if nonceErr != nil && !isReversible {
		return fmt.Errorf("the earlier run has no receipt: %w\nCheck `remint wallet history %d`. To send the operation "+
			"again, add a new --nonce or delete %s", nonceErr, account, record.path)
	}
	return s.signAndRecord(ctx, session, record, rejected, account, key)
}

// isAmbiguousSuccess reports whether the saved transaction of result has succeeded, but this run may ask for a second execution. A run
// counts as a retry until that transaction's expiry, or if its file of --new-key still lacks the account.
func (s *Send) isAmbiguousSuccess(ctx context.Context, session *Session, result attempt) bool {
	if !result.isExecuted() || result.receipt.Status != client.StatusOK ||
		!slices.Contains(repeatableKinds, s.Operation.Kind) || s.keyArgument.newKey != nil {
		return false
	}
	session.correctClock(ctx)
	return session.Ledger.Now().After(result.transaction.Expiry())
}

// signAndRecord saves and sends a new transaction. It shares the nonce of the rejected ones, and is needed only if
// none of those has its signers.
func (s *Send) signAndRecord(
	ctx context.Context, session *Session, record *pendingRecord, rejected []attempt, account uint64, key client.Signer,
) error {
	if len(rejected) > 0 {
		s.options.Nonce = new(rejected[0].transaction.Nonce())
	}
	transaction, err := s.signOperation(ctx, session, account, key, len(record.transactions) > 0)
	if err != nil {
		return err
	}
	var transactions []*client.Transaction
	if s.earlierSuccess != nil {
		transactions = append(transactions, s.earlierSuccess.transaction)
	}
	for _, result := range rejected {
		if describeSigners(result.transaction) == describeSigners(transaction) {
			return s.reportRecordedAttempt(ctx, session, record, result)
		}
		transactions = append(transactions, result.transaction)
	}
	err = record.writeTransactions(append(transactions, transaction))
	if err != nil {
		return explainRecordError(err)
	}
	return s.reportRecordedAttempt(ctx, session, record, makeAttempt(ctx, session, transaction))
}

func describeSigners(transaction *client.Transaction) string {
	envelope, _ := protocol.RawTransaction(transaction.Bytes()).DecodeEnvelope() // A Transaction is well-formed.
	if envelope.Sponsor == nil {
		return envelope.PublicKey.String()
	}
	return fmt.Sprint(envelope.PublicKey, envelope.Sponsor.Account, envelope.Sponsor.PublicKey)
}

// reportRecordedAttempt removes record once it has reported an execution. It keeps it after a success that it could
// not print or save, because the exit code then invites a retry.
func (s *Send) reportRecordedAttempt(ctx context.Context, session *Session, record *pendingRecord, result attempt) error {
	if s.earlierSuccess != nil && result.hasCode(unchangedCodes[s.Operation.Kind]) && s.confirmKeys(ctx, session) {
		result = *s.earlierSuccess
	}
	err := s.reportAttempt(ctx, session, result)
	if err != nil && s.earlierSuccess != nil {
		err = fmt.Errorf("%w\nAn earlier run of this command succeeded at height %d, with transaction %s",
			err, s.earlierSuccess.receipt.Height, s.earlierSuccess.transaction.ID())
	}
	switch {
	case result.isExecuted() && (err == nil || result.receipt.Status == client.StatusFailed):
		return errors.Join(err, record.removeFile())
	case result.isExpired():
		return err
	}
	return fmt.Errorf("%w\nOn this machine, the same command resolves this transaction and does not execute a second one", err)
}

// confirmKeys reads whether the account's keys are as earlierSuccess left them, if the unchanged code also occurs with other values.
func (s *Send) confirmKeys(ctx context.Context, session *Session) bool {
	if s.Operation.Kind != client.KindAddKey && s.Operation.Kind != client.KindSetThreshold {
		return true
	}
	envelope, _ := protocol.RawTransaction(s.earlierSuccess.transaction.Bytes()).DecodeEnvelope() // A Transaction is well-formed.
	answer, err := session.Ledger.Read(ctx, client.QueryKeys(envelope.Account))
	switch {
	case err != nil || answer.Keys == nil:
		return false
	case s.Operation.Kind == client.KindAddKey:
		return slices.Contains(answer.Keys.Keys, s.Operation.Key)
	}
	return uint64(answer.Keys.Threshold) == s.Operation.Threshold
}

func explainRecordError(err error) error {
	return fmt.Errorf("nothing was sent: the record of this command: %w\nThe wallet saves each transaction in the user's "+
		"configuration directory, which XDG_CONFIG_HOME selects. A command with --nonce needs no record", err)
}
