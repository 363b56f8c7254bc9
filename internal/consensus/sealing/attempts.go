package sealing

import (
	"slices"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/protocol"
)

// Each draw is one chance for a wrong result (I9), and a void gives every unsealed height a new input,
// and so new attempts. These constants bound the total; docs/guarantees.md derives its figures from them.
const (
	// maxPipelinedAttempts is the number of inputs of one block for which an executor is counted before
	// the parent result is sealed. After that, only a void in the block itself renews an attempt.
	maxPipelinedAttempts = 2
	// maxUnsealedAttempts bounds an executor's attempts, at all heights, that have not led to a seal. It
	// covers two voids that each supersede all pipelined attempts.
	maxUnsealedAttempts = 2 * maxPipelinedAttempts * maxPendingHeights
	// attemptRefundInterval is the number of finalized blocks after which one such attempt is refunded.
	attemptRefundInterval = 256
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

// listUsableSigners returns the signers of c that are neither convicted nor counted toward another
// result of the same input.
func (s *Sealer) listUsableSigners(state *heightState, c *candidate) []int {
	var signers []int
	for _, signature := range c.signatures {
		counted, isCounted := state.attempts[makeAttemptKey(signature.Index, &c.result.Header)]
		if (!isCounted || counted == c.id) && !s.tip.Standing.ConvictedExecutors.Has(signature.Index) {
			signers = append(signers, signature.Index)
		}
	}
	return signers
}

// canSpendAttempt reports whether executor, a usable signer of header, is within the bounds on attempts.
func (s *Sealer) canSpendAttempt(state *heightState, executor int, header *protocol.ResultHeader) bool {
	if _, isSpent := state.attempts[makeAttemptKey(executor, header)]; isSpent {
		return true
	}
	inputCount := 0
	for key := range state.attempts {
		if key.executor == executor && key.blockID == header.BlockID {
			inputCount++
		}
	}
	return s.unsealedAttempts[executor] < maxUnsealedAttempts && (inputCount < maxPipelinedAttempts || header.Parent == s.sealedID)
}

// shareDraw spends the attempts of the signers of the valid candidate c, and sends the draw share.
func (s *Sealer) shareDraw(state *heightState, c *candidate) {
	if c.shared || len(c.result.Chunks) == 0 {
		return
	}
	signers := slices.DeleteFunc(s.listUsableSigners(state, c), func(executor int) bool { return !s.canSpendAttempt(state, executor, &c.result.Header) })
	if len(signers) < s.committee.GetResultQuorum() {
		return
	}
	c.shared = true
	record := &attemptRecord{Header: c.result.Header}
	for _, executor := range signers {
		record.Executors.Set(executor)
	}
	s.spendAttempts(state, record)
	batch := s.makeHeightBatch(state, kindAttempt, c.id, record)
	s.signDurably(batch, s.config.Identity.ShareKey, s.committee.MakeDrawStatement(c.id), func(share bls.Signature) {
		c.drawShare = &protocol.DrawShare{Height: state.height, ResultID: c.id, Share: share, Hint: share.ComputeHint()}
		s.env.Send(c.drawShare, s.executors...)
	})
}

func (s *Sealer) spendAttempts(state *heightState, record *attemptRecord) {
	resultID := record.Header.ComputeID()
	for executor := range record.Executors.All() {
		if key := makeAttemptKey(executor, &record.Header); state.attempts[key] != resultID {
			state.attempts[key] = resultID
			s.unsealedAttempts[executor]++
		}
	}
}

// refundSealedAttempts refunds the attempts of state that led to the latest seal, and those for an
// abandoned block, which has no draw.
func (s *Sealer) refundSealedAttempts(state *heightState) {
	for key, resultID := range state.attempts {
		if resultID == s.sealedID || key.blockID != s.seal.Header.BlockID {
			s.refundAttempt(key.executor)
		}
	}
}

// refundPeriodically is called for each new tip, so that no executor is excluded for good.
func (s *Sealer) refundPeriodically() {
	if s.tip.Height%attemptRefundInterval == 0 {
		for executor := range s.unsealedAttempts {
			s.refundAttempt(executor)
		}
	}
}

func (s *Sealer) refundAttempt(executor int) {
	s.unsealedAttempts[executor] = max(s.unsealedAttempts[executor]-1, 0)
}
