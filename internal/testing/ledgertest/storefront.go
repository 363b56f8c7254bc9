package ledgertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// listEvents returns the events that the gateway holds. If account is set, it selects those that account sent.
func (g *gateway) listEvents(account *uint64) (selected []*remintv1.Event) {
	l, height := g.ledger, g.getProgress().Height
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.events {
		parsed, _ := market.DescribeTransaction(l.chain.Committee.ChainID, event.Transaction)
		if event.Outcome.Height <= height && (account == nil || *account == parsed.Account) {
			selected = append(selected, event)
		}
	}
	return selected
}

// ListItems ignores the limit, and by default the cursor.
func (g *gateway) ListItems(_ context.Context, request *connect.Request[remintv1.ListItemsRequest]) (*connect.Response[remintv1.ListItemsResponse], error) {
	g.ledger.mutex.Lock()
	defer g.ledger.mutex.Unlock()
	seal, trie := g.getState()
	response := &remintv1.ListItemsResponse{Height: seal.Header.Height, IndexedHeight: seal.Header.Height}
	response.CountersProof = proveKey(seal, trie, market.MakeAccountCountersKey(request.Msg.Account))
	response.StatusProof = proveKey(seal, trie, market.MakeCounterStatusKey())
	var first [2]uint64
	if g.faults.FollowsItemCursor {
		_, _ = fmt.Sscanf(request.Msg.Page.GetCursor(), "%d.%d", &first[0], &first[1]) // The first page has no cursor.
	}
	trie.Scan(market.MakeDropKey(0), func(entry state.Entry) bool {
		drop, serial, isItem := market.ParseItemKey(entry.Key)
		if isItem && slices.Compare([]uint64{drop, serial}, first[:]) >= 0 && bytes.HasPrefix(entry.Leaf.Value, market.Item{Owner: request.Msg.Account}.Encode()) {
			response.Items = append(response.Items, &remintv1.ItemRow{
				Drop: drop, Serial: serial, Proof: proveKey(seal, trie, entry.Key), ReferenceProofs: proveReferences(seal, trie, entry.Key),
			})
		}
		return true
	})
	if g.faults.OmitsFirstItem {
		if request.Msg.Page.GetCursor() != "" {
			return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the height is pruned"))
		}
		last := response.Items[len(response.Items)-1]
		response.Items, response.NextCursor = response.Items[1:], fmt.Sprintf("%d.%d", last.Drop, last.Serial+1)
	}
	g.anchorResponse(request.Msg, response)
	return connect.NewResponse(response), nil
}

// ListListings lists nothing.
func (g *gateway) ListListings(context.Context, *connect.Request[remintv1.ListListingsRequest]) (*connect.Response[remintv1.ListListingsResponse], error) {
	height := g.getProgress().Height
	return connect.NewResponse(&remintv1.ListListingsResponse{Height: height, IndexedHeight: height}), nil
}

// ListSales lists the purchases from all drops, and ignores the drop, the cursor and the limit.
func (g *gateway) ListSales(_ context.Context, request *connect.Request[remintv1.ListSalesRequest]) (*connect.Response[remintv1.ListSalesResponse], error) {
	events := g.listEvents(nil)
	g.ledger.mutex.Lock()
	defer g.ledger.mutex.Unlock()
	seal, trie := g.getState()
	response := &remintv1.ListSalesResponse{IndexedHeight: seal.Header.Height}
	for _, event := range slices.Backward(events) {
		parsed, _ := market.DescribeTransaction(g.ledger.chain.Committee.ChainID, event.Transaction)
		if operation := market.DecodeOperation(parsed.Payload); operation.Kind == market.BuyDrop {
			event = proto.CloneOf(event)
			event.AmountsProof = proveKey(seal, trie, market.MakeDropKey(operation.Drop))
			response.Events = append(response.Events, event)
		}
	}
	g.anchorResponse(request.Msg, response)
	return connect.NewResponse(response), nil
}

// ListDrops lists only drop 0.
func (g *gateway) ListDrops(context.Context, *connect.Request[remintv1.ListDropsRequest]) (*connect.Response[remintv1.ListDropsResponse], error) {
	return connect.NewResponse(&remintv1.ListDropsResponse{Drops: []uint64{0}, IndexedHeight: g.getProgress().Height}), nil
}

// ListKeyAccounts lists the senders of the operations that name the key, and ignores the cursor.
func (g *gateway) ListKeyAccounts(
	_ context.Context, request *connect.Request[remintv1.ListKeyAccountsRequest],
) (*connect.Response[remintv1.ListKeyAccountsResponse], error) {
	response := &remintv1.ListKeyAccountsResponse{IndexedHeight: g.getProgress().Height}
	for _, event := range g.listEvents(nil) {
		if parsed, _ := market.DescribeTransaction(g.ledger.chain.Committee.ChainID, event.Transaction); bytes.Contains(parsed.Payload, request.Msg.Key) {
			response.Accounts = append(response.Accounts, parsed.Account)
		}
	}
	slices.Sort(response.Accounts)
	response.Accounts = slices.Compact(response.Accounts)
	response.Accounts = response.Accounts[:min(len(response.Accounts), int(request.Msg.Page.GetLimit()))]
	return connect.NewResponse(response), nil
}

func (g *gateway) ListTransactions(_ context.Context, request *connect.Request[remintv1.ListTransactionsRequest]) (*connect.Response[remintv1.ListTransactionsResponse], error) {
	response := &remintv1.ListTransactionsResponse{IndexedHeight: g.getProgress().Height, Events: g.listEvents(&request.Msg.Account)}
	if request.Msg.WithCompleteness {
		response.Events, response.Completeness = g.listCountedEvents(request.Msg)
	}
	slices.Reverse(response.Events)
	if limit := g.faults.MaxHistoryRows; limit > 0 && !request.Msg.WithCompleteness {
		cursor, _ := protocol.ParseCursor(request.Msg.Page.GetCursor())
		response.Events = slices.DeleteFunc(response.Events, func(event *remintv1.Event) bool {
			location, _ := protocol.ParseCursor(event.Cursor)
			return cursor.IsBefore(location)
		})
		if len(response.Events) > limit {
			response.Events, response.NextCursor = response.Events[:limit], response.Events[limit].Cursor
		}
	}
	response = proto.CloneOf(response)
	g.ledger.mutex.Lock()
	defer g.ledger.mutex.Unlock()
	g.anchorResponse(request.Msg, response)
	return connect.NewResponse(response), nil
}

// listCountedEvents returns the whole history of request, which must not span an activation of protocol.Rules6, in ledger order.
func (g *gateway) listCountedEvents(request *remintv1.ListTransactionsRequest) (selected []*remintv1.Event, _ *remintv1.HistoryProof) {
	events, l := g.listEvents(nil), g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	filter := market.EventFilter{Account: &request.Account, WithEarnings: request.WithEarnings, WithSponsored: request.WithSponsored}
	for _, event := range events {
		location, _ := protocol.ParseCursor(event.Cursor)
		decoded := market.AppendEvents(nil, &l.blocks[location.Height-1].Effects[location.ChunkIndex])
		if slices.ContainsFunc(decoded, func(e market.Event) bool { return e.Index == location.Index && e.MatchesFilter(filter) }) {
			selected = append(selected, event)
		}
	}
	seal, trie := g.getState()
	key := market.MakeAccountCountersKey(request.Account)
	proof := &remintv1.HistoryProof{Upper: proveKey(seal, trie, key)}
	if len(selected) > 0 && l.chain.Committee.Parameters.RulesVersion >= protocol.Rules6 {
		proof.Lower = wire.Encode(history{Ledger: l}.proveValue(key, 0))
	}
	return selected, proof
}

func (g *gateway) GetTransaction(_ context.Context, request *connect.Request[remintv1.GetTransactionRequest]) (*connect.Response[remintv1.GetTransactionResponse], error) {
	for _, event := range g.listEvents(nil) {
		if bytes.Equal(event.TransactionId, request.Msg.TransactionId) {
			return connect.NewResponse(&remintv1.GetTransactionResponse{Event: event}), nil
		}
	}
	return nil, connect.NewError(connect.CodeNotFound, errors.New("the transaction has not executed"))
}

func (g *gateway) StreamEvents(_ context.Context, request *connect.Request[remintv1.StreamEventsRequest], stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
	cursor, err := protocol.ParseCursor(request.Msg.Cursor)
	for ; err == nil; time.Sleep(keepAliveInterval) {
		response := &remintv1.StreamEventsResponse{Progress: g.getProgress()}
		if end := cursor.Height + g.faults.MaxStreamHeights; end > cursor.Height && end < g.listEvents(request.Msg.Account)[0].Outcome.Height {
			response.Cursor = protocol.MakeEndLocation(end).FormatCursor()
			return stream.Send(response)
		}
		for _, event := range g.listEvents(request.Msg.Account) {
			if location, _ := protocol.ParseCursor(event.Cursor); cursor.IsBefore(location) {
				response.Events, cursor = append(response.Events, event), location
			}
		}
		if end := protocol.MakeEndLocation(response.Progress.Height); cursor.IsBefore(end) {
			cursor = end
		}
		if response.Cursor = cursor.FormatCursor(); g.faults.OmitsProgress {
			response.Progress = nil
		}
		if g.faults.SkipsEvents {
			return stream.Send(&remintv1.StreamEventsResponse{Progress: response.Progress, Cursor: response.Cursor})
		}
		err = stream.Send(response)
	}
	return err
}
