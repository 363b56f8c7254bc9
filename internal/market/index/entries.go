package index

import (
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func makeAccountKey(account uint64) []byte { return binary.BigEndian.AppendUint64(nil, account) }

// postingWriter derives the postings of sealed blocks.
type postingWriter struct {
	addPosting func(table postingTable, key []byte, location protocol.Location)
	events     []market.Event
	accountKey [8]byte
}

func (w *postingWriter) addChunk(sealed *replica.Sealed, chunkIndex int) {
	effects := &sealed.Block.Effects[chunkIndex]
	location := protocol.Location{Height: sealed.Block.Block.Header.Height, ChunkIndex: chunkIndex}
	for offset := range effects.Writes {
		if write := &effects.Writes[offset]; write.Old.Height != location.Height {
			w.addPosting(writePostings, write.Key[:], location)
		}
	}
	w.events = market.AppendEvents(w.events[:0], effects)
	for offset := range w.events {
		event := &w.events[offset]
		location.Index = event.Index
		w.addPosting(transactionPostings, sealed.Checked[chunkIndex].TransactionIDs[event.Index][:], location)
		w.addHistories(event, location)
	}
	location.Index = 0
	w.addUnchangedSponsors(effects.Writes, location)
	w.addUnchangedItems(effects.Writes, location)
}

// addUnchangedItems adds the unchangedItemPostings of the chunk at location.
func (w *postingWriter) addUnchangedItems(writes []protocol.Write, location protocol.Location) {
	for offset := range w.events {
		for operation := range w.events[offset].VisitOperations {
			if item, found := operation.FindChangedItem(); found {
				key := market.MakeItemKey(item.Drop, item.Serial)
				if _, isWritten := protocol.SearchWrites(writes, key); !isWritten {
					w.addPosting(unchangedItemPostings, slices.Clone(key[:]), location)
				}
			}
		}
	}
}

// addUnchangedSponsors adds a write for each sponsor of the chunk at location whose earnings may have exactly
// offset its fees, so that Lists.ListFullHistory finds those earnings.
func (w *postingWriter) addUnchangedSponsors(writes []protocol.Write, location protocol.Location) {
	var previous state.Key
	for offset := range w.events {
		if sponsor := w.events[offset].Sponsor; sponsor != nil && contract.MakeAccountKey(sponsor.Account) != previous {
			key := contract.MakeAccountKey(sponsor.Account)
			if _, isWritten := protocol.SearchWrites(writes, key); !isWritten {
				w.addPosting(writePostings, key[:], location)
			}
			previous = key
		}
	}
}

// addHistories adds event once to the history of each of its senders and counterparties.
func (w *postingWriter) addHistories(event *market.Event, location protocol.Location) {
	accounts := make([]uint64, 0, 2)
	for operation := range event.VisitOperations {
		for _, account := range [...]uint64{operation.Account, operation.GetCounterparty()} {
			if !slices.Contains(accounts, account) {
				accounts = append(accounts, account)
				w.addPosting(historyPostings, binary.BigEndian.AppendUint64(w.accountKey[:0], account), location)
			}
		}
	}
}

// addOldBlock adds the postings and rows of sealed. The lists and the keys need no old block.
func (w *postingWriter) addOldBlock(sealed *replica.Sealed, rows *storage.Batch) {
	for chunkIndex := range sealed.Checked {
		w.addChunk(sealed, chunkIndex)
	}
	addDecisionRow(rows, sealed.Block)
}

func addDecisionRow(rows *storage.Batch, block *protocol.SealedBlock) {
	if len(block.Block.Payload.Decisions) > 0 {
		rows.Set(storage.MakeKey(decisionTable, block.Block.Header.Height), nil)
	}
}
