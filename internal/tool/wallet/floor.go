package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/client"
)

// FloorPurchase is one command that buys the cheapest listing of a drop.
type FloorPurchase struct {
	Order           client.FloorOrder
	Signer, Sponsor Signer
	ReceiptPath     string
}

// attemptSigner sees each new attempt of an order. Only those need an unused receiptPath, which an earlier run may have written.
type attemptSigner struct {
	client.Signer
	receiptPath string
	signatures  []client.Signature
}

func (s *attemptSigner) SignMessage(message []byte) (client.Signature, error) {
	if err := checkReceiptPath(s.receiptPath); err != nil {
		return client.Signature{}, err
	}
	signature, err := s.Signer.SignMessage(message)
	s.signatures = append(s.signatures, signature)
	return signature, err
}

func (s *attemptSigner) hasSigned(transaction *client.Transaction) bool {
	return slices.ContainsFunc(s.signatures, func(signature client.Signature) bool { return bytes.Contains(transaction.Bytes(), signature[:]) })
}

// Run executes the command, and returns an error unless the order has bought an item.
func (p *FloorPurchase) Run(ctx context.Context, session *Session) error {
	if _, err := client.DeriveNonce(p.Order.IdempotencyKey); err != nil {
		return fmt.Errorf("--idempotency-key: %w", err)
	}
	account, key, err := p.Signer.loadSigner(ctx, session)
	if err != nil {
		return err
	}
	if p.Order.Sponsor, err = p.Sponsor.loadSponsor(ctx, session); err != nil {
		return err
	}
	signer := &attemptSigner{Signer: key, receiptPath: p.ReceiptPath}
	event, err := session.Ledger.BuyFloor(ctx, account, signer, p.Order)
	switch {
	case errors.Is(err, client.ErrIdempotencyConflict):
		return fmt.Errorf("%w\nChoose another --idempotency-key for a new purchase", err)
	case err != nil:
		return fmt.Errorf("%w\nRepeat the command with the same --idempotency-key, which never buys a second item", err)
	}
	send := Send{Operation: event.Operation, ReceiptPath: p.ReceiptPath}
	send.keyArgument.operation = &send.Operation
	err = send.reportAttempt(ctx, session, attempt{transaction: event.Transaction, receipt: event.Receipt, isOfEarlierRun: !signer.hasSigned(event.Transaction)})
	if event.Receipt.Status == client.StatusFailed {
		return fmt.Errorf("%w\nThe order has ended without an item. A new one needs another --idempotency-key", err)
	}
	return err
}
