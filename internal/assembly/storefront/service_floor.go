package storefront

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	assignmentGenerationSize = 64
	// An assignment has as many unassigned listings as assigned ones, and minUnassignedCount more.
	minUnassignedCount = 8
	alternativeCount   = 3
)

type assignmentKey struct{ drop, height uint64 }

// assignment pairs the queue of a drop at one height with its listings at that height, by index. A buyer that takes its
// listing leaves both slices of a later height, so the other pairs remain.
type assignment struct {
	queue    []purchase
	listings []index.Listing
}

func (s *service) AssignListing(
	ctx context.Context, request *connect.Request[remintv1.AssignListingRequest],
) (*connect.Response[remintv1.AssignListingResponse], error) {
	drop, height := request.Msg.Drop, request.Msg.Height
	isRequested := func(p purchase) bool {
		return p.isFailed && p.account == request.Msg.Account && p.nonce == request.Msg.Nonce
	}
	// The receipt may come from a gateway that is a little ahead.
	waitCtx, cancel := context.WithTimeout(ctx, maxIndexWait)
	defer cancel()
	_ = s.backend.WaitForSeal(waitCtx, height) // loadActivity reports a height that is not sealed.
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.AssignListingResponse, error) {
		response := new(remintv1.AssignListingResponse)
		if height == 0 || height < lists.Height-min(lists.Height, maxQueueHeights) {
			return response, nil
		}
		// Only a failure, which has paid a fee, can start the computation of an assignment.
		activity, err := s.loadActivity(height)
		if err != nil || !slices.ContainsFunc(activity.drops[drop].purchases, isRequested) {
			return response, err
		}
		found, err := cache.LoadValue(s.assignments, assignmentKey{drop, height}, func() (*assignment, error) {
			return s.computeAssignment(lists, drop, height)
		})
		if err == nil {
			response.Serials = found.selectSerials(slices.IndexFunc(found.queue, isRequested), request.Msg.MaxPrice)
		}
		return response, err
	})
}

// selectSerials returns the listing of the queue's entry at queueIndex, unless that is -1, and random unassigned ones.
func (a *assignment) selectSerials(queueIndex int, maxPrice uint64) (serials []uint64) {
	affordableCount := sort.Search(len(a.listings), func(offset int) bool { return a.listings[offset].Price > maxPrice })
	if queueIndex >= 0 && queueIndex < affordableCount {
		serials = append(serials, a.listings[queueIndex].Serial)
	}
	unassigned := a.listings[min(len(a.queue), affordableCount):affordableCount]
	for range min(alternativeCount, len(unassigned)) {
		serials = append(serials, unassigned[rand.N(len(unassigned))].Serial)
	}
	return serials
}

func (s *service) computeAssignment(lists index.Lists, drop, height uint64) (*assignment, error) {
	queue, err := s.loadQueue(drop, height)
	if err != nil || len(queue) == 0 {
		return new(assignment), err
	}
	// Starting at the price of the failures skips the ended listings that the index keeps below the floor.
	minPrice := slices.MinFunc(queue, func(a, b purchase) int { return cmp.Compare(a.maxPrice, b.maxPrice) }).maxPrice
	listings, err := s.listPastListings(lists, drop, height, minPrice, 2*len(queue)+minUnassignedCount)
	return &assignment{queue, listings}, err
}

// listPastListings returns the first limit open listings from minPrice on that drop had at a recent height.
func (s *service) listPastListings(lists index.Lists, drop, height, minPrice uint64, limit int) ([]index.Listing, error) {
	open := map[uint64]index.Listing{}
	addOpenListings := func(serials []uint64) error {
		for part := range slices.Chunk(serials, maxPageRows) {
			items := make([]market.ItemID, len(part))
			for offset, serial := range part {
				items[offset] = market.ItemID{Drop: drop, Serial: serial}
			}
			// Other requests wait for the assignment, so its reads neither yield nor end with this one.
			_, rows, err := s.readItemRows(context.Background(), items, &height, false, func(_ int, item market.Item) bool { return item.Listed && item.Price >= minPrice })
			if err != nil {
				return err
			}
			for _, row := range rows {
				open[row.Serial] = index.Listing{Price: row.GetPrice(), Serial: row.Serial}
			}
		}
		return nil
	}
	first := index.Listing{Price: minPrice}
	for pageCount := 0; len(open) < limit && pageCount < maxEmptyReads+limit/maxPageRows; pageCount++ {
		page, err := lists.ListListings(drop, first, maxPageRows+1)
		if err != nil {
			return nil, err
		}
		var serials []uint64
		for _, listing := range page[:min(len(page), maxPageRows)] {
			serials = append(serials, listing.Serial)
		}
		if err := addOpenListings(serials); err != nil {
			return nil, err
		}
		if len(page) <= maxPageRows {
			break
		}
		first = page[maxPageRows]
	}
	// The index no longer has the listings that later heights have ended.
	for later, sealedHeight := height+1, s.backend.GetSealedHeight(); later <= sealedHeight; later++ {
		activity, err := s.loadActivity(later)
		if err != nil {
			return nil, err
		}
		if err := addOpenListings(activity.drops[drop].changedSerials); err != nil {
			return nil, err
		}
	}
	sorted := slices.SortedFunc(maps.Values(open), func(a, b index.Listing) int {
		return cmp.Or(cmp.Compare(a.Price, b.Price), cmp.Compare(a.Serial, b.Serial))
	})
	return slices.Clone(sorted[:min(len(sorted), limit)]), nil
}
