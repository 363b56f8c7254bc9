package client

import (
	"context"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Payout is what an account got from the fee pool for its nodes at the start of an epoch. It is not a transaction.
type Payout = market.Payout

// ListPayouts returns the payouts of account, newest first.
func (c *Client) ListPayouts(ctx context.Context, account uint64, page PageRequest) (Page[Payout], error) {
	request := &remintv1.ListPayoutsRequest{Account: account, Page: page.makeMessage()}
	verifyPage := func(response *remintv1.ListPayoutsResponse) (Page[Payout], error) {
		rows := make([]Payout, len(response.Payouts))
		for index, message := range response.Payouts {
			payout, err := c.verifyPayout(ctx, account, message)
			if err != nil {
				return Page[Payout]{}, err
			}
			rows[index] = payout
		}
		return Page[Payout]{Rows: rows, NextCursor: response.NextCursor, IndexedHeight: response.IndexedHeight}, nil
	}
	return requestPage(ctx, c, storefront.ListPayouts, request, payoutOrder, verifyPage)
}

// verifyPayout derives the payout of message from its proofs and the proven members.
func (c *Client) verifyPayout(ctx context.Context, account uint64, message *remintv1.Payout) (_ Payout, err error) {
	committee := c.committee.Load()
	if message.Epoch > committee.Epoch {
		committee, err = c.GetCommittee(ctx)
		if err != nil {
			return Payout{}, err
		}
	}
	var proof protocol.ValueProof
	if wire.Decode(message.PoolProof, &proof) != nil || proof.NextWrite == nil {
		return Payout{}, newProofError("payout of epoch %d has no write of the fee pool", message.Epoch)
	}
	err = proof.NextWrite.Check(contract.MakeFeePoolKey(), &proof.Seal.Header)
	if err != nil {
		return Payout{}, newProofError("payout of epoch %d: %w", message.Epoch, err)
	}
	err = c.verifySeal(&proof.Seal)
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
