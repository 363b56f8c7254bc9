package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	maxAssignedSerials = 4
	// A retry without an assigned listing chooses at random among the unassignedRetryRows cheapest.
	unassignedRetryRows = 32
)

// ErrNoListing reports that a gateway shows no listing of another account within FloorOrder.MaxPrice.
var ErrNoListing = errors.New("no listing within the price limit")

// lostListingCodes are the failures of a BuyItem that another listing can avoid.
var lostListingCodes = []protocol.Code{
	market.CodeNotListed, market.CodeOverMaxPrice, market.CodeUnknownItem, market.CodeItemFrozen, market.CodeInAuction,
}

// FloorOrder asks for one item of Drop, at the lowest available price up to MaxPrice.
type FloorOrder struct {
	Drop, MaxPrice uint64
	// AcceptTerms is as in Operation.WithAcceptedTerms.
	AcceptTerms bool
	// IdempotencyKey is required. All calls of an account with one key together buy at most one item, and pay at most two fees.
	IdempotencyKey string
	// Sponsor, if not nil, pays the fees.
	Sponsor Sponsor
}

// BuyFloor buys the cheapest listing of a drop. If another buyer takes that first, it tries once more, with a listing that
// the gateways assign to no other such buyer. It returns the last attempt, which may have failed. Its Operation has the
// serial, and the listing's price as MaxPrice. Its Sale is nil even after a success: GetTransaction proves the amounts.
//
// After any error, also ErrNoListing, repeat the call with the same key. It continues where the earlier call ended.
func (c *Client) BuyFloor(ctx context.Context, account uint64, key Signer, order FloorOrder) (*Event, error) {
	firstNonce, err := DeriveNonce(order.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	first, err := c.attemptPurchase(ctx, account, key, order, order.IdempotencyKey, nil)
	if err != nil || !slices.Contains(lostListingCodes, first.Receipt.reason) {
		return first, err
	}
	// The retry is signed only after the proof that the first attempt has failed. Its key has a bounded length.
	return c.attemptPurchase(ctx, account, key, order, fmt.Sprintf("remint/floor/%d", firstNonce), first)
}

// attemptPurchase returns the purchase with idempotencyKey, and sends it if there is none. lost is the failed attempt, or nil.
func (c *Client) attemptPurchase(
	ctx context.Context, account uint64, key Signer, order FloorOrder, idempotencyKey string, lost *Event,
) (*Event, error) {
	if earlier, err := c.findPurchase(ctx, account, order, idempotencyKey); earlier != nil || err != nil {
		return earlier, err
	}
	listing, err := c.chooseListing(ctx, account, order, lost)
	if err != nil {
		return nil, err
	}
	// The listing's own price keeps its seller from raising it to the buyer's limit.
	operation := BuyItem(order.Drop, listing.Serial, *listing.Price)
	operation.AcceptTerms = order.AcceptTerms
	options, err := SignOptions{IdempotencyKey: &idempotencyKey, Sponsor: order.Sponsor}.resolveIdempotencyKey()
	if err != nil {
		return nil, err
	}
	transaction, receipt, err := c.signAndSubmit(ctx, account, key, operation, options)
	if errors.Is(err, ErrNonceUsed) {
		if concurrent, findErr := c.findPurchase(ctx, account, order, idempotencyKey); concurrent != nil || findErr != nil {
			return concurrent, findErr
		}
	}
	if err != nil {
		return nil, err
	}
	event, err := c.VerifyTransaction(transaction.Bytes(), receipt.Proof)
	if err != nil {
		return nil, err
	}
	return &event, nil
}

func (c *Client) findPurchase(ctx context.Context, account uint64, order FloorOrder, idempotencyKey string) (*Event, error) {
	event, err := c.FindTransaction(ctx, account, idempotencyKey)
	if event != nil && (event.Operation.Kind != KindBuyItem || event.Operation.Drop != order.Drop || event.Operation.MaxPrice > order.MaxPrice) {
		return nil, fmt.Errorf("%w: account %d used %q at height %d for transaction %s with {%s}", ErrIdempotencyConflict,
			account, order.IdempotencyKey, event.Receipt.Height, event.Transaction.id, event.Operation.AppendJSONFields(nil))
	}
	return event, err
}

// chooseListing returns a proven open listing of another account within order.MaxPrice.
func (c *Client) chooseListing(ctx context.Context, account uint64, order FloorOrder, lost *Event) (ItemRow, error) {
	isUnsuitable := func(row ItemRow) bool { return row.Price == nil || *row.Price > order.MaxPrice || row.Owner == account }
	request := PageRequest{Limit: 1}
	if lost != nil {
		for _, serial := range c.requestAssignedSerials(ctx, order, lost) {
			answer, err := c.Read(ctx, QueryItem(order.Drop, serial))
			if err != nil {
				return ItemRow{}, err
			}
			if answer.Item != nil && !isUnsuitable(ItemRow{Item: *answer.Item}) {
				return ItemRow{Drop: order.Drop, Serial: serial, Item: *answer.Item}, nil
			}
		}
		request.Limit = unassignedRetryRows
	}
	for {
		page, err := c.ListListings(ctx, order.Drop, request)
		if err != nil {
			return ItemRow{}, err
		}
		isLast := page.NextCursor == "" || len(page.Rows) > 0 && *page.Rows[len(page.Rows)-1].Price > order.MaxPrice
		switch rows := slices.DeleteFunc(page.Rows, isUnsuitable); {
		case len(rows) > 0 && lost == nil:
			return rows[0], nil
		case len(rows) > 0:
			return rows[rand.N(min(len(rows), unassignedRetryRows))], nil
		case isLast:
			return ItemRow{}, fmt.Errorf("%w: drop=%d, max_price=%d", ErrNoListing, order.Drop, order.MaxPrice)
		}
		request = PageRequest{Cursor: page.NextCursor, Limit: maxPageRows}
	}
}

// requestAssignedSerials returns a gateway's unproven advice for the retry of lost, or nothing if no gateway gives any.
func (c *Client) requestAssignedSerials(ctx context.Context, order FloorOrder, lost *Event) []uint64 {
	request := &remintv1.AssignListingRequest{
		Drop: order.Drop, Height: lost.Receipt.Height, Account: lost.Account, Nonce: lost.Nonce, MaxPrice: order.MaxPrice,
	}
	// The list of listings reports any error that lasts.
	serials, _ := callWithFailover(ctx, c, c.requireLatest(), func(ctx context.Context, g *connection) ([]uint64, error) {
		response, err := g.storefront.AssignListing(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg.Serials, nil
	})
	return serials[:min(len(serials), maxAssignedSerials)]
}
