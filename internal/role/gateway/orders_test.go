package gateway_test

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

func adaptListOffers(ledger *client.Client) func(context.Context, uint64, client.PageRequest) (client.Page[client.OfferRow], error) {
	return func(ctx context.Context, drop uint64, request client.PageRequest) (client.Page[client.OfferRow], error) {
		return ledger.ListOffers(ctx, drop, nil, request)
	}
}

func TestOrdersOfARemovedKeyAreVoidButItsBidStays(t *testing.T) {
	t.Parallel()
	const maker, seller = 1, 2
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	key, endTimeMs := protocol.MakeAccountKey(listingKey.Public()), uint64(n.world.Now().Add(time.Hour).UnixMilli())
	limits := market.KeyLimits{Kinds: market.OperationKinds{market.MakeOffer, market.CreateAuction, market.PlaceBid}, DailyLimit: contract.NoDailyLimit}
	n.submitAndWait(g, n.signTransaction(maker, 0, limits.MakeOperation(key)))
	n.submitAndWait(g, n.signTransaction(seller, 0, client.CreateAuction(0, seller, 1, endTimeMs, 0)))
	var openHeight uint64
	for index, operation := range []market.Operation{
		client.MakeOffer(7, 0, 5, endTimeMs, nil, false), client.CreateAuction(0, maker, 1, endTimeMs, 0), client.PlaceBid(0, seller, 3, 0, false),
	} {
		transaction := protocol.Transaction{ChainID: n.committee.ChainID, Account: maker, Nonce: uint64(1 + index), Payload: operation.Encode(), ExpiryMs: endTimeMs}
		openHeight = n.submitAndWait(g, transaction.Sign(listingKey))[0].Height
	}
	n.submitAndWait(g, n.signTransaction(maker, 4, market.Operation{Kind: market.RemoveKey, Key: key}))

	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	rows := collectPages(t, ctx, ledger.ListOrders, maker)
	require.Len(t, rows, 3)
	require.Equal(t, []any{client.OrderOffer, client.OrderVoid, client.OrderBid, client.OrderOpen, client.OrderAuction, client.OrderVoid},
		[]any{rows[0].Kind, rows[0].Offer.Status, rows[1].Kind, rows[1].Auction.Status, rows[2].Kind, rows[2].Auction.Status})
	require.Empty(t, collectPages(t, ctx, adaptListOffers(ledger), 0))
	offer, err := ledger.Read(ctx, client.QueryOffer(maker, 7).AtHeight(openHeight))
	require.NoError(t, err)
	require.Equal(t, &client.Offer{Buyer: maker, ID: 7, Price: 5, EndTimeMs: endTimeMs, Status: client.OrderOpen}, offer.Offer)
	auction, err := ledger.Read(ctx, client.QueryAuction(0, maker).AtHeight(openHeight))
	require.NoError(t, err)
	require.True(t, auction.Auction.IsRevocable && auction.Auction.Status == client.OrderOpen)

	service := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	for name, alterPage := range map[string]func(*remintv1.OrderPage){
		"nothing":         func(*remintv1.OrderPage) {},
		"no references":   func(page *remintv1.OrderPage) { page.Rows[0].Answer.ReferenceProofs = nil },
		"another order":   func(page *remintv1.OrderPage) { page.Rows[0], page.Rows[1] = page.Rows[1], page.Rows[0] },
		"another's order": func(page *remintv1.OrderPage) { page.Rows, page.Rows[1].Kind = page.Rows[:2], "auction" },
		"an endless list": func(page *remintv1.OrderPage) { page.Rows, page.NextCursor = nil, "9.0.0" },
		"a skipped row": func(page *remintv1.OrderPage) {
			page.Rows, page.SkippedRow, page.NextCursor = nil, page.Rows[0], "9.0.0"
		},
		"an absent record": func(page *remintv1.OrderPage) { page.Rows[0].Query.GetOffer().Offer++ },
	} {
		response, err := service.ListOrders(ctx, connect.NewRequest(&remintv1.ListOrdersRequest{Account: maker, WithProofs: true}))
		require.NoError(t, err)
		alterPage(response.Msg.Orders)
		mux := http.NewServeMux()
		mux.Handle("/", server.Config.Handler)
		mux.Handle(remintv1connect.StorefrontServiceListOrdersProcedure, connect.NewUnaryHandlerSimple(remintv1connect.StorefrontServiceListOrdersProcedure,
			func(context.Context, *remintv1.ListOrdersRequest) (*remintv1.ListOrdersResponse, error) {
				return response.Msg, nil
			}))
		dishonest := httptest.NewUnstartedServer(mux)
		dishonest.Config.Protocols = server.Config.Protocols
		dishonest.Start()
		t.Cleanup(dishonest.Close)
		if _, err = n.openClient(dishonest.URL).ListOrders(ctx, maker, client.PageRequest{}); name == "nothing" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrInvalidProof, name)
		}
	}
}

func TestOffersContinueAfterManyThatHaveEnded(t *testing.T) {
	t.Parallel()
	const drop, endedCount, openCount = 7, 3000, 3
	var entries []state.Entry
	for id := range uint64(endedCount + openCount) {
		offer := market.Offer{Buyer: 1, Drop: drop, Price: id, End: 2}
		if id < openCount {
			offer.End = math.MaxUint64
		}
		entries = append(entries, state.Entry{Key: market.MakeOfferKey(1, id), Leaf: state.Leaf{Value: wire.Encode(&offer)}})
	}
	n := newNetwork(t, keyedAccountCount, entries...)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	page, err := ledger.ListOffers(ctx, drop, nil, client.PageRequest{Limit: 2})
	require.NoError(t, err)
	require.True(t, len(page.Rows) == 0 && page.NextCursor != "", "page=%+v", page)
	var prices []uint64
	for _, row := range collectPages(t, ctx, adaptListOffers(ledger), drop) {
		prices = append(prices, row.Price)
	}
	require.Equal(t, []uint64{2, 1, 0}, prices)
}

func TestEndedOffersDoNotCountTowardTheLimitOfAPage(t *testing.T) {
	t.Parallel()
	const drop = 7
	var entries []state.Entry
	for id := range uint64(101) {
		offer := market.Offer{Buyer: 1, Drop: drop, Price: id, End: 2}
		if id%20 == 0 {
			offer.End = math.MaxUint64
		}
		entries = append(entries, state.Entry{Key: market.MakeOfferKey(1, id), Leaf: state.Leaf{Value: wire.Encode(&offer)}})
	}
	n := newNetwork(t, keyedAccountCount, entries...)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	ctx, server := n.startServer(g)
	ledger, request := n.openClient(server.URL), client.PageRequest{Limit: 4}
	for _, expectedPrices := range [][]uint64{{100, 80, 60, 40}, {20, 0}} {
		page, err := ledger.ListOffers(ctx, drop, nil, request)
		require.NoError(t, err)
		var prices []uint64
		for _, row := range page.Rows {
			prices = append(prices, row.Price)
		}
		require.Equal(t, expectedPrices, prices)
		request.Cursor = page.NextCursor
	}
	require.Empty(t, request.Cursor)
}

func TestItemThatCannotBeSoldHasNoOffers(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	endTimeMs := uint64(n.world.Now().Add(time.Hour).UnixMilli())
	n.submitAndWait(g, n.signTransaction(1, 1, client.MakeOffer(1, 0, 5, endTimeMs, nil, false)),
		n.signTransaction(2, 1, client.BurnItem(0, 2)), n.signTransaction(3, 1, client.CreateAuction(0, 3, 1, endTimeMs, 0)))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	for serial, expectedCount := range map[uint64]int{2: 0, 3: 0, 4: 1} {
		page, err := ledger.ListOffers(ctx, 0, &serial, client.PageRequest{})
		require.NoError(t, err)
		require.Len(t, page.Rows, expectedCount, "serial=%d", serial)
	}
}
