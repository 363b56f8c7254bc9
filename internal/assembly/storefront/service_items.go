package storefront

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/role/gateway"
)

// To find what an account owned at the height of the first page, a page reads at most maxLossChunks chunks, and skips at most
// maxGainedItems items, which takes fewer than maxEmptyReads reads.
const maxLossChunks, maxGainedItems = 1024, 10_000

func (s *service) ListItems(ctx context.Context, request *connect.Request[remintv1.ListItemsRequest]) (*connect.Response[remintv1.ListItemsResponse], error) {
	page := itemPage{service: s, request: request.Msg, response: new(remintv1.ListItemsResponse)}
	var err error
	if page.limit, err = parsePage(request.Msg.Page, &page.first.Drop, &page.first.Serial); err != nil {
		return nil, err
	}
	firstHeight := uint64(noHeight)
	if height := request.Msg.Height; height != nil && !request.Msg.WithCompleteness {
		return nil, newArgumentError("height=%d requires with_completeness", *height)
	} else if height != nil {
		firstHeight = *height + 1
	}
	return answerList(ctx, s, request, firstHeight, func(lists index.Lists) (_ *remintv1.ListItemsResponse, err error) {
		if page.lists = lists; request.Msg.WithCompleteness {
			err = page.proveItemCount()
		}
		if err != nil {
			return nil, err
		}
		page.response.IndexedHeight, page.candidateCount = page.lists.Height, page.limit
		return page.response, readNonEmptyPage(ctx, func() (bool, error) { return page.readRows(ctx) })
	})
}

// itemPage collects one page of the items of an account.
type itemPage struct {
	*service
	request  *remintv1.ListItemsRequest
	response *remintv1.ListItemsResponse
	lists    index.Lists
	first    market.ItemID
	limit    int
	// candidateCount is the number of items that readRows examines, and skippedCount that of those which gave no row.
	candidateCount, skippedCount int
	// height is that of the proven count, or nil without one.
	height *uint64
	// lostItems holds the items that the account has lost above height, in the lossCount chunks up to lossHeight.
	lostItems  []market.ItemID
	lossHeight uint64
	lossCount  int
}

// proveItemCount fixes the height of the page.
func (p *itemPage) proveItemCount() error {
	keys := []state.Key{market.MakeAccountCountersKey(p.request.Account)}
	if p.hasOlderRules() {
		keys = append(keys, market.MakeCounterStatusKey())
	}
	height, values, err := p.backend.ReadValues(keys, p.request.Height)
	if err != nil {
		return err
	}
	if p.height, p.response.CountersProof = &height, values[0].Proof; len(values) > 1 {
		p.response.StatusProof = values[1].Proof
	}
	p.lossHeight = height
	return p.advanceLists(height)
}

func (p *itemPage) advanceLists(height uint64) (err error) {
	p.waitForIndex(height)
	p.lists, err = p.openLists(height)
	return err
}

// readRows is the argument of readNonEmptyPage.
func (p *itemPage) readRows(ctx context.Context) (isEmptyBeforeEnd bool, _ error) {
	items, err := p.listCandidates(ctx)
	if err != nil {
		return false, err
	}
	response := p.response
	items, response.NextCursor = splitPage(items, p.candidateCount, func(next market.ItemID) string {
		p.first = next
		return formatCursor(next.Drop, next.Serial)
	})
	response.Height, response.Items, err = p.readItemRows(ctx, items, p.height, p.request.WithProofs, p.isOwned)
	if count := min(countFittingRows(response.Items), p.limit); count < len(response.Items) {
		next := response.Items[count]
		response.Items, response.NextCursor = response.Items[:count], formatCursor(next.Drop, next.Serial)
	}
	if err != nil || len(response.Items) > 0 || response.NextCursor == "" {
		return false, err
	}
	// The index also has the items that the account has gained above the page's height.
	if p.candidateCount, p.skippedCount = maxPageRows, p.skippedCount+len(items); p.request.Height != nil && p.skippedCount > maxGainedItems {
		return false, fmt.Errorf("%w: account %d has gained over %d items since height=%d; start again without a cursor",
			replica.ErrNotRetained, p.request.Account, maxGainedItems, *p.request.Height)
	}
	return true, nil
}

func (p *itemPage) isOwned(_ int, item market.Item) bool { return item.Owner == p.request.Account }

// listCandidates returns, in order, more than candidateCount items from first on that the account may own, or all of them.
func (p *itemPage) listCandidates(ctx context.Context) ([]market.ItemID, error) {
	items, err := p.lists.ListItems(p.request.Account, p.first, p.candidateCount+1)
	if err == nil && p.height != nil {
		items, err = p.addLostItems(ctx, items)
	}
	// The index returns the item of a development genesis, whoever owns it.
	offset := slices.Index(items, market.ItemID{Serial: p.request.Account})
	if err != nil || offset < 0 {
		return items, err
	}
	_, rows, err := p.readItemRows(ctx, items[offset:offset+1], p.height, false, p.isOwned)
	if len(rows) == 0 {
		items = slices.Delete(items, offset, offset+1)
	}
	return items, err
}

// addLostItems adds to items, which the index has just returned, those that the account has lost above the page's height.
func (p *itemPage) addLostItems(ctx context.Context, items []market.ItemID) ([]market.ItemID, error) {
	if err := p.advanceLists(p.backend.GetSealedHeight()); err != nil {
		return nil, err
	}
	chunks, err := p.lists.ListItemLosses(p.request.Account, p.lossHeight, p.findLastUncountedHeight(), maxLossChunks+1)
	if err != nil {
		return nil, err
	}
	if p.lossHeight, p.lossCount = p.lists.Height, p.lossCount+len(chunks); p.lossCount > maxLossChunks {
		return nil, fmt.Errorf("%w: account %d may have lost items in over %d chunks since height=%d; start again without a cursor",
			replica.ErrNotRetained, p.request.Account, maxLossChunks, *p.height)
	}
	for _, location := range chunks {
		if err := gateway.YieldWorkSlot(ctx); err != nil {
			return nil, err
		}
		_, effects, err := p.backend.GetChunk(location.Height, location.ChunkIndex)
		if err != nil {
			return nil, err
		}
		for offset := range effects.Writes {
			owner, item, isLost := market.FindLostItem(&effects.Writes[offset])
			if isLost && owner == p.request.Account {
				p.lostItems = append(p.lostItems, item)
			}
		}
	}
	p.lostItems = slices.DeleteFunc(p.lostItems, func(item market.ItemID) bool { return index.CompareItems(item, p.first) < 0 })
	items = append(items, p.lostItems...)
	slices.SortFunc(items, index.CompareItems)
	return slices.Compact(items), nil
}
