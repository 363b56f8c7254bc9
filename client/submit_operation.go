package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// SubmitOperation signs operation and submits it. If a slow local clock makes that transaction expire
// early, it signs once more with the ledger's time and the same nonce, after the proof that the first will
// never execute. It also returns the last transaction, which is safe to pass to Submit after an error.
func (c *Client) SubmitOperation(
	ctx context.Context, account uint64, key Signer, operation Operation,
) (*Transaction, *Receipt, error) {
	return c.SubmitWithOptions(ctx, account, key, operation, SignOptions{})
}

// SubmitSponsored is SubmitOperation for a transaction whose fee sponsor pays. With a nil sponsor, account pays.
func (c *Client) SubmitSponsored(
	ctx context.Context, account uint64, key Signer, operation Operation, sponsor Sponsor,
) (*Transaction, *Receipt, error) {
	return c.SubmitWithOptions(ctx, account, key, operation, SignOptions{Sponsor: sponsor})
}

// SubmitWithOptions is SubmitOperation with options. It never signs again if options has an Expiry. A call that
// repeats the Nonce of an executed transaction returns ErrNonceUsed, or the first receipt if the bytes are equal.
//
// A call that repeats the IdempotencyKey of an executed transaction returns that transaction and its receipt, also of a
// failure. Otherwise it fails like FindTransaction. It is safe to repeat after any error.
func (c *Client) SubmitWithOptions(
	ctx context.Context, account uint64, key Signer, operation Operation, options SignOptions,
) (*Transaction, *Receipt, error) {
	resolved, err := options.resolveIdempotencyKey()
	if err != nil {
		return nil, nil, err
	} else if options.IdempotencyKey == nil {
		return c.signAndSubmit(ctx, account, key, operation, options)
	} else if err := operation.Validate(); err != nil {
		return nil, nil, err
	}
	var transaction *Transaction
	first, err := c.FindTransaction(ctx, account, *options.IdempotencyKey, operation)
	if first == nil && err == nil {
		var receipt *Receipt
		if transaction, receipt, err = c.signAndSubmit(ctx, account, key, operation, resolved); !errors.Is(err, ErrNonceUsed) {
			return transaction, receipt, err
		}
		var findErr error
		first, findErr = c.FindTransaction(ctx, account, *options.IdempotencyKey, operation)
		err = cmp.Or(findErr, err)
	}
	if first == nil {
		return transaction, nil, err
	}
	return first.Transaction, first.Receipt, nil
}

func (c *Client) signAndSubmit(
	ctx context.Context, account uint64, key Signer, operation Operation, options SignOptions,
) (*Transaction, *Receipt, error) {
	operation, err := c.BindBid(ctx, operation)
	if err != nil {
		return nil, nil, err
	}
	startTime, nonce := time.Now(), c.selectNonce(account, options)
	submitOnce := func() (*Transaction, *Receipt, error) {
		transaction, err := c.signOperation(ctx, account, key, operation, nonce, c.completeExpiry(options))
		if err != nil {
			return nil, nil, err
		}
		receipt, err := c.Submit(ctx, transaction)
		return transaction, receipt, err
	}
	transaction, receipt, err := submitOnce()
	if transaction == nil || !options.Expiry.IsZero() {
		return transaction, receipt, err
	}
	// An execution during this call is too recent to be evicted. Only the wall clock counts a suspension.
	elapsed := max(time.Since(startTime), time.Since(startTime.Round(0)))
	if !provesExpiry(receipt, err) && !errors.Is(err, ErrNonceEvicted) || elapsed > DefaultLifetime/2 {
		return transaction, receipt, err
	}
	return submitOnce()
}

// provesExpiry reports whether the results of Submit prove that its transaction will never execute.
func provesExpiry(receipt *Receipt, err error) bool {
	return errors.Is(err, ErrExpired) || err == nil && receipt.reason == protocol.CodeExpired
}
