package storefront

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/role/gateway"
)

// orderList describes one list of orders.
type orderList struct {
	listPositions func(lists index.Lists, first index.OrderPosition, limit int) ([]index.OrderPosition, error)
	requestSweep  func(lists index.Lists, first index.OrderPosition)
	getKind       func(index.OrderPosition) market.OrderKind
	// checkRow reports whether the state still has the row at position, and whether that has not ended.
	checkRow func(position index.OrderPosition, answer *remintv1.Answer) (isStored, isCurrent bool)
}

func (s *service) ListOffers(ctx context.Context, request *connect.Request[remintv1.ListOffersRequest]) (*connect.Response[remintv1.ListOffersResponse], error) {
	drop, serial := request.Msg.Drop, request.Msg.Serial
	list := orderList{
		listPositions: func(lists index.Lists, first index.OrderPosition, limit int) ([]index.OrderPosition, error) {
			if isBlocked, err := s.isSaleBlocked(drop, serial); isBlocked || err != nil {
				return nil, err
			}
			return lists.ListOffers(drop, serial, first, limit)
		},
		requestSweep: func(lists index.Lists, first index.OrderPosition) { lists.SweepOffers(drop, serial, first) },
		getKind:      func(index.OrderPosition) market.OrderKind { return market.OrderOffer },
		checkRow: func(position index.OrderPosition, answer *remintv1.Answer) (isStored, isCurrent bool) {
			offer := answer.GetOffer()
			return offer != nil && offer.Drop == drop && offer.Price == ^position[0] && (serial == nil || offer.Serial == nil || *offer.Serial == *serial),
				offer.GetStatus() == string(market.OrderOpen)
		},
	}
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListOffersResponse, error) {
		page, err := s.readOrderPage(ctx, lists, list, request.Msg.Page, request.Msg.WithProofs)
		return &remintv1.ListOffersResponse{Orders: page}, err
	})
}

// isSaleBlocked reports whether the item with serial, unless that is nil, is burned or locked.
func (s *service) isSaleBlocked(drop uint64, serial *uint64) (bool, error) {
	if serial == nil {
		return false, nil
	}
	_, values, err := s.backend.ReadValues([]state.Key{market.MakeItemKey(drop, *serial)}, nil)
	if err != nil {
		return false, err
	}
	item, _ := market.DecodeItem(values[0].Value) // An item that is not minted yet has no lock.
	return market.IsBurnedItem(values[0].Value) || item.Lock != market.Unlocked, nil
}

func (s *service) ListOrders(ctx context.Context, request *connect.Request[remintv1.ListOrdersRequest]) (*connect.Response[remintv1.ListOrdersResponse], error) {
	account := request.Msg.Account
	list := orderList{
		listPositions: func(lists index.Lists, first index.OrderPosition, limit int) ([]index.OrderPosition, error) {
			return lists.ListOrders(account, first, limit)
		},
		requestSweep: func(lists index.Lists, first index.OrderPosition) { lists.SweepOrders(account, first) },
		getKind:      func(position index.OrderPosition) market.OrderKind { return market.OrderKind(position[0]) },
		checkRow: func(position index.OrderPosition, answer *remintv1.Answer) (isStored, isCurrent bool) {
			switch auction, item := answer.GetAuction(), answer.GetItem(); market.OrderKind(position[0]) {
			case market.OrderBid:
				return auction != nil && auction.Bidder != nil && *auction.Bidder == account, true
			case market.OrderAuction:
				return auction != nil && auction.Seller == account, true
			case market.OrderListing:
				return item != nil && item.Owner == account, item != nil && item.Price != nil
			}
			return answer.GetOffer() != nil, true
		},
	}
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListOrdersResponse, error) {
		page, err := s.readOrderPage(ctx, lists, list, request.Msg.Page, request.Msg.WithProofs)
		return &remintv1.ListOrdersResponse{Orders: page}, err
	})
}

// readOrderPage skips the rows that have ended.
func (s *service) readOrderPage(ctx context.Context, lists index.Lists, list orderList, request *remintv1.Page, withProofs bool) (*remintv1.OrderPage, error) {
	var first index.OrderPosition
	limit, err := parsePage(request, &first[0], &first[1], &first[2])
	if err != nil {
		return nil, err
	}
	formatPosition := func(position index.OrderPosition) string { return formatCursor(position[:]...) }
	page, scan := &remintv1.OrderPage{IndexedHeight: lists.Height}, orderScan{limit: limit, rowCount: limit}
	defer func(start index.OrderPosition) {
		if scan.needsSweep() {
			list.requestSweep(lists, start)
		}
	}(first)
	return page, readNonEmptyPage(ctx, func() (needsRead bool, err error) {
		page.Rows, scan.endedCount = nil, 0
		positions, err := list.listPositions(lists, first, scan.rowCount+1)
		if err != nil {
			return false, err
		}
		positions, page.NextCursor = splitPage(positions, scan.rowCount, func(next index.OrderPosition) string {
			first = next
			return formatPosition(next)
		})
		var rows []*remintv1.OrderRow
		if page.Height, rows, err = s.readOrderRows(ctx, list, positions, withProofs); err != nil {
			return false, err
		}
		var skipped *remintv1.OrderRow
		byteCount := 0
		for offset, row := range rows {
			if len(page.Rows) == limit || byteCount >= maxPageBytes {
				page.NextCursor = formatPosition(positions[offset])
				return false, nil
			}
			if isStored, isCurrent := list.checkRow(positions[offset], row.Answer); isStored && isCurrent {
				page.Rows, byteCount = append(page.Rows, row), byteCount+proto.Size(row)
			} else if scan.endedCount++; isStored {
				skipped = row
			}
		}
		switch {
		case page.NextCursor == "":
			return false, nil
		case len(page.Rows) > 0:
			first = positions[0]
			return len(page.Rows) < limit && scan.widenRead(), nil
		case scan.skipRead():
			page.SkippedRow = skipped
		}
		return page.SkippedRow == nil, nil
	})
}

// readOrderRows returns a row for each of positions, with its value at the latest sealed height.
func (s *service) readOrderRows(ctx context.Context, list orderList, positions []index.OrderPosition, withProofs bool) (height uint64, rows []*remintv1.OrderRow, err error) {
	var keys []state.Key
	for _, position := range positions {
		kind := list.getKind(position)
		row := &remintv1.OrderRow{Kind: kind.String(), Query: makeOrderQuery(kind, position[1], position[2])}
		rows, keys = append(rows, row), Storefront{}.AppendQueryKeys(keys, row.Query)
	}
	height, values, err := s.backend.ReadValues(keys, nil)
	if err != nil {
		return 0, nil, err
	}
	references, err := s.backend.ReadReferences(ctx, keys, values, height)
	if err != nil {
		return 0, nil, err
	}
	getTimeMs := sync.OnceValue(func() (timeMs uint64) {
		timeMs, err = s.backend.GetBlockTimeMs(height)
		return timeMs
	})
	for offset, row := range rows {
		var decodeErr error
		if row.Answer, decodeErr = (Storefront{}).DecodeAnswer(row.Query, [][]byte{values[offset].Value}, references, nil, getTimeMs); decodeErr != nil {
			return 0, nil, s.backend.ReportInvalidRecord(keys[offset], decodeErr)
		}
		if withProofs {
			row.Answer.Proofs, row.Answer.ReferenceProofs = [][]byte{values[offset].Proof}, references.AppendProofs(nil, keys[offset], values[offset].Value)
		}
	}
	return height, rows, err
}

func makeOrderQuery(kind market.OrderKind, id, subID uint64) *remintv1.Query {
	switch kind {
	case market.OrderOffer:
		return &remintv1.Query{Target: &remintv1.Query_Offer{Offer: &remintv1.OfferID{Buyer: id, Offer: subID}}}
	case market.OrderListing:
		return &remintv1.Query{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Drop: id, Serial: subID}}}
	}
	return &remintv1.Query{Target: &remintv1.Query_Auction{Auction: &remintv1.ItemID{Drop: id, Serial: subID}}}
}

func decodeOffer(value []byte, references gateway.References, timeMs uint64) (*remintv1.Answer, error) {
	offer, err := market.ReadOffer(references.GetValue, value)
	message := &remintv1.Offer{
		Drop: offer.Drop, Price: offer.Price, EndTimeMs: uint64(offer.End), Status: string(market.GetOrderStatus(offer.IsVoid, offer.End, timeMs)),
	}
	if offer.HasSerial {
		message.Serial = &offer.Serial
	}
	return &remintv1.Answer{Value: &remintv1.Answer_Offer{Offer: message}}, err
}

func decodeAuction(id *remintv1.ItemID, value []byte, references gateway.References, timeMs uint64) (*remintv1.Answer, error) {
	auction, err := market.ReadAuction(references.GetValue, market.MakeAuctionKey(id.GetDrop(), id.GetSerial()), value)
	message := &remintv1.Auction{
		Seller: auction.Seller, Price: auction.Price, Bid: auction.Bid, MinBid: auction.GetMinBid(), EndTimeMs: uint64(auction.GetEnd()),
		ExtensionMs: auction.ExtensionMs, Revocable: auction.IsRevocable(), Status: string(market.GetOrderStatus(auction.IsVoid, auction.GetEnd(), timeMs)),
		ScheduledEndMs: auction.ScheduledEndMs,
	}
	if auction.HasBid {
		message.Bidder = &auction.Bidder
	}
	return &remintv1.Answer{Value: &remintv1.Answer_Auction{Auction: message}}, err
}
