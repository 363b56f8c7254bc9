package gateway

import (
	"sync"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
)

// chunkGenerationSize decoded chunks take about 30 MB, and cover over a second at 25,000 tx/s.
const chunkGenerationSize = 256

// eventChunk is a decoded chunk, which the streams that follow the seal share. It is immutable.
type eventChunk struct {
	location protocol.Location
	timeMs   uint64
	events   []market.Event
	// getProver hashes the chunk on first use.
	getProver func() (*sealedChunk, error)
}

// loadEvents returns the chunk of location.
func (s *service) loadEvents(location protocol.Location) (*eventChunk, error) {
	location.Index = 0
	return cache.LoadValue(s.chunks, location, func() (*eventChunk, error) {
		record, effects, err := s.gateway.replica.GetChunk(location.Height, location.ChunkIndex)
		if err != nil {
			return nil, err
		}
		return &eventChunk{
			location: location, timeMs: record.Approved.Result.Header.TimeMs, events: market.AppendEvents(nil, effects),
			getProver: sync.OnceValues(func() (*sealedChunk, error) {
				chunk := newSealedChunk(record, record.Approved.Result.BuildChunkTree(), location.ChunkIndex, effects)
				return chunk, s.gateway.checkStoredChunk(chunk, location)
			}),
		}, nil
	})
}

func (c *eventChunk) getLocation(event *market.Event) protocol.Location {
	return protocol.Location{Height: c.location.Height, ChunkIndex: c.location.ChunkIndex, Index: event.Index}
}

// listEvents appends to messages the events of the chunk of location that isSelected accepts.
func (s *service) listEvents(messages []*remintv1.Event, location protocol.Location, withReceipts bool, isSelected func(protocol.Location, *market.Event) bool) ([]*remintv1.Event, error) {
	chunk, err := s.loadEvents(location)
	if err != nil {
		return nil, err
	}
	for offset := range chunk.events {
		event := &chunk.events[offset]
		if !isSelected(chunk.getLocation(event), event) {
			continue
		}
		update := Update{Outcome: event.Outcome, Height: location.Height}
		if withReceipts {
			prover, err := chunk.getProver()
			if err != nil {
				return nil, err
			}
			if update = prover.makeUpdate(event.Index); s.gateway.alterUpdate != nil {
				s.gateway.alterUpdate(&update)
			}
		}
		messages = append(messages, chunk.convertEvent(event, &update))
	}
	return messages, nil
}

func (c *eventChunk) convertEvent(event *market.Event, update *Update) *remintv1.Event {
	id := event.Raw.ComputeID()
	message := &remintv1.Event{
		Cursor: c.getLocation(event).FormatCursor(), TransactionId: id[:], Transaction: event.Raw, Account: event.Account,
		Nonce: event.Nonce, Operation: convertOperation(event.Operation), Outcome: convertOutcome(update), TimeMs: c.timeMs,
	}
	if event.Sponsor != nil {
		message.Sponsor = &event.Sponsor.Account
	}
	if event.Sold.Listed {
		message.Sale = &remintv1.Sale{Seller: event.Sold.Owner, Price: event.Sold.Price}
	}
	return message
}

func convertOperation(operation market.Operation) *remintv1.Operation {
	message := &remintv1.Operation{Op: operation.Kind.String(), Metadata: operation.Metadata}
	fields := map[string]**uint64{
		"to": &message.To, "amount": &message.Amount, "drop": &message.Drop, "serial": &message.Serial, "price": &message.Price,
		"max_price": &message.MaxPrice, "supply": &message.Supply, "limit": &message.Limit, "royalty_bps": &message.RoyaltyBps,
		"start_time_ms": &message.StartTimeMs, "creator": &message.Creator, "delay_ms": &message.DelayMs,
	}
	operation.VisitFields(func(name string, value *uint64) { *fields[name] = value })
	if operation.HasKey() {
		message.Key = operation.Key.Bytes()
	}
	if operation.HasPublicKey() {
		message.PublicKey = operation.PublicKey[:]
	}
	return message
}
