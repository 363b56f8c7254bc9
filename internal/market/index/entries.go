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

// saleTag and lossTag follow the numbers of all roles in the keys of makeTaggedKey.
const saleTag, lossTag = 0xfe, 0xff

// makeTaggedKey returns the key of historyPostings for the chunks in which account has the market.Role tag other than
// market.RoleParty, or loses an item if tag is lossTag. With saleTag, account is a drop, of which the chunks sell an item.
func makeTaggedKey(account uint64, tag byte) []byte { return append(makeAccountKey(account), tag) }

// postingWriter derives the postings of sealed blocks.
type postingWriter struct {
	addPosting   func(table postingTable, key []byte, location protocol.Location)
	events       []market.Event
	participants []market.Participant
	soldDrops    []uint64
	accountKey   [8]byte
}

func (w *postingWriter) addChunk(sealed *replica.Sealed, chunkIndex int) {
	effects := &sealed.Block.Effects[chunkIndex]
	location := protocol.Location{Height: sealed.Block.Block.Header.Height, ChunkIndex: chunkIndex}
	for offset := range effects.Writes {
		write := &effects.Writes[offset]
		if write.Old.Height != location.Height {
			w.addPosting(writePostings, write.Key[:], location)
		}
		w.addTaggedHistories(effects.Writes, write, location)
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
	w.addSales(effects.Writes, location)
}

// addSales adds one posting for each drop with a sale in the chunk at location. Like addTaggedHistories, it needs a write
// of counters, which every sender has from protocol.Rules6 on.
func (w *postingWriter) addSales(writes []protocol.Write, location protocol.Location) {
	w.soldDrops = w.soldDrops[:0]
	for offset := range w.events {
		for operation := range w.events[offset].VisitOperations {
			drop := operation.Operation.Drop
			if slices.Contains(w.soldDrops, drop) || !operation.IsSale() {
				continue
			}
			if _, isCounted := protocol.SearchWrites(writes, market.MakeAccountCountersKey(operation.Account)); isCounted {
				w.soldDrops = append(w.soldDrops, drop)
				w.addPosting(historyPostings, makeTaggedKey(drop, saleTag), location)
			}
		}
	}
}

// addTaggedHistories adds the postings of makeTaggedKey that write, one of writes, shows of the chunk at location.
// Each needs a write of counters, so the archived indexes of heights before protocol.Rules6 stay as they are.
func (w *postingWriter) addTaggedHistories(writes []protocol.Write, write *protocol.Write, location protocol.Location) {
	if owner, _, isLost := market.FindLostItem(write); isLost {
		if _, isCounted := protocol.SearchWrites(writes, market.MakeAccountCountersKey(owner)); isCounted {
			w.addPosting(historyPostings, makeTaggedKey(owner, lossTag), location)
		}
	} else if account, isCounters := market.ParseAccountCountersKey(write.Key); isCounters {
		before, after := market.DecodeCounters(write.Old.Value), market.DecodeCounters(write.Value)
		for role := market.RoleParty + 1; role < market.RoleCount; role++ {
			if before.Events[role] != after.Events[role] {
				w.addPosting(historyPostings, makeTaggedKey(account, byte(role)), location)
			}
		}
	}
}

// addUnchangedItems adds the unchangedItemPostings of the chunk at location.
func (w *postingWriter) addUnchangedItems(writes []protocol.Write, location protocol.Location) {
	for offset := range w.events {
		for operation := range w.events[offset].VisitOperations {
			for item := range operation.VisitChangedItems {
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

// addHistories adds event once to the history of each of its senders and counterparties. The postings of a block depend on no
// other block, so they lack the parties that only the record of an event with HasRepeatedRecord names. Readers find those by their counters.
func (w *postingWriter) addHistories(event *market.Event, location protocol.Location) {
	w.participants = event.AppendParticipants(w.participants[:0])
	for _, participant := range w.participants {
		if participant.Role == market.RoleParty {
			w.addPosting(historyPostings, binary.BigEndian.AppendUint64(w.accountKey[:0], participant.Account), location)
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
