package gateway

import (
	"context"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

// ProveRange is archiveWork, so that a download of the whole state takes no slot from the reads of players.
func (s *service) ProveRange(ctx context.Context, request *connect.Request[remintv1.ProveRangeRequest]) (*connect.Response[remintv1.ProveRangeResponse], error) {
	start, end := request.Msg.StartKey, request.Msg.EndKey
	if len(start) != state.KeySize || len(end) != state.KeySize {
		return nil, newError(connect.CodeInvalidArgument, "start_key has %d bytes and end_key has %d, expected %d each", len(start), len(end), state.KeySize)
	}
	if err := s.gateway.checkCaughtUp(); err != nil {
		return nil, ConvertError(err)
	}
	response := &remintv1.ProveRangeResponse{}
	err := s.runWork(ctx, identifyClient(request.Peer().Addr), archiveWork, func() error {
		proof, seal, err := s.gateway.replica.ProveRange(state.KeyRange{Start: state.Key(start), End: state.Key(end)}, state.ClientRangeLeafCount)
		if err == nil {
			response.Seal, response.StateProof = wire.Encode(seal), proof
		}
		return err
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	return connect.NewResponse(response), nil
}
