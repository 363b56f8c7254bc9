package replica

import (
	"errors"

	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// remoteRequestCostBytes is charged for a request that reads the external archive, which loads whole pages.
const remoteRequestCostBytes = 512 << 10

// blockReader reads fetch.Blocks from the local store, or else from the external archive.
type blockReader struct {
	store *blockstore.Store
	// remote is nil without an external archive.
	remote *archive.Bucket
}

// encodeReply returns the reply to request, or nil without its first block, and the cost in bytes of its reads of the external archive.
func (s *blockReader) encodeReply(request *BlocksName) (reply []byte, remoteBytes int, err error) {
	var body []byte
	var count uint64
	span, firstChunk := request.Heights, request.FirstChunk
	for ; count <= span.Last-span.First && count < maxRequestHeights && len(body) < replyBytes; count++ {
		height, maxBytes := span.First+count, replyBytes-len(body)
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
	if count == 0 {
		return nil, remoteBytes, nil
	}
	return wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &count)
		c.Fixed(body)
	})), remoteBytes, nil
}

func (s *blockReader) readLocalSlice(height uint64, firstChunk, maxBytes int) (*blockSlice, error) {
	head, err := s.store.GetHead(height)
	if err != nil {
		return nil, err
	}
	return cutSlice(head, firstChunk, maxBytes, func(chunkIndex int) ([]byte, error) {
		return s.store.GetEncodedEffects(height, chunkIndex)
	})
}

// readRemoteSlice also returns the size of the whole block. slice is nil after a failure, which the archiver handles.
func (s *blockReader) readRemoteSlice(height uint64, firstChunk, maxBytes int) (slice *blockSlice, blockBytes int) {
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
