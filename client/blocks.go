package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// SealedBlock is the complete record of one sealed height.
type SealedBlock = protocol.SealedBlock

// BlockRange selects the heights and checks of StreamBlocks.
type BlockRange struct {
	// FromHeight is at least 1, and ToHeight is sealed. Both are inclusive, so a lower ToHeight, such as 0, selects nothing.
	FromHeight, ToHeight uint64
	// VerifyEvidence also checks the executor signatures, draw and approvals behind each seal. The
	// caller must have checked the proofs of possession of the Genesis, and have called GetCommittee
	// after ToHeight was sealed.
	VerifyEvidence bool
}

// StreamBlocks calls visit with each block of heights, in order. It verifies the seal, block,
// transactions, outcomes and writes on all cores, and resumes at another gateway after a failure.
// An error of visit ends it.
func (c *Client) StreamBlocks(ctx context.Context, heights BlockRange, visit func(*SealedBlock) error) error {
	if heights.FromHeight == 0 {
		return errors.New("FromHeight=0, expected at least 1")
	}
	if heights.FromHeight > heights.ToHeight {
		return nil
	}
	stream := blockStream{failover: failover{client: c, required: c.requireLatest(), isDownload: true}, remaining: heights, visit: visit}
	return stream.run(ctx, stream.receiveFrom)
}

// blockStream is the progress of StreamBlocks across gateways.
type blockStream struct {
	failover
	remaining BlockRange
	// parentID is the result ID of the last visited height, or zero.
	parentID Hash
	visit    func(*SealedBlock) error
}

func (s *blockStream) receiveFrom(ctx context.Context, g *connection) error {
	heights := s.remaining
	receive := func(ctx context.Context, emit func([]byte) bool) error {
		watchdog := s.startDownloadWatchdog(ctx)
		request := &remintv1.StreamBlocksRequest{FromHeight: heights.FromHeight, ToHeight: &heights.ToHeight}
		responses, err := g.bulkService.StreamBlocks(watchdog.ctx, connect.NewRequest(request))
		if err != nil {
			return watchdog.stop(err)
		}
		defer responses.Close()
		for range heights.ToHeight - heights.FromHeight + 1 {
			if !watchdog.guard(responses.Receive) || !emit(responses.Msg().GetBlock()) {
				return watchdog.stop(cmp.Or(responses.Err(), errors.New("the stream ended early")))
			}
		}
		return watchdog.stop(nil)
	}
	err := parallel.MapOrdered(ctx, receive, func(data []byte) (*SealedBlock, error) {
		return s.client.verifyBlock(data, heights.VerifyEvidence)
	}, s.visitNext)
	if err != nil {
		return fmt.Errorf("stream height %d: %w", s.remaining.FromHeight, err)
	}
	return nil
}

func (s *blockStream) visitNext(block *SealedBlock) error {
	header := &block.Record.Approved.Result.Header
	if header.Height != s.remaining.FromHeight {
		return newProofError("block has height %d, expected %d", header.Height, s.remaining.FromHeight)
	}
	if s.parentID != (Hash{}) && header.Parent != s.parentID {
		// Both results are sealed, so another gateway's answer must not conceal the conflict.
		return finalError{newProofError("sealed result at height %d has parent %s, expected %s", header.Height, header.Parent, s.parentID)}
	}
	s.parentID = header.ComputeID()
	s.remaining.FromHeight++
	return s.recordVisit(s.visit(block))
}

// GetChunkData returns the encoded transactions and state proof of a chunk of the verified block.
// Gateways keep only recent chunks, so it returns ErrNotFound for old ones.
func (c *Client) GetChunkData(ctx context.Context, block *SealedBlock, chunkIndex int) ([]byte, error) {
	result := &block.Record.Approved.Result
	if chunkIndex < 0 || chunkIndex >= len(result.Chunks) {
		return nil, fmt.Errorf("chunkIndex=%d, but height %d has %d chunks", chunkIndex, result.Header.Height, len(result.Chunks))
	}
	var data []byte
	f := failover{client: c, required: freshness{minHeight: result.Header.Height, ignoresAge: true}, isDownload: true}
	err := f.run(ctx, func(ctx context.Context, g *connection) error {
		watchdog := f.startDownloadWatchdog(ctx)
		request := &remintv1.GetChunkDataRequest{Height: result.Header.Height, ChunkIndex: uint32(chunkIndex)}
		response, err := g.service.GetChunkData(watchdog.ctx, connect.NewRequest(request))
		if err := watchdog.stop(err); err != nil {
			return err
		}
		if protocol.HashChunkData(response.Msg.GetData()) != result.Chunks[chunkIndex].DataHash {
			return newProofError("data of chunk %d at height %d does not match DataHash", chunkIndex, result.Header.Height)
		}
		data = response.Msg.GetData()
		return nil
	})
	return data, err
}
