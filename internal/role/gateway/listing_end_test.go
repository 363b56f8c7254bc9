package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

var listingKey = client.NewPrivateKey([32]byte{9})

func makeListingKeyOperation(endTimeMs uint64) market.Operation {
	limits := market.KeyLimits{Kinds: market.OperationKinds{market.ListItem}, DailyLimit: contract.NoDailyLimit, EndTimeMs: endTimeMs}
	return limits.MakeOperation(protocol.MakeAccountKey(listingKey.Public()))
}

// listWithLimitedKey lists the genesis item of account for 0, with a new limited key, and returns the height.
func (n *network) listWithLimitedKey(g *testGateway, account, endTimeMs uint64) uint64 {
	n.submitAndWait(g, n.signTransaction(account, 0, makeListingKeyOperation(endTimeMs)))
	listing := protocol.Transaction{
		ChainID: n.committee.ChainID, Account: account, Nonce: 1, Payload: client.ListItem(0, account, 0).Encode(),
		ExpiryMs: uint64(n.world.Now().Add(time.Minute).UnixMilli()),
	}
	return n.submitAndWait(g, listing.Sign(listingKey))[0].Height
}

func TestReadsAndListsAgreeThatAListingHasEnded(t *testing.T) {
	t.Parallel()
	const removed, expired, live = 1, 2, 3
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	getTimeMs := func() uint64 { return g.GetStatus().Seal.Header.TimeMs }
	endTimeMs := getTimeMs() + 4000
	listedHeights := map[uint64]uint64{
		expired: n.listWithLimitedKey(g, expired, endTimeMs), removed: n.listWithLimitedKey(g, removed, 0),
		live: n.listWithLimitedKey(g, live, 2*endTimeMs),
	}
	removal := market.Operation{Kind: market.RemoveKey, Key: protocol.MakeAccountKey(listingKey.Public())}
	n.submitAndWait(g, n.signTransaction(removed, 2, removal))
	n.submitAndWait(g, n.signTransaction(removed, 3, makeListingKeyOperation(0)))
	n.waitUntil("the key has expired", func() bool { return getTimeMs() >= endTimeMs })
	endedHeight := g.GetStatus().Seal.Header.Height
	for _, serial := range []uint64{removed, expired} {
		purchase := n.signTransaction(4, serial, client.BuyItem(0, serial, 0))
		n.requireReceipt(n.submitAndWait(g, purchase)[0], purchase, market.CodeNotListed)
	}

	ctx, server := n.startServer(g)
	ledger, service := n.openClient(server.URL), remintv1connect.NewLedgerServiceClient(server.Client(), server.URL)
	readItem := func(serial uint64, height *uint64) client.Item {
		query := client.QueryItem(0, serial)
		if height != nil {
			query = query.AtHeight(*height)
		}
		answer, err := ledger.Read(ctx, query)
		require.NoError(t, err)
		response, err := service.Read(ctx, connect.NewRequest(makeItemRequest(serial, height)))
		require.NoError(t, err)
		decoded := response.Msg.Answers[0].GetItem()
		require.Equal(t, *answer.Item, client.Item{Owner: decoded.Owner, Price: decoded.Price, EndTimeMs: decoded.EndTimeMs})
		return *answer.Item
	}
	for serial, expectedEnd := range map[uint64]uint64{removed: 0, expired: endTimeMs, live: 2 * endTimeMs} {
		expected := client.Item{Owner: serial, Price: new(uint64), EndTimeMs: expectedEnd}
		require.Equal(t, expected, readItem(serial, new(listedHeights[serial])))
		if serial != live {
			expected = client.Item{Owner: serial}
		}
		require.Equal(t, expected, readItem(serial, nil))
		require.Equal(t, expected, readItem(serial, &endedHeight))
		require.Equal(t, expected, collectPages(t, ctx, ledger.ListItems, serial)[0].Item)
	}
	listings := collectPages(t, ctx, ledger.ListListings, 0)
	require.Len(t, listings, 1)
	require.EqualValues(t, live, listings[0].Serial)

	// A gateway that omits a reference, or proves one for an earlier height, gets no answer accepted.
	for _, alterAnswer := range []func(*remintv1.Answer){
		func(answer *remintv1.Answer) { answer.ReferenceProofs = nil },
		func(answer *remintv1.Answer) { answer.ReferenceProofs = answer.ReferenceProofs[:1] },
		func(answer *remintv1.Answer) {
			response, err := service.Read(ctx, connect.NewRequest(makeItemRequest(removed, new(listedHeights[removed]))))
			require.NoError(t, err)
			answer.ReferenceProofs = response.Msg.Answers[0].ReferenceProofs
		},
	} {
		response, err := service.Read(ctx, connect.NewRequest(makeItemRequest(removed, &endedHeight)))
		require.NoError(t, err)
		alterAnswer(response.Msg.Answers[0])
		mux := http.NewServeMux()
		mux.Handle(remintv1connect.LedgerServiceReadProcedure, connect.NewUnaryHandlerSimple(remintv1connect.LedgerServiceReadProcedure,
			func(context.Context, *remintv1.ReadRequest) (*remintv1.ReadResponse, error) { return response.Msg, nil }))
		dishonest := httptest.NewUnstartedServer(mux)
		dishonest.Config.Protocols = server.Config.Protocols
		dishonest.Start()
		t.Cleanup(dishonest.Close)
		_, err = n.openClient(dishonest.URL).Read(ctx, client.QueryItem(0, removed).AtHeight(endedHeight))
		require.ErrorIs(t, err, client.ErrInvalidProof)
	}
}

func makeItemRequest(serial uint64, height *uint64) *remintv1.ReadRequest {
	query := &remintv1.Query{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Serial: serial}}}
	return &remintv1.ReadRequest{Queries: []*remintv1.Query{query}, Height: height}
}

func TestListingsContinueAfterManyThatHaveEnded(t *testing.T) {
	t.Parallel()
	const drop, endedCount = 7, 3000
	expiredKey := contract.LimitedKey{Permissions: makeListingKeyOperation(0).Permissions, EndTimeMs: 2}
	entries := []state.Entry{
		{Key: contract.MakeKeyringKey(1), Leaf: state.Leaf{Value: contract.Keyring{LimitedKeys: []contract.LimitedKey{expiredKey}}.Encode()}},
	}
	for serial := range uint64(endedCount + 3) {
		item := market.Item{Owner: 1 + serial/endedCount, Listed: true, Price: serial}
		entries = append(entries, state.Entry{Key: market.MakeItemKey(drop, serial), Leaf: state.Leaf{Value: item.Encode()}})
	}
	n := newNetwork(t, keyedAccountCount, entries...)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	page, err := ledger.ListListings(ctx, drop, client.PageRequest{Limit: 2})
	require.NoError(t, err)
	require.True(t, len(page.Rows) == 0 && page.NextCursor != "", "page=%+v", page)
	var serials []uint64
	for _, row := range collectPages(t, ctx, ledger.ListListings, drop) {
		serials = append(serials, row.Serial)
	}
	require.Equal(t, []uint64{endedCount, endedCount + 1, endedCount + 2}, serials)
}

func TestEndedListingsDoNotCountTowardTheLimitOfAPage(t *testing.T) {
	t.Parallel()
	const drop, itemCount, limit = 7, 600, 5
	expiredKey := contract.LimitedKey{Permissions: makeListingKeyOperation(0).Permissions, EndTimeMs: 2}
	entries := []state.Entry{
		{Key: contract.MakeKeyringKey(1), Leaf: state.Leaf{Value: contract.Keyring{LimitedKeys: []contract.LimitedKey{expiredKey}}.Encode()}},
	}
	var expected []uint64
	for serial := range uint64(itemCount) {
		item := market.Item{Owner: 1, Listed: true, Price: serial}
		if serial%50 < 2 {
			item.Owner, expected = 2, append(expected, serial)
		}
		entries = append(entries, state.Entry{Key: market.MakeItemKey(drop, serial), Leaf: state.Leaf{Value: item.Encode()}})
	}
	n := newNetwork(t, keyedAccountCount, entries...)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	ctx, server := n.startServer(g)
	ledger, request := n.openClient(server.URL), client.PageRequest{Limit: limit}
	for expectedSerials := range slices.Chunk(expected, limit) {
		page, err := ledger.ListListings(ctx, drop, request)
		require.NoError(t, err)
		var serials []uint64
		for _, row := range page.Rows {
			serials = append(serials, row.Serial)
		}
		require.Equal(t, expectedSerials, serials)
		request.Cursor = page.NextCursor
	}
	require.Empty(t, request.Cursor)
}

func TestAbsenceOfADeletableKeyIsProvenOnlyAtTheLatestHeight(t *testing.T) {
	t.Parallel()
	present, absent := state.Key{protocol.ActivationTable + 1}, state.Key{protocol.LastDeletableTable}
	n := newNetwork(t, keyedAccountCount, state.Entry{Key: present, Leaf: state.Leaf{Value: []byte{1}}})
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	n.finishGatewayWork()
	latestHeight := g.GetStatus().Seal.Header.Height
	for key, height := range map[state.Key]uint64{present: 0, absent: latestHeight} {
		_, values, err := g.ReadValues([]state.Key{key}, &height)
		require.NoError(t, err)
		value, err := n.verifyValue(values[0].Proof, key, height)
		require.NoError(t, err)
		require.Equal(t, key == present, len(value) > 0)
	}
	_, _, err := g.ReadValues([]state.Key{absent}, new(latestHeight-1))
	require.ErrorIs(t, err, gateway.ErrPastAbsence)
}

func TestEndedOrdersLeaveTheIndexUntilTheyAreRenewed(t *testing.T) {
	t.Parallel()
	// More rows than a page passes, or than one flush sweeps.
	const drop, owner, endedCount = 7, 1, 2500
	expiredKey := contract.LimitedKey{Permissions: makeListingKeyOperation(0).Permissions, EndTimeMs: 2}
	entries := []state.Entry{
		{Key: contract.MakeKeyringKey(owner), Leaf: state.Leaf{Value: contract.Keyring{LimitedKeys: []contract.LimitedKey{expiredKey}}.Encode()}},
	}
	for serial := range uint64(endedCount + 1) {
		item := market.Item{Owner: owner + serial/endedCount, Listed: true, Price: serial}
		entries = append(entries, state.Entry{Key: market.MakeItemKey(drop, serial), Leaf: state.Leaf{Value: item.Encode()}})
	}
	for id := range uint64(endedCount + 1) {
		offer := market.Offer{Buyer: owner, Drop: drop, Price: 9, End: market.OrderEnd(2 + id/endedCount<<60)}
		entries = append(entries, state.Entry{Key: market.MakeOfferKey(owner, id), Leaf: state.Leaf{Value: wire.Encode(&offer)}})
	}
	n := newNetwork(t, keyedAccountCount, entries...)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(3, 0, 1))
	// The first renewal changes only the grant of its listing.
	var renewals []protocol.RawTransaction
	for nonce, operation := range []market.Operation{client.ListItem(drop, 5, 5), client.ListItem(drop, 6, 9)} {
		renewal := protocol.Transaction{ChainID: n.committee.ChainID, Account: owner, Nonce: uint64(nonce), ExpiryMs: 1 << 62, Payload: operation.Encode()}
		renewals = append(renewals, renewal.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, owner)))
	}
	ctx, server := n.startServer(g)
	ledger, listingsCursor := n.openClient(server.URL), fmt.Sprintf("%d.0.0", market.OrderListing)
	waitForFirstPages := func(listingCount, orderCount int) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			listings, listingsErr := ledger.ListListings(ctx, drop, client.PageRequest{})
			orders, ordersErr := ledger.ListOrders(ctx, owner, client.PageRequest{Cursor: listingsCursor})
			offers, offersErr := ledger.ListOffers(ctx, drop, nil, client.PageRequest{})
			itemOffers, itemErr := ledger.ListOffers(ctx, drop, new(uint64), client.PageRequest{})
			require.NoError(c, errors.Join(listingsErr, ordersErr, offersErr, itemErr))
			require.Equal(c, []int{listingCount, orderCount, 1, 1}, []int{len(listings.Rows), len(orders.Rows), len(offers.Rows), len(itemOffers.Rows)})
			require.Empty(c, listings.NextCursor+orders.NextCursor+offers.NextCursor+itemOffers.NextCursor)
		}, 2*time.Minute, 50*time.Millisecond)
	}
	waitForFirstPages(1, 0)
	for _, renewal := range renewals {
		transaction, err := ledger.ParseTransaction(renewal)
		require.NoError(t, err)
		receipt, err := ledger.Submit(ctx, transaction)
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status)
	}
	waitForFirstPages(3, 2)
}
