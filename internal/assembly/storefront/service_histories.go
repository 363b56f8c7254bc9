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
	page, err := s.newHistoryPage(ctx, message, market.History{Filter: filter})
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListTransactionsResponse, error) {
		nextCursor, err := page.readPage(lists)
		return &remintv1.ListTransactionsResponse{Events: page.events, NextCursor: nextCursor, IndexedHeight: lists.Height, Completeness: page.proof}, err
	})
}

func (s *service) ListItemHistory(ctx context.Context, request *connect.Request[remintv1.ListItemHistoryRequest]) (*connect.Response[remintv1.ListItemHistoryResponse], error) {
	page, err := s.newHistoryPage(ctx, request.Msg, market.History{Item: &market.ItemID{Drop: request.Msg.Drop, Serial: request.Msg.Serial}})
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListItemHistoryResponse, error) {
		nextCursor, err := page.readPage(lists)
		return &remintv1.ListItemHistoryResponse{Events: page.events, NextCursor: nextCursor, IndexedHeight: lists.Height, Completeness: page.proof}, err
	})
}

// historyRequest is a ListTransactionsRequest or a ListItemHistoryRequest.
type historyRequest interface {
	GetPage() *remintv1.Page
	GetWithReceipts() bool
	GetWithCompleteness() bool
}

// historyPage collects the events of one page, newest first.
type historyPage struct {
	service   *service
	request   historyRequest
	history   market.History
	limit     int
	isOverdue func() bool
	// start is the location of the cursor, newest the highest one that has not been read, and oldest that of the last event.
	start, newest, oldest protocol.Location
	events                []*remintv1.Event
	// rowCount counts the events up to start.
	rowCount, chunkCount, byteCount int
	// hasBeginning is set once the page has the oldest event of history.
	hasBeginning bool

	// The remaining fields are those of readWithProof.
	proof *remintv1.HistoryProof
	// readsWholeChunks is set for counted events, of which remainingCount have not been read.
	readsWholeChunks bool
	remainingCount   uint64
	// startCounters is the value of the counters after the chunk of start.
	startCounters []byte
	// searchedWrite is the oldest read chunk that wrote the account, or the zero Location.
	searchedWrite protocol.Location

	// partyChunks holds the read chunks that wrote the account's counters, and unindexedChunks those to read in addition to the index's.
	partyChunks     []partyChunk
	unindexedChunks []protocol.Location
}

func (s *service) newHistoryPage(ctx context.Context, request historyRequest, history market.History) (*historyPage, error) {
	start, cursorErr := parseLocation(request.GetPage().GetCursor(), protocol.MaxLocationHeight)
	limit, limitErr := getPageLimit(request.GetPage())
	return &historyPage{
		service: s, request: request, history: history, limit: limit, isOverdue: startPageTimer(ctx), start: start, newest: start,
	}, cmp.Or(cursorErr, limitErr)
}

func (p *historyPage) readPage(lists index.Lists) (nextCursor string, err error) {
	if err := checkCursorHeight(lists, p.request.GetPage(), p.start.Height); err != nil {
		return "", err
	}
	for initial := *p; ; *p = initial {
		if p.request.GetWithCompleteness() {
			nextCursor, err = p.readWithProof(lists)
		} else {
			nextCursor, err = p.readSpans(lists)
		}
		omitted, checkErr := p.listOmittedChunks(lists, nextCursor, err)
		if len(omitted) == 0 {
			return nextCursor, cmp.Or(err, checkErr)
		}
		initial.unindexedChunks = append(initial.unindexedChunks, omitted...)
	}
}

func (p *historyPage) isFull() bool { return p.rowCount >= p.limit || p.byteCount >= maxPageBytes }

// mustEnd reports whether p reads no further chunk.
func (p *historyPage) mustEnd() bool {
	return p.readsWholeChunks && p.remainingCount == 0 || p.canEnd() && (p.isFull() || p.chunkCount >= maxPageChunks || p.isOverdue())
}

// searchIndex returns at most limit spans of the history, from p.newest down.
func (p *historyPage) searchIndex(lists index.Lists, limit int) index.SpanList {
	switch filter := p.history.Filter; {
	case p.history.Item != nil:
		return lists.ListItemHistory(*p.history.Item, p.newest, limit)
	case p.readsWholeChunks:
		return lists.ListCountedHistory(filter, p.newest, limit)
	case filter.WithEarnings || filter.WithSponsored:
		return lists.ListFullHistory(*filter.Account, p.newest, limit)
	}
	return lists.ListHistory(*p.history.Filter.Account, p.newest, limit)
}

// readSpans adds the events of the history until the page must end.
func (p *historyPage) readSpans(lists index.Lists) (nextCursor string, err error) {
	lists.IsOverdue = p.isOverdue
	for spanCount := firstSearchSpans; ; spanCount = min(2*spanCount, maxPageRows) {
		list := p.searchIndex(lists, min(spanCount, p.limit)).AddChunks(p.unindexedChunks, p.newest)
		for _, span := range list.Spans {
			for !p.newest.IsBefore(span.First) {
				if p.mustEnd() {
					return p.newest.FormatCursor(), nil
				}
				chunk, err := p.loadNewestChunk(span)
				if err != nil && p.canEnd() {
					// The page ends above the chunk, and the next page reports it.
					return p.newest.FormatCursor(), nil
				} else if err != nil {
					return "", err
				}
				// The history is complete after its oldest event, even if the index lacks older heights.
				if err := p.readChunk(chunk, span.First); err != nil || p.hasBeginning {
					return "", err
				}
			}
		}
		isStuck := list.Err != nil || len(list.Spans) == 0
		if list.IsComplete || isStuck && !p.canEnd() {
			return "", list.Err
		}
		// The page ends above the heights that could not be searched, and the next page reports them.
		if isStuck || p.mustEnd() {
			return p.newest.FormatCursor(), nil
		}
	}
}

// loadNewestChunk returns the newest unread chunk of span.
func (p *historyPage) loadNewestChunk(span index.Span) (*eventChunk, error) {
	newest := p.newest
	if span.Last.IsBefore(newest) {
		newest = span.Last
	}
	if newest.ChunkIndex != span.First.ChunkIndex {
		chunkCount, err := p.service.countChunks(newest.Height)
		if err != nil {
			return nil, err
		}
		newest.ChunkIndex = min(newest.ChunkIndex, chunkCount-1)
	}
	return p.service.loadEvents(newest)
}

// readChunk adds the selected unread events of chunk, down to oldest, and lowers p.newest.
func (p *historyPage) readChunk(chunk *eventChunk, oldest protocol.Location) error {
	p.chunkCount++
	if oldest.IsBefore(chunk.location) {
		oldest = chunk.location
	}
	if p.history.Item == nil {
		if chunk.findWrite(p.history.MakeRecordKey()) != nil {
			p.searchedWrite = chunk.location
		}
		if counted, found := findPartyChunk(chunk, p.history.MakeCountersKey()); found {
			p.partyChunks = append(p.partyChunks, counted)
		}
	}
	for offset := range slices.Backward(chunk.events) {
		event := &chunk.events[offset]
		location := chunk.getLocation(event)
		if p.newest.IsBefore(location) || location.IsBefore(oldest) || !p.history.Contains(event) {
			continue
		}
		message, err := p.service.convertEvent(chunk, event, p.request.GetWithReceipts())
		if err != nil {
			return err
		}
		if p.addEvent(event, message, location); p.isFull() && !p.readsWholeChunks {
			oldest = location
		}
	}
	p.newest = oldest.GetPrevious()
	return nil
}

func (p *historyPage) addEvent(event *market.Event, message *remintv1.Event, location protocol.Location) {
	p.events, p.oldest, p.hasBeginning = append(p.events, message), location, p.history.BeginsWith(event)
	if !p.start.IsBefore(location) {
		p.rowCount, p.byteCount = p.rowCount+1, p.byteCount+proto.Size(message)
	}
	if p.readsWholeChunks && p.history.IsCounted(event) {
		p.remainingCount--
	}
}
