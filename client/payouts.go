package client

import (
	"context"
	"errors"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Payout is what an account got from the fee pool for its nodes at the start of an epoch. It is not a transaction.
type Payout = market.Payout

// ListPayouts returns the payouts of account, newest first. Page.UnknownCount counts those of epochs with later rules
// than this package has.
func (c *Client) ListPayouts(ctx context.Context, account uint64, page PageRequest) (Page[Payout], error) {
	request := &remintv1.ListPayoutsRequest{Account: account, Page: page.makeMessage(), Ancestry: c.makeAncestryRequest()}
	verifyPage := func(response *remintv1.ListPayoutsResponse) (Page[Payout], error) {
		verified := Page[Payout]{Rows: []Payout{}, NextCursor: response.NextCursor, IndexedHeight: response.IndexedHeight}
		for _, message := range response.Payouts {
			switch payout, err := c.verifyPayout(ctx, account, message); {
			case errors.Is(err, protocol.ErrUnsupportedRules):
				verified.UnknownCount++
			case err != nil:
				return Page[Payout]{}, err
			default:
				verified.Rows = append(verified.Rows, payout)
			}
		}
		return verified, nil
	}
	return requestClaimedPage(ctx, c, storefront.ListPayouts, request, payoutOrder, verifyPage)
}

// verifyPayout derives the payout of message from its proofs and the proven members.
func (c *Client) verifyPayout(ctx context.Context, account uint64, message *remintv1.Payout) (_ Payout, err error) {
	committee := c.committee.Load()
	if message.Epoch > committee.Epoch {
		_, err = c.GetCommittee(ctx)
		// The epochs before one with later rules are known even after that error.
		if committee = c.committee.Load(); err != nil && message.Epoch > committee.Epoch {
			return Payout{}, err
		}
	}
	var proof protocol.ValueProof
	seal, err := protocol.DecodeProof(message.PoolProof, &proof)
	if err != nil || proof.NextWrite == nil {
		return Payout{}, newProofError("payout of epoch %d has no write of the fee pool", message.Epoch)
	}
	err = proof.NextWrite.Check(contract.MakeFeePoolKey(), &proof.Seal.Header)
	if err != nil {
		return Payout{}, newProofError("payout of epoch %d: %w", message.Epoch, err)
	}
	err = c.verifyProofSeal(seal)
	if err != nil {
		return Payout{}, err
	}
	payout := market.DerivePayout(committee, account, &proof)
	baseHeight := committee.FindByEpoch(payout.Epoch).GetBaseHeight()
	answer, err := c.verifyValueProofs(QueryAccount(account).AtHeight(baseHeight), 0, [][]byte{message.AccountProof})
	if err == nil && (answer.Account == nil || payout.Amount == 0) {
		err = newProofError("epoch %d began with no payout to account %d", message.Epoch, account)
	}
	return payout, err
}
