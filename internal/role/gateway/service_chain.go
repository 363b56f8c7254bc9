package gateway

import (
	"context"
	"math"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

func (s *service) GetStatus(ctx context.Context, _ *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
	g := s.gateway
	status, err := callOnLoop(ctx, g, func(deliver func(Status)) { deliver(g.GetStatus()) })
	if err != nil {
		return nil, err
	}
	// The archive has no block at height 0, or at the base of a snapshot, whose count the tip's bounds.
	sealed := &protocol.BlockHeader{Height: status.Seal.Header.Height}
	if sealed.Height >= g.replica.GetFirstHeight() {
		head, err := g.replica.GetHead(sealed.Height)
		if err != nil {
			return nil, ConvertError(err)
		}
		sealed = &head.Block.Header
	} else if sealed.Height > 0 {
		sealed.OrderedTransactions = status.Tip.OrderedTransactions
	}
	tip := &status.Tip
	if tip.Height < sealed.Height {
		tip = sealed
	}
	return connect.NewResponse(&remintv1.GetStatusResponse{
		GenesisHash: g.committee.GenesisHash[:], Ready: status.IsReady, Seal: wire.Encode(&status.Seal),
		OrderedHeight: tip.Height, OrderedTransactions: tip.OrderedTransactions,
		SealedHeight: sealed.Height, SealedTransactions: sealed.OrderedTransactions,
		ConvictedExecutors: ListMembers(tip.ChainState.ConvictedExecutors),
		ConvictedVerifiers: ListMembers(tip.ChainState.ConvictedVerifiers),
		DemotedVerifiers:   ListMembers(g.committee.Sampling().DecodePopulation(tip.ChainState.Demoted).Demoted),
	}), nil
}

// ListMembers returns the indexes in members, as the API states them.
func ListMembers(members bitmap.Bitmap) (indexes []uint32) {
	for index := range members.All() {
		indexes = append(indexes, uint32(index))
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
		if err := s.gateway.waitForAnswered(ctx, lastHeight); err != nil {
			return ConvertError(err)
		}
		if err := s.gateway.checkSealed(lastHeight, s.gateway.getSealedHeight()); err != nil {
			return ConvertError(err)
		}
	}
	client := identifyClient(request.Peer().Addr)
	release, err := s.blockStreams.acquire(client, 1)
	if err != nil {
		return err
	}
	defer release()
	for height := request.Msg.FromHeight; height <= lastHeight; height++ {
		data, err := s.waitForBlock(ctx, client, height)
		if err != nil {
			return s.gateway.convertBlockError(ctx, height, err)
		}
		if err := stream.Send(&remintv1.StreamBlocksResponse{Block: data}); err != nil {
			return err
		}
	}
	return nil
}

// waitForBlock returns the encoded block at height once it is sealed.
func (s *service) waitForBlock(ctx context.Context, client string, height uint64) (data []byte, err error) {
	if err := s.gateway.waitForSeal(ctx, height); err != nil {
		return nil, err
	}
	err = s.runWork(ctx, client, s.selectWorkClass(height), func() error {
		block, err := s.gateway.GetBlock(height)
		if err == nil {
			data = wire.Encode(block)
		}
		return err
	})
	return data, err
}

func (s *service) GetChunkData(ctx context.Context, request *connect.Request[remintv1.GetChunkDataRequest]) (*connect.Response[remintv1.GetChunkDataResponse], error) {
	g, client := s.gateway, identifyClient(request.Peer().Addr)
	// A request that waits for its turn holds no block.
	var head *protocol.SealedBlock
	release, err := s.fetches.waitForTurn(ctx, g.clients.getClientLimits(client), func() error {
		return s.runWork(ctx, client, s.selectWorkClass(request.Msg.Height), func() (err error) {
			head, err = g.getSealedHead(request.Msg.Height)
			return err
		})
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	data, err := g.waitForFetch(ctx, release, func(deliver func([]byte, error)) {
		g.FetchChunkData(&head.Record.Approved.Result, int(request.Msg.ChunkIndex), deliver)
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	return connect.NewResponse(&remintv1.GetChunkDataResponse{Data: data}), nil
}

func (s *service) GetTransition(_ context.Context, request *connect.Request[remintv1.GetTransitionRequest]) (*connect.Response[remintv1.GetTransitionResponse], error) {
	epoch, latest := request.Msg.Epoch, s.gateway.latest.Load()
	if epoch == 0 || epoch > latest.Epoch {
		return nil, newError(connect.CodeNotFound, "epoch=%d has no transition: the latest epoch is %d", epoch, latest.Epoch)
	}
	return connect.NewResponse(&remintv1.GetTransitionResponse{Transition: wire.Encode(latest.FindByEpoch(epoch).Transition)}), nil
}
