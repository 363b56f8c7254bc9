package client

import (
	"context"
	"errors"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

// The values of OrderRow.Kind.
const (
	OrderOffer   = market.OrderOffer
	OrderBid     = market.OrderBid
	OrderAuction = market.OrderAuction
	OrderListing = market.OrderListing
)

// OrderRow is an order and its verified state at the sealed Height. Only the field of its Kind is set. That of an OrderBid
// is Auction.
type OrderRow struct {
	Kind    market.OrderKind `json:"kind"`
	Offer   *Offer           `json:"offer,omitempty"`
	Auction *Auction         `json:"auction,omitempty"`
	Listing *ItemRow         `json:"listing,omitempty"`
	Height  uint64           `json:"height"`
}

// OfferRow is an offer and its verified state at the sealed Height.
type OfferRow struct {
	Offer
	Height uint64 `json:"height"`
}

// orderList describes one list of orders. isStored reports whether a row has a position in it, and isCurrent whether such a
// row has not ended.
type orderList struct {
	order               pageOrder[OrderRow]
	isStored, isCurrent func(OrderRow) bool
}

// ListOffers returns the open offers for drop, in descending order of price. Unless serial is nil, it selects those that the
// owner of this item can accept. A gateway can omit some.
func (c *Client) ListOffers(ctx context.Context, drop uint64, serial *uint64, page PageRequest) (Page[OfferRow], error) {
	list := orderList{
		order: pageOrder[OrderRow]{getPosition: func(row OrderRow) []uint64 { return []uint64{^row.Offer.Price, row.Offer.Buyer, row.Offer.ID} }},
		isStored: func(row OrderRow) bool {
			return row.Offer != nil && row.Offer.Drop == drop && (serial == nil || row.Offer.Serial == nil || *row.Offer.Serial == *serial)
		},
		isCurrent: func(row OrderRow) bool { return row.Offer.Status == OrderOpen },
	}
	request := &remintv1.ListOffersRequest{Drop: drop, Serial: serial, Page: page.makeMessage(), WithProofs: true}
	return requestPage(ctx, c, storefront.ListOffers, request, func(response *remintv1.ListOffersResponse) (Page[OfferRow], error) {
		orders, err := c.verifyOrderPage(ctx, list, page.Cursor, response.Orders)
		offers := Page[OfferRow]{Rows: []OfferRow{}, NextCursor: orders.NextCursor, IndexedHeight: orders.IndexedHeight, UnknownCount: orders.UnknownCount}
		for _, row := range orders.Rows {
			offers.Rows = append(offers.Rows, OfferRow{*row.Offer, row.Height})
		}
		return offers, err
	})
}

// ListOrders returns the offers of account, the auctions in which it has the highest bid, its own auctions and its listings, in
// that order. An offer or an auction that has ended stays until its escrow is released. A gateway can omit some.
func (c *Client) ListOrders(ctx context.Context, account uint64, page PageRequest) (Page[OrderRow], error) {
	list := orderList{
		order:     pageOrder[OrderRow]{getPosition: OrderRow.getPosition},
		isStored:  func(row OrderRow) bool { return row.belongsTo(account) },
		isCurrent: func(row OrderRow) bool { return row.Listing == nil || row.Listing.Price != nil },
	}
	request := &remintv1.ListOrdersRequest{Account: account, Page: page.makeMessage(), WithProofs: true}
	return requestPage(ctx, c, storefront.ListOrders, request, func(response *remintv1.ListOrdersResponse) (Page[OrderRow], error) {
		return c.verifyOrderPage(ctx, list, page.Cursor, response.Orders)
	})
}

func (r OrderRow) getPosition() []uint64 {
	switch r.Kind {
	case OrderOffer:
		return []uint64{uint64(r.Kind), r.Offer.Buyer, r.Offer.ID}
	case OrderListing:
		return []uint64{uint64(r.Kind), r.Listing.Drop, r.Listing.Serial}
	}
	return []uint64{uint64(r.Kind), r.Auction.Drop, r.Auction.Serial}
}

func (r OrderRow) belongsTo(account uint64) bool {
	switch r.Kind {
	case OrderOffer:
		return r.Offer != nil && r.Offer.Buyer == account
	case OrderBid:
		return r.Auction != nil && r.Auction.Bidder != nil && *r.Auction.Bidder == account
	case OrderAuction:
		return r.Auction != nil && r.Auction.Seller == account
	}
	return r.Listing != nil && r.Listing.Owner == account
}

// verifyOrderPage derives each row from its proofs. A page without rows must have skipped a stored one, so the list is finite.
func (c *Client) verifyOrderPage(ctx context.Context, list orderList, cursor string, message *remintv1.OrderPage) (Page[OrderRow], error) {
	page := Page[OrderRow]{Rows: []OrderRow{}, NextCursor: message.GetNextCursor(), IndexedHeight: min(message.GetIndexedHeight(), message.GetHeight())}
	rows, isSkipped := message.GetRows(), len(message.GetRows()) == 0 && message.GetSkippedRow() != nil
	if isSkipped {
		rows = []*remintv1.OrderRow{message.SkippedRow}
	} else if len(rows) > maxPageRows {
		return page, newProofError("a page has %d orders, expected at most %d", len(rows), maxPageRows)
	}
	for index, rowMessage := range rows {
		switch row, err := c.verifyOrderRow(ctx, rowMessage, message.Height); {
		case errors.Is(err, ErrUnknownRecord):
			page.UnknownCount++
		case err != nil:
			return page, err
		case !list.isStored(row) || list.isCurrent(row) == isSkipped:
			return page, newProofError("row %d of the page at cursor %q is not part of the list", index, cursor)
		default:
			page.Rows = append(page.Rows, row)
		}
	}
	err := list.order.checkPage(cursor, page)
	if isSkipped {
		page.Rows = page.Rows[:0]
	}
	return page, err
}

func (c *Client) verifyOrderRow(ctx context.Context, message *remintv1.OrderRow, height uint64) (OrderRow, error) {
	kind, isKnown := market.ParseOrderKind(message.GetKind())
	target := message.GetQuery()
	query := QueryAuction(target.GetAuction().GetDrop(), target.GetAuction().GetSerial())
	switch {
	case !isKnown:
		return OrderRow{}, newProofError("an order has kind=%.32q, expected offer, bid, auction or listing", message.GetKind())
	case kind == OrderOffer:
		query = QueryOffer(target.GetOffer().GetBuyer(), target.GetOffer().GetOffer())
	case kind == OrderListing:
		query = QueryItem(target.GetItem().GetDrop(), target.GetItem().GetSerial())
	}
	answer, err := c.verifyValueProofs(query, height, message.GetAnswer().GetProofs(), message.GetAnswer().GetReferenceProofs()...)
	if err != nil {
		return OrderRow{}, err
	}
	row := OrderRow{Kind: kind, Offer: answer.Offer, Auction: answer.Auction, Height: height}
	if answer.Item != nil {
		row.Listing = &ItemRow{Drop: query.id, Serial: query.subID, Item: *answer.Item, Height: height}
	}
	return row, c.checkAge(ctx, answer.sealedTime)
}
