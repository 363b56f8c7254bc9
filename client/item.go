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
	// EndTimeMs is the Unix time at which the key of the listing expires, or 0.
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

// decodeItem is decodeValues for an item with value. header is that of the seal of value, at answer.Height or later.
// getReference returns the proven value of a key at answer.Height.
func (q Query) decodeItem(
	value []byte, header *protocol.ResultHeader, getReference func(state.Key) ([]byte, error), answer Answer,
) (Answer, error) {
	if !market.HasItem(value) {
		return answer, nil
	}
	var proofErr error
	item, err := market.ReadItemState(func(key state.Key) []byte {
		value, err := getReference(key)
		proofErr = cmp.Or(proofErr, err)
		return value
	}, market.MakeItemKey(q.id, q.subID), value)
	switch {
	case proofErr != nil:
		return Answer{}, fmt.Errorf("prove the end of the listing of item %d of drop %d: %w", q.subID, q.id, proofErr)
	case err != nil:
		return answer, fmt.Errorf("%w: %w", ErrUnknownRecord, err)
	case header.Height == answer.Height:
		item = item.ApplyTime(header.TimeMs)
	}
	if answer.Item = (&Item{Owner: item.Owner, EndTimeMs: uint64(item.End), Lock: item.Lock}); item.Listed {
		answer.Item.Price, answer.mayHaveEnded = &item.Price, item.End.IsReachedAt(header.TimeMs)
	}
	return answer, nil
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

// applyListingEnd completes an answer with mayHaveEnded, from the seal of its height.
func (c *Client) applyListingEnd(ctx context.Context, answer *Answer) error {
	if !answer.mayHaveEnded {
		return nil
	}
	seal, err := c.GetSeal(ctx, answer.Height)
	if err != nil {
		return fmt.Errorf("get the time of height %d for the end of a listing: %w", answer.Height, err)
	}
	if answer.mayHaveEnded = false; market.OrderEnd(answer.Item.EndTimeMs).IsReachedAt(seal.Header.TimeMs) {
		answer.Item = &Item{Owner: answer.Item.Owner}
	}
	return nil
}

// readPastItem answers QueryItem at a fixed height.
func (c *Client) readPastItem(ctx context.Context, query Query, callback func(Answer, error)) {
	c.startRead(ctx, query, func(answer Answer, err error) {
		if !answer.mayHaveEnded {
			callback(answer, err)
			return
		}
		go func() {
			if err := c.applyListingEnd(ctx, &answer); err != nil {
				callback(Answer{}, err)
			} else {
				callback(answer, nil)
			}
		}()
	})
}
