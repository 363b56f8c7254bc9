package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
)

// Committee holds the members of one epoch, and links to those of the earlier ones.
type Committee = protocol.Committee

// GetCommittee returns the latest epoch that any gateway proves from the genesis file. Receipts and
// reads do not need it, because all epochs have one seal key. The caller must not modify the result.
func (c *Client) GetCommittee(ctx context.Context) (*Committee, error) {
	for {
		current := c.committee.Load()
		required := freshness{minHeight: c.SealedHeight(), ignoresAge: true}
		next, err := callWithFailover(ctx, c, required, func(ctx context.Context, g *connection) (*Committee, error) {
			response, err := g.service.GetTransition(ctx, connect.NewRequest(&remintv1.GetTransitionRequest{Epoch: current.Epoch + 1}))
			if err != nil {
				return nil, err
			}
			next, err := current.Changes().ApplyEncodedTransition(response.Msg.GetTransition())
			if errors.Is(err, protocol.ErrUnsupportedRules) {
				return nil, finalError{err}
			} else if err != nil {
				return nil, newProofError("transition into epoch %d: %w", current.Epoch+1, err)
			}
			return next, nil
		})
		if errors.Is(err, ErrNotFound) {
			return current, nil
		} else if err != nil {
			return nil, fmt.Errorf("get epoch %d: %w", current.Epoch+1, err)
		}
		c.committee.CompareAndSwap(current, next)
	}
}
