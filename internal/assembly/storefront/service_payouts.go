package storefront

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func (s *service) ListPayouts(
	ctx context.Context, request *connect.Request[remintv1.ListPayoutsRequest],
) (*connect.Response[remintv1.ListPayoutsResponse], error) {
	account, newestEpoch := request.Msg.Account, uint64(math.MaxUint64)
	limit, err := parsePage(request.Msg.Page, &newestEpoch)
	if err != nil {
		return nil, err
	}
	isOverdue := startPageTimer(ctx)
	return answerList(ctx, s, request, 1, func(lists index.Lists) (*remintv1.ListPayoutsResponse, error) {
		// A cursor follows a later epoch. The payout of its own is certain only once that epoch has ended.
		current := s.backend.GetCommittee().FindByHeight(lists.Height)
		if cursor := request.Msg.Page.GetCursor(); cursor != "" && newestEpoch >= current.Epoch {
			return nil, fmt.Errorf("%w: cursor=%s is not below epoch=%d of indexed_height=%d",
				replica.ErrIndexLagging, cursor, current.Epoch, lists.Height)
		}
		response := &remintv1.ListPayoutsResponse{IndexedHeight: lists.Height}
		epochs := listPayingEpochs(current.FindByEpoch(newestEpoch), account)
		for _, committee := range epochs {
			hasRows := len(response.Payouts) > 0
			if hasRows && (len(response.Payouts) == limit || isOverdue() || proto.Size(response) >= maxPageBytes) {
				response.NextCursor = formatNumber(committee.Epoch)
				break
			}
			payout, err := s.findPayout(committee, account)
			if err != nil && hasRows {
				// The page ends above an epoch that cannot be read, and the next page reports the error.
				response.NextCursor = formatNumber(committee.Epoch)
				break
			}
			if err != nil {
				return nil, err
			}
			if payout != nil {
				response.Payouts = append(response.Payouts, payout)
			}
		}
		return response, nil
	})
}

// listPayingEpochs returns, from newest down, the epochs after the first in which account was a payout account.
// An epoch without transactions defers its payout, so each of them may have begun with one.
func listPayingEpochs(newest *protocol.Committee, account uint64) []*protocol.Committee {
	var epochs []*protocol.Committee
	payingCount := 0
	for committee := newest; committee.Previous != nil; committee = committee.Previous {
		epochs = append(epochs, committee)
		if slices.Contains(slices.Collect(maps.Values(committee.Previous.PayoutAccounts)), account) {
			payingCount = len(epochs)
		}
	}
	return epochs[:payingCount]
}

// findPayout returns what account got at the start of the epoch of committee, or nil. Every chunk of a new epoch
// begins with the payout, so the proof of the pool at the base height is its write.
func (s *service) findPayout(committee *protocol.Committee, account uint64) (*remintv1.Payout, error) {
	keys := []state.Key{contract.MakeFeePoolKey(), contract.MakeAccountKey(account)}
	_, values, err := s.backend.ReadValues(keys, new(committee.GetBaseHeight()))
	if err != nil {
		return nil, err
	}
	var poolProof protocol.ValueProof
	err = wire.Decode(values[0].Proof, &poolProof)
	if err != nil {
		return nil, err
	}
	payout := market.DerivePayout(committee, account, &poolProof)
	if payout.Amount == 0 || len(values[1].Value) == 0 {
		return nil, nil
	}
	return &remintv1.Payout{
		Epoch: payout.Epoch, Height: payout.Height, TimeMs: payout.TimeMs, Amount: payout.Amount,
		PoolProof: values[0].Proof, AccountProof: values[1].Proof,
	}, nil
}
