package replica

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// blockServer answers each BlocksRequest from the local archive.
type blockServer struct {
	env     node.Env
	archive archive
	// gatewayBucket limits the replies to all gateways together.
	gatewayBucket *rate.Limiter
}

func startBlockServer(env node.Env, a archive) {
	s := &blockServer{env: env, archive: a, gatewayBucket: NewLimiter(env, backfillBytesPerSecond).gatewayBucket}
	node.Handle(env, node.NewRequestQueue(env, s.serveRequest).AddRequest, peer.Executor, peer.Gateway)
}

func (s *blockServer) serveRequest(sender peer.ID, request *BlocksRequest) (delay time.Duration) {
	reply, err := s.encodeReply(request.Heights)
	if err != nil {
		s.env.Fail(err)
		return 0
	}
	count := (len(reply) + fragmentBytes - 1) / fragmentBytes
	for index := range count {
		data := reply[index*fragmentBytes : min((index+1)*fragmentBytes, len(reply))]
		s.env.Send(&BlocksFragment{RequestID: request.ID, Index: index, Count: count, Data: data}, sender)
	}
	byteCount := len(reply) + requestCostBytes
	if now := s.env.Now(); sender.Role == peer.Gateway {
		delay = s.gatewayBucket.ReserveN(now, min(byteCount, s.gatewayBucket.Burst())).DelayFrom(now)
	}
	return max(delay, getBackfillDelay(byteCount))
}

// encodeReply returns the encoded list of the first blocks of span.
func (s *blockServer) encodeReply(span heights.Range) ([]byte, error) {
	var body []byte
	var count uint64
	for ; count <= span.Last-span.First && count < maxRequestHeights && len(body) < replyBytes; count++ {
		block, err := s.archive.getBlock(span.First + count)
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrNotRetained) {
			break
		} else if err != nil {
			return nil, err
		}
		body = wire.Append(body, block)
	}
	return wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &count)
		c.Fixed(body)
	})), nil
}
