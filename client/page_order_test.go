package client_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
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
	"github.com/remint/remint/internal/testing/knownissue"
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

func startHistory(t *testing.T, ledger *ledgertest.Ledger, getPage func(cursor string) (nextCursor string, _ []*remintv1.Event)) string {
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	return startReplacing(t, ledger, procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.ListTransactionsRequest) (*remintv1.ListTransactionsResponse, error) {
			nextCursor, events := getPage(request.Page.Cursor)
			return &remintv1.ListTransactionsResponse{Events: events, NextCursor: nextCursor, IndexedHeight: 999}, nil
		}))
}

func TestPageLiesBetweenItsCursors(t *testing.T) {
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)[1:2] // Its position is 3.0.0.
	for _, test := range []struct {
		cursor, nextCursor string
		events             []*remintv1.Event
		isValid            bool
	}{
		{"", "2", events, true},
		{"3", "2.5.0", events, true},
		{"3.0.0", "", events, true},
		{"3", "3.0.0", nil, true},
		{"2", "", events, false},
		{"", "3.0.0", events, false},
		{"", "3", events, false},
		{"3", "3", nil, false},
		{"3", "4", nil, false},
		{"", "x", nil, false},
	} {
		url := startHistory(t, ledger, func(string) (string, []*remintv1.Event) { return test.nextCursor, test.events })
		_, err := openClient(t, ledger, url).ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: test.cursor})
		if test.isValid {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorIs(t, err, client.ErrInvalidProof, "%+v", test)
		}
	}
}

func TestItemsFollowTheirCursor(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})) // It ignores cursors.
	_, err := c.ListItems(makeContext(t), 5, client.PageRequest{Cursor: "0.5"})
	require.NoError(t, err)
	_, err = c.ListItems(makeContext(t), 5, client.PageRequest{Cursor: "0.6"})
	require.ErrorIs(t, err, client.ErrInvalidProof)
}

func TestEndlessEmptyPagesYieldToAnotherGateway(t *testing.T) {
	ledger := ledgertest.New()
	sealTransfers(t, ledger)
	endless := startHistory(t, ledger, func(cursor string) (string, []*remintv1.Event) {
		height, _ := strconv.Atoi(cursor)
		return strconv.Itoa(height - 1), nil
	})
	c := openClient(t, ledger, endless, startGateway(t, ledger, ledgertest.Faults{}))
	page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: "999999"})
	require.NoError(t, err)
	require.Len(t, page.Rows, 3)
}

// listSparseHistory returns the rows of a history whose preferred gateway has events after emptyPageCount empty pages,
// and whose other gateway answers with getOtherPage.
func listSparseHistory(
	t *testing.T, ledger *ledgertest.Ledger, events []*remintv1.Event, emptyPageCount int,
	getOtherPage func(cursor string) (string, []*remintv1.Event),
) (rows []client.Event) {
	const eventHeight = 9
	sparse := startHistory(t, ledger, func(cursor string) (string, []*remintv1.Event) {
		switch height, _ := strconv.Atoi(cursor); {
		case height > eventHeight:
			return strconv.Itoa(height - 1), nil
		case height == eventHeight:
			return "", events
		}
		return "", nil
	})
	gateways := []string{sparse, startHistory(t, ledger, getOtherPage)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for cursor := strconv.Itoa(eventHeight + emptyPageCount); cursor != ""; {
		page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: cursor})
		require.NoError(t, err)
		rows, cursor = append(rows, page.Rows...), page.NextCursor
	}
	return rows
}

func endHistory(string) (string, []*remintv1.Event) { return "", nil }

func TestOtherGatewayCannotEndTheListOfThePreferredOne(t *testing.T) {
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	newestFirst := []*remintv1.Event{events[1], events[0]}
	skipAhead := func(string) (string, []*remintv1.Event) { return "1", nil }
	skipRow := func(string) (string, []*remintv1.Event) { return "", events[:1] }
	for _, emptyPageCount := range []int{1, 100} {
		require.Len(t, listSparseHistory(t, ledger, newestFirst, emptyPageCount, endHistory), 2)
		require.Len(t, listSparseHistory(t, ledger, newestFirst, emptyPageCount, skipAhead), 2)
		require.Len(t, listSparseHistory(t, ledger, newestFirst, emptyPageCount, skipRow), 2)
	}
}

func TestMergedPagesHaveTheirLowestIndexedHeight(t *testing.T) {
	ledger := ledgertest.New()
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	advancing := startReplacing(t, ledger, procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.ListTransactionsRequest) (*remintv1.ListTransactionsResponse, error) {
			if request.Page.Cursor == "" {
				return &remintv1.ListTransactionsResponse{NextCursor: "5", IndexedHeight: 10}, nil
			}
			return &remintv1.ListTransactionsResponse{IndexedHeight: 11}, nil
		}))
	gateways := []string{advancing, startHistory(t, ledger, endHistory)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{})
	require.NoError(t, err)
	require.Empty(t, page.NextCursor)
	require.EqualValues(t, 10, page.IndexedHeight)
}

func TestOtherGatewayCannotEndAListAfterManyEmptyPages(t *testing.T) {
	ledger := ledgertest.New()
	var checkErr error
	if len(listSparseHistory(t, ledger, sealTransfers(t, ledger)[:1], 1024, endHistory)) == 0 {
		checkErr = errors.New("the list lacks the row of the preferred gateway")
	}
	knownissue.ExpectFailure(t, checkErr)
}

// listBesideASlowGateway returns the first page of a call whose preferred gateway cannot send 1,024 empty pages in time.
func listBesideASlowGateway(t *testing.T) client.Page[client.Event] {
	ledger := ledgertest.New()
	slow := startHistory(t, ledger, func(cursor string) (string, []*remintv1.Event) {
		time.Sleep(50 * time.Millisecond)
		height, _ := strconv.Atoi(cursor)
		return strconv.Itoa(height - 1), nil
	})
	gateways := []string{slow, startHistory(t, ledger, endHistory)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	page, err := c.ListTransactions(ctx, 1, client.PageRequest{Cursor: "999999"})
	require.NoError(t, err)
	return page
}

func TestSlowGatewayReturnsItsCursorBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, listBesideASlowGateway(t).NextCursor)
}

// A client cannot tell this gateway from the honest one of the previous test.
func TestSlowEndlessEmptyPagesYieldToAnotherGateway(t *testing.T) {
	t.Parallel()
	var checkErr error
	if listBesideASlowGateway(t).NextCursor != "" {
		checkErr = errors.New("the list continues, expected the other gateway's end")
	}
	knownissue.ExpectFailure(t, checkErr)
}

func TestTimeoutAfterAnEmptyPageDoesNotEndTheList(t *testing.T) {
	ledger := ledgertest.New()
	slow := startHistory(t, ledger, func(cursor string) (string, []*remintv1.Event) {
		if cursor == "8" {
			<-t.Context().Done()
		}
		return "8", nil
	})
	gateways := []string{slow, startHistory(t, ledger, endHistory)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	page, err := c.ListTransactions(ctx, 1, client.PageRequest{Cursor: "9"})
	require.True(t, err != nil || page.NextCursor == "8", "the list ends without an error")
}

func TestSilentGatewayDelaysOnlyOneEmptyPage(t *testing.T) {
	ledger := ledgertest.New()
	sparse := startHistory(t, ledger, func(cursor string) (string, []*remintv1.Event) {
		height, _ := strconv.Atoi(cursor)
		return strconv.Itoa(height - 1), nil
	})
	var requestCount atomic.Int64
	silent := ledgertest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == remintv1connect.StorefrontServiceListTransactionsProcedure {
			requestCount.Add(1)
		}
		select {
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}))
	silent.Start()
	t.Cleanup(silent.Close)
	config := client.Config{Gateways: []string{sparse, silent.URL}, PreferredCount: 1, SilenceTimeout: 500 * time.Millisecond}
	c, err := client.New(ledger.GenesisFile, config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for cursor := "3"; cursor != "0"; {
		page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: cursor})
		require.NoError(t, err)
		cursor = page.NextCursor
	}
	require.LessOrEqual(t, requestCount.Load(), int64(1))
}

func TestSilentGatewayLeavesTimeAfterAnEmptyPage(t *testing.T) {
	ledger := ledgertest.New()
	sparse := startHistory(t, ledger, func(string) (string, []*remintv1.Event) { return "8", nil })
	silent := startHistory(t, ledger, func(string) (string, []*remintv1.Event) {
		<-t.Context().Done()
		return "", nil
	})
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{sparse, silent}, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	page, err := c.ListTransactions(ctx, 1, client.PageRequest{Cursor: "9"})
	require.NoError(t, err)
	require.Equal(t, "8", page.NextCursor)
	require.NoError(t, ctx.Err())
}

func TestOtherGatewaysAreComparedWithAnEmptyPageAtOnce(t *testing.T) {
	ledger := ledgertest.New()
	var requestCount atomic.Int64
	startEmptyHistory := func(nextCursor string, minRequestCount int64) string {
		return startHistory(t, ledger, func(string) (string, []*remintv1.Event) {
			for requestCount.Add(1); requestCount.Load() < minRequestCount && t.Context().Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			return nextCursor, nil
		})
	}
	gateways := []string{startEmptyHistory("8", 1), startEmptyHistory("6", 3), startEmptyHistory("7", 3)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	page, err := c.ListTransactions(makeContext(t), 1, client.PageRequest{Cursor: "9"})
	require.NoError(t, err)
	require.Equal(t, "6", page.NextCursor)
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
