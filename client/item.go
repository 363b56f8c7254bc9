package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Item is the state of an item. Price is nil unless the item is listed. A listing that a limited key made ends with that key.
type Item struct {
	Owner uint64  `json:"owner"`
	Price *uint64 `json:"price"`
	// EndTimeMs is the Unix time at which the listing or its key expires, or 0.
	EndTimeMs uint64 `json:"end_time_ms,omitempty"`
	// Lock is set while the owner cannot move, list or burn the item.
	Lock market.ItemLock `json:"lock,omitzero"`
}

// The values of Item.Lock.
const (
	Unlocked    = market.Unlocked
	LockFrozen  = market.LockFrozen
	LockAuction = market.LockAuction
)

// mayEnd reports whether the answer to q may have an order, whose end depends on further keys and on the block's time.
func (q Query) mayEnd() bool {
	return q.kind == queryItem || q.kind == queryOffer || q.kind == queryAuction
}

// decodeOrder is decodeValues for a query that mayEnd. header is that of the seal of value, at answer.Height or
// later. getReference returns the proven value of a key at answer.Height.
func (q Query) decodeOrder(
	value []byte, header *protocol.ResultHeader, getReference func(state.Key) ([]byte, error), answer Answer,
) (Answer, error) {
	var proofErr, err error
	get := func(key state.Key) []byte {
		value, err := getReference(key)
		proofErr = cmp.Or(proofErr, err)
		return value
	}
	decoded := answer
	switch {
	case len(value) == 0:
	case q.kind == queryOffer:
		decoded.Offer, err = q.readOffer(get, value)
	case q.kind == queryAuction:
		decoded.Auction, err = q.readAuction(get, value)
	case market.HasItem(value):
		decoded.Item, err = q.readItem(get, value)
	}
	switch {
	case proofErr != nil:
		return Answer{}, fmt.Errorf("prove the end of the order with IDs %d and %d: %w", q.id, q.subID, proofErr)
	case err != nil:
		return answer, fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	case header.Height == answer.Height:
		decoded.applyTime(header.TimeMs)
	default:
		decoded.mayHaveEnded = decoded.getOpenOrderEnd().IsReachedAt(header.TimeMs)
	}
	return decoded, nil
}

// readItem returns the item of q with value, before any end time.
func (q Query) readItem(get func(state.Key) []byte, value []byte) (*Item, error) {
	record, err := market.ReadItemState(get, market.MakeItemKey(q.id, q.subID), value)
	item := &Item{Owner: record.Owner, EndTimeMs: uint64(record.End), Lock: record.Lock}
	if record.Listed {
		item.Price = &record.Price
	}
	return item, err
}

// getOpenOrderEnd returns the end of the listing, or of the open offer or auction of a, or else 0.
func (a *Answer) getOpenOrderEnd() market.OrderEnd {
	switch {
	case a.Item != nil:
		return market.OrderEnd(a.Item.EndTimeMs)
	case a.Offer != nil && a.Offer.Status == OrderOpen:
		return market.OrderEnd(a.Offer.EndTimeMs)
	case a.Auction != nil && a.Auction.Status == OrderOpen:
		return market.OrderEnd(a.Auction.EndTimeMs)
	}
	return 0
}

// applyTime ends the order of a if a block with timeMs has reached its end.
func (a *Answer) applyTime(timeMs uint64) {
	switch a.mayHaveEnded = false; {
	case !a.getOpenOrderEnd().IsReachedAt(timeMs):
	case a.Item != nil:
		a.Item = &Item{Owner: a.Item.Owner}
	case a.Offer != nil:
		a.Offer.Status = OrderEnded
	default:
		a.Auction.Status = OrderEnded
	}
}

// findReference returns the value of key at height, from the first of the encoded value proofs that covers it.
func (c *Client) findReference(proofs [][]byte, key state.Key, height uint64) ([]byte, error) {
	for _, encoding := range proofs[:min(len(proofs), market.MaxReferences)] {
		var proof protocol.ValueProof
		seal, err := protocol.DecodeProof(encoding, &proof)
		if err != nil {
			return nil, newProofError("reference at height %d: %w", height, err)
		}
		if value, err := state.GetProvenValue(&proof, key, height); err == nil {
			return value, c.verifyProofSeal(seal)
		}
	}
	return nil, newProofError("none of %d reference proofs covers key %x at height %d", len(proofs), key, height)
}

// applyOrderEnd completes an answer with mayHaveEnded, from the seal of its height.
func (c *Client) applyOrderEnd(ctx context.Context, answer *Answer) error {
	if !answer.mayHaveEnded {
		return nil
	}
	seal, err := c.GetSeal(ctx, answer.Height)
	if err != nil {
		return fmt.Errorf("get the time of height %d for the end of an order: %w", answer.Height, err)
	}
	answer.applyTime(seal.Header.TimeMs)
	return nil
}

// readPastOrder answers a query that mayEnd at a fixed height.
func (c *Client) readPastOrder(ctx context.Context, query Query, callback func(Answer, error)) {
	c.startRead(ctx, query, func(answer Answer, err error) {
		if !answer.mayHaveEnded {
			callback(answer, err)
			return
		}
		go func() {
			if err := c.applyOrderEnd(ctx, &answer); err != nil {
				callback(Answer{}, err)
			} else {
				callback(answer, nil)
			}
		}()
	})
}
