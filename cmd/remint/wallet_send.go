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
	"end_time_ms":   {usage: "the Unix time in milliseconds at which the entries end"},
	"entry":         {usage: "the entry's index in its raffle"},
	"supply":        {usage: "the number of items"},
	"limit":         {"the purchases per account (default: no limit)", true},
	"royalty_bps":   {"the creator's share of each resale, in units of 0.01%", true},
	"start_time_ms": {"the Unix time in milliseconds from which the drop sells", true},
}

// codeAdvice says what to do after each failure, skip or refusal.
var codeAdvice = map[protocol.Code]string{
	protocol.CodeWrongChain:     "check that --genesis and --gateway belong to the same network",
	protocol.CodeExpired:        "send it again",
	protocol.CodeUnknownAccount: "check --account, or create the account with `remint wallet create-account`",
	protocol.CodeWrongKey:       "use the account's current key file, which `remint get keys ACCOUNT` must list",
	protocol.CodeCannotPayFee:   "fund the account with `remint wallet transfer`",

	protocol.CodeWrongSponsorKey:  "check the sponsor's account and key with `remint get keys ACCOUNT`",
	protocol.CodeSponsorCannotPay: "fund the sponsor with `remint wallet transfer`",
	protocol.CodeRecoveryPending:  "the recovery has started already; `remint get keys ACCOUNT` shows when it is due",
	protocol.CodeRecoveryNotDue:   "run `remint wallet start-recovery`, and wait for the due time that `remint get keys ACCOUNT` shows",
	market.CodeAccountExists:      "this key has an account already, which `remint get key PUBLIC_KEY` shows",
	market.CodeKeyExists:          "the account has this key already; see `remint get keys ACCOUNT`",
	market.CodeTooManyKeys:        "remove a key with `remint wallet remove-key`",
	market.CodeUnknownKey:         "see the account's keys with `remint get keys ACCOUNT`",
	market.CodeKeyInUse:           "sign with another key of the account, because a key cannot remove itself",
	market.CodeNoRecovery:         "no recovery is pending, so there is nothing to cancel",

	market.CodeUnknownRecipient:  "check --to with `remint get account ID`",
	market.CodeInsufficientFunds: "check the balance with `remint get account ID`, and fund it with `remint wallet transfer`",
	market.CodeInvalidArgument: "use a --supply of at least 1, a --royalty-bps of at most 10000, a --delay-ms from 1 to a year, " +
		"an --end-time-ms in the future and at most 30 days after the start, an --amount of at least 1 and a --reference that is not empty",
	market.CodeDropExists:   "choose another --drop",
	market.CodeUnknownDrop:  "check --drop and --creator with `remint get drop ID`",
	market.CodeNotStarted:   "wait for the start time that `remint get drop ID` shows",
	market.CodeSoldOut:      "look for a resale with `remint wallet listings DROP`",
	market.CodeOverLimit:    "this account has reached the drop's limit; look for a resale with `remint wallet listings DROP`",
	market.CodeUnknownItem:  "check --drop and --serial with `remint get item DROP SERIAL`",
	market.CodeNotOwner:     "see the account's items with `remint wallet items ACCOUNT`",
	market.CodeNotListed:    "see the current offers with `remint wallet listings DROP`",
	market.CodeOverMaxPrice: "see the price with `remint get drop ID` or `remint get item DROP SERIAL`, and raise --max-price if you accept it",

	market.CodeNotCreator:       "sign as the creator that `remint get drop ID` shows",
	market.CodeDropPaused:       "wait until the creator resumes the drop",
	market.CodeDropEnded:        "the creator has ended the drop; `remint wallet settle-raffle` refunds the entries of a raffle",
	market.CodeCosignerRequired: "go through the drop's storefront, or sign with the cosigner that `remint get drop ID` shows as --sponsor-key",
	market.CodeWrongDropKind:    "use `remint wallet enter-raffle` for a raffle, and `remint wallet buy-drop` for any other drop",
	market.CodeRaffleOpen:       "wait for the end time that `remint get raffle DROP` shows",
	market.CodeRaffleClosed:     "the raffle can only be settled now, with `remint wallet settle-raffle`",
	market.CodeAlreadyDrawn:     "see the result with `remint wallet winners DROP`",
	market.CodeWrongSeal:        "use the seal of the close_height that `remint get raffle DROP` shows",
	market.CodeNotDrawn:         "draw and settle it with `remint wallet settle-raffle`",
	market.CodeUnknownEntry:     "check --entry with `remint get entry DROP INDEX`",
	market.CodeAlreadySettled:   "see the result with `remint get entry DROP INDEX`",
	market.CodeWrongSettlement:  "let `remint wallet settle-raffle --entry INDEX` compute the result",
	market.CodeNotIssuer:        "sign as the issuer that `remint membership show` prints",
	market.CodeReferenceUsed:    "this transaction moved no funds; see the earlier one with `remint get payment REFERENCE`",
	market.CodeSupplyOutOfRange: "compare --amount with the supply that `remint get funds` shows",
}

func getAdvice(codeName string) string {
	for code, advice := range codeAdvice {
		if market.GetCodeName(code) == codeName {
			return advice
		}
	}
	return "send it again later"
}

// clockTimeout bounds the wait for the ledger's time before a transaction is signed.
const clockTimeout = 5 * time.Second

// walletSend is one command that sends an operation.
type walletSend struct {
	operation             client.Operation
	signer, sponsor       *signerFlags
	keyArgument           *keyArgumentFlags
	receiptPath, metadata string
	isSignOnly            bool
}

func newWalletSendCommand(kind market.OperationKind) *cobra.Command {
	command := &cobra.Command{Use: strings.ReplaceAll(kind.String(), "_", "-"), Short: kind.GetSummary(), Args: cobra.NoArgs}
	send, flags := &walletSend{operation: client.Operation{Kind: kind, HasMaxPrice: kind == market.BuyDrop}}, command.Flags()
	send.signer, send.sponsor = addSignerFlags(command, "", "signs"), addSignerFlags(command, "sponsor-", "co-signs and pays the fee")
	send.keyArgument = addKeyArgumentFlags(command, &send.operation)
	addReceiptFlag(command, &send.receiptPath)
	flags.BoolVar(&send.isSignOnly, "sign-only", false, "print the signed transaction in base64, and do not send it (its expiry follows this machine's clock)")
	command.MarkFlagsMutuallyExclusive("sign-only", "receipt")
	send.operation.VisitFields(func(name string, value *uint64) {
		flagName := strings.ReplaceAll(name, "_", "-")
		if flags.Uint64Var(value, flagName, 0, operationFields[name].usage); !operationFields[name].isOptional {
			requireFlags(command, flagName)
		}
	})
	switch kind {
	case market.Issue, market.Redeem:
		flags.StringVar(&send.operation.Reference, "reference", "", "the payment's unique ID, at most 128 bytes of `TEXT`")
		requireFlags(command, "reference")
	case market.CreateDrop, market.CreateRaffle:
		flags.Uint64Var(&send.operation.Cosigner, "cosigner", 0, "the account that must sponsor each purchase or entry (default: none)")
		flags.StringVar(&send.metadata, "metadata", "", "the drop's description, at most 512 bytes of `TEXT`")
	case market.BuyDrop, market.EnterRaffle:
		flags.Uint64Var(&send.operation.Creator, "creator", 0, "the account that must have created the drop (default: any)")
	}
	setWalletAction(command, 30*time.Second, func(ctx context.Context, session *walletSession, _ []string) error {
		send.operation.HasCreator, send.operation.HasCosigner = flags.Changed("creator"), flags.Changed("cosigner")
		return send.sendOperation(ctx, session)
	})
	return command
}

func (s *walletSend) sendOperation(ctx context.Context, session *walletSession) error {
	account, key, err := s.signer.loadSigner(ctx, session)
	if err = cmp.Or(err, checkReceiptPath(s.receiptPath)); err != nil {
		return err
	}
	if err := s.adaptToRules(ctx, session.ledger); err != nil {
		return err
	}
	sponsor, err := s.sponsor.loadSponsor(ctx, session)
	if err != nil {
		return err
	}
	if s.operation.Metadata = []byte(s.metadata); s.operation.Kind == market.DrawRaffle {
		if s.operation, err = makeDraw(ctx, session.ledger, s.operation.Drop); err != nil {
			return err
		}
	}
	if err := s.keyArgument.completeOperation(key); err != nil {
		return err
	}
	if !s.isSignOnly {
		// The status corrects a wrong clock before the ID is printed. Submit reports unreachable gateways.
		statusCtx, cancel := context.WithTimeout(ctx, clockTimeout)
		_, _ = session.ledger.GetStatus(statusCtx)
		cancel()
	}
	transaction, err := session.ledger.SignSponsored(ctx, account, key, s.operation, session.ledger.Now().Add(client.DefaultLifetime), sponsor)
	if err != nil {
		return err
	}
	if s.isSignOnly {
		return printSignedTransaction(session, transaction)
	}
	return s.submitTransaction(ctx, session, transaction)
}

func (s *walletSend) submitTransaction(ctx context.Context, session *walletSession, transaction *client.Transaction) error {
	// The ID is printed first, so that it survives an interruption.
	fmt.Fprintln(session.ErrOrStderr(), "Sending transaction", transaction.ID())
	receipt, err := session.ledger.Submit(ctx, transaction)
	if err != nil {
		return explainSubmitError(err, transaction.ID(), transaction.Expiry())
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
	err = session.printLine(formatEvent(event, session.isJSON))
	if receipt.Status == client.StatusOK {
		err = errors.Join(err, s.keyArgument.recordAccount(event))
	} else {
		err = errors.Join(err, fmt.Errorf("transaction %s with %s: %s", receipt.Status, receipt.Code, getAdvice(receipt.Code)))
	}
	return errors.Join(err, writeReceiptFile(s.receiptPath, event))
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
		s.operation, err = checkPurchaseLocally(ctx, ledger, s.operation)
	}
	if err == nil && rules < protocol.Rules3 && (s.sponsor.isSet() || s.operation.GetRequiredRules() == protocol.Rules3) {
		return fmt.Errorf("nothing was sent: the transaction needs rules version %d, but the network has version %d", protocol.Rules3, rules)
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

func explainSubmitError(err error, id client.Hash, expiry time.Time) error {
	var refusal *client.RefusalError
	switch {
	case errors.As(err, &refusal):
		return fmt.Errorf("the gateways refused the transaction with %s: %s", refusal.Code, getAdvice(refusal.Code))
	case errors.Is(err, client.ErrExpired):
		return fmt.Errorf("%w: %s", err, codeAdvice[protocol.CodeExpired])
	}
	return fmt.Errorf("the outcome is unknown: %w\nThe transaction may execute until %s, so a repeated command could take effect twice.\n"+
		"Check the network with `remint status`, then run `remint wallet lookup %s`", err, expiry.Format(time.RFC3339), id)
}
