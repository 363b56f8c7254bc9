package index

import (
	"encoding/binary"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/storage"
)

func makeAccountKey(account uint64) []byte {
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], account)
	return key[:]
}

// entryWriter derives the index entries of sealed blocks.
type entryWriter struct {
	segment *segment
	// rows holds the changes to the ordered tables.
	rows   storage.Batch
	events []events.Event
}

func (w *entryWriter) addBlock(sealed *replica.Sealed) {
	height := sealed.Block.Block.Header.Height
	if len(sealed.Block.Block.Payload.Decisions) > 0 {
		w.rows.Set(storage.MakeKey(decisionTable, height), nil)
	}
	for chunkIndex := range sealed.Block.Effects {
		effects := &sealed.Block.Effects[chunkIndex]
		w.events = events.Append(w.events[:0], effects)
		w.segment.mutex.Lock()
		for offset := range w.events {
			event := &w.events[offset]
			w.addEvent(event, sealed.Checked[chunkIndex].TransactionIDs[event.Index], events.Location{Height: height, ChunkIndex: chunkIndex, Index: event.Index})
		}
		for offset := range effects.Writes {
			w.addWrite(&effects.Writes[offset], events.Location{Height: height, ChunkIndex: chunkIndex})
		}
		w.segment.mutex.Unlock()
	}
}

func (w *entryWriter) addEvent(event *events.Event, id protocol.Hash, location events.Location) {
	w.segment.addPosting(transactionPostings, id[:], location.Pack())
	w.segment.addPosting(historyPostings, makeAccountKey(event.Account), location.Pack())
	if counterparty := event.GetCounterparty(); counterparty != event.Account {
		w.segment.addPosting(historyPostings, makeAccountKey(counterparty), location.Pack())
	}
	if event.Operation.Kind == protocol.CreateDrop && event.Outcome.Reason == protocol.CodeNone {
		w.rows.Set(storage.MakeKey(dropTable, event.Operation.Drop), nil)
	}
}

func (w *entryWriter) addWrite(write *protocol.Write, location events.Location) {
	if write.Old.Height != location.Height {
		w.segment.addPosting(writePostings, write.Key[:], location.Pack())
	}
	drop, serial, isItem := contract.ParseItemKey(write.Key)
	if !isItem {
		return
	}
	// Sealed records are valid, and a new item has the zero Item as its old one.
	var oldItem contract.Item
	if len(write.Old.Value) > 0 {
		oldItem, _ = contract.DecodeItem(write.Old.Value)
	}
	newItem, _ := contract.DecodeItem(write.Value)
	if len(write.Old.Value) == 0 || newItem.Owner != oldItem.Owner {
		w.segment.addPosting(itemPostings, makeAccountKey(newItem.Owner), drop, serial)
	}
	if oldItem.Listed {
		w.rows.Delete(storage.MakeKey(listingTable, drop, oldItem.Price, serial))
	}
	if newItem.Listed {
		w.rows.Set(storage.MakeKey(listingTable, drop, newItem.Price, serial), nil)
	}
}
