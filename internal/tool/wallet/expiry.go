package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/remint/remint/client"
)

// checkEvictedNonce decides about a transaction of account for which Submit has returned client.ErrNonceEvicted. It reads
// the nonce at the last height at which transaction could execute, and returns client.ErrExpired if it was unused.
func checkEvictedNonce(ctx context.Context, ledger *client.Client, account uint64, transaction *client.Transaction) error {
	var answer client.Answer
	height, err := FindLastHeight(ctx, ledger, uint64(transaction.Expiry().UnixMilli()))
	if err == nil {
		answer, err = ledger.Read(ctx, client.QueryNonce(account, transaction.Nonce()).AtHeight(height))
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: read its nonce at the time of its expiry: %w", client.ErrNonceEvicted, err)
	case answer.IsNonceUsed:
		return client.ErrNonceUsed
	}
	return client.ErrExpired
}

// FindLastHeight returns the height before the first block with a time above timeMs. It searches backwards in steps
// that double, because gateways may have pruned old heights.
func FindLastHeight(ctx context.Context, ledger *client.Client, timeMs uint64) (uint64, error) {
	// The time of high is above timeMs, unless high is still endHeight.
	endHeight := ledger.SealedHeight() + 1
	low, high := uint64(0), endHeight
	// lowErr is set while low has no seal. The search continues above such a height, but only a seal proves the result.
	var lowErr error
	for step := uint64(1); high-low > 1; {
		height := high - min(step, (high-low)/2)
		seal, err := ledger.GetSeal(ctx, height)
		switch {
		case err != nil && ctx.Err() != nil:
			return 0, err
		case err == nil && seal.Header.TimeMs > timeMs:
			high, step = height, min(2*step, endHeight)
		default:
			low, lowErr = height, err
		}
	}
	if lowErr != nil {
		return 0, lowErr
	}
	if high == endHeight {
		return 0, errors.New("no sealed height is later")
	}
	return low, nil
}
