package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// commitTimeout bounds the wait of a request for a commit, which normally takes a few milliseconds.
const commitTimeout = 500 * time.Millisecond

// waitForAnswered returns once the state and the archive include every receipt sent so far, up to
// maxHeight. A client that does not compare heights then still reads its own writes. It returns
// ErrNotReady after commitTimeout, and is safe for concurrent use.
func (g *Gateway) waitForAnswered(ctx context.Context, maxHeight uint64) error {
	height := min(g.answeredHeight.Load(), maxHeight)
	if height <= g.getSealedHeight() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	startedAt := g.env.Now()
	err := g.waitForSeal(ctx, height)
	if g.metrics.commitWaitTimer.Observe(g.env.Now().Sub(startedAt)); err != nil {
		return fmt.Errorf("%w: height=%d is not committed after %s", ErrNotReady, height, commitTimeout)
	}
	return nil
}

// delayUntilAnswered applies waitForAnswered to every unary method whose answer a receipt can outdate.
func (g *Gateway) delayUntilAnswered(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		maxHeight := uint64(math.MaxUint64)
		switch message := request.Any().(type) {
		case *remintv1.GetGenesisRequest, *remintv1.GetTransitionRequest, *remintv1.GetPipelineRequest:
			return next(ctx, request)
		case *remintv1.GetStatusRequest:
			// The status must also describe a gateway that cannot commit.
			_ = g.waitForAnswered(ctx, maxHeight)
			return next(ctx, request)
		case *remintv1.ProveLatestRequest:
			maxHeight = cmp.Or(message.MinHeight, maxHeight)
		case *remintv1.ReadRequest:
			if message.Height != nil {
				maxHeight = *message.Height
			}
		}
		if err := g.waitForAnswered(ctx, maxHeight); err != nil {
			return nil, ConvertError(err)
		}
		return next(ctx, request)
	}
}
