package wallet

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/remint/remint/client"
)

// Offers takes the ID of a drop and optionally a serial, and Orders an account.
var (
	Offers = makeList(listOffers, formatOfferRow)
	Orders = makeList(adaptList((*client.Client).ListOrders), formatOrderRow)
)

func listOffers(ctx context.Context, ledger *client.Client, ids []uint64, request client.PageRequest) (client.Page[client.OfferRow], error) {
	if len(ids) > 1 {
		return ledger.ListOffers(ctx, ids[0], &ids[1], request)
	}
	return ledger.ListOffers(ctx, ids[0], nil, request)
}

func formatOfferRow(row client.OfferRow, isJSON bool) string {
	if isJSON {
		text, _ := json.Marshal(row) // Encoding integers cannot fail.
		return string(text)
	}
	serial := "any"
	if row.Serial != nil {
		serial = fmt.Sprint(*row.Serial)
	}
	return fmt.Sprintf("buyer=%d offer=%d drop=%d serial=%s price=%d end_time_ms=%d status=%s",
		row.Buyer, row.ID, row.Drop, serial, row.Price, row.EndTimeMs, row.Status)
}

func formatOrderRow(row client.OrderRow, isJSON bool) string {
	switch {
	case isJSON:
		text, _ := json.Marshal(row) // Encoding integers cannot fail.
		return string(text)
	case row.Offer != nil:
		return "offer: " + formatOfferRow(client.OfferRow{Offer: *row.Offer}, false)
	case row.Listing != nil:
		return "listing: " + formatItemRow(*row.Listing, false)
	}
	auction := row.Auction
	text := fmt.Sprintf("%s: drop=%d serial=%d seller=%d price=%d", row.Kind, auction.Drop, auction.Serial, auction.Seller, auction.Price)
	if auction.Bidder != nil {
		text += fmt.Sprintf(" bidder=%d bid=%d", *auction.Bidder, auction.Bid)
	}
	return text + fmt.Sprintf(" end_time_ms=%d status=%s", auction.EndTimeMs, auction.Status)
}
