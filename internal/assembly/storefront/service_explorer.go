package storefront

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

func (s *service) GetGenesis(ctx context.Context, request *connect.Request[remintv1.GetGenesisRequest]) (*connect.Response[remintv1.GetGenesisResponse], error) {
	buildResponse := func() (*remintv1.GetGenesisResponse, error) {
		committee := s.backend.GetCommittee().FindByEpoch(0)
		text, err := json.Marshal(&committee.Genesis)
		return &remintv1.GetGenesisResponse{Genesis: string(text), GenesisHash: committee.GenesisHash[:]}, err
	}
	return gateway.AnswerFromArchive(ctx, s.backend, request, noHeight, buildResponse)
}

func (s *service) GetPipeline(
	ctx context.Context, _ *connect.Request[remintv1.GetPipelineRequest],
) (*connect.Response[remintv1.GetPipelineResponse], error) {
	return s.backend.SamplePipeline(ctx, func() uint64 { return s.index.OpenLists().Height })
}

func (s *service) ListHeights(ctx context.Context, request *connect.Request[remintv1.ListHeightsRequest]) (*connect.Response[remintv1.ListHeightsResponse], error) {
	height := uint64(math.MaxUint64)
	limit, err := parsePage(request.Msg.Page, &height)
	if err != nil {
		return nil, err
	}
	isOverdue := startPageTimer(ctx)
	buildResponse := func() (*remintv1.ListHeightsResponse, error) {
		response := &remintv1.ListHeightsResponse{}
		sealedHeight := s.backend.GetSealedHeight()
		if cursor := request.Msg.Page.GetCursor(); cursor != "" && height > sealedHeight {
			return nil, fmt.Errorf("%w: cursor=%s is above sealed_height=%d", gateway.ErrNotReady, cursor, sealedHeight)
		}
		height = min(height, sealedHeight)
		for ; height > 0 && len(response.Heights) < limit && (len(response.Heights) == 0 || !isOverdue()); height-- {
			head, err := s.backend.GetHead(height)
			if err != nil && len(response.Heights) > 0 {
				break // The next page reports it.
			} else if err != nil {
				return nil, err
			}
			response.Heights = append(response.Heights, summarizeHeight(head))
		}
		if height > 0 {
			response.NextCursor = formatCursor(height)
		}
		return response, nil
	}
	return gateway.AnswerFromArchive(ctx, s.backend, request, height-min(height, uint64(limit)), buildResponse)
}

func (s *service) GetHeight(ctx context.Context, request *connect.Request[remintv1.GetHeightRequest]) (*connect.Response[remintv1.GetHeightResponse], error) {
	response, err := s.describeHeight(ctx, request)
	isPruned := errors.Is(err, replica.ErrNotRetained) || errors.Is(err, segments.ErrDamaged)
	if !isPruned || !request.Msg.SealSuffices {
		return response, err
	}
	seal, err := s.backend.FetchSeal(ctx, request.Msg.Height)
	if err != nil {
		return nil, gateway.ConvertError(err)
	}
	return connect.NewResponse(&remintv1.GetHeightResponse{Seal: seal}), nil
}

func (s *service) describeHeight(
	ctx context.Context, request *connect.Request[remintv1.GetHeightRequest],
) (*connect.Response[remintv1.GetHeightResponse], error) {
	buildResponse := func() (*remintv1.GetHeightResponse, error) {
		head, err := s.backend.GetSealedHead(request.Msg.Height)
		if err != nil {
			return nil, err
		}
		approved, seal := &head.Record.Approved, head.Record.GetSeal()
		resultID := seal.Header.ComputeID()
		response := &remintv1.GetHeightResponse{
			Summary: summarizeHeight(head), Seal: wire.Encode(&seal), BlockId: seal.Header.BlockID[:], ResultId: resultID[:],
			StateRoot: seal.Header.StateRoot[:], VoidedBatches: gateway.ListMembers(seal.Header.Voided),
			Decisions: convertDecisions(&head.Block),
		}
		for _, signature := range approved.Executors {
			response.Executors = append(response.Executors, uint32(signature.Index))
		}
		committee := s.backend.GetCommittee().FindByHeight(seal.Header.Height)
		// The seal does not cover the evidence, so it may be invalid.
		approvers, _ := committee.Sampling().ListApprovers(approved)
		for chunkIndex, chunkRange := range committee.Results().SplitChunks(&head.Block, seal.Header.Voided) {
			chunk := &approved.Result.Chunks[chunkIndex]
			summary := &remintv1.ChunkSummary{StartRoot: chunk.StartRoot[:], EndRoot: chunk.EndRoot[:], TransactionCount: uint32(chunkRange.CountTransactions())}
			if chunkIndex < len(approvers) {
				summary.Approvers = gateway.ListMembers(approvers[chunkIndex])
			}
			for _, batch := range chunkRange.Headers {
				summary.Authors = append(summary.Authors, uint32(batch.Author))
			}
			response.Chunks = append(response.Chunks, summary)
		}
		return response, nil
	}
	return gateway.AnswerFromArchive(ctx, s.backend, request, request.Msg.Height, buildResponse)
}

func (s *service) ListChunkEvents(ctx context.Context, request *connect.Request[remintv1.ListChunkEventsRequest]) (*connect.Response[remintv1.ListChunkEventsResponse], error) {
	location := protocol.Location{Height: request.Msg.Height, ChunkIndex: int(request.Msg.ChunkIndex)}
	buildResponse := func() (*remintv1.ListChunkEventsResponse, error) {
		head, err := s.backend.GetSealedHead(location.Height)
		if err != nil {
			return nil, err
		}
		if chunkCount := len(head.Record.Approved.Result.Chunks); location.ChunkIndex >= chunkCount {
			return nil, fmt.Errorf("%w: chunk_index=%d, but height %d has %d chunks",
				gateway.ErrNotFound, location.ChunkIndex, location.Height, chunkCount)
		}
		messages, err := s.listEvents(nil, location, false, func(protocol.Location, *market.Event) bool { return true })
		return &remintv1.ListChunkEventsResponse{Events: messages}, err
	}
	return gateway.AnswerFromArchive(ctx, s.backend, request, location.Height, buildResponse)
}

func (s *service) ListDecisions(ctx context.Context, request *connect.Request[remintv1.ListDecisionsRequest]) (*connect.Response[remintv1.ListDecisionsResponse], error) {
	newest := uint64(math.MaxUint64)
	limit, err := parsePage(request.Msg.Page, &newest)
	if err != nil {
		return nil, err
	}
	isOverdue := startPageTimer(ctx)
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListDecisionsResponse, error) {
		if err := checkCursorHeight(lists, request.Msg.Page, newest); err != nil {
			return nil, err
		}
		response := &remintv1.ListDecisionsResponse{IndexedHeight: lists.Height}
		heights, err := lists.ListDecisionHeights(newest, limit+1)
		for _, height := range heights {
			if len(response.Decisions) >= limit || len(response.Decisions) > 0 && isOverdue() {
				response.NextCursor = formatCursor(height)
				return response, nil
			}
			head, headErr := s.backend.GetHead(height)
			if headErr != nil {
				err = headErr
				break
			}
			response.Decisions, newest = append(response.Decisions, convertDecisions(&head.Block)...), height-1
		}
		if err != nil && len(response.Decisions) > 0 {
			// The page ends above the heights that cannot be read, and the next page reports them.
			response.NextCursor, err = formatCursor(newest), nil
		}
		return response, err
	})
}

func summarizeHeight(head *protocol.SealedBlock) *remintv1.HeightSummary {
	header, payload := &head.Block.Header, &head.Block.Payload
	return &remintv1.HeightSummary{
		Height: header.Height, TimeMs: header.TimeMs, TransactionCount: uint32(payload.CountTransactions()), BatchCount: uint32(len(payload.Batches)),
		ChunkCount: uint32(len(head.Record.Approved.Result.Chunks)), DecisionCount: uint32(len(payload.Decisions)),
	}
}

func convertDecisions(block *protocol.Block) (messages []*remintv1.Decision) {
	for _, certified := range block.Payload.Decisions {
		decision := certified.Decision
		messages = append(messages, &remintv1.Decision{
			Height: block.Header.Height, Kind: decision.Kind.String(), Index: uint32(decision.Index),
			SubjectHeight: decision.Height, Signers: gateway.ListMembers(certified.Quorum.Signers),
		})
	}
	return messages
}
