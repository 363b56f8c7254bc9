package storefront

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
)

const (
	// maxPageChunks bounds the chunks that one page of a history reads.
	maxPageChunks = 256
	// A page searches the index for firstSearchSpans, and then for twice as many each time, so that it can end between searches.
	firstSearchSpans = 4
)

func (s *service) ListTransactions(ctx context.Context, request *connect.Request[remintv1.ListTransactionsRequest]) (*connect.Response[remintv1.ListTransactionsResponse], error) {
	message := request.Msg
	filter := market.EventFilter{
		Account: &message.Account, WithEarnings: message.WithEarnings, WithSponsored: message.WithSponsored,
	}
	page, err := s.newHistoryPage(ctx, message.Page, message.WithReceipts, func(event *market.Event) bool {
		return event.MatchesFilter(filter)
	})
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListTransactionsResponse, error) {
		listSpans := index.Lists.ListHistory
		if message.WithEarnings || message.WithSponsored {
			listSpans = index.Lists.ListFullHistory
		}
		nextCursor, err := page.readSpans(lists, func(lists index.Lists, limit int) index.SpanList {
			return listSpans(lists, message.Account, page.newest, limit)
		})
		return &remintv1.ListTransactionsResponse{Events: page.events, NextCursor: nextCursor, IndexedHeight: lists.Height}, err
	})
}

func (s *service) ListItemHistory(ctx context.Context, request *connect.Request[remintv1.ListItemHistoryRequest]) (*connect.Response[remintv1.ListItemHistoryResponse], error) {
	item := market.ItemID{Drop: request.Msg.Drop, Serial: request.Msg.Serial}
	hasMint := false
	page, err := s.newHistoryPage(ctx, request.Msg.Page, request.Msg.WithReceipts, func(event *market.Event) bool {
		hasMint = hasMint || event.MintsItem(item)
		return event.ChangesItem(item)
	})
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListItemHistoryResponse, error) {
		nextCursor, err := page.readSpans(lists, func(lists index.Lists, limit int) index.SpanList {
			return lists.ListItemHistory(item, page.newest, limit)
		})
		// The history is complete, even if the index lacks older heights.
		if hasMint {
			nextCursor = ""
		}
		return &remintv1.ListItemHistoryResponse{Events: page.events, NextCursor: nextCursor, IndexedHeight: lists.Height}, err
	})
}

// historyPage collects the events of one page, newest first.
type historyPage struct {
	service      *service
	page         *remintv1.Page
	limit        int
	withReceipts bool
	isSelected   func(*market.Event) bool
	isOverdue    func() bool
	// newest is the highest location that has not been read.
	newest                protocol.Location
	events                []*remintv1.Event
	chunkCount, byteCount int
}

func (s *service) newHistoryPage(
	ctx context.Context, page *remintv1.Page, withReceipts bool, isSelected func(*market.Event) bool,
) (*historyPage, error) {
	newest, cursorErr := parseLocation(page.GetCursor(), protocol.MaxLocationHeight)
	limit, limitErr := getPageLimit(page)
	return &historyPage{
		service: s, page: page, limit: limit, withReceipts: withReceipts, isSelected: isSelected, isOverdue: startPageTimer(ctx), newest: newest,
	}, cmp.Or(cursorErr, limitErr)
}

func (p *historyPage) isFull() bool { return len(p.events) == p.limit || p.byteCount >= maxPageBytes }

// mustEnd reports whether p reads no further chunk. It reads at least one, so that the cursor advances.
func (p *historyPage) mustEnd() bool {
	return p.isFull() || p.chunkCount == maxPageChunks || p.chunkCount > 0 && p.isOverdue()
}

// readSpans adds the selected events until the page must end. search returns at most limit spans of lists, from p.newest down.
func (p *historyPage) readSpans(lists index.Lists, search func(lists index.Lists, limit int) index.SpanList) (nextCursor string, err error) {
	if err := checkCursorHeight(lists, p.page, p.newest.Height); err != nil {
		return "", err
	}
	lists.IsOverdue = p.isOverdue
	for spanCount := firstSearchSpans; ; spanCount = min(2*spanCount, maxPageRows) {
		list := search(lists, min(spanCount, p.limit))
		for _, span := range list.Spans {
			if span.Last.IsBefore(p.newest) {
				p.newest = span.Last
			}
			for !p.newest.IsBefore(span.First) {
				if p.mustEnd() {
					return p.newest.FormatCursor(), nil
				}
				if err := p.readChunk(span.First); err != nil {
					return "", err
				}
			}
		}
		if list.IsComplete || p.chunkCount == 0 {
			return "", list.Err
		}
		// The page ends above the heights that could not be searched, and the next page reports them.
		if list.Err != nil || len(list.Spans) == 0 || p.mustEnd() {
			return p.newest.FormatCursor(), nil
		}
	}
}

// readChunk adds the selected events of the newest unread chunk, down to oldest, and lowers p.newest.
func (p *historyPage) readChunk(oldest protocol.Location) error {
	if p.chunkCount++; p.newest.ChunkIndex != oldest.ChunkIndex {
		chunkCount, err := p.service.countChunks(p.newest.Height)
		if err != nil {
			return err
		} else if p.newest.ChunkIndex >= chunkCount {
			p.newest.ChunkIndex, p.newest.Index = chunkCount-1, protocol.MaxLocationIndex
		}
	}
	chunk, err := p.service.loadEvents(p.newest)
	if err != nil {
		return err
	}
	if oldest.IsBefore(chunk.location) {
		oldest = chunk.location
	}
	for offset := range slices.Backward(chunk.events) {
		event := &chunk.events[offset]
		location := chunk.getLocation(event)
		if p.newest.IsBefore(location) || location.IsBefore(oldest) || !p.isSelected(event) {
			continue
		}
		message, err := p.service.convertEvent(chunk, event, p.withReceipts)
		if err != nil {
			return err
		}
		if p.events, p.byteCount = append(p.events, message), p.byteCount+proto.Size(message); p.isFull() {
			oldest = location
		}
	}
	p.newest = protocol.UnpackLocation(oldest.Pack() - 1)
	return nil
}
