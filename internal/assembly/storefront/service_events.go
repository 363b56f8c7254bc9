package storefront

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	// One read of an event stream ends with the chunk that reaches either bound.
	maxResponseEvents = 512
	maxResponseChunks = 32
	// A stream with an Ancestry joins the reads of sealed heights up to either bound, so that their events share a signature.
	maxBatchEvents = 128
	maxBatchDelay  = 100 * time.Millisecond
)

func (s *service) GetTransaction(ctx context.Context, request *connect.Request[remintv1.GetTransactionRequest]) (*connect.Response[remintv1.GetTransactionResponse], error) {
	id, err := gateway.ParseTransactionID(request.Msg.TransactionId)
	if err != nil {
		return nil, err
	}
	return gateway.AnswerFromArchive(ctx, s.backend, request, 1, func() (*remintv1.GetTransactionResponse, error) {
		expected, err := s.backend.LocateTransaction(id)
		if err != nil {
			return nil, err
		}
		messages, err := s.listEvents(nil, expected, true, func(location protocol.Location, _ *market.Event) bool { return location == expected })
		if err != nil {
			return nil, err
		}
		return &remintv1.GetTransactionResponse{Event: messages[0]}, nil
	})
}

func (s *service) StreamEvents(ctx context.Context, request *connect.Request[remintv1.StreamEventsRequest], stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
	if err := s.backend.CheckCaughtUp(); err != nil && request.Msg.Cursor == "" {
		return gateway.ConvertError(err)
	}
	cursor, err := parseLocation(request.Msg.Cursor, s.backend.GetSealedHeight())
	if err != nil {
		return err
	}
	client := gateway.IdentifyCaller(request)
	release, err := s.backend.AcquireEventStream(client)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isBatched := request.Msg.Ancestry != nil && request.Msg.WithReceipts
	anchorHeight := s.backend.GetSealedHeight() // The responses up to it share one seal.
	sender := startEventSender(cursor, cancel, func(events []*remintv1.Event, cursor protocol.Location) error {
		response := &remintv1.StreamEventsResponse{Events: events, Cursor: cursor.FormatCursor()}
		if isBatched && len(events) > 0 && events[0].Outcome.Height != events[len(events)-1].Outcome.Height {
			_ = s.backend.AnchorResponse(response, anchorHeight) // After an error, the events keep their seals.
		}
		response.Progress = s.backend.GetProgress()
		return stream.Send(response)
	})
	defer func() { _ = sender.stop() }() // The timer must also end after a panic.
	for err == nil {
		if err = s.backend.WaitForSeal(ctx, getNextChunk(cursor).Height); err != nil {
			break
		}
		var batch []*remintv1.Event
		for deadline := time.Now().Add(maxBatchDelay); err == nil; {
			err = s.backend.RunArchiveWork(ctx, client, getNextChunk(cursor).Height, func() error {
				messages, end, err := s.readEvents(request.Msg, cursor)
				if err == nil {
					batch, cursor = append(batch, messages...), end
				}
				return err
			})
			if !isBatched || len(batch) >= maxBatchEvents || getNextChunk(cursor).Height > s.backend.GetSealedHeight() || time.Now().After(deadline) {
				break
			}
		}
		err = cmp.Or(sender.advanceCursor(batch, cursor), err)
	}
	return cmp.Or(sender.stop(), gateway.ConvertError(err))
}

// getNextChunk returns the first chunk that may hold an event after cursor.
func getNextChunk(cursor protocol.Location) protocol.Location {
	switch {
	case cursor.Index < protocol.MaxLocationIndex:
		return cursor
	case cursor.ChunkIndex < protocol.MaxLocationIndex:
		return protocol.Location{Height: cursor.Height, ChunkIndex: cursor.ChunkIndex + 1}
	}
	return protocol.Location{Height: cursor.Height + 1}
}

// readEvents returns the events after cursor that request selects, from one sealed height, and the
// cursor up to which it has read.
func (s *service) readEvents(request *remintv1.StreamEventsRequest, cursor protocol.Location) (messages []*remintv1.Event, _ protocol.Location, err error) {
	next := getNextChunk(cursor)
	chunkCount, err := s.countChunks(next.Height)
	filter := market.EventFilter{
		Account: request.Account, WithEarnings: request.WithEarnings, WithSponsored: request.WithSponsored,
		Drop: request.Drop,
	}
	isSelected := func(location protocol.Location, event *market.Event) bool {
		return cursor.IsBefore(location) && event.MatchesFilter(filter)
	}
	for firstIndex := next.ChunkIndex; err == nil && next.ChunkIndex < chunkCount; next.ChunkIndex++ {
		if len(messages) >= maxResponseEvents || next.ChunkIndex-firstIndex == maxResponseChunks {
			return messages, protocol.Location{Height: next.Height, ChunkIndex: next.ChunkIndex - 1, Index: protocol.MaxLocationIndex}, nil
		}
		messages, err = s.listEvents(messages, next, request.WithReceipts, isSelected)
	}
	return messages, protocol.MakeEndLocation(next.Height), err
}

// countChunks returns the number of chunks of a sealed height.
func (s *service) countChunks(height uint64) (int, error) {
	if height == 0 {
		return 0, nil
	}
	return cache.LoadValue(s.chunkCounts, height, func() (int, error) {
		head, err := s.backend.GetHead(height)
		if err != nil {
			return 0, err
		}
		return len(head.Record.Approved.Result.Chunks), nil
	})
}
