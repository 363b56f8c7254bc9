package safety

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Each draw is one chance for a wrong result (I9), and a void gives every unsealed height a new input,
// and so new attempts. The package comment bounds the total.
const (
	// MaxPendingHeights is the number of heights above the sealed one at which a node signs.
	MaxPendingHeights = 256
	// MaxPipelinedAttempts is the number of inputs of one block for which an executor is counted before
	// the parent result is sealed. After that, only a void in the block itself renews an attempt.
	MaxPipelinedAttempts = 2
	// MaxUnsealedAttempts bounds an executor's attempts that have not led to a seal, in an epoch before Rules6, whose
	// chain has no DrawBudget.
	MaxUnsealedAttempts = 2 * MaxPipelinedAttempts * MaxPendingHeights
	// AttemptRefundInterval is the number of finalized blocks after which one such attempt is refunded.
	AttemptRefundInterval = 256
)

// attemptKey is an executor with an input of one height.
type attemptKey struct {
	executor        int
	parent, blockID protocol.Hash
	voided          string
}

func makeAttemptKey(executor int, header *protocol.ResultHeader) attemptKey {
	return attemptKey{executor: executor, parent: header.Parent, blockID: header.BlockID, voided: string(header.Voided)}
}

// AttemptRecord lists the executors that were counted toward the draw share of Header.
type AttemptRecord struct {
	Header    protocol.ResultHeader
	Executors bitmap.Bitmap
}

// Code implements wire.Coder.
func (r *AttemptRecord) Code(c *wire.Codec) {
	r.Header.Code(c)
	r.Executors.Code(c)
}

// ListUsableSigners returns the signers of the result with header that are not convicted, excluded or counted
// toward another result of the same input.
func (c *Commitments) ListUsableSigners(chain Chain, header *protocol.ResultHeader, signatures []protocol.NodeSignature) (signers []int) {
	resultID := header.ComputeID()
	for _, signature := range signatures {
		counted, isCounted := c.attempts[header.Height][makeAttemptKey(signature.Index, header)]
		isBarred := c.excluded.Has(signature.Index) || chain.ChainState.ConvictedExecutors.Has(signature.Index)
		if (!isCounted || counted == resultID) && !isBarred {
			signers = append(signers, signature.Index)
		}
	}
	return signers
}

// SpendAttempts returns nil unless the node may share the draw of a valid result of an irrevocable block.
// Otherwise it counts the signers of the verified signatures toward that result.
func (c *Commitments) SpendAttempts(chain Chain, header *protocol.ResultHeader, signatures []protocol.NodeSignature) *AttemptRecord {
	signers := slices.DeleteFunc(c.ListUsableSigners(chain, header, signatures), func(executor int) bool { return !c.canSpendAttempt(chain, executor, header) })
	if !c.canShare(chain, header.Height) || len(signers) < c.committee.GetResultQuorum() {
		return nil
	}
	record := &AttemptRecord{Header: *header, Executors: bitmap.New(signers...)}
	c.RestoreAttempts(record)
	return record
}

// canSpendAttempt reports whether executor, a usable signer of header, is within the bounds on attempts.
func (c *Commitments) canSpendAttempt(chain Chain, executor int, header *protocol.ResultHeader) bool {
	attempts, inputCount := c.attempts[header.Height], 0
	if _, isSpent := attempts[makeAttemptKey(executor, header)]; isSpent {
		return true
	}
	for key := range attempts {
		if key.executor == executor && key.blockID == header.BlockID {
			inputCount++
		}
	}
	if inputCount >= MaxPipelinedAttempts && header.Parent != chain.SealedID {
		return false
	}
	if c.committee.Parameters.RulesVersion < protocol.Rules6 {
		return c.unsealedAttempts[executor] < MaxUnsealedAttempts
	}
	return !c.committee.Chain().ExceedsDrawnHeights(header.Height+c.missedHeightCount, chain.SealedHeight)
}

// RestoreAttempts records stored attempts.
func (c *Commitments) RestoreAttempts(record *AttemptRecord) {
	height, resultID := record.Header.Height, record.Header.ComputeID()
	c.sharedHeight = max(c.sharedHeight, height)
	if c.attempts[height] == nil {
		c.attempts[height] = map[attemptKey]protocol.Hash{}
	}
	for executor := range record.Executors.All() {
		if key := makeAttemptKey(executor, &record.Header); c.attempts[height][key] != resultID {
			c.attempts[height][key] = resultID
			c.unsealedAttempts[executor]++
		}
	}
}

// CountUnsealedAttempts returns the attempts of executor that were not refunded.
func (c *Commitments) CountUnsealedAttempts(executor int) int { return c.unsealedAttempts[executor] }

// refundSealedAttempts refunds the attempts that led to the seal of header, and those for an abandoned
// block, which has no draw.
func (c *Commitments) refundSealedAttempts(header *protocol.ResultHeader) {
	sealedID := header.ComputeID()
	for key, resultID := range c.attempts[header.Height] {
		if resultID == sealedID || key.blockID != header.BlockID {
			c.refundAttempt(key.executor)
		}
	}
}

// HandleFinalized is called for each new tip. It refunds attempts now and then, so that no executor is
// excluded for good.
func (c *Commitments) HandleFinalized(height uint64) {
	if height%AttemptRefundInterval == 0 {
		for executor := range c.unsealedAttempts {
			c.refundAttempt(executor)
		}
	}
}

func (c *Commitments) refundAttempt(executor int) {
	c.unsealedAttempts[executor] = max(c.unsealedAttempts[executor]-1, 0)
}
