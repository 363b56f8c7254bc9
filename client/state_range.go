package client

import (
	"context"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// KeyRange selects raw entries of the state.
type KeyRange = state.KeyRange

// StatePage holds all entries of the beginning of a KeyRange in the state of the sealed result with Header.
type StatePage struct {
	*state.RangePage
	Header protocol.ResultHeader
}

// ReadStateRange returns the first entries of keys at a gateway's latest height, which is at least minHeight but may be old.
// It proves that none is omitted.
func (c *Client) ReadStateRange(ctx context.Context, keys KeyRange, minHeight uint64) (StatePage, error) {
	required := freshness{minHeight: minHeight, ignoresAge: true}
	return callWithFailover(ctx, c, required, func(ctx context.Context, g *connection) (page StatePage, _ error) {
		response, err := g.service.ProveRange(ctx, connect.NewRequest(&remintv1.ProveRangeRequest{StartKey: keys.Start[:], EndKey: keys.End[:]}))
		if err != nil {
			return page, err
		}
		seal, err := c.verifyEncodedSeal(response.Msg.GetSeal())
		if err != nil {
			return page, err
		}
		page.Header = seal.Header
		if page.RangePage, err = state.OpenRange(seal.Header.StateRoot, response.Msg.GetStateProof(), keys, state.ClientRangeLeafCount); err != nil {
			return page, newProofError("range of the state at height %d: %w", seal.Header.Height, err)
		}
		return page, c.checkHeight(seal.Header.Height, minHeight)
	})
}
