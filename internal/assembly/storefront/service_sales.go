package storefront

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
)

func (s *service) ListSales(ctx context.Context, request *connect.Request[remintv1.ListSalesRequest]) (*connect.Response[remintv1.ListSalesResponse], error) {
	start, cursorErr := parseLocation(request.Msg.Page.GetCursor(), protocol.MaxLocationHeight)
	limit, limitErr := getPageLimit(request.Msg.Page)
	if err := cmp.Or(cursorErr, limitErr); err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListSalesResponse, error) {
		if err := checkCursorHeight(lists, request.Msg.Page, start.Height); err != nil {
			return nil, err
		}
		page := salePage{
			service: s, request: request.Msg, response: &remintv1.ListSalesResponse{IndexedHeight: lists.Height},
			limit: limit, newest: start, isOverdue: startPageTimer(ctx),
		}
		lists.IsOverdue = page.isOverdue
		return page.response, readNonEmptyPage(ctx, func() (bool, error) { return page.readRows(lists) })
	})
}

// salePage collects one page of the sales of a drop, newest first.
type salePage struct {
	*service
	request          *remintv1.ListSalesRequest
	response         *remintv1.ListSalesResponse
	limit, byteCount int
	isOverdue        func() bool
	// newest is the highest location that has not been read.
	newest protocol.Location
}

// readRows is the argument of readNonEmptyPage. A chunk can lack a row if it has the cursor, or a colliding fingerprint.
func (p *salePage) readRows(lists index.Lists) (isEmptyBeforeEnd bool, _ error) {
	list := lists.ListSales(p.request.Drop, p.newest, p.limit+1)
	for _, span := range list.Spans {
		if isFull, err := p.readChunk(span.First); err != nil || isFull {
			return false, err
		}
	}
	if list.IsComplete {
		if list.Err = p.checkOlderSales(lists); list.Err == nil {
			p.response.NextCursor = ""
			return false, nil
		}
	}
	// The page ends above the heights that could not be searched, and the next page reports them.
	if len(p.response.Events) > 0 {
		return false, nil
	}
	return true, list.Err
}

// checkOlderSales returns an error if the drop had items before protocol.Rules6, whose sales have no postings.
func (p *salePage) checkOlderSales(lists index.Lists) error {
	height := min(p.findLastUncountedHeight(), lists.Height)
	if height == 0 {
		return nil
	}
	_, values, err := p.backend.ReadValues([]state.Key{market.MakeMintedKey(p.request.Drop)}, &height)
	if err == nil && contract.GetCounter(values[0].Value) > 0 {
		err = fmt.Errorf("%w: sales are listed from rules version 6 on, and drop %d had items before that, at height %d. "+
			"The histories of its items have the older sales", replica.ErrNotRetained, p.request.Drop, height)
	}
	return err
}

// readChunk adds the unread sales of the chunk at start, and reports whether the page must end before one of them.
func (p *salePage) readChunk(start protocol.Location) (isFull bool, _ error) {
	response := p.response
	if len(response.Events) > 0 && p.isOverdue() {
		return true, nil
	}
	chunk, err := p.loadEvents(start)
	if err != nil && len(response.Events) > 0 {
		// The page ends above the chunk, and the next page reports it.
		return true, nil
	} else if err != nil {
		return false, err
	}
	for offset := range slices.Backward(chunk.events) {
		event := &chunk.events[offset]
		location := chunk.getLocation(event)
		if p.newest.IsBefore(location) || !event.HasSale(p.request.Drop) {
			continue
		}
		if len(response.Events) == p.limit || p.byteCount >= maxPageBytes {
			return true, nil
		}
		message, err := p.convertEvent(chunk, event, p.request.WithReceipts)
		if err != nil {
			return false, err
		}
		response.Events, response.NextCursor = append(response.Events, message), location.GetPrevious().FormatCursor()
		p.byteCount += proto.Size(message)
	}
	p.newest = start.GetPrevious()
	return false, nil
}
