package gateway

import (
	"context"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/timestamp"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// timeProofTimeout covers two batches, and the repetition of one after a change of epoch.
const timeProofTimeout = 3 * protocol.TimeTolerance

// newChallengeQuota shares a batch of time proofs among clients' addresses.
func newChallengeQuota() *quota { return newQuota("challenges", timestamp.MaxBatchChallenges, 1) }

func (s *service) ProveTime(
	ctx context.Context, request *connect.Request[remintv1.ProveTimeRequest],
) (*connect.Response[remintv1.ProveTimeResponse], error) {
	var challenge protocol.Hash
	length := len(request.Msg.Challenge)
	if length != len(challenge) {
		return nil, newError(connect.CodeInvalidArgument, "challenge has %d bytes, expected %d", length, len(challenge))
	}
	copy(challenge[:], request.Msg.Challenge)
	release, err := s.challenges.acquire(identifyClient(request.Peer().Addr), 1)
	if err != nil {
		return nil, err
	}
	defer release()
	type result struct {
		proof protocol.TimeProof
		err   error
	}
	// A cancelled request keeps its quota, so that a client cannot fill a batch by disconnecting.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeProofTimeout)
	defer cancel()
	answer, err := callOnLoop(ctx, s.gateway, func(deliver func(result)) {
		s.gateway.timeProver.ProveTime(challenge, func(proof protocol.TimeProof, err error) {
			deliver(result{proof, err})
		})
	})
	if err == nil {
		err = answer.err
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&remintv1.ProveTimeResponse{Proof: wire.Encode(&answer.proof)}), nil
}
