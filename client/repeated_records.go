package client

import (
	"context"
	"fmt"

	"github.com/remint/remint/internal/market"
)

// CompleteRepeatedRecords sets the amounts that a SealedBlock does not show. events is the result of market.AppendEvents for one
// of its chunks. It asks a gateway only for the transactions with HasRepeatedRecord, and fails like GetTransaction.
func (c *Client) CompleteRepeatedRecords(ctx context.Context, events []market.Event) error {
	for index := range events {
		var proven *market.Event
		step := -1
		for operation := range events[index].VisitOperations {
			if step++; !operation.HasRepeatedRecord {
				continue
			}
			if proven == nil {
				id := events[index].Raw.ComputeID()
				event, err := c.GetTransaction(ctx, id)
				if err != nil {
					return fmt.Errorf("read the amounts of transaction %s, which its block lacks: %w", id, err)
				}
				proven = event.convertToMarket()
			}
			source := proven
			if proven.Steps != nil {
				source = &proven.Steps[step]
			}
			operation.Sale, operation.Owner = source.Sale, source.Owner
		}
	}
	return nil
}
