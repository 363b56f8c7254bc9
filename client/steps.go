package client

import (
	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// makeStepEvents returns the Steps of event, whose transaction is atomic.
func makeStepEvents(event Event, transaction *protocol.Transaction) (steps []Event) {
	for index := range transaction.Atomic.Steps {
		step, fields, receipt := event, transaction.ExtractStep(index), *event.Receipt
		step.Account, step.Nonce, step.Operation = fields.Account, fields.Nonce, market.DecodeOperation(fields.Payload)
		step.Receipt, receipt.Allocated = &receipt, 0
		steps = append(steps, step)
	}
	return steps
}

// verifyAllocations is VerifyAmounts for a successful atomic transaction.
func (c *Client) verifyAllocations(event *Event, data []byte) error {
	result, seal, err := openResultProof(event.location, data)
	if err != nil {
		return newProofError("steps of transaction %s: %w", event.Transaction.id, err)
	}
	if result.TransactionID != event.Transaction.id || len(result.Allocated) != len(event.Steps) {
		return newProofError("steps of transaction %s: the proof is for %s", event.Transaction.id, result.TransactionID)
	}
	err = c.verifyProofSeal(seal)
	if err != nil {
		return err
	}
	for index, allocated := range result.Allocated {
		event.Steps[index].Receipt.Allocated = allocated
	}
	event.AmountsProof = data
	return nil
}

func openResultProof(at protocol.Location, data []byte) (result contract.AtomicResult, seal *protocol.ProofSeal, err error) {
	var proof protocol.ValueProof
	if seal, err = protocol.DecodeProof(data, &proof); err != nil {
		return result, nil, err
	}
	value, err := proof.GetWrittenValue(contract.MakeAtomicResultKey(at.Index), at)
	if err == nil {
		result, err = contract.DecodeAtomicResult(value)
	}
	return result, seal, err
}

// completeSteps is completeAmounts for an atomic transaction.
func (c *Client) completeSteps(event *Event, message *remintv1.Event) error {
	if event.Receipt.Status != StatusOK {
		return nil
	}
	if len(message.Operations) != len(event.Steps) {
		return newProofError("transaction %s has %d operations, expected %d",
			event.Transaction.id, len(message.Operations), len(event.Steps))
	}
	err := c.verifyAllocations(event, message.AmountsProof)
	if err != nil {
		return err
	}
	for index, step := range message.Operations {
		err := c.completeAmounts(&event.Steps[index], step)
		if err != nil {
			return err
		}
	}
	return nil
}
