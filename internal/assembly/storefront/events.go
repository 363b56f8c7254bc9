package storefront

import (
	"sync"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/cache"
)

// chunkGenerationSize decoded chunks take 30 to 60 MB, and cover over a second at 25,000 tx/s.
const chunkGenerationSize = 256

// eventChunk is a decoded chunk, which the streams that follow the seal share. It is immutable.
type eventChunk struct {
	location    protocol.Location
	timeMs, fee uint64
	events      []market.Event
	writes      []protocol.Write
	// getProver hashes the chunk on first use.
	getProver func() (gateway.ChunkProver, error)
}

// loadEvents returns the chunk of location.
func (s *service) loadEvents(location protocol.Location) (*eventChunk, error) {
	location.Index = 0
	return cache.LoadValue(s.chunks, location, func() (*eventChunk, error) {
		record, effects, err := s.backend.GetChunk(location.Height, location.ChunkIndex)
		if err != nil {
			return nil, err
		}
		events := market.AppendEvents(nil, effects)
		if err := s.applyDropTerms(events); err != nil {
			return nil, err
		}
		if err := s.applyRepeatedRecords(events, location); err != nil {
			return nil, err
		}
		return &eventChunk{
			location: location, timeMs: record.Approved.Result.Header.TimeMs, events: events, writes: effects.Writes,
			fee: s.backend.GetCommittee().FindByHeight(location.Height).Parameters.Fee,
			getProver: sync.OnceValues(func() (gateway.ChunkProver, error) {
				return s.backend.NewChunkProver(record, effects, location)
			}),
		}, nil
	})
}

// findWrite returns nil if c has no write of key.
func (c *eventChunk) findWrite(key protocol.StateKey) *protocol.Write {
	if index, found := protocol.SearchWrites(c.writes, key); found {
		return &c.writes[index]
	}
	return nil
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
		message, err := s.convertEvent(chunk, event, withReceipts)
		if err != nil {
			return nil, err
		}
		messages = append(messages, message)
	}
	return messages, nil
}

func (s *service) convertEvent(chunk *eventChunk, event *market.Event, withProofs bool) (*remintv1.Event, error) {
	if !withProofs {
		return chunk.makeMessage(event, &gateway.Update{Outcome: event.Outcome, Height: chunk.location.Height}), nil
	}
	prover, err := chunk.getProver()
	if err != nil {
		return nil, err
	}
	update := prover.ProveOutcome(event.Index)
	message := chunk.makeMessage(event, &update)
	for index, step := range message.Operations {
		step.AmountsProof, err = s.proveAmounts(chunk, prover, &event.Steps[index])
		if err != nil {
			return nil, err
		}
	}
	message.AmountsProof, err = s.proveAmounts(chunk, prover, event)
	return message, err
}

func (c *eventChunk) makeMessage(event *market.Event, update *gateway.Update) *remintv1.Event {
	id := event.Raw.ComputeID()
	message := &remintv1.Event{
		Cursor: c.getLocation(event).FormatCursor(), TransactionId: id[:], Transaction: event.Raw, Account: event.Account,
		Nonce: event.Nonce, Operation: convertOperation(event.Operation), TimeMs: c.timeMs,
		Fee:     new(c.fee * uint64(max(len(event.Steps), 1))),
		Outcome: gateway.ConvertOutcome(update, market.GetCodeName), Owner: findOwner(event),
	}
	if event.Sponsor != nil {
		message.Sponsor = &event.Sponsor.Account
	}
	message.Sale, message.Escrow = convertAmounts(event)
	for index := range event.Steps {
		message.Operations = append(message.Operations, convertStep(&event.Steps[index], update.Height))
	}
	return message
}

func convertStep(step *market.Event, height uint64) *remintv1.Event {
	message := &remintv1.Event{
		Account: step.Account, Nonce: step.Nonce, Operation: convertOperation(step.Operation), Owner: findOwner(step),
		Outcome: gateway.ConvertOutcome(&gateway.Update{Outcome: step.Outcome, Height: height}, market.GetCodeName),
	}
	message.Sale, message.Escrow = convertAmounts(step)
	return message
}
