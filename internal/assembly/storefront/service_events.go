package storefront

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	// maxResponseChunks bounds the chunks of one read of an event stream.
	maxResponseChunks = 32
	// A stream with an Ancestry joins the reads of sealed heights for up to maxBatchDelay, so that their events share a signature.
	maxBatchDelay = 100 * time.Millisecond
	// reservedBatchBytes is charged before a read. An eventBatch ends with the event that exceeds maxResponseBytes, at the latest.
	reservedBatchBytes = 2 * maxResponseBytes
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
		batch := eventBatch{cursor: cursor}
		for deadline := time.Now().Add(maxBatchDelay); err == nil; {
			err = s.backend.RunArchiveWork(ctx, client, getNextChunk(batch.cursor).Height, func() error {
				return s.readChargedEvents(ctx, request.Msg, &batch)
			})
			if !isBatched || batch.isFull() || getNextChunk(batch.cursor).Height > s.backend.GetSealedHeight() || time.Now().After(deadline) {
				break
			}
		}
		cursor = batch.cursor
		err = cmp.Or(sender.advanceCursor(batch.events, cursor), err, gateway.ReserveResponseBytes(ctx, 0))
	}
	return cmp.Or(sender.stop(), err)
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

// eventBatch holds the selected events up to cursor that a stream has not sent.
type eventBatch struct {
	events []*remintv1.Event
	cursor protocol.Location
	// byteCount is the encoded size of events, and maxEventBytes that of the largest.
	byteCount, maxEventBytes int
}

// isFull reports whether another event like the largest would need a second response.
func (b *eventBatch) isFull() bool { return b.byteCount+b.maxEventBytes > maxResponseBytes }

func (b *eventBatch) addEvent(message *remintv1.Event, location protocol.Location) {
	// A slow reader must not keep the whole block in memory.
	message.Transaction = bytes.Clone(message.Transaction)
	byteCount := proto.Size(message)
	b.events, b.cursor = append(b.events, message), location
	b.byteCount, b.maxEventBytes = b.byteCount+byteCount, max(b.maxEventBytes, byteCount)
}

// readChargedEvents is readEvents within the quota of unread responses. The size of batch stays charged.
func (s *service) readChargedEvents(ctx context.Context, request *remintv1.StreamEventsRequest, batch *eventBatch) error {
	if err := gateway.ReserveResponseBytes(ctx, reservedBatchBytes); err != nil {
		return err
	}
	return cmp.Or(s.readEvents(ctx, request, batch), gateway.ReserveResponseBytes(ctx, batch.byteCount))
}

// readEvents advances batch within one sealed height, until it is full.
func (s *service) readEvents(ctx context.Context, request *remintv1.StreamEventsRequest, batch *eventBatch) error {
	next := getNextChunk(batch.cursor)
	chunkCount, err := s.countChunks(next.Height)
	if err != nil {
		return err
	}
	for firstIndex := next.ChunkIndex; next.ChunkIndex < chunkCount; next.ChunkIndex++ {
		if next.ChunkIndex-firstIndex == maxResponseChunks {
			return nil
		}
		if isComplete, err := s.readChunkEvents(request, next, batch); !isComplete {
			return err
		}
		if err := gateway.YieldWorkSlot(ctx); err != nil {
			return err
		}
	}
	batch.cursor = protocol.MakeEndLocation(next.Height)
	return nil
}

// readChunkEvents advances batch within the chunk of location, and reports whether it has reached the end.
func (s *service) readChunkEvents(request *remintv1.StreamEventsRequest, location protocol.Location, batch *eventBatch) (isComplete bool, _ error) {
	chunk, err := s.loadEvents(location)
	if err != nil {
		return false, err
	}
	filter := market.EventFilter{
		Account: request.Account, WithEarnings: request.WithEarnings, WithSponsored: request.WithSponsored,
		Drop: request.Drop,
	}
	for offset := range chunk.events {
		event := &chunk.events[offset]
		if !batch.cursor.IsBefore(chunk.getLocation(event)) || !event.MatchesFilter(filter) {
			continue
		}
		if batch.isFull() {
			return false, nil
		}
		message, err := s.convertEvent(chunk, event, request.WithReceipts)
		if err != nil {
			return false, err
		}
		batch.addEvent(message, chunk.getLocation(event))
	}
	batch.cursor = protocol.Location{Height: location.Height, ChunkIndex: location.ChunkIndex, Index: protocol.MaxLocationIndex}
	return true, nil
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
