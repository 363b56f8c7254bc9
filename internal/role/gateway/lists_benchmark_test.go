package gateway_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

const benchmarkDrop, benchmarkOwner, benchmarkPageRows = 7, 1, 50

// makeOrderEntries returns rowCount listings and offers of one account. The first endedCount of each list have expired.
func makeOrderEntries(rowCount, endedCount uint64) []state.Entry {
	entries := make([]state.Entry, 2*rowCount)
	for index := range rowCount {
		endTimeMs := uint64(1 << 60)
		if index < endedCount {
			endTimeMs = 2
		}
		item := market.Item{Owner: benchmarkOwner, Listed: true, Price: index, EndTimeMs: endTimeMs}
		offer := market.Offer{Buyer: benchmarkOwner, Drop: benchmarkDrop, Price: 9, End: market.OrderEnd(endTimeMs)}
		entries[index] = state.Entry{Key: market.MakeItemKey(benchmarkDrop, index), Leaf: state.Leaf{Value: item.Encode()}}
		entries[rowCount+index] = state.Entry{Key: market.MakeOfferKey(benchmarkOwner, index), Leaf: state.Leaf{Value: wire.Encode(&offer)}}
	}
	return entries
}

// benchmarkList is one list of makeOrderEntries.
type benchmarkList struct {
	name         string
	formatCursor func(index uint64) string
	countRows    func(client.PageRequest) (int, error)
}

func countPageRows[T any](page client.Page[T], err error) (int, error) { return len(page.Rows), err }

func makeBenchmarkLists(ctx context.Context, ledger *client.Client) []benchmarkList {
	withPrefix := func(prefix string) func(uint64) string {
		return func(index uint64) string { return fmt.Sprintf("%s.%d", prefix, index) }
	}
	formatOfferCursor := withPrefix(fmt.Sprintf("%d.%d", uint64(math.MaxUint64-9), benchmarkOwner))
	countOrders := func(request client.PageRequest) (int, error) {
		return countPageRows(ledger.ListOrders(ctx, benchmarkOwner, request))
	}
	return []benchmarkList{
		{"listings", func(index uint64) string { return fmt.Sprintf("%d.%[1]d", index) }, func(request client.PageRequest) (int, error) {
			return countPageRows(ledger.ListListings(ctx, benchmarkDrop, request))
		}},
		{"drop_offers", formatOfferCursor, func(request client.PageRequest) (int, error) {
			return countPageRows(ledger.ListOffers(ctx, benchmarkDrop, nil, request))
		}},
		{"item_offers", formatOfferCursor, func(request client.PageRequest) (int, error) {
			return countPageRows(ledger.ListOffers(ctx, benchmarkDrop, new(uint64), request))
		}},
		{"account_offers", withPrefix(fmt.Sprintf("%d.%d", market.OrderOffer, benchmarkOwner)), countOrders},
		{"account_listings", withPrefix(fmt.Sprintf("%d.%d", market.OrderListing, benchmarkDrop)), countOrders},
		{"items", withPrefix(fmt.Sprint(benchmarkDrop)), func(request client.PageRequest) (int, error) {
			return countPageRows(ledger.ListItems(ctx, benchmarkOwner, request))
		}},
	}
}

// BenchmarkListPages measures the first and the last page of each list, including the client's verification. With ended=true, all
// rows but those of the last page have expired, and ms-to-full-page is the time that the index needs to delete them.
func BenchmarkListPages(b *testing.B) {
	for _, rowCount := range []uint64{100_000, 1_000_000} {
		for _, endedCount := range []uint64{0, rowCount - benchmarkPageRows} {
			b.Run(fmt.Sprintf("rows=%d/ended=%t", rowCount, endedCount > 0), func(b *testing.B) {
				n := newNetwork(b, keyedAccountCount, makeOrderEntries(rowCount, endedCount)...)
				g := n.addGateway(gateway.Start)
				n.submitAndWait(g, n.signTransfer(3, 0, 1))
				_, server := n.startServer(g)
				for _, list := range makeBenchmarkLists(b.Context(), n.openClient(server.URL)) {
					b.Run(list.name+"/first", func(b *testing.B) { list.measurePage(b, 0) })
					b.Run(list.name+"/last", func(b *testing.B) { list.measurePage(b, rowCount-benchmarkPageRows) })
				}
			})
		}
	}
}

func (l benchmarkList) measurePage(b *testing.B, firstIndex uint64) {
	request, startTime := client.PageRequest{Cursor: l.formatCursor(firstIndex), Limit: benchmarkPageRows}, time.Now()
	require.EventuallyWithT(b, func(c *assert.CollectT) { l.requireFullPage(c, request) }, 5*time.Minute, 10*time.Millisecond)
	waitMs := time.Since(startTime).Milliseconds()
	for b.Loop() {
		l.requireFullPage(b, request)
	}
	b.ReportMetric(float64(waitMs), "ms-to-full-page")
}

func (l benchmarkList) requireFullPage(t require.TestingT, request client.PageRequest) {
	rowCount, err := l.countRows(request)
	require.NoError(t, err)
	require.Equal(t, benchmarkPageRows, rowCount)
}
