package gateway

import (
	"context"
	"math"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func (s *service) GetStatus(ctx context.Context, _ *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
	g := s.gateway
	status, err := callOnLoop(ctx, g, func(deliver func(Status)) { deliver(g.GetStatus()) })
	if err != nil {
		return nil, err
	}
	sealed := &g.committee.MakeGenesisBlock().Header
	if height := status.Seal.Header.Height; height > 0 {
		head, err := g.replica.GetHead(height)
		if err != nil {
			return nil, convertError(err)
		}
		sealed = &head.Block.Header
	}
	tip := &status.Tip
	if tip.Height < sealed.Height {
		tip = sealed
	}
	return connect.NewResponse(&remintv1.GetStatusResponse{
		GenesisHash: g.committee.GenesisHash[:], Ready: status.IsReady, Seal: wire.Encode(&status.Seal),
		OrderedHeight: tip.Height, OrderedTransactions: tip.OrderedTransactions,
		SealedHeight: sealed.Height, SealedTransactions: sealed.OrderedTransactions,
		ConvictedExecutors: listMembers(tip.Standing.ConvictedExecutors, len(g.committee.Executors)),
		ConvictedVerifiers: listMembers(tip.Standing.ConvictedVerifiers, len(g.committee.Verifiers)),
		DemotedVerifiers:   listMembers(tip.Standing.Demoted, len(g.committee.Verifiers)),
	}), nil
}

func listMembers(members bitmap.Bitmap, roleSize int) (indexes []uint32) {
	for index := range roleSize {
		if members.Has(index) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (s *service) StreamBlocks(ctx context.Context, request *connect.Request[remintv1.StreamBlocksRequest], stream *connect.ServerStream[remintv1.StreamBlocksResponse]) error {
	lastHeight := uint64(math.MaxUint64)
	if request.Msg.FromHeight == 0 {
		return newError(connect.CodeInvalidArgument, "from_height=0, expected at least 1")
	}
	if request.Msg.ToHeight != nil {
		lastHeight = *request.Msg.ToHeight
		if err := s.gateway.checkSealed(lastHeight, s.gateway.replica.GetSeal().Header.Height); err != nil {
			return convertError(err)
		}
	}
	release, err := s.subscriptions.acquire(identifyClient(request.Peer().Addr), 1)
	if err != nil {
		return err
	}
	defer release()
	for height := request.Msg.FromHeight; height <= lastHeight; height++ {
		data, err := s.waitForBlock(ctx, height)
		if err != nil {
			return convertError(err)
		}
		if err := stream.Send(&remintv1.StreamBlocksResponse{Block: data}); err != nil {
			return err
		}
	}
	return nil
}

// waitForBlock returns the encoded block at height once it is sealed.
func (s *service) waitForBlock(ctx context.Context, height uint64) (data []byte, err error) {
	// The channel is loaded before the height, so a seal between the two still closes it.
	for next := s.gateway.nextSeal.Load(); s.gateway.replica.GetSeal().Header.Height < height; next = s.gateway.nextSeal.Load() {
		select {
		case <-*next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	err = s.readArchive(ctx, func() error {
		block, err := s.gateway.GetBlock(height)
		if err == nil {
			data = wire.Encode(block)
		}
		return err
	})
	return data, err
}

func (s *service) GetChunkData(ctx context.Context, request *connect.Request[remintv1.GetChunkDataRequest]) (*connect.Response[remintv1.GetChunkDataResponse], error) {
	g := s.gateway
	var head *protocol.SealedBlock
	err := g.checkSealed(request.Msg.Height, g.replica.GetSeal().Header.Height)
	if err == nil {
		err = s.readArchive(ctx, func() (err error) {
			head, err = g.replica.GetHead(request.Msg.Height)
			return err
		})
	}
	if err != nil {
		return nil, convertError(err)
	}
	type fetched struct {
		data []byte
		err  error
	}
	result, err := callOnLoop(ctx, g, func(deliver func(fetched)) {
		g.FetchChunkData(&head.Record.Approved.Result, int(request.Msg.ChunkIndex), func(data []byte, err error) { deliver(fetched{data, err}) })
	})
	if err != nil {
		return nil, err
	}
	if result.err != nil {
		return nil, convertError(result.err)
	}
	return connect.NewResponse(&remintv1.GetChunkDataResponse{Data: result.data}), nil
}
