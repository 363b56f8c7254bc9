package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/client"
)

// FloorPurchase is one command that buys the cheapest listing of a drop.
type FloorPurchase struct {
	Order           client.FloorOrder
	Signer, Sponsor Signer
	ReceiptPath     string
}

// Run executes the command, and returns an error unless the order has bought an item.
func (p *FloorPurchase) Run(ctx context.Context, session *Session) error {
	if _, err := client.DeriveNonce(p.Order.IdempotencyKey); err != nil {
		return fmt.Errorf("--idempotency-key: %w", err)
	}
	if err := checkReceiptPath(p.ReceiptPath); err != nil {
		return err
	}
	account, key, err := p.Signer.loadSigner(ctx, session)
	if err != nil {
		return err
	}
	if p.Order.Sponsor, err = p.Sponsor.loadSponsor(ctx, session); err != nil {
		return err
	}
	event, err := session.Ledger.BuyFloor(ctx, account, key, p.Order)
	switch {
	case errors.Is(err, client.ErrIdempotencyConflict):
		return fmt.Errorf("%w\nChoose another --idempotency-key for a new purchase", err)
	case err != nil:
		return fmt.Errorf("%w\nRepeat the command with the same --idempotency-key, which never buys a second item", err)
	}
	send := Send{Operation: event.Operation, ReceiptPath: p.ReceiptPath}
	send.keyArgument.operation = &send.Operation
	err = send.reportAttempt(ctx, session, attempt{transaction: event.Transaction, receipt: event.Receipt})
	if event.Receipt.Status == client.StatusFailed {
		return fmt.Errorf("%w\nThe order has ended without an item. A new one needs another --idempotency-key", err)
	}
	return err
}
