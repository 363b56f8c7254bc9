package audit

import (
	"fmt"
	"sync"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

// dropRecords holds the records of drops, from which the amounts of first sales follow. It is safe for concurrent use.
type dropRecords struct {
	values sync.Map
	// read returns the proven record or terms of a drop that exists at height, if no exported block has written it.
	read func(key state.Key, height uint64) ([]byte, error)
}

// addBlock keeps the drops that block has written.
func (d *dropRecords) addBlock(block *client.SealedBlock) {
	for _, effects := range block.Effects {
		for index := range effects.Writes {
			write := &effects.Writes[index]
			if drop, _, _ := market.ParseItemKey(write.Key); write.Key == market.MakeDropKey(drop) || write.Key == market.MakeTermsKey(drop) {
				d.values.Store(write.Key, append([]byte(nil), write.Value...))
			}
		}
	}
}

func (d *dropRecords) loadValue(key state.Key, height uint64) ([]byte, error) {
	if value, found := d.values.Load(key); found {
		return value.([]byte), nil
	}
	drop, _, _ := market.ParseItemKey(key)
	value, err := d.read(key, height)
	if err != nil {
		return nil, fmt.Errorf("read drop %d for a sale at height %d: %w", drop, height, err)
	}
	d.values.Store(key, value)
	return value, nil
}

// listEvents returns the events of each chunk of block, with the amounts of all that lack HasRepeatedRecord.
func (d *dropRecords) listEvents(block *client.SealedBlock) ([][]market.Event, error) {
	load := func(key state.Key) ([]byte, error) { return d.loadValue(key, block.Block.Header.Height) }
	events := make([][]market.Event, len(block.Effects))
	for chunkIndex := range events {
		events[chunkIndex] = market.AppendEvents(nil, &block.Effects[chunkIndex])
		for index := range events[chunkIndex] {
			for operation := range events[chunkIndex][index].VisitOperations {
				if err := operation.ApplyDrop(load); err != nil {
					return nil, err
				}
			}
		}
	}
	return events, nil
}

// countRepeatedRecords returns the number of operations in block that have HasRepeatedRecord.
func countRepeatedRecords(block *client.SealedBlock) (count uint64) {
	var events []market.Event
	for chunkIndex := range block.Effects {
		events = market.AppendEvents(events[:0], &block.Effects[chunkIndex])
		for index := range events {
			for operation := range events[index].VisitOperations {
				if operation.HasRepeatedRecord {
					count++
				}
			}
		}
	}
	return count
}

// appendSale appends the member "sale" if event has sold an item, or "item_owner" if an authority has changed one.
func appendSale(line []byte, event *market.Event) []byte {
	if _, source := event.LocateAmounts(); source == market.NoAmounts || event.IsEscrow() {
		return line
	} else if event.HasOwner() {
		return fmt.Appendf(line, `,"item_owner":%d`, event.Owner)
	}
	sale := &event.Sale
	line = fmt.Appendf(line, `,"sale":{"buyer":%d,"seller":%d,"price":%d,"royalty":%d`, sale.Buyer, sale.Seller, sale.Price, sale.Royalty)
	if sale.RoyaltyShares.Len() > 0 {
		shares, _ := sale.RoyaltyShares.MarshalJSON() // Encoding integers cannot fail.
		line = append(append(line, `,"royalty_shares":`...), shares...)
	}
	return append(line, '}')
}
