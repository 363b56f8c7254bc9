package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// startReplacing serves procedure with handler, and every other method like an honest gateway of ledger.
func startReplacing(t *testing.T, ledger *ledgertest.Ledger, procedure string, handler http.Handler) string {
	mux := http.NewServeMux()
	mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
	mux.Handle(procedure, handler)
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestItemsFollowTheirCursor(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})) // It ignores cursors.
	_, err := c.ListItems(makeContext(t), 5, client.PageRequest{Cursor: "0.5"})
	require.NoError(t, err)
	_, err = c.ListItems(makeContext(t), 5, client.PageRequest{Cursor: "0.6"})
	require.ErrorIs(t, err, client.ErrInvalidProof)
}

// startDropList serves the list of drops, whose completeness is a claim, with getPage.
func startDropList(t *testing.T, ledger *ledgertest.Ledger, getPage func(cursor string) (nextCursor string, drops []uint64)) string {
	const procedure = remintv1connect.StorefrontServiceListDropsProcedure
	return startReplacing(t, ledger, procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.ListDropsRequest) (*remintv1.ListDropsResponse, error) {
			nextCursor, drops := getPage(request.Page.Cursor)
			return &remintv1.ListDropsResponse{Drops: drops, NextCursor: nextCursor, IndexedHeight: 999}, nil
		}))
}

func TestPageLiesBetweenItsCursors(t *testing.T) {
	ledger := ledgertest.New()
	ledger.Seal(signOperation(t, openClient(t, ledger), 1, client.CreateDrop(7, client.DropTerms{Supply: 1})).Bytes())
	for _, test := range []struct {
		cursor, nextCursor string
		drops              []uint64
		isValid            bool
	}{
		{"", "8", []uint64{0, 7}, true},
		{"7", "", []uint64{7}, true},
		{"8", "", nil, true},
		{"", "", []uint64{7, 0}, false},
		{"", "", []uint64{7, 7}, false},
		{"8", "", []uint64{7}, false},
		{"", "7", []uint64{7}, false},
		{"", "x", []uint64{7}, false},
		{"3", "4", nil, false},
	} {
		url := startDropList(t, ledger, func(string) (string, []uint64) { return test.nextCursor, test.drops })
		page, err := openClient(t, ledger, url).ListDrops(makeContext(t), client.PageRequest{Cursor: test.cursor})
		if test.isValid {
			require.NoError(t, err, "%+v", test)
			require.False(t, page.IsComplete)
		} else {
			require.ErrorIs(t, err, client.ErrInvalidProof, "%+v", test)
		}
	}
}

// startAlteringHistory serves the histories of an honest gateway of ledger after alter, and counts the requests.
func startAlteringHistory(t *testing.T, ledger *ledgertest.Ledger, requestCount *atomic.Int64, alter func(*remintv1.ListTransactionsResponse)) string {
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	honest := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, startGateway(t, ledger, ledgertest.Faults{}))
	return startReplacing(t, ledger, procedure, connect.NewUnaryHandler(procedure,
		func(ctx context.Context, request *connect.Request[remintv1.ListTransactionsRequest]) (*connect.Response[remintv1.ListTransactionsResponse], error) {
			requestCount.Add(1)
			response, err := honest.ListTransactions(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			alter(response.Msg)
			return connect.NewResponse(response.Msg), nil
		}))
}

// No counter covers these events, so only their order keeps a row from appearing twice.
func TestOlderHistoryFollowsItsCursor(t *testing.T) {
	ledger := ledgertest.NewWithRules(protocol.Rules5)
	sealTransfers(t, ledger)
	var requestCount atomic.Int64
	var allEvents []*remintv1.Event
	recording := startAlteringHistory(t, ledger, &requestCount, func(response *remintv1.ListTransactionsResponse) { allEvents = response.Events })
	page, err := openClient(t, ledger, recording).ListTransactions(makeContext(t), 1, client.PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Rows, 3)
	for name, test := range map[string]struct {
		cursor  string
		indexes []int
	}{
		"a repeated row":         {"", []int{0, 0}},
		"ascending order":        {"", []int{2, 0}},
		"a row above the cursor": {page.Rows[2].Cursor, []int{0, 2}},
	} {
		url := startAlteringHistory(t, ledger, &requestCount, func(response *remintv1.ListTransactionsResponse) {
			response.Events = nil
			for _, index := range test.indexes {
				response.Events = append(response.Events, allEvents[index])
			}
		})
		_, err := openClient(t, ledger, url).ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: test.cursor})
		require.ErrorIs(t, err, client.ErrInvalidProof, name)
		require.ErrorContains(t, err, "out of order", name)
	}
}

// No gateway can end a history early or keep it from ending, and one page suffices to tell.
func TestEmptyPageOfAHistoryWithRowsIsRejectedAtOnce(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.LatestRules} {
		ledger := ledgertest.NewWithRules(rules)
		sealTransfers(t, ledger)
		for _, nextCursor := range []string{"3", ""} {
			if rules < protocol.Rules6 && nextCursor == "" {
				continue // The end of an older history is a claim.
			}
			var requestCount atomic.Int64
			empty := startAlteringHistory(t, ledger, &requestCount, func(response *remintv1.ListTransactionsResponse) {
				response.Events, response.NextCursor = nil, nextCursor
			})
			c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{empty, startGateway(t, ledger, ledgertest.Faults{})}, PreferredCount: 1})
			require.NoError(t, err)
			t.Cleanup(c.Close)
			page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{})
			require.NoError(t, err)
			require.Len(t, page.Rows, 3)
			require.Empty(t, page.NextCursor)
			require.Equal(t, rules >= protocol.Rules6, page.IsComplete)
			require.EqualValues(t, 1, requestCount.Load())

			_, err = openClient(t, ledger, empty).ListTransactions(makeContext(t), 1, client.PageRequest{})
			require.ErrorIs(t, err, client.ErrInvalidProof)
		}
	}
}

func TestGatewayThatCannotTellGivesNoErrNotFound(t *testing.T) {
	ledger := ledgertest.New()
	startRejecting := func(code connect.Code) string {
		server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("scripted rejection")))
		}))
		server.Start()
		t.Cleanup(server.Close)
		return server.URL
	}
	forging := startGateway(t, ledger, ledgertest.Faults{AlterRead: func(response *remintv1.ReadResponse) { response.Answers = nil }})
	backfilling := openClient(t, ledger, startRejecting(connect.CodeFailedPrecondition))
	_, lookupErr := backfilling.GetReceipt(makeContext(t), client.Hash{1})
	_, pastErr := backfilling.Read(makeContext(t), client.QueryAccount(1).AtHeight(1))
	_, forgedErr := openClient(t, ledger, forging).Read(makeContext(t), client.QueryAccount(1).AtHeight(1))
	_, deniedErr := openClient(t, ledger, startRejecting(connect.CodeNotFound)).Read(makeContext(t), client.QueryAccount(1))
	for _, err := range []error{lookupErr, pastErr, forgedErr, deniedErr} {
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrNotFound)
	}
}

func TestFilteredStreamSurvivesThePruningOfItsLastEvent(t *testing.T) {
	t.Parallel()
	const procedure = remintv1connect.StorefrontServiceStreamEventsProcedure
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	var isPruned atomic.Bool
	url := startReplacing(t, ledger, procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.StreamEventsRequest, stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
			switch {
			case !isPruned.Swap(true):
				return stream.Send(&remintv1.StreamEventsResponse{Events: events[:1], Cursor: "3"})
			case strings.HasPrefix(request.Cursor, "2"):
				return connect.NewError(connect.CodeFailedPrecondition, errors.New("height 2 is pruned"))
			}
			return stream.Send(&remintv1.StreamEventsResponse{Events: events[2:], Cursor: "4"})
		}))
	errComplete := errors.New("complete")
	err := openClient(t, ledger, url).StreamEvents(makeContext(t), "0", client.EventFilter{}, func(event client.Event) error {
		if event.Receipt.Height == 4 {
			return errComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errComplete)
}

// The gateway of ledgertest has no proofs of amounts.
func TestSaleNeedsItsProofUnderEveryRulesVersion(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	ledger.Seal(signOperation(t, c, 1, client.CreateDrop(7, client.DropTerms{Supply: 1, Price: 10})).Bytes())
	purchase := signOperation(t, c, 2, client.BuyDrop(7, 10))
	submitExpecting(t, c, purchase, client.StatusOK, "")
	c.Genesis().Parameters.RulesVersion = protocol.Rules2
	_, err := c.GetTransaction(makeContext(t), purchase.ID())
	require.ErrorIs(t, err, client.ErrInvalidProof)
}

func TestStreamWaitsForAGatewayThatAdvancesButLags(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceStreamEventsProcedure
	const hedgeDelay = 20 * time.Millisecond
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	timeMs := uint64(time.Now().Add(-5 * time.Second).UnixMilli())
	url := startReplacing(t, ledger, procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.StreamEventsRequest, stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
			for height := range uint64(3) {
				progress := &remintv1.Progress{Height: height, TimeMs: timeMs}
				_ = stream.Send(&remintv1.StreamEventsResponse{Cursor: request.Cursor, Progress: progress})
				time.Sleep(2 * hedgeDelay)
			}
			return stream.Send(&remintv1.StreamEventsResponse{Events: events[2:]})
		}))
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{url}, HedgeDelay: hedgeDelay})
	require.NoError(t, err)
	defer c.Close()
	errComplete := errors.New("complete")
	err = c.StreamEvents(makeContext(t), "3", client.EventFilter{}, func(client.Event) error { return errComplete })
	require.ErrorIs(t, err, errComplete)
}

func TestListOfDropsHasNoInventedID(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListDropsProcedure
	for _, indexedHeight := range []uint64{1, 999} {
		ledger := ledgertest.New()
		inventing := startReplacing(t, ledger, procedure, connect.NewUnaryHandlerSimple(procedure,
			func(context.Context, *remintv1.ListDropsRequest) (*remintv1.ListDropsResponse, error) {
				return &remintv1.ListDropsResponse{Drops: []uint64{0, 7}, IndexedHeight: indexedHeight}, nil
			}))
		config := client.Config{Gateways: []string{inventing, startGateway(t, ledger, ledgertest.Faults{})}, PreferredCount: 1}
		c, err := client.New(ledger.GenesisFile, config)
		require.NoError(t, err)
		t.Cleanup(c.Close)
		page, err := c.ListDrops(makeContext(t), client.PageRequest{})
		require.NoError(t, err)
		require.Equal(t, []uint64{0}, page.Rows)
	}
}
