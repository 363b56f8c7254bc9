package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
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

// clockTimeout bounds the wait for the ledger's time before a transaction is signed.
const clockTimeout = 5 * time.Second

// walletSend is one command that sends an operation.
type walletSend struct {
	operation             client.Operation
	signer, sponsor       *signerFlags
	keyArgument           *keyArgumentFlags
	draft                 *draftFlags
	receiptPath, metadata string
	isSignOnly            bool
	options               client.SignOptions
	// boundedPurchase is the operation of the command line, if rules version 1 has required another form.
	boundedPurchase *client.Operation
	// earlierSuccess is the transaction of an interrupted run, if this run sends the operation again.
	earlierSuccess *attempt
}

func newWalletSendCommand(kind market.OperationKind) *cobra.Command {
	command := &cobra.Command{Use: strings.ReplaceAll(kind.String(), "_", "-"), Short: kind.GetSummary(), Args: cobra.NoArgs}
	send, flags := &walletSend{operation: market.MakeOperation(kind, func(string) bool { return true })}, command.Flags()
	send.signer, send.sponsor = addSignerFlags(command, "", "signs"), addSignerFlags(command, "sponsor-", "co-signs and pays the fee")
	send.keyArgument = addKeyArgumentFlags(command, &send.operation)
	addReceiptFlag(command, &send.receiptPath)
	flags.BoolVar(&send.isSignOnly, "sign-only", false, "print the signed transaction in base64, and do not send it (its expiry follows this machine's clock)")
	send.draft = addDraftFlags(command)
	nonce := flags.Uint64("nonce", 0, "an order `NUMBER`, with which the signer executes at most one transaction ever")
	if kind == market.Revoke {
		flags.Lookup("nonce").Usage = "the nonce `NUMBER` of the transaction to revoke"
		requireFlags(command, "nonce")
	}
	send.operation.VisitFields(func(name string, value *uint64) { addFieldFlag(command, kind, name, value) })
	if send.operation.HasReference() {
		flags.StringVar(&send.operation.Reference, "reference", "", "the payment's unique ID, at most 128 bytes of `TEXT`")
		requireFlags(command, "reference")
	}
	if send.operation.HasMetadata() {
		flags.StringVar(&send.metadata, "metadata", "", "the drop's description, at most 512 bytes of `TEXT`")
	}
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *walletSession, _ []string) error {
		send.operation.HasCreator, send.operation.HasCosigner = flags.Changed("creator"), flags.Changed("cosigner")
		if flags.Changed("nonce") {
			send.options.Nonce = nonce
		}
		err := send.draft.checkValues(command)
		if err != nil {
			return err
		}
		if send.keyArgument.createsAccount() {
			// Concurrent commands would otherwise all read the key file before markCreation.
			lock, err := acquireLock(ctx, send.keyArgument.newKeyPath+".lock")
			if err != nil {
				return fmt.Errorf("--new-key %s: %w", send.keyArgument.newKeyPath, err)
			}
			defer releaseLock(lock)
		}
		if flags.Changed("draft") {
			return send.draftOperation(ctx, session)
		}
		return send.sendOperation(ctx, session)
	})
	return command
}

// addFieldFlag adds the flag that sets value, the field with name of an operation of kind.
func addFieldFlag(command *cobra.Command, kind market.OperationKind, name string, value *uint64) {
	flagName, field := strings.ReplaceAll(name, "_", "-"), operationFields[name]
	if kind == market.AddLimitedKey && name == "end_time_ms" {
		field.usage, field.isOptional = "the Unix time in milliseconds at which the key expires (default: never)", true
	}
	if name == "permissions" {
		command.Flags().Var((*permissionsFlag)(value), flagName, field.usage)
	} else {
		command.Flags().Uint64Var(value, flagName, 0, field.usage)
	}
	if !field.isOptional {
		requireFlags(command, flagName)
	}
}

// loadArguments sets the sponsor, and the fields of the operation that signerKey will sign.
func (s *walletSend) loadArguments(
	ctx context.Context, session *walletSession, signerKey client.AccountKey,
) (err error) {
	s.options.Sponsor, err = s.sponsor.loadSponsor(ctx, session)
	if err != nil {
		return err
	}
	s.operation.Metadata = []byte(s.metadata)
	if s.operation.Kind == market.DrawRaffle {
		if s.operation, err = makeDraw(ctx, session.ledger, s.operation.Drop); err != nil {
			return err
		}
	}
	return s.keyArgument.completeOperation(signerKey)
}

func (s *walletSend) draftOperation(ctx context.Context, session *walletSession) error {
	party, err := s.draft.loadParty(ctx, session, s.signer)
	if err != nil {
		return err
	}
	err = s.loadArguments(ctx, session, party.Keys[0])
	if err != nil {
		return err
	}
	return s.keyArgument.runOffline(session, party.Account, func() error {
		return s.draft.appendOperation(ctx, session, party, s.operation, s.options)
	})
}

func (s *walletSend) sendOperation(ctx context.Context, session *walletSession) error {
	account, key, err := s.signer.loadSigner(ctx, session)
	err = cmp.Or(err, checkReceiptPath(s.receiptPath))
	if err != nil {
		return err
	}
	err = s.adaptToRules(ctx, session.ledger)
	if err != nil {
		return err
	}
	err = s.loadArguments(ctx, session, client.MakeAccountKey(key.Public()))
	if err != nil {
		return err
	}
	if !s.isSignOnly && s.options.Nonce == nil {
		return s.sendOnce(ctx, session, account, key)
	}
	transaction, err := s.signOperation(ctx, session, account, key, false)
	if err != nil {
		return err
	}
	if !s.isSignOnly {
		return s.reportAttempt(ctx, session, makeAttempt(ctx, session, transaction))
	}
	return s.keyArgument.runOffline(session, account, func() error { return printSignedTransaction(session, transaction) })
}

// signOperation signs the operation. isReplacement is set if each transaction of an earlier run has expired or shares its nonce.
func (s *walletSend) signOperation(
	ctx context.Context, session *walletSession, account uint64, key client.Signer, isReplacement bool,
) (*client.Transaction, error) {
	if s.isSignOnly {
		return session.ledger.SignWithOptions(ctx, account, key, s.operation, s.options)
	}
	session.correctClock(ctx)
	creationID := s.keyArgument.makeCreationID(account, s.options.Nonce)
	err := cmp.Or(s.keyArgument.checkKeyHasNoAccount(ctx, session.ledger), s.keyArgument.checkLinkedAccount(ctx, session.ledger, account))
	if err == nil && !isReplacement {
		err = cmp.Or(s.keyArgument.checkCreation(creationID), s.keyArgument.checkCreationNonce(ctx, session.ledger, account, s.options.Nonce))
	}
	if err != nil {
		return nil, err
	}
	transaction, err := session.ledger.SignWithOptions(ctx, account, key, s.operation, s.options)
	if err != nil {
		return nil, err
	}
	return transaction, s.keyArgument.markCreation(creationID)
}

// correctClock learns the ledger's time before an expiry is chosen. Without a gateway, the local clock remains.
func (s *walletSession) correctClock(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	_, _ = s.ledger.GetStatus(ctx)
}

// reportAttempt prints and saves the outcome of result, and returns an error unless that is a success.
func (s *walletSend) reportAttempt(ctx context.Context, session *walletSession, result attempt) error {
	transaction, receipt := result.transaction, result.receipt
	if result.err != nil {
		return explainSubmitError(result.err, transaction)
	}
	event, err := session.ledger.VerifyTransaction(transaction.Bytes(), receipt.Proof)
	if err != nil {
		return err
	}
	if event.HasProvableAmounts() {
		// The outcome is proven already, so a failure here must not look like that of the purchase.
		if complete, err := session.ledger.GetTransaction(ctx, transaction.ID()); err == nil {
			event = complete
		} else {
			fmt.Fprintf(session.ErrOrStderr(), "The proof of the amounts is missing: %v. Fetch it with `remint wallet lookup %s`.\n", err, transaction.ID())
		}
	}
	err = session.printLine(formatOutcome(event, result.isOfEarlierRun, session.isJSON))
	if receipt.Status == client.StatusOK {
		err = errors.Join(err, s.keyArgument.recordAccount(event), recordNewKeys(ctx, session, event),
			checkRevocation(ctx, session.ledger, event))
	} else {
		err = errors.Join(err, explainOutcome(event))
	}
	if result.isRejected() {
		err = fmt.Errorf("%w\n%s", err, describeOpenOutcome(transaction))
	}
	return errors.Join(err, writeReceiptFile(s.receiptPath, event))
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

// adaptToRules makes ledger learn the rules version, and gives the operation a form that is valid in
// it. With --sign-only there may be no network to ask.
func (s *walletSend) adaptToRules(ctx context.Context, ledger *client.Client) error {
	if s.operation.MaxPrice == client.AnyPrice && !s.operation.HasCreator {
		s.operation.HasMaxPrice = false
	}
	if s.isSignOnly {
		return nil
	}
	rules, err := ledger.GetRulesVersion(ctx)
	if err == nil && rules == protocol.Rules1 && s.operation.Kind == market.BuyDrop {
		s.boundedPurchase = new(s.operation)
		s.operation, err = checkPurchaseLocally(ctx, ledger, s.operation)
	}
	requiredRules := s.operation.GetRequiredRules()
	if s.sponsor.isSet() {
		requiredRules = max(requiredRules, protocol.Rules3)
	}
	if err == nil && rules < requiredRules {
		return fmt.Errorf("nothing was sent: the transaction needs rules version %d, but the network has version %d",
			requiredRules, rules)
	}
	return err
}

func printSignedTransaction(session *walletSession, transaction *client.Transaction) error {
	encoded := base64.StdEncoding.EncodeToString(transaction.Bytes())
	if session.isJSON {
		return session.printLine(fmt.Sprintf(`{"id":"%s","transaction":"%s"}`, transaction.ID(), encoded))
	}
	fmt.Fprintln(session.ErrOrStderr(), "Signed transaction", transaction.ID())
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
		return fmt.Errorf("%w: %s", err, codeAdvice[protocol.CodeExpired])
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
