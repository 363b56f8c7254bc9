package wallet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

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

// sendOnce sends the operation of a command without a nonce or an idempotency key. While a record of the command exists, it
// first resolves the saved transactions, and signs only if none of them can take effect beside a new one.
func (s *Send) sendOnce(ctx context.Context, session *Session, account uint64, key client.Signer) (err error) {
	// The name of the record must not depend on the rules, which can change before a repetition.
	path, err := getStatePath(session.Ledger, "pending", account, s.Operation)
	if err != nil {
		return explainRecordError(err)
	}
	removeEndedRecords(session.Ledger, filepath.Dir(path))
	record, err := openPendingRecord(ctx, session.Ledger, path, s.isPayment())
	if errors.Is(err, errLocked) && s.isPayment() {
		if held := (pendingRecord{path: path}); held.readFile(session.Ledger) == nil && len(held.transactions) > 0 {
			return explainEarlierPayment(held.transactions[len(held.transactions)-1], err)
		}
		return fmt.Errorf("%w: %w", ErrEarlierPayment, err)
	} else if err != nil {
		return explainRecordError(err)
	}
	defer func() {
		if errors.Is(err, ErrEarlierPayment) || record.hasWaiter() {
			err = errors.Join(err, record.markReported())
		}
		record.releaseLock()
	}()
	var rejected []attempt
	var unproven *attempt
	isReversible := market.GetDefinition(s.Operation.Kind).Repetition == market.SetsValue
	for _, transaction := range record.transactions {
		fmt.Fprintf(session.Stderr, "An equal command is unresolved. Resolving its transaction, which has expiry %s.\n",
			transaction.Expiry().Format(time.RFC3339))
		result := makeAttempt(ctx, session, transaction)
		result.isOfEarlierRun = true
		if errors.Is(result.err, client.ErrNonceEvicted) {
			result.err = cmp.Or(session.Ledger.CheckExpiry(ctx, transaction), result.err)
		}
		switch {
		case isReversible && result.isExecuted():
			// That outcome may concern an earlier state, so only a new transaction can answer this run.
			if result.receipt.Status == client.StatusOK {
				if isCurrent, err := s.isInEffect(ctx, session, account); err != nil {
					return err
				} else if isCurrent {
					return s.reportRecordedAttempt(ctx, session, record, result)
				}
				fmt.Fprintf(session.Stderr, "It succeeded at height %d, but may have been undone.\n", result.receipt.Height)
				s.earlierSuccess = &result
			}
		case result.isExpired():
		case result.isRejected():
			rejected = append(rejected, result)
		case errors.Is(result.err, client.ErrNonceUsed), errors.Is(result.err, client.ErrNonceEvicted):
			unproven = &result // A later transaction of the record may have the receipt.
		default:
			return s.reportRecordedAttempt(ctx, session, record, result)
		}
	}
	if unproven == nil || isReversible {
		return s.signAndRecord(ctx, session, record, rejected, account, key)
	}
	err = fmt.Errorf("the earlier run has no receipt: %w\nCheck `remint wallet history %d`, or ask a gateway with older heights. "+
		"Deleting %s discards that transaction", unproven.err, account, record.path)
	if s.isPayment() {
		return explainEarlierPayment(unproven.transaction, err)
	}
	return err
}

// signAndRecord saves and sends a new transaction. It shares the nonce of the rejected ones, and is needed only if
// none of those has its signers.
func (s *Send) signAndRecord(
	ctx context.Context, session *Session, record *pendingRecord, rejected []attempt, account uint64, key client.Signer,
) error {
	if err := s.adaptToRules(ctx, session.Ledger); err != nil {
		return err
	}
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
		if slices.Equal(listSigners(result.transaction), listSigners(transaction)) {
			return s.reportRecordedAttempt(ctx, session, record, result)
		}
		transactions = append(transactions, result.transaction)
	}
	record.transactions = append(transactions, transaction)
	if err := record.writeFile(); err != nil {
		return explainRecordError(err)
	}
	return s.reportRecordedAttempt(ctx, session, record, makeAttempt(ctx, session, transaction))
}

// reportRecordedAttempt removes record once it has reported an execution. It keeps it after a success that it could
// not print or save, because the exit code then invites a retry.
func (s *Send) reportRecordedAttempt(ctx context.Context, session *Session, record *pendingRecord, result attempt) error {
	if result.isOfEarlierRun && s.isPayment() {
		return s.reportEarlierPayment(ctx, session, result)
	}
	unchangedCode := market.GetCodeName(market.GetDefinition(s.Operation.Kind).UnchangedCode)
	if s.earlierSuccess != nil && result.hasCode(unchangedCode) && s.confirmKeys(ctx, session) {
		result = *s.earlierSuccess
	}
	err := s.reportAttempt(ctx, session, result)
	if err != nil && s.earlierSuccess != nil {
		err = fmt.Errorf("%w\nAn earlier run of this command succeeded at height %d, with transaction %s",
			err, s.earlierSuccess.receipt.Height, s.earlierSuccess.transaction.ID())
	}
	if err == nil && errors.Is(ctx.Err(), context.Canceled) {
		// The sender of a signal, such as timeout(1), takes the command for unfinished, whatever its exit code.
		err = ctx.Err()
	}
	if err == nil && s.isPayment() && !record.isReported && session.Exit != nil {
		record.exitWithSuccess(result.transaction.ID(), session.Exit)
	}
	switch isReported := result.isExecuted() && (err == nil || result.receipt.Status == client.StatusFailed); {
	case isReported && (record.isReported || record.hasWaiter()):
		fmt.Fprintf(session.Stderr, "An equal command was refused meanwhile, and is refused until `remint wallet lookup %s`.\n",
			result.transaction.ID())
		return err
	case isReported:
		return errors.Join(err, record.removeFile())
	case result.isExpired():
		return err
	}
	return fmt.Errorf("%w\nOn this machine, the same command reports this transaction and does not execute a second one", err)
}

// isInEffect reports whether s is an add_limited_key whose limits the key has, or has given account the key of --new-key and
// recorded that. Before rules version 7, sending the former again would end the key's orders. The latter may still lack its link.
func (s *Send) isInEffect(ctx context.Context, session *Session, account uint64) (bool, error) {
	isKeyRecorded := s.needsLink() && s.keyArgument.newKey.Account != nil
	if s.Operation.Kind != client.KindAddLimitedKey && !isKeyRecorded {
		return false, nil
	}
	answer, err := session.Ledger.Read(ctx, client.QueryKeys(account))
	if err != nil || answer.Keys == nil {
		return false, err
	}
	if isKeyRecorded {
		return slices.Contains(answer.Keys.Keys, client.MakeAccountKey(s.keyArgument.newKey.PublicKey)), nil
	}
	return slices.ContainsFunc(answer.Keys.LimitedKeys, func(limited market.LimitedKey) bool {
		return bytes.Equal(limited.MakeOperation(limited.Key).Encode(), s.Operation.Encode())
	}), nil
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
		"configuration directory, which XDG_CONFIG_HOME selects. A command with --idempotency-key needs no record", err)
}
