package wallet

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// clockTimeout bounds the wait for the ledger's time before a transaction is signed.
const clockTimeout = 5 * time.Second

// Send is one command that sends an operation, signs it, or appends it to a draft.
type Send struct {
	Operation       client.Operation
	Signer, Sponsor Signer
	// NewKeyPath names the file of the key that Operation adds. PublicKey gives that key in hexadecimal instead.
	NewKeyPath, PublicKey string
	// Nonce is the permanent nonce that the user has chosen, or nil.
	Nonce *uint64
	// IdempotencyKey, unless it is empty, names the transaction and selects its nonce.
	IdempotencyKey string
	Draft          DraftTarget
	ReceiptPath    string
	IsSignOnly     bool

	keyArgument keyArgument
	options     client.SignOptions
	// earlierSuccess is the transaction of an interrupted run, if this run sends the operation again.
	earlierSuccess *attempt
	// opener is set if the operation is an open_pack, whose contents the command then delivers.
	opener *client.Opener
}

// Run executes the command, and returns an error unless it succeeds.
func (s *Send) Run(ctx context.Context, session *Session) error {
	s.keyArgument = keyArgument{operation: &s.Operation, newKeyPath: s.NewKeyPath, publicKey: s.PublicKey}
	s.options.Nonce = s.Nonce
	if s.IdempotencyKey != "" {
		nonce, err := client.DeriveNonce(s.IdempotencyKey)
		if err != nil {
			return fmt.Errorf("--idempotency-key: %w", err)
		}
		s.options.Nonce = &nonce
	}
	s.keyArgument.mayBeRetry = s.Draft.Path == "" && !s.IsSignOnly
	if s.keyArgument.createsAccount() {
		// Concurrent commands would otherwise all read the key file before markCreation.
		lock, err := acquireLock(ctx, s.NewKeyPath+".lock", false)
		if err != nil {
			return fmt.Errorf("--new-key %s: %w", s.NewKeyPath, err)
		}
		defer releaseLock(lock)
	}
	if s.Draft.Path != "" {
		return s.draftOperation(ctx, session)
	}
	return s.sendOperation(ctx, session)
}

// loadArguments sets the sponsor, and the fields of the operation that signerKey will sign.
func (s *Send) loadArguments(
	ctx context.Context, session *Session, signerKey client.AccountKey,
) (err error) {
	s.options.Sponsor, err = s.Sponsor.loadSponsor(ctx, session)
	if err != nil {
		return err
	}
	if s.Operation.Kind == market.DrawRaffle {
		if s.Operation, err = makeDraw(ctx, session.Ledger, s.Operation.Drop); err != nil {
			return err
		}
	}
	if s.Operation.Kind == market.RevealPacks {
		if s.Operation, err = makeReveal(ctx, session.Ledger, s.Operation); err != nil {
			return err
		}
	}
	return s.keyArgument.completeOperation(signerKey)
}

func (s *Send) draftOperation(ctx context.Context, session *Session) error {
	party, err := s.Draft.loadParty(ctx, session, &s.Signer)
	if err != nil {
		return err
	}
	err = s.loadArguments(ctx, session, party.Keys[0])
	if err != nil {
		return err
	}
	if s.Operation, err = session.Ledger.BindBid(ctx, s.Operation); err != nil {
		return err
	}
	lock, err := lockDraftFile(ctx, s.Draft.Path)
	if err != nil {
		return err
	}
	defer releaseLock(lock)
	isRetry := s.Draft.hasOccurrence(session.Ledger, client.Step{Account: party.Account, Operation: s.Operation})
	return s.keyArgument.runOffline(ctx, session, party.Account, isRetry, func() error {
		return s.Draft.appendOperation(ctx, session, party, s.Operation, s.options)
	})
}

func (s *Send) sendOperation(ctx context.Context, session *Session) error {
	account, key, err := s.Signer.loadSigner(ctx, session)
	if err != nil {
		return err
	}
	if s.Operation.Kind == market.OpenPack {
		s.opener = &client.Opener{Client: session.Ledger, Account: account, Key: key}
	}
	if s.Operation.MaxPrice == client.AnyPrice && !s.Operation.HasCreator {
		s.Operation.HasMaxPrice = false
	}
	err = s.loadArguments(ctx, session, client.MakeAccountKey(key.Public()))
	switch {
	case err != nil, s.IsSignOnly: // With --sign-only there may be no network to ask for its rules.
	case s.IdempotencyKey != "":
		return s.sendIdempotently(ctx, session, account, key)
	case s.options.Nonce == nil:
		return s.sendOnce(ctx, session, account, key)
	default:
		err = s.adaptToRules(ctx, session.Ledger)
	}
	if err != nil {
		return err
	}
	transaction, err := s.signOperation(ctx, session, account, key, false)
	if err != nil {
		return err
	}
	if !s.IsSignOnly {
		return s.reportAttempt(ctx, session, makeAttempt(ctx, session, transaction))
	}
	return s.keyArgument.runOffline(ctx, session, account, false, func() error { return printSignedTransaction(session, transaction) })
}

// signOperation signs the operation. isReplacement is set if each transaction of an earlier run has expired or shares its nonce.
func (s *Send) signOperation(
	ctx context.Context, session *Session, account uint64, key client.Signer, isReplacement bool,
) (_ *client.Transaction, err error) {
	operation, err := session.Ledger.BindBid(ctx, s.Operation)
	if err != nil {
		return nil, err
	}
	if s.IsSignOnly {
		return session.Ledger.SignWithOptions(ctx, account, key, operation, s.options)
	}
	if err := cmp.Or(checkReceiptPath(s.ReceiptPath), s.keyArgument.checkFileIsUnused()); err != nil {
		return nil, err
	}
	session.correctClock(ctx)
	creationID := s.keyArgument.makeCreationID(account, s.options.Nonce)
	err = cmp.Or(s.keyArgument.checkKeyHasNoAccount(ctx, session.Ledger), s.keyArgument.checkLinkedAccount(ctx, session.Ledger, account))
	if err == nil && !isReplacement {
		err = cmp.Or(s.keyArgument.checkCreation(creationID), s.keyArgument.checkCreationNonce(ctx, session.Ledger, account, s.options.Nonce))
	}
	if err != nil {
		return nil, err
	}
	transaction, err := session.Ledger.SignWithOptions(ctx, account, key, operation, s.options)
	if err != nil {
		return nil, err
	}
	return transaction, s.keyArgument.markCreation(creationID)
}

// correctClock learns the ledger's time before an expiry is chosen. Without a gateway, the local clock remains.
func (s *Session) correctClock(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	_, _ = s.Ledger.GetStatus(ctx)
}

// reportAttempt prints and saves the outcome of result, and returns an error unless that is a success.
func (s *Send) reportAttempt(ctx context.Context, session *Session, result attempt) error {
	transaction, receipt := result.transaction, result.receipt
	if result.err != nil {
		return explainSubmitError(result.err, transaction)
	}
	event, err := session.Ledger.VerifyTransaction(transaction.Bytes(), receipt.Proof)
	if err != nil {
		return err
	}
	if event.HasProvableAmounts() {
		// The outcome is proven already, so a failure here must not look like that of the purchase.
		if complete, err := session.Ledger.GetTransaction(ctx, transaction.ID()); err == nil {
			event = complete
		} else {
			fmt.Fprintf(session.Stderr, "The proof of the amounts is missing: %v. Fetch it with `remint wallet lookup %s`.\n", err, transaction.ID())
		}
	}
	line := formatOutcome(event, result.isOfEarlierRun, session.IsJSON)
	if s.opener != nil && receipt.Status == client.StatusOK {
		line, err = s.deliverOpenedPack(ctx, session, event, line)
	}
	err = errors.Join(err, session.printLine(line))
	if receipt.Status == client.StatusOK {
		err = errors.Join(err, s.keyArgument.recordAccount(event), recordNewKeys(ctx, session, event),
			checkRevocation(ctx, session.Ledger, event), s.linkNewKey(ctx, session, event, result.isOfEarlierRun))
	} else {
		err = errors.Join(err, explainOutcome(event))
	}
	if result.isRejected() {
		err = fmt.Errorf("%w\n%s", err, describeOpenOutcome(transaction))
	}
	return errors.Join(err, writeReceiptFile(s.ReceiptPath, event))
}

// formatOutcome is formatEvent with a mark for the transaction of an earlier run.
func formatOutcome(event client.Event, isOfEarlierRun, isJSON bool) string {
	switch text := formatEvent(event, isJSON); {
	case !isOfEarlierRun:
		return text
	case isJSON:
		return strings.TrimSuffix(text, "}") + `,"earlier_run":true}`
	default:
		return text + " earlier_run=true"
	}
}

// adaptToRules makes ledger learn the rules version, and gives the operation a form that is valid in it.
func (s *Send) adaptToRules(ctx context.Context, ledger *client.Client) error {
	rules, err := ledger.GetRulesVersion(ctx)
	if err == nil && rules == protocol.Rules1 && s.Operation.Kind == market.BuyDrop {
		s.Operation, err = checkPurchaseLocally(ctx, ledger, s.Operation)
	}
	requiredRules := s.Operation.GetRequiredRules()
	if s.Sponsor.isSet() {
		requiredRules = max(requiredRules, protocol.Rules3)
	}
	if err == nil && rules < requiredRules {
		return fmt.Errorf("nothing was sent: the transaction needs rules version %d, but the network has version %d",
			requiredRules, rules)
	}
	return err
}

func printSignedTransaction(session *Session, transaction *client.Transaction) error {
	encoded := base64.StdEncoding.EncodeToString(transaction.Bytes())
	if session.IsJSON {
		return session.printLine(fmt.Sprintf(`{"id":"%s","transaction":"%s"}`, transaction.ID(), encoded))
	}
	fmt.Fprintln(session.Stderr, "Signed transaction", transaction.ID())
	return session.printLine(encoded)
}

// explainOutcome returns the error for a failed or skipped event.
func explainOutcome(event client.Event) error {
	receipt, kind, position := event.Receipt, event.Operation.Kind, ""
	if receipt.Status == client.StatusFailed && receipt.Allocated < uint64(len(event.Steps)) {
		kind = event.Steps[receipt.Allocated].Operation.Kind
		position = fmt.Sprintf(" at operation %d", receipt.Allocated)
	}
	return fmt.Errorf("transaction %s%s with %s: %s",
		receipt.Status, position, receipt.Code, getOperationAdvice(kind, receipt.Code))
}

func explainSubmitError(err error, transaction *client.Transaction) error {
	var refusal *client.RefusalError
	switch {
	case errors.Is(err, client.ErrExpired):
		return fmt.Errorf("%w: %s", err, skipAdvice[protocol.CodeExpired])
	case errors.Is(err, client.ErrNonceUsed):
		return fmt.Errorf("%w. No further transaction can execute with that nonce", err)
	case errors.As(err, &refusal) && refusal.IsProven:
		return fmt.Errorf("the gateways refused the transaction with %s: %s\n%s",
			refusal.Code, getAdvice(refusal.Code), describeOpenOutcome(transaction))
	case errors.As(err, &refusal):
		return fmt.Errorf("the outcome is unknown: the gateways refused the transaction with %s, without a proof: %s\n%s",
			refusal.Code, getAdvice(refusal.Code), describeOpenOutcome(transaction))
	}
	return fmt.Errorf("the outcome is unknown: %w\nCheck the network with `remint status`. %s",
		err, describeOpenOutcome(transaction))
}

func describeOpenOutcome(transaction *client.Transaction) string {
	return fmt.Sprintf("The transaction may execute until %s. `remint wallet lookup %s` shows whether it has",
		transaction.Expiry().Format(time.RFC3339), transaction.ID())
}
