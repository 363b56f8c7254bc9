package wallet

import (
	"context"
	"fmt"
	"slices"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
)

const historyPageLimit = 256

// checkRevocation returns an error if the successful event is a revocation whose nonce had been used. Once the ledger has
// evicted the nonce, it can tell that only for an atomic transaction under protocol.Rules5, so the account's history must.
func checkRevocation(ctx context.Context, ledger *client.Client, event client.Event) error {
	if len(event.Steps) > 1 || listOperationEvents(event)[0].Operation.Kind != market.Revoke {
		return nil
	}
	earlier, err := findEvictedUse(ctx, ledger, event)
	switch {
	case err != nil:
		return fmt.Errorf("nonce %d cannot be used any more, but whether it had been used is unknown: %w", event.Nonce, err)
	case earlier != nil:
		return fmt.Errorf("the revocation came too late: transaction %s used nonce %d at height %d",
			earlier.Transaction.ID(), event.Nonce, earlier.Receipt.Height)
	}
	return nil
}

// findEvictedUse returns an earlier transaction with the account and the nonce of revocation, or nil.
func findEvictedUse(ctx context.Context, ledger *client.Client, revocation client.Event) (*client.Event, error) {
	if mayHaveEvicted, err := CheckEviction(ctx, ledger, revocation); err != nil || !mayHaveEvicted {
		return nil, err
	}
	hasNonce := func(event client.Event) bool {
		return event.Account == revocation.Account && event.Nonce == revocation.Nonce
	}
	for request := (client.PageRequest{Limit: historyPageLimit}); ; {
		page, err := ledger.ListTransactions(ctx, revocation.Account, request)
		if err != nil {
			return nil, err
		}
		for _, event := range page.Rows {
			if event.Receipt.Height < revocation.Receipt.Height && slices.ContainsFunc(listOperationEvents(event), hasNonce) {
				return &event, nil
			}
		}
		if request.Cursor = page.NextCursor; request.Cursor == "" {
			return nil, nil
		}
	}
}

// CheckEviction reports whether the ledger may have evicted the nonce of revocation. That nonce is permanent now, which hides its
// buckets, so it reads an unused one of the same word, or else the state before the revocation, which a gateway keeps only briefly.
func CheckEviction(ctx context.Context, ledger *client.Client, revocation client.Event) (bool, error) {
	for mask := uint64(contract.NoncesPerWord - 1); mask > 0; mask-- {
		answer, err := ledger.Read(ctx, client.QueryNonce(revocation.Account, revocation.Nonce^mask))
		if err != nil || !answer.IsNonceUsed {
			return answer.MayHaveEvictedNonce, err
		}
	}
	answer, err := ledger.Read(ctx, client.QueryNonce(revocation.Account, revocation.Nonce).AtHeight(revocation.Receipt.Height-1))
	return err != nil || answer.IsNonceUsed || answer.MayHaveEvictedNonce, nil
}

// listOperationEvents returns the steps of an atomic transaction, and otherwise event.
func listOperationEvents(event client.Event) []client.Event {
	if event.Steps != nil {
		return event.Steps
	}
	return []client.Event{event}
}
