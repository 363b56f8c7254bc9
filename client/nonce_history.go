package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"
)

// CheckRevocation returns nil if no transaction had used the nonce of event before it, or if event is no successful revocation.
// It returns ErrNonceUsed for a proven use, which the ledger no longer knew of. That needs a gateway with the heights since the
// account first evicted a nonce, and about one read for each hour in which the account has been active since.
func (c *Client) CheckRevocation(ctx context.Context, event Event) error {
	steps := listEventSteps(event)
	if event.Receipt.Status != StatusOK || len(steps) != 1 || steps[0].Operation.Kind != KindRevoke {
		return nil
	}
	return c.checkPastNonce(ctx, event.Account, event.Nonce, event.Receipt.Height-1, 0, math.MaxUint64-1)
}

// CheckExpiry sends nothing. It returns ErrExpired if transaction has not executed and never will, ErrNonceUsed if it or another
// has used its nonce, and nil if it may still execute. It returns ErrNonceEvicted if the proof needs heights since the expiry
// that no gateway supplies.
func (c *Client) CheckExpiry(ctx context.Context, transaction *Transaction) error {
	sealedTime, err := c.checkNonces(ctx, transaction)
	switch {
	case errors.Is(err, ErrNonceEvicted):
		err = c.checkPastNonce(ctx, transaction.account, transaction.nonce, c.SealedHeight(), transaction.expiryMs, transaction.expiryMs)
		if err == nil {
			return ErrExpired
		} else if !errors.Is(err, ErrNonceUsed) {
			return fmt.Errorf("%w: %w", ErrNonceEvicted, err)
		}
	case err == nil && sealedTime.After(transaction.Expiry()):
		return ErrExpired
	}
	return err
}

// checkPastNonce returns nil if, up to height, no transaction with an expiry from minExpiryMs to maxExpiryMs has used nonce. It
// returns ErrNonceUsed if it meets a use.
//
// A state shows each use, except those whose expiry is below its horizon. Such a transaction executed at a time below that horizon
// too. So the search can continue at any height with that time or a later one, and at the height before the state's last write.
func (c *Client) checkPastNonce(ctx context.Context, account, nonce, height, minExpiryMs, maxExpiryMs uint64) error {
	for stride := uint64(1); ; stride = max(stride/2, 1) {
		answer, err := c.Read(ctx, QueryNonce(account, nonce).AtHeight(height))
		switch {
		case err != nil:
			return fmt.Errorf("read nonce %d of account %d at height %d: %w", nonce, account, height, err)
		case answer.IsNonceUsed:
			return fmt.Errorf("%w: account %d had used nonce %d by height %d", ErrNonceUsed, account, nonce, answer.nonceWriteHeight)
		case answer.nonceStatus.HorizonMs <= minExpiryMs:
			return nil
		}
		minTime := convertExpiry(min(answer.nonceStatus.HorizonMs, maxExpiryMs+1))
		for height = answer.nonceWriteHeight - 1; stride < height && c.isSealedSince(ctx, height-stride, minTime); stride *= 2 {
			height -= stride
		}
	}
}

// isSealedSince reports whether a gateway proves that height has minTime or a later time.
func (c *Client) isSealedSince(ctx context.Context, height uint64, minTime time.Time) bool {
	seal, err := c.GetSeal(ctx, height)
	return err == nil && seal.Header.TimeMs >= uint64(minTime.UnixMilli())
}
