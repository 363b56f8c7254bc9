package gateway

import (
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// commitTimeout bounds the wait of a request for a commit, which normally takes a few milliseconds.
const commitTimeout = 500 * time.Millisecond

// answeredBlock is a sealed block whose receipts may have been sent before its commit.
type answeredBlock struct {
	header protocol.BlockHeader
	seal   protocol.Seal
}

// raiseStatus makes a status from below b report the seal of b, and that the gateway cannot read it yet.
func (b *answeredBlock) raiseStatus(status *remintv1.GetStatusResponse) {
	if status.SealedHeight < b.header.Height {
		status.Ready, status.Seal = false, wire.Encode(&b.seal)
		status.SealedHeight, status.SealedTransactions = b.header.Height, b.header.OrderedTransactions
		status.OrderedHeight = max(status.OrderedHeight, status.SealedHeight)
		status.OrderedTransactions = max(status.OrderedTransactions, status.SealedTransactions)
	}
}

func (l *sealedLedger) getAnsweredHeight() uint64 { return l.answered.Load().header.Height }

// waitForAnswered returns once the state and the archive include every receipt sent so far, up to
// maxHeight. A client that does not compare heights then still reads its own writes. It returns
// ErrNotReady after commitTimeout, and is safe for concurrent use.
func (l *sealedLedger) waitForAnswered(ctx context.Context, maxHeight uint64) error {
	height := min(l.getAnsweredHeight(), maxHeight)
	if height <= l.getSealedHeight() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	startedAt := l.env.Now()
	err := l.waitForSeal(ctx, height)
	if l.metrics.commitWaitTimer.Observe(l.env.Now().Sub(startedAt)); err != nil {
		return fmt.Errorf("%w: height=%d is not committed after %s", ErrNotReady, height, commitTimeout)
	}
	return nil
}

// delayUntilAnswered applies waitForAnswered to every unary method whose answer a receipt can outdate.
func (s *service) delayUntilAnswered(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		maxHeight := uint64(math.MaxUint64)
		switch message := request.Any().(type) {
		case *remintv1.GetGenesisRequest, *remintv1.GetTransitionRequest, *remintv1.GetPipelineRequest:
			return next(ctx, request)
		case *remintv1.GetStatusRequest:
			// The status must also describe a gateway that cannot commit.
			answered := s.gateway.answered.Load()
			_ = s.gateway.waitForAnswered(ctx, answered.header.Height)
			response, err := next(ctx, request)
			if err == nil {
				answered.raiseStatus(response.Any().(*remintv1.GetStatusResponse))
			}
			return response, err
		case *remintv1.ReadRequest:
			if message.Height != nil {
				maxHeight = *message.Height
			}
		}
		if err := s.gateway.waitForAnswered(ctx, maxHeight); err != nil {
			return nil, ConvertError(err)
		}
		return next(ctx, request)
	}
}
