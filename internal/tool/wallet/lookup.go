package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/client"
)

// LookUpTransaction prints the outcome of the transaction id, and saves its receipt unless receiptPath is empty. It removes
// the record of that transaction after an execution or a proof of its expiry.
func LookUpTransaction(ctx context.Context, session *Session, id client.Hash, receiptPath string) error {
	event, lookupErr := session.Ledger.GetTransaction(ctx, id)
	if lookupErr != nil {
		return explainMissingTransaction(ctx, session, id, lookupErr)
	}
	err := errors.Join(session.printLine(formatEvent(event, session.IsJSON)), writeReceiptFile(receiptPath, event),
		recordNewKeys(ctx, session, event), checkRevocation(ctx, session.Ledger, event))
	if err != nil {
		return err
	}
	record, err := findPendingRecord(ctx, session.Ledger, id)
	if record == nil {
		return err
	}
	defer record.releaseLock()
	fmt.Fprintln(session.Stderr, "This is the outcome of the unresolved command. Repeating it now sends a new transaction.")
	return record.removeFile()
}

// explainMissingTransaction returns the error for the transaction id, which no gateway has supplied.
func explainMissingTransaction(ctx context.Context, session *Session, id client.Hash, lookupErr error) error {
	if record, _ := findPendingRecord(ctx, session.Ledger, id); record != nil {
		defer record.releaseLock()
		mayExecute := func(saved *client.Transaction) bool {
			return !errors.Is(session.Ledger.CheckExpiry(ctx, saved), client.ErrExpired)
		}
		if !slices.ContainsFunc(record.transactions, mayExecute) {
			return errors.Join(fmt.Errorf("%w. Repeating its command now sends a new transaction", client.ErrExpired), record.removeFile())
		}
	}
	return fmt.Errorf("%w\nThat is no proof: the transaction may have executed, or may execute until the expiry "+
		"that its command or `remint wallet show-draft` printed. Check `remint status` and look again", lookupErr)
}

// checkRevocation returns an error if event is a successful revocation, unless proofs show that its nonce was unused before it.
func checkRevocation(ctx context.Context, ledger *client.Client, event client.Event) error {
	switch err := ledger.CheckRevocation(ctx, event); {
	case errors.Is(err, client.ErrNonceUsed):
		return fmt.Errorf("the revocation came too late: %w", err)
	case err != nil:
		return fmt.Errorf("nonce %d cannot be used any more, but whether it had been used is unknown: %w\nRepeat this check with "+
			"`remint wallet lookup %s`, with a longer --timeout or a gateway with older heights", event.Nonce, err, event.Transaction.ID())
	}
	return nil
}
