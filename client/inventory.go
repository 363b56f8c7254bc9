package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// ListItems returns the items of account, in ascending order of drop and serial. All pages are of the height of the first.
//
// Page.TotalCount proves their number, so the list ends with every item or with an error. Only its last page
// has IsComplete, because only that one reveals an omission from an earlier one. Both are unset while a ledger
// that began before rules version 6 has not counted its older items.
func (c *Client) ListItems(ctx context.Context, account uint64, page PageRequest) (Page[ItemRow], error) {
	return c.ListFilteredItems(ctx, account, ItemFilter{}, page)
}

// ItemFilter selects among the items of an account. Its zero value selects all, at the latest height.
type ItemFilter struct {
	// Drop selects one drop. The state has no count of those items, so no page has IsComplete or TotalCount.
	Drop *uint64
	// Height is a sealed height. Gateways refuse it once the account has since lost items in over 1,024 chunks, or gained
	// over 10,000 in a row. Before rules version 6, each chunk with its transactions counts as a loss.
	Height *uint64
}

// ListFilteredItems is ListItems for the items that filter selects. Every page of a list needs the same filter.
func (c *Client) ListFilteredItems(ctx context.Context, account uint64, filter ItemFilter, page PageRequest) (Page[ItemRow], error) {
	cursor, err := filter.applyToCursor(page.Cursor)
	if err != nil {
		return Page[ItemRow]{}, err
	}
	if page.Cursor != "" || filter.Drop != nil {
		page.Cursor = cursor.formatPosition()
	}
	request := &remintv1.ListItemsRequest{
		Account: account, Page: page.makeMessage(), WithProofs: true, WithCompleteness: true, Height: cursor.height, Ancestry: c.makeAncestryRequest(),
	}
	f := &failover{client: c, first: c.inventories.getSource(account, cursor)}
	result, err := findPage(ctx, f, storefront.ListItems, request, func(response *remintv1.ListItemsResponse) (Page[ItemRow], error) {
		verified, err := c.verifyInventoryPage(ctx, account, cursor, response)
		if err == nil && filter.Drop != nil {
			verified = restrictToDrop(verified, *filter.Drop, response.Height)
		}
		return verified, err
	})
	switch {
	case err == nil && cursor.rowCount == 0 && result.TotalCount != nil && result.NextCursor != "":
		c.inventories.setSource(account, result.IndexedHeight, f.source)
	case f.first != nil && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnavailable)):
		// Honest gateways also refuse an old height, so only a wrong count suggests a forgery.
		f.first.eject(errors.Is(err, errCountMismatch))
	}
	return result, err
}

// applyToCursor returns the position of text in the list of f, or an error if text belongs to another list.
func (f ItemFilter) applyToCursor(text string) (inventoryCursor, error) {
	cursor, err := parseInventoryCursor(text)
	if err != nil {
		return cursor, err
	}
	if f.Height != nil {
		if cursor.height != nil && *cursor.height != *f.Height {
			return cursor, fmt.Errorf("cursor=%q has height %d, expected %d", text, *cursor.height, *f.Height)
		}
		cursor.height = f.Height
	}
	if f.Drop != nil {
		if text != "" && cursor.first.Drop != *f.Drop {
			return cursor, fmt.Errorf("cursor=%q has drop %d, expected %d", text, cursor.first.Drop, *f.Drop)
		}
		cursor.first.Drop, cursor.isCounted = *f.Drop, false
	}
	return cursor, nil
}

// restrictToDrop ends page, which has height and starts within drop, after the last item of drop.
func restrictToDrop(page Page[ItemRow], drop, height uint64) Page[ItemRow] {
	page.Rows = slices.DeleteFunc(page.Rows, func(row ItemRow) bool { return row.Drop != drop })
	next := parsePosition(page.NextCursor)
	if page.NextCursor = ""; len(next) == 2 && next[0] == drop {
		page.NextCursor = fmt.Sprintf("%d.%d.%d", drop, next[1], height)
	}
	return page
}

// inventoryCursor is "DROP.SERIAL.HEIGHT.COUNT", where COUNT rows precede the item at HEIGHT. Without COUNT, the rest of
// the list is a claim, and without HEIGHT it is of the latest height. The suffix unknownRowSuffix says that one of those rows
// had an unknown record.
type inventoryCursor struct {
	first         market.ItemID
	height        *uint64
	rowCount      uint64
	isCounted     bool
	hasUnknownRow bool
}

const unknownRowSuffix = ".unknown"

// formatPosition returns the cursor for the gateway.
func (c inventoryCursor) formatPosition() string {
	return fmt.Sprintf("%d.%d", c.first.Drop, c.first.Serial)
}

func parseInventoryCursor(text string) (inventoryCursor, error) {
	position, hasUnknownRow := strings.CutSuffix(text, unknownRowSuffix)
	switch numbers := parsePosition(position); {
	case text == "":
		return inventoryCursor{isCounted: true}, nil
	case len(numbers) == 2:
		return inventoryCursor{first: market.ItemID{Drop: numbers[0], Serial: numbers[1]}}, nil
	case len(numbers) == 3:
		return inventoryCursor{first: market.ItemID{Drop: numbers[0], Serial: numbers[1]}, height: &numbers[2]}, nil
	case len(numbers) == 4:
		return inventoryCursor{market.ItemID{Drop: numbers[0], Serial: numbers[1]}, &numbers[2], numbers[3], true, hasUnknownRow}, nil
	}
	return inventoryCursor{}, fmt.Errorf("cursor=%.64q, expected a NextCursor of ListItems", text)
}

func (c *Client) verifyInventoryPage(ctx context.Context, account uint64, cursor inventoryCursor, response *remintv1.ListItemsResponse) (Page[ItemRow], error) {
	height := response.Height
	if cursor.height != nil && *cursor.height != height {
		return Page[ItemRow]{}, newProofError("the page has height %d, expected %d", height, *cursor.height)
	}
	totalCount, err := c.verifyItemCount(ctx, account, cursor.height == nil, response)
	if err != nil {
		return Page[ItemRow]{}, err
	}
	page, err := c.verifyItemRows(ctx, response, true, func(row ItemRow) bool { return row.Owner == account })
	// An item with an unknown record shows no owner, but has a position and counts like any other.
	positions := Page[ItemRow]{NextCursor: page.NextCursor}
	for _, item := range response.Items {
		positions.Rows = append(positions.Rows, ItemRow{Drop: item.Drop, Serial: item.Serial})
	}
	if err == nil {
		err = itemOrder.checkPage(cursor.formatPosition(), positions)
	}
	// The gateway must not choose the count of a cursor.
	if err == nil && len(parsePosition(page.NextCursor)) > 2 {
		err = newProofError("next cursor %.64q, expected DROP.SERIAL", page.NextCursor)
	}
	if err != nil || totalCount == nil || !cursor.isCounted {
		return page, err
	}
	rowCount, hasUnknownRow := cursor.rowCount+uint64(len(positions.Rows)), cursor.hasUnknownRow || page.UnknownCount > 0
	// The count holds at height, and not at a lower one that the gateway claims for its index.
	switch page.TotalCount, page.IndexedHeight = totalCount, height; {
	case rowCount == *totalCount:
		page.NextCursor, page.IsComplete = "", !hasUnknownRow
	case rowCount > *totalCount || page.NextCursor == "":
		err = newProofError("the list has %d items of account %d at height %d, expected %d", rowCount, account, height, *totalCount)
		if cursor.rowCount > 0 {
			err = fmt.Errorf("%w: %w", err, errCountMismatch)
		}
		return page, err
	default:
		last := positions.Rows[len(positions.Rows)-1]
		page.NextCursor = fmt.Sprintf("%d.%d.%d.%d", last.Drop, last.Serial+1, height, rowCount) // A serial is below a supply.
		if hasUnknownRow {
			page.NextCursor += unknownRowSuffix
		}
	}
	return page, nil
}

// verifyItemCount returns the number of items of account at the height of response, or nil if the ledger lacks it.
// With isLatest, that height must be recent.
func (c *Client) verifyItemCount(ctx context.Context, account uint64, isLatest bool, response *remintv1.ListItemsResponse) (*uint64, error) {
	verifyValue := func(name string, data []byte, key state.Key) ([]byte, error) {
		proof, err := c.openListProof(name, data)
		if err != nil {
			return nil, err
		}
		value, err := state.GetProvenValue(proof, key, response.Height)
		switch header := &proof.Seal.Header; {
		case err != nil:
			return nil, newProofError("%s proof: %w", name, err)
		case !isLatest:
			return value, nil
		case header.Height != response.Height:
			return nil, newProofError("%s proof has a seal at height %d, expected %d", name, header.Height, response.Height)
		default:
			return value, c.checkAge(ctx, time.UnixMilli(int64(header.TimeMs)))
		}
	}
	value, err := verifyValue("counters", response.CountersProof, market.MakeAccountCountersKey(account))
	// Gateways do not index the old items of an aged development genesis.
	if err != nil || c.genesis.AgedEntryCount > 0 {
		return nil, err
	}
	count := uint64(market.DecodeCounters(value).ItemCount)
	if !c.hasOlderRules() {
		if c.genesis.Development && account < c.genesis.AccountCount {
			count++
		}
		return &count, nil
	}
	if value, err = verifyValue("status", response.StatusProof, market.MakeCounterStatusKey()); err != nil {
		return nil, err
	}
	status, err := market.DecodeCounterStatus(value)
	if err != nil || !status.HasItemCounts {
		return nil, err
	}
	return &count, nil
}
