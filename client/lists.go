package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/market"
)

const maxPageRows = 256

// maxEmptyPages is the number of consecutive empty pages in one call after which another gateway's page is used.
const maxEmptyPages = 1024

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

// Page is part of a list. Each row is verified and follows those of the earlier pages, but no proof shows
// that the gateway omitted none.
type Page[T any] struct {
	Rows []T `json:"rows"`
	// NextCursor is empty at the end of the list. An earlier page may be short or empty.
	NextCursor string `json:"next_cursor"`
	// IndexedHeight is the gateway's claim that only rows from later heights are missing.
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

// ListItems returns the items of account, in ascending order of drop and serial.
func (c *Client) ListItems(ctx context.Context, account uint64, page PageRequest) (Page[ItemRow], error) {
	request := &remintv1.ListItemsRequest{Account: account, Page: page.makeMessage(), WithProofs: true}
	verify := func(response *remintv1.ListItemsResponse) (Page[ItemRow], error) {
		return c.verifyItemPage(ctx, response, func(row ItemRow) bool { return row.Owner == account })
	}
	return requestPage(ctx, c, storefront.ListItems, request, itemOrder, verify)
}

// ListListings returns the listed items of drop, in ascending order of price and serial.
func (c *Client) ListListings(ctx context.Context, drop uint64, page PageRequest) (Page[ItemRow], error) {
	request := &remintv1.ListListingsRequest{Drop: drop, Page: page.makeMessage(), WithProofs: true}
	verify := func(response *remintv1.ListListingsResponse) (Page[ItemRow], error) {
		return c.verifyItemPage(ctx, response, func(row ItemRow) bool { return row.Drop == drop && row.Price != nil })
	}
	return requestPage(ctx, c, storefront.ListListings, request, listingOrder, verify)
}

// ListDrops returns drop IDs in ascending order, after a read has proven that each drop exists.
func (c *Client) ListDrops(ctx context.Context, page PageRequest) (Page[uint64], error) {
	request, minHeight := &remintv1.ListDropsRequest{Page: page.makeMessage()}, c.SealedHeight()
	return requestPage(ctx, c, storefront.ListDrops, request, idOrder, func(response *remintv1.ListDropsResponse) (Page[uint64], error) {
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

// ListTransactions returns, newest first, the executed transactions that account sent, and the
// successful ones that created it, paid it, gave it an item, bought its item or settled its entry.
func (c *Client) ListTransactions(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listHistory(ctx, EventFilter{Account: &account}, page)
}

// ListTransactionsAndEarnings is ListTransactions with the sales that paid account as a drop's creator or as the marketplace.
func (c *Client) ListTransactionsAndEarnings(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listHistory(ctx, EventFilter{Account: &account, WithEarnings: true}, page)
}

// ListFullHistory is ListTransactionsAndEarnings with the transactions that account sponsored. With ListPayouts,
// it explains every change of the balance.
func (c *Client) ListFullHistory(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listHistory(ctx, EventFilter{Account: &account, WithEarnings: true, WithSponsored: true}, page)
}

func (c *Client) listHistory(ctx context.Context, filter EventFilter, page PageRequest) (Page[Event], error) {
	request := &remintv1.ListTransactionsRequest{
		Account: *filter.Account, Page: page.makeMessage(), WithReceipts: true,
		WithEarnings: filter.WithEarnings, WithSponsored: filter.WithSponsored,
	}
	verify := func(response *remintv1.ListTransactionsResponse) (Page[Event], error) {
		return c.verifyEventPage(response, filter)
	}
	return requestPage(ctx, c, storefront.ListTransactions, request, eventOrder, verify)
}

// ListItemHistory returns, newest first, the successful transactions that minted or changed an item.
func (c *Client) ListItemHistory(ctx context.Context, drop, serial uint64, page PageRequest) (Page[Event], error) {
	request := &remintv1.ListItemHistoryRequest{Drop: drop, Serial: serial, Page: page.makeMessage(), WithReceipts: true}
	verify := func(response *remintv1.ListItemHistoryResponse) (Page[Event], error) {
		verified, err := c.verifyEventPage(response, EventFilter{})
		for _, event := range verified.Rows {
			if !event.convertToMarket().ChangesItem(market.ItemID{Drop: drop, Serial: serial}) {
				err = newProofError("event %s does not change item %d of drop %d", event.Cursor, serial, drop)
			}
		}
		return verified, err
	}
	return requestPage(ctx, c, storefront.ListItemHistory, request, eventOrder, verify)
}

// eventResponse is a ListTransactionsResponse or a ListItemHistoryResponse.
type eventResponse interface {
	GetEvents() []*remintv1.Event
	GetNextCursor() string
	GetIndexedHeight() uint64
}

func (c *Client) verifyEventPage(response eventResponse, filter EventFilter) (Page[Event], error) {
	rows, err := c.verifyEvents(response.GetEvents(), filter)
	return Page[Event]{Rows: rows, NextCursor: response.GetNextCursor(), IndexedHeight: response.GetIndexedHeight()}, err
}

type storefront = remintv1connect.StorefrontServiceClient

// requestPage returns the first page from a recent index that covers every seal that c had verified before. A gateway
// could answer with empty pages forever, so such a page is returned only if no other gateway has a better one. That
// one may omit rows, so it is used only if the first gateway fails, or has nothing as good within maxEmptyPages.
// After half of the time of ctx, the first gateway's latest cursor is returned, so that a slow gateway makes progress.
func requestPage[Request, Response, Row any](
	ctx context.Context, c *Client,
	method func(storefront, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request, order pageOrder[Row], verify func(*Response) (Page[Row], error),
) (Page[Row], error) {
	required, pageMessage := c.requireLatest(), any(request).(interface{ GetPage() *remintv1.Page }).GetPage()
	fetchPage := func(ctx context.Context, g *connection) (Page[Row], error) {
		response, err := method(g.storefront, ctx, connect.NewRequest(request))
		if err != nil {
			return Page[Row]{}, err
		}
		if err := c.checkProgress(ctx, remintv1.ParseProgress(response.Header()), 0); err != nil {
			return Page[Row]{}, err
		}
		page, err := verify(response.Msg)
		if err == nil {
			err = cmp.Or(order.checkPage(pageMessage.Cursor, page), c.checkHeight(page.IndexedHeight, required.minHeight))
		}
		return page, err
	}
	startTime := time.Now()
	deadline, hasDeadline := ctx.Deadline()
	var source *gateway
	page, err := callWithFailover(ctx, c, required, func(ctx context.Context, g *connection) (Page[Row], error) {
		source = g.gateway
		return fetchPage(ctx, g)
	})
	if err != nil || !page.isEmptyBeforeEnd() {
		return page, err
	}
	best := page
	for _, other := range askOtherGateways(ctx, c, source, fetchPage) {
		if order.isBetterPage(other, best) {
			best = other
		}
	}
	for pageCount := 1; order.isBetterPage(best, page); pageCount++ {
		if pageCount == maxEmptyPages {
			return best, nil
		}
		if hasDeadline && time.Since(startTime) > time.Until(deadline) {
			break
		}
		pageMessage.Cursor = page.NextCursor
		connection := source.getConnection()
		pageCtx, cancel := context.WithTimeout(ctx, c.getArchiveTimeout())
		next, err := fetchPage(pageCtx, connection)
		cancel()
		if final, isFinal := errors.AsType[finalError](err); isFinal {
			return Page[Row]{}, final.err
		}
		if err != nil {
			// The gateway can report the deadline of ctx before the timer of ctx fires.
			isExpiring := hasDeadline && time.Until(deadline) < c.config.SilenceTimeout && connect.CodeOf(err) == connect.CodeDeadlineExceeded
			if isExpiring || ctx.Err() != nil || c.ctx.Err() != nil {
				return Page[Row]{}, fmt.Errorf("read the page at cursor %q: %w", page.NextCursor, errors.Join(ctx.Err(), err))
			}
			_ = connection.recordFailure(err)
			return best, nil
		}
		// The skipped positions may have gained rows since their page was empty.
		next.IndexedHeight = min(next.IndexedHeight, page.IndexedHeight)
		next.UnknownCount += page.UnknownCount
		page = next
	}
	return page, nil
}

// isBetterPage reports whether b is empty before the end, and a is not or has a further cursor.
func (o pageOrder[Row]) isBetterPage(a, b Page[Row]) bool {
	return b.isEmptyBeforeEnd() && (!a.isEmptyBeforeEnd() || o.comparePositions(parsePosition(b.NextCursor), parsePosition(a.NextCursor)) < 0)
}

func (p Page[T]) isEmptyBeforeEnd() bool { return len(p.Rows) == 0 && p.NextCursor != "" }

// askOtherGateways returns the answers that the gateways other than source give within one shared timeout. It omits
// the ejected ones, for whose timeout each call would otherwise wait. It uses at most half of the time that ctx has left.
func askOtherGateways[T any](ctx context.Context, c *Client, source *gateway, ask question[T]) (answers []T) {
	timeout := c.getArchiveTimeout()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	askCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, g := range c.gateways {
		if g == source || g.isEjected.Load() {
			continue
		}
		requests.Go(func() {
			connection := g.getConnection()
			switch answer, err := ask(askCtx, connection); {
			case err == nil:
				mutex.Lock()
				defer mutex.Unlock()
				answers = append(answers, answer)
			case timeout < c.config.SilenceTimeout && (askCtx.Err() != nil || connect.CodeOf(err) == connect.CodeDeadlineExceeded):
				// A late answer of source must not eject an honest gateway.
			case ctx.Err() == nil && !errors.As(err, new(finalError)):
				_ = connection.recordFailure(err)
			}
		})
	}
	requests.Wait()
	return answers
}

// itemResponse is a ListItemsResponse or a ListListingsResponse.
type itemResponse interface {
	GetItems() []*remintv1.ItemRow
	GetNextCursor() string
	GetHeight() uint64
	GetIndexedHeight() uint64
}

// verifyItemPage derives each row from its proof.
func (c *Client) verifyItemPage(ctx context.Context, response itemResponse, isExpected func(ItemRow) bool) (Page[ItemRow], error) {
	page := Page[ItemRow]{Rows: []ItemRow{}, NextCursor: response.GetNextCursor(), IndexedHeight: min(response.GetIndexedHeight(), response.GetHeight())}
	for _, message := range response.GetItems() {
		answer, err := c.verifyValueProofs(QueryItem(message.Drop, message.Serial), response.GetHeight(), [][]byte{message.Proof})
		if errors.Is(err, ErrUnknownRecord) {
			page.UnknownCount++
			continue
		}
		if err == nil {
			err = c.checkAge(ctx, answer.sealedTime)
		}
		if err != nil {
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
