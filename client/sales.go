package client

import (
	"cmp"
	"context"
	"slices"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
)

// ListSales returns, newest first, the transactions that sold or resold an item of drop. If the drop had items before rules
// version 6, the page after its later sales returns ErrMissingHistory.
// The Sale of an atomic one is among its Steps. Each row is proven, but a gateway can omit some. The cursor may also be
// the height at which to start.
func (c *Client) ListSales(ctx context.Context, drop uint64, page PageRequest) (Page[Event], error) {
	start := protocol.MakeEndLocation(protocol.MaxLocationHeight)
	if page.Cursor != "" {
		var err error
		if start, err = protocol.ParseCursor(page.Cursor); err != nil {
			return Page[Event]{}, err
		}
	}
	request := &remintv1.ListSalesRequest{Drop: drop, Page: page.makeMessage(), WithReceipts: true, Ancestry: c.makeAncestryRequest()}
	return requestPage(ctx, c, storefront.ListSales, request, func(response *remintv1.ListSalesResponse) (Page[Event], error) {
		if limit := int(cmp.Or(page.Limit, defaultPageRows)); len(response.Events) > limit {
			return Page[Event]{}, newProofError("a page has %d sales, expected at most %d", len(response.Events), limit)
		}
		return c.verifySales(drop, start, response)
	})
}

// verifySales derives the next cursor from the last event, so that the list is finite.
func (c *Client) verifySales(drop uint64, newest protocol.Location, response *remintv1.ListSalesResponse) (Page[Event], error) {
	events, err := c.verifyEvents(response.Events, EventFilter{})
	if err != nil {
		return Page[Event]{}, err
	}
	page := Page[Event]{Rows: []Event{}, IndexedHeight: response.IndexedHeight}
	isSale := func(event Event) bool { return event.Sale != nil && event.Operation.Drop == drop }
	// Later rules define the operation of such an event, or the record of its amounts.
	isUnknown := func(event Event) bool {
		return event.Operation.IsUnknown() || event.HasProvableAmounts() && event.AmountsProof == nil
	}
	for _, event := range events {
		switch {
		case newest.IsBefore(event.location):
			return Page[Event]{}, newProofError("event %s is out of order", event.Cursor)
		case isSale(event) || slices.ContainsFunc(event.Steps, isSale):
			page.Rows = append(page.Rows, event)
		case isUnknown(event) || slices.ContainsFunc(event.Steps, isUnknown):
			page.UnknownCount++
		default:
			return Page[Event]{}, newProofError("event %s sells no item of drop %d", event.Cursor, drop)
		}
		newest = event.location.GetPrevious()
	}
	if response.NextCursor == "" {
		return page, nil
	}
	if len(events) == 0 {
		return Page[Event]{}, newProofError("the page has no sale, but does not end the list")
	}
	page.NextCursor = newest.FormatCursor()
	return page, nil
}
