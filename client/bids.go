package client

import (
	"context"
	"fmt"
)

func isUnboundBid(operation Operation) bool {
	return operation.Kind == KindPlaceBid && operation.EndTimeMs == 0
}

// BindBid gives a PlaceBid without an end time the ScheduledEndMs of the item's current auction, so that it cannot enter a later one.
// It returns any other operation unchanged. SubmitOperation and its variants call it, and the methods that only sign do not.
func (c *Client) BindBid(ctx context.Context, operation Operation) (Operation, error) {
	if !isUnboundBid(operation) {
		return operation, nil
	}
	query, nowMs := QueryAuction(operation.Drop, operation.Serial), uint64(c.Now().UnixMilli())
	answer, err := c.Read(ctx, query)
	if err == nil && (answer.Auction == nil || answer.Auction.Status == OrderVoid || answer.Auction.EndTimeMs <= nowMs) {
		// The gateway may lag. The highest seal of all gateways becomes the least height of the next answer.
		_, _ = c.GetStatus(ctx)
		answer, err = c.Read(ctx, query)
	}
	if err != nil {
		return operation, fmt.Errorf("nothing was sent: read the auction, because the bid has no end_time_ms: %w", err)
	}
	if operation.EndTimeMs = nowMs; answer.Auction != nil {
		operation.EndTimeMs = answer.Auction.ScheduledEndMs
	}
	return operation, nil
}
