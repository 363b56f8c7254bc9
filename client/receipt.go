package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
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
	// Code is the reason for a failure or skip, such as "sold_out". It is empty for StatusOK,
	// and "unknown(N)" for a code of later rules.
	Code string
	// Allocated is the serial of a successful BuyDrop, the new account, the entry of an EnterRaffle or the number of a resale.
	// For a failed atomic transaction, it is the index of the step that has Code.
	Allocated uint64
	// Height and Time are those of the block that ordered the transaction.
	Height uint64
	Time   time.Time
	// Proof is the encoding that VerifyReceipt accepts. One from a history or an event stream may have a later seal with
	// the path to Height in place of its own seal.
	Proof []byte

	reason   protocol.Code
	location protocol.Location
}

// VerifyReceipt checks, without network access, that proof shows an outcome of the transaction
// with transactionID. Otherwise it returns ErrInvalidProof.
func (c *Client) VerifyReceipt(transactionID Hash, proof []byte) (*Receipt, error) {
	var receipt protocol.Receipt
	seal, err := protocol.DecodeProof(proof, &receipt)
	if err != nil {
		return nil, newProofError("receipt: %w", err)
	}
	if receipt.TransactionID != transactionID {
		return nil, newProofError("receipt is for transaction %s, expected %s", receipt.TransactionID, transactionID)
	}
	if err := receipt.CheckPaths(); err != nil {
		return nil, newProofError("receipt: %w", err)
	}
	if err := c.verifyProofSeal(seal); err != nil {
		return nil, err
	}
	reason, header := receipt.Outcome.Reason, &receipt.Seal.Header
	return &Receipt{
		TransactionID: transactionID, Status: reason.Status(), Code: market.GetCodeName(reason), Allocated: receipt.Outcome.Allocated,
		Height: header.Height, Time: time.UnixMilli(int64(header.TimeMs)), Proof: proof, reason: reason,
		location: protocol.Location{Height: header.Height, ChunkIndex: receipt.Chunk.Path.Index, Index: receipt.Path.Index},
	}, nil
}

// GetReceipt returns the receipt of an executed transaction. It returns ErrNotFound if the gateways
// deny it and ErrUnavailable if none can tell, and retries while only stale gateways answer.
func (c *Client) GetReceipt(ctx context.Context, transactionID Hash) (*Receipt, error) {
	search := failover{client: c, required: c.requireLatest()}
	return search.findReceipt(ctx, transactionID)
}

func (f *failover) findReceipt(ctx context.Context, transactionID Hash) (*Receipt, error) {
	return findAnswer(ctx, f, func(ctx context.Context, g *connection) (*Receipt, error) {
		response, err := g.service.GetReceipt(ctx, connect.NewRequest(&remintv1.GetReceiptRequest{TransactionId: transactionID[:]}))
		if err != nil {
			return nil, err
		}
		receipt, err := f.client.VerifyReceipt(transactionID, response.Msg.GetOutcome().GetReceipt())
		if err == nil && receipt.Status == StatusSkipped {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("only a copy skipped as %s", receipt.Code))
		}
		return receipt, err
	})
}
