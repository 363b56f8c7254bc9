package wallet

import (
	"context"
	"fmt"

	"github.com/remint/remint/client"
)

// checkPurchaseLocally returns the BuyDrop purchase in the form of rules version 1, which has no
// bounds, if the sealed drop is within those of purchase. A drop's terms never change.
func checkPurchaseLocally(ctx context.Context, ledger *client.Client, purchase client.Operation) (client.Operation, error) {
	answer, err := ledger.Read(ctx, client.QueryDrop(purchase.Drop))
	switch drop := answer.Drop; {
	case err != nil:
		return purchase, fmt.Errorf("read drop %d: %w", purchase.Drop, err)
	case drop == nil:
		return purchase, fmt.Errorf("nothing was sent: unknown_drop: drop %d does not exist at height %d", purchase.Drop, answer.Height)
	case purchase.HasCreator && drop.Creator != purchase.Creator:
		return purchase, fmt.Errorf("nothing was sent: unknown_drop: drop %d has creator=%d, expected %d", purchase.Drop, drop.Creator, purchase.Creator)
	case drop.Price > purchase.MaxPrice:
		return purchase, fmt.Errorf("nothing was sent: over_max_price: drop %d has price=%d, expected at most %d", purchase.Drop, drop.Price, purchase.MaxPrice)
	}
	return client.BuyDrop(purchase.Drop, client.AnyPrice), nil
}
