package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Status is the class of an outcome.
type Status = protocol.Status

// An ok or failed transaction was executed: it consumed its nonce and paid the fee. A skipped copy
// changed nothing, and another copy may still execute until the transaction expires.
const (
	StatusOK      = protocol.StatusOK
	StatusFailed  = protocol.StatusFailed
	StatusSkipped = protocol.StatusSkipped
)

// Receipt is the verified outcome of one ordered copy of a transaction.
type Receipt struct {
	TransactionID Hash
	Status        Status
	// Code is the reason for a failure or skip, such as "sold_out". It is empty for StatusOK.
	Code string
	// Allocated is the serial of a successful BuyDrop or the account of a CreateAccount.
	Allocated uint64
	// Height and Time are those of the block that ordered the transaction.
	Height uint64
	Time   time.Time
	// Proof is the encoding that VerifyReceipt accepts.
	Proof []byte

	reason   protocol.Code
	location events.Location
}

// VerifyReceipt checks, without network access, that proof shows an outcome of the transaction
// with transactionID. Otherwise it returns ErrInvalidProof.
func (c *Client) VerifyReceipt(transactionID Hash, proof []byte) (*Receipt, error) {
	var receipt protocol.Receipt
	if err := wire.Decode(proof, &receipt); err != nil {
		return nil, newProofError("receipt: %w", err)
	}
	if receipt.TransactionID != transactionID {
		return nil, newProofError("receipt is for transaction %s, expected %s", receipt.TransactionID, transactionID)
	}
	if err := receipt.CheckPaths(); err != nil {
		return nil, newProofError("receipt: %w", err)
	}
	if err := c.verifySeal(&receipt.Seal); err != nil {
		return nil, err
	}
	reason, header := receipt.Outcome.Reason, &receipt.Seal.Header
	return &Receipt{
		TransactionID: transactionID, Status: reason.Status(), Code: reason.String(), Allocated: receipt.Outcome.Allocated,
		Height: header.Height, Time: time.UnixMilli(int64(header.TimeMs)), Proof: proof, reason: reason,
		location: events.Location{Height: header.Height, ChunkIndex: receipt.Chunk.Path.Index, Index: receipt.Path.Index},
	}, nil
}

// GetReceipt asks each gateway once for the receipt of an executed transaction. It returns
// ErrNotFound if none supplies it.
func (c *Client) GetReceipt(ctx context.Context, transactionID Hash) (*Receipt, error) {
	return callWithFailover(ctx, c, func(ctx context.Context, g *gateway) (*Receipt, error) {
		response, err := g.service.GetReceipt(ctx, connect.NewRequest(&remintv1.GetReceiptRequest{TransactionId: transactionID[:]}))
		if err != nil {
			return nil, err
		}
		receipt, err := c.VerifyReceipt(transactionID, response.Msg.GetOutcome().GetReceipt())
		if err == nil && receipt.Status == StatusSkipped {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("only a copy skipped as %s", receipt.Code))
		}
		return receipt, err
	})
}

// callWithFailover returns the first answer that ask obtains from a gateway, or ErrNotFound with
// the error of each.
func callWithFailover[T any](ctx context.Context, c *Client, ask func(context.Context, *gateway) (T, error)) (answer T, err error) {
	if len(c.gateways) == 0 {
		return answer, ErrNoGateways
	}
	var failures []error
	var tried gatewaySet
	for g := c.selectGateway(tried); g != nil; g = c.selectGateway(tried) {
		tried |= g.bit
		attemptCtx, cancel := context.WithTimeout(ctx, maxSilenceFactor*c.config.SilenceTimeout)
		answer, err = ask(attemptCtx, g)
		cancel()
		if err == nil || ctx.Err() != nil {
			return answer, err
		}
		failures = append(failures, g.recordFailure(err))
	}
	return answer, fmt.Errorf("%w: %w", ErrNotFound, errors.Join(failures...))
}
