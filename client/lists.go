package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/market"
)

const defaultPageRows, maxPageRows = 50, 256

// PageRequest selects part of a list. Its zero value is the first 50 rows.
type PageRequest struct {
	// Cursor is the NextCursor of the previous page.
	Cursor string
	// Limit is at most 256.
	Limit uint32
}

func (p PageRequest) makeMessage() *remintv1.Page {
	return &remintv1.Page{Cursor: p.Cursor, Limit: p.Limit}
}

// Page is part of a list. Each row is verified and follows those of the earlier pages.
type Page[T any] struct {
	Rows []T `json:"rows"`
	// NextCursor is empty at the end of the list. An earlier page may be short, and that of a history empty.
	NextCursor string `json:"next_cursor"`
	// IsComplete is set if proofs show that no row is missing up to NextCursor, or up to the end of the list. Otherwise
	// that is the gateway's claim. Only histories and ListItems can have it.
	IsComplete bool `json:"complete"`
	// TotalCount is the proven number of rows of all pages of ListItems, or nil.
	TotalCount *uint64 `json:"total_count,omitempty"`
	// IndexedHeight is the height above which rows may be missing. It is proven only in a first page with IsComplete or TotalCount.
	IndexedHeight uint64 `json:"indexed_height"`
	// UnknownCount is the number of rows that Rows omits because they belong to later rules.
	UnknownCount int `json:"unknown_count,omitempty"`
}

// ItemRow is an item and its verified state at the sealed Height.
type ItemRow struct {
	Drop   uint64 `json:"drop"`
	Serial uint64 `json:"serial"`
	Item
	Height uint64 `json:"height"`
}

// ListListings returns the listed items of drop, in ascending order of price and serial. A gateway can omit some.
func (c *Client) ListListings(ctx context.Context, drop uint64, page PageRequest) (Page[ItemRow], error) {
	request := &remintv1.ListListingsRequest{Drop: drop, Page: page.makeMessage(), WithProofs: true}
	return requestPage(ctx, c, storefront.ListListings, request, func(response *remintv1.ListListingsResponse) (Page[ItemRow], error) {
		verified, err := c.verifyItemRows(ctx, response, false, func(row ItemRow) bool { return row.Drop == drop && row.Price != nil })
		ordered := verified
		if err == nil && len(verified.Rows) == 0 && response.SkippedItem != nil {
			ordered.Rows, err = c.verifySkippedListing(drop, response.SkippedItem, response.Height)
		}
		if err == nil {
			err = listingOrder.checkPage(page.Cursor, ordered)
		}
		return verified, err
	})
}

// verifySkippedListing returns the row that an empty page has skipped. Such a page thus passes a stored listing, like any
// other page, so that the list is finite.
func (c *Client) verifySkippedListing(drop uint64, row *remintv1.ItemRow, height uint64) ([]ItemRow, error) {
	value, err := c.findReference([][]byte{row.Proof}, market.MakeItemKey(drop, row.Serial), height)
	if err != nil {
		return nil, err
	}
	item, err := market.DecodeItem(value)
	if err != nil || !item.Listed {
		return nil, newProofError("the skipped item %d of drop %d has no listing", row.Serial, drop)
	}
	return []ItemRow{{Drop: drop, Serial: row.Serial, Item: Item{Price: &item.Price}}}, nil
}

// ListDrops returns drop IDs in ascending order, after a read has proven that each drop exists. A gateway can omit some.
func (c *Client) ListDrops(ctx context.Context, page PageRequest) (Page[uint64], error) {
	request, minHeight := &remintv1.ListDropsRequest{Page: page.makeMessage()}, c.SealedHeight()
	return requestClaimedPage(ctx, c, storefront.ListDrops, request, idOrder, func(response *remintv1.ListDropsResponse) (Page[uint64], error) {
		// A read would replace the connection of a stale page, and the failure of that page the new one.
		if err := c.checkHeight(response.IndexedHeight, minHeight); err != nil {
			return Page[uint64]{}, err
		}
		return Page[uint64]{Rows: response.Drops, NextCursor: response.NextCursor, IndexedHeight: response.IndexedHeight},
			c.verifyDrops(ctx, response)
	})
}

// verifyDrops checks that the listed drops exist. An absence below the list's height may only show that the read lags.
func (c *Client) verifyDrops(ctx context.Context, list *remintv1.ListDropsResponse) error {
	if len(list.Drops) > maxPageRows {
		return newProofError("a page has %d drops, expected at most %d", len(list.Drops), maxPageRows)
	}
	queries := make([]Query, len(list.Drops))
	for index, drop := range list.Drops {
		queries[index] = QueryDrop(drop)
	}
	answers, errs := c.readEach(ctx, queries)
	for index, answer := range answers {
		switch err := errs[index]; {
		case errors.Is(err, ErrUnknownRecord):
		case err != nil:
			return finalError{err}
		case answer.Drop == nil && answer.Height < list.IndexedHeight:
			return fmt.Errorf("%w: drop %d does not exist at height %d", errBehind, list.Drops[index], answer.Height)
		case answer.Drop == nil:
			return newProofError("drop %d does not exist at height %d", list.Drops[index], answer.Height)
		}
	}
	return nil
}

type storefront = remintv1connect.StorefrontServiceClient

// listMethod is a method of storefront that returns a page.
type listMethod[Request, Response any] func(storefront, context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// requestPage returns the first page that verify accepts, from a recent index that covers every seal that c had verified
// before. A request that names a height gets that one.
func requestPage[Request, Response, Row any](
	ctx context.Context, c *Client, method listMethod[Request, Response], request *Request, verify func(*Response) (Page[Row], error),
) (Page[Row], error) {
	return findPage(ctx, &failover{client: c}, method, request, verify)
}

// findPage is requestPage with f.
func findPage[Request, Response, Row any](
	ctx context.Context, f *failover, method listMethod[Request, Response], request *Request, verify func(*Response) (Page[Row], error),
) (Page[Row], error) {
	c := f.client
	f.required = c.requireLatest()
	items, isItems := any(request).(*remintv1.ListItemsRequest)
	hasFixedHeight := isItems && items.Height != nil
	return findAnswer(ctx, f, func(ctx context.Context, g *connection) (Page[Row], error) {
		response, err := method(g.storefront, ctx, connect.NewRequest(request))
		if err != nil {
			return Page[Row]{}, err
		}
		if err := c.checkProgress(ctx, remintv1.ParseProgress(response.Header()), 0); err != nil {
			return Page[Row]{}, err
		}
		if anchored, isAnchored := any(request).(remintv1.AnchoredRequest); isAnchored {
			if err := c.restoreSeals(any(response.Msg).(remintv1.AnchoredResponse), anchored.GetAncestry().GetKnownHeight()); err != nil {
				return Page[Row]{}, err
			}
		}
		page, err := verify(response.Msg)
		if err == nil && !hasFixedHeight {
			err = c.checkHeight(page.IndexedHeight, f.required.minHeight)
		}
		return page, err
	})
}

// requestClaimedPage is requestPage for a list whose cursors are the gateway's.
func requestClaimedPage[Request, Response, Row any](
	ctx context.Context, c *Client, method listMethod[Request, Response], request *Request, order pageOrder[Row],
	verify func(*Response) (Page[Row], error),
) (Page[Row], error) {
	cursor := any(request).(interface{ GetPage() *remintv1.Page }).GetPage().GetCursor()
	return requestPage(ctx, c, method, request, func(response *Response) (Page[Row], error) {
		page, err := verify(response)
		if err == nil {
			err = order.checkPage(cursor, page)
		}
		return page, err
	})
}

// itemResponse is a ListItemsResponse or a ListListingsResponse.
type itemResponse interface {
	GetItems() []*remintv1.ItemRow
	GetNextCursor() string
	GetHeight() uint64
	GetIndexedHeight() uint64
}

// verifyItemRows derives each row from its proof, which must be recent unless the caller has verified the height.
func (c *Client) verifyItemRows(ctx context.Context, response itemResponse, isHeightVerified bool, isExpected func(ItemRow) bool) (Page[ItemRow], error) {
	page := Page[ItemRow]{Rows: []ItemRow{}, NextCursor: response.GetNextCursor(), IndexedHeight: min(response.GetIndexedHeight(), response.GetHeight())}
	for _, message := range response.GetItems() {
		query := QueryItem(message.Drop, message.Serial)
		if isHeightVerified {
			query = query.AtHeight(response.GetHeight())
		}
		answer, err := c.verifyValueProofs(query, response.GetHeight(), [][]byte{message.Proof}, message.ReferenceProofs...)
		if errors.Is(err, ErrUnknownRecord) {
			page.UnknownCount++
			continue
		}
		if err == nil && !isHeightVerified {
			err = c.checkAge(ctx, answer.sealedTime)
		}
		if err != nil {
			return page, err
		}
		if err := c.applyOrderEnd(ctx, &answer); err != nil {
			return page, err
		}
		if answer.Item == nil {
			return page, newProofError("item %d of drop %d does not exist", message.Serial, message.Drop)
		}
		row := ItemRow{Drop: message.Drop, Serial: message.Serial, Item: *answer.Item, Height: answer.Height}
		if !isExpected(row) {
			return page, newProofError("item %d of drop %d is not part of the list", row.Serial, row.Drop)
		}
		page.Rows = append(page.Rows, row)
	}
	return page, nil
}
