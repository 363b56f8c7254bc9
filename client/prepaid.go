package client

import (
	"context"
	"slices"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// A costly operation is sent again with PrepayCost after this many checks in which the ledger has sealed further heights.
const (
	prepaymentCheckCount    = 3
	prepaymentCheckInterval = 700 * time.Millisecond
)

// PrepayCost returns the operations of an atomic transaction that pays for the seal check of operation, a DrawRaffle or a
// RevealPacks, with 16 fees. Other seal checks in its chunk cannot delay it. It needs rules version 6.
func PrepayCost(operation Operation) []Operation {
	return append(slices.Repeat([]Operation{Revoke()}, protocol.MaxAtomicSteps-1), operation)
}

// prepayingClient adds a transaction with PrepayCost if the ledger passes over a costly operation.
type prepayingClient struct{ *Client }

func (c prepayingClient) SubmitSponsored(
	ctx context.Context, account uint64, key Signer, operation Operation, sponsor Sponsor,
) (*Transaction, *Receipt, error) {
	if !market.GetDefinition(operation.Kind).IsCostly {
		return c.Client.SubmitSponsored(ctx, account, key, operation, sponsor)
	}
	type result struct {
		transaction *Transaction
		receipt     *Receipt
		err         error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	go func() {
		transaction, receipt, err := c.Client.SubmitSponsored(ctx, account, key, operation, sponsor)
		results <- result{transaction, receipt, err}
	}()
	go func() {
		// After any error, such as that of earlier rules, only the first transaction remains.
		if c.waitForLaterSeals(ctx) != nil {
			return
		}
		transaction, err := c.SignAtomic(ctx, account, []Signer{key}, PrepayCost(operation), SignOptions{Sponsor: sponsor})
		if err != nil {
			return
		}
		if receipt, err := c.Submit(ctx, transaction); err == nil && receipt.Status != StatusSkipped {
			results <- result{transaction, receipt, nil}
		}
	}()
	first := <-results
	return first.transaction, first.receipt, first.err
}

// waitForLaterSeals does not count the time of an outage, in which a prepayment would be wasted.
func (c prepayingClient) waitForLaterSeals(ctx context.Context) error {
	for count, height := 0, uint64(0); count < prepaymentCheckCount; {
		select {
		case <-time.After(prepaymentCheckInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		answer, err := c.Read(ctx, QueryFunds())
		if err != nil {
			return err
		}
		if answer.Height > height {
			count, height = count+1, answer.Height
		}
	}
	return nil
}
