package replica

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// remoteRequestCostBytes is charged for a request that reads the external archive, which loads whole pages.
const remoteRequestCostBytes = 512 << 10

// blockServer answers each BlocksRequest from the local *blockstore.Store, or else from the external one.
type blockServer struct {
	env   node.Env
	store *blockstore.Store
	// remote is nil without an external archive.
	remote *archive.Bucket
	// gatewayBucket limits the replies to all gateways together.
	gatewayBucket *rate.Limiter
}

// startBlockServer serves requests in the work of env.
func startBlockServer(env node.Env, local *blockstore.Store, remote *archive.Bucket) {
	s := &blockServer{
		env: env, store: local, remote: remote, gatewayBucket: NewLimiter(env, backfillBytesPerSecond).gatewayBucket,
	}
	node.Handle(env, node.NewRequestQueue(env, s.serveRequest).AddRequest, peer.Executor, peer.Gateway)
}

func (s *blockServer) serveRequest(sender peer.ID, request *BlocksRequest) (delay time.Duration) {
	reply, remoteBytes, err := s.encodeReply(request)
	if err != nil {
		s.env.Fail(err)
		return 0
	}
	count := (len(reply) + fragmentBytes - 1) / fragmentBytes
	for index := range count {
		data := reply[index*fragmentBytes : min((index+1)*fragmentBytes, len(reply))]
		s.env.Send(&BlocksFragment{RequestID: request.ID, Index: index, Count: count, Data: data}, sender)
	}
	byteCount := max(len(reply), remoteBytes) + requestCostBytes
	if now := s.env.Now(); sender.Role == peer.Gateway {
		delay = s.gatewayBucket.ReserveN(now, min(byteCount, s.gatewayBucket.Burst())).DelayFrom(now)
	}
	return max(delay, getBackfillDelay(byteCount))
}

// encodeReply returns the reply to request, and the cost in bytes of its reads of the external archive.
func (s *blockServer) encodeReply(request *BlocksRequest) (reply []byte, remoteBytes int, err error) {
	var body []byte
	var count uint64
	span, firstChunk := request.Heights, request.FirstChunk
	for ; count <= span.Last-span.First && count < maxRequestHeights && len(body) < request.getReplyBytes(); count++ {
		height, maxBytes := span.First+count, cutReplyBytes>>request.ReplyHalvings-len(body)
		slice, err := s.readLocalSlice(height, firstChunk, maxBytes)
		if errors.Is(err, ErrNotRetained) && s.remote != nil {
			var blockBytes int
			slice, blockBytes = s.readRemoteSlice(height, firstChunk, maxBytes)
			remoteBytes = max(remoteBytes, remoteRequestCostBytes) + blockBytes
		} else if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrNotRetained) {
			return nil, 0, err
		}
		if slice == nil {
			break
		}
		body, firstChunk = wire.Append(body, slice), 0
	}
	return wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &count)
		c.Fixed(body)
	})), remoteBytes, nil
}

func (s *blockServer) readLocalSlice(height uint64, firstChunk, maxBytes int) (*blockSlice, error) {
	head, err := s.store.GetHead(height)
	if err != nil {
		return nil, err
	}
	return cutSlice(head, firstChunk, maxBytes, func(chunkIndex int) ([]byte, error) {
		return s.store.GetEncodedEffects(height, chunkIndex)
	})
}

// readRemoteSlice also returns the size of the whole block. slice is nil after a failure, which the archiver handles.
func (s *blockServer) readRemoteSlice(height uint64, firstChunk, maxBytes int) (slice *blockSlice, blockBytes int) {
	block, blockBytes, err := s.remote.ReadUnverified(height)
	if err != nil {
		return nil, blockBytes
	}
	// The function returns no error.
	slice, _ = cutSlice(block, firstChunk, maxBytes, func(chunkIndex int) ([]byte, error) {
		return blockstore.EncodeEffects(&block.Effects[chunkIndex]), nil
	})
	return slice, blockBytes
}

// cutSlice returns head with its chunks from firstChunk on, up to the one with which they reach maxBytes.
func cutSlice(
	head *protocol.SealedBlock, firstChunk, maxBytes int, getEffects func(chunkIndex int) ([]byte, error),
) (*blockSlice, error) {
	slice := &blockSlice{record: head.Record, block: head.Block}
	for index := firstChunk; index < len(head.Record.Approved.Result.Chunks) && maxBytes > 0; index++ {
		encoding, err := getEffects(index)
		if err != nil {
			return nil, err
		}
		slice.effects, maxBytes = append(slice.effects, encoding), maxBytes-len(encoding)
	}
	return slice, nil
}
