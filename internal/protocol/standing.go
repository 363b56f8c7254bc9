package protocol

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxBlockDecisions bounds the decisions of a block, each of which costs a voter one pairing.
	MaxBlockDecisions = 8
	// MaxVoids bounds Standing.Voids.
	MaxVoids = 4096
	// MaxReportAge is the number of heights for which a SilenceReport is usable.
	MaxReportAge = 200
)

// Void names an ordered batch that all nodes skip.
type Void struct {
	Height     uint64
	BatchIndex int
}

// Code implements wire.Coder.
func (v *Void) Code(c *wire.Codec) {
	wire.Uint(c, &v.Height)
	wire.Uint(c, &v.BatchIndex)
}

// Standing is the state that blocks carry forward. It is immutable.
type Standing struct {
	// SealedHeight is the height of the latest seal in the chain.
	SealedHeight uint64
	// KeptHeight is the highest height that can no longer lose a batch. It is at least SealedHeight.
	KeptHeight uint64
	// Voids holds the voided batches above SealedHeight, in order of decision.
	Voids []Void
	// Demoted holds at most f verifiers, which come last in the samples of this block's result.
	Demoted                                bitmap.Bitmap
	ConvictedExecutors, ConvictedVerifiers bitmap.Bitmap
}

// Code implements wire.Coder.
func (s *Standing) Code(c *wire.Codec) {
	wire.Uint(c, &s.SealedHeight)
	wire.Uint(c, &s.KeptHeight)
	wire.List(c, &s.Voids, MaxVoids)
	s.Demoted.Code(c)
	s.ConvictedExecutors.Code(c)
	s.ConvictedVerifiers.Code(c)
}

// GetVoided returns the indexes of the voided batches of height, which must exceed SealedHeight.
func (s *Standing) GetVoided(height uint64) bitmap.Bitmap {
	var voided bitmap.Bitmap
	for _, void := range s.Voids {
		if void.Height == height {
			voided.Set(void.BatchIndex)
		}
	}
	return voided
}

// DecisionKind says what a consensus quorum attests. The numbers are part of the format.
type DecisionKind uint8

// The kinds of Decision. In a conviction, Index is the node and Height is 0.
const (
	// VoidBatch voids the batch with Index at Height.
	VoidBatch DecisionKind = iota
	// KeepHeight ends voiding at Height, where a result with Index voided batches was approved.
	KeepHeight
	// ConvictWrongResult convicts an executor that signed a result which failed a challenge,
	// contradicts the sealed one, or conflicts with another of its own.
	ConvictWrongResult
	// ConvictFalseChallenge convicts a verifier that challenged a correct chunk.
	ConvictFalseChallenge
	// ConvictWrongApproval convicts a verifier that approved a wrong chunk or signed a wrong tag.
	ConvictWrongApproval
)

var decisionNames = []string{"void_batch", "keep_height", "wrong_result", "false_challenge", "wrong_approval"}

func (k DecisionKind) String() string { return getName(decisionNames, k) }

// Decision is a change to Standing that each signer checked for itself.
type Decision struct {
	Kind   DecisionKind
	Height uint64
	Index  int
}

// Code implements wire.Coder.
func (d *Decision) Code(c *wire.Codec) {
	wire.Uint(c, &d.Kind)
	if d.Kind > ConvictWrongApproval {
		c.Reject("unknown decision kind %d", uint8(d.Kind))
	}
	wire.Uint(c, &d.Height)
	wire.Uint(c, &d.Index)
}

// MakeDecisionStatement returns a consensus node's vote for decision.
func (c *Committee) MakeDecisionStatement(decision Decision) []byte {
	return c.MakeStatement(DomainDecision, Hash{}, uint64(decision.Kind), decision.Height, uint64(decision.Index))
}

// CertifiedDecision is a decision with the votes of a quorum.
type CertifiedDecision struct {
	Decision Decision
	Quorum   QuorumSignature
}

// Code implements wire.Coder.
func (d *CertifiedDecision) Code(c *wire.Codec) {
	d.Decision.Code(c)
	d.Quorum.Code(c)
}

// SilenceReport lists the verifiers that a consensus node, at finalized Height, finds silent.
type SilenceReport struct {
	Height uint64
	Silent bitmap.Bitmap
	Signer NodeSignature
}

// Code implements wire.Coder.
func (r *SilenceReport) Code(c *wire.Codec) {
	wire.Uint(c, &r.Height)
	r.Silent.Code(c)
	r.Signer.Code(c)
}

// MakeSilenceStatement returns the signed bytes of report.
func (c *Committee) MakeSilenceStatement(report *SilenceReport) []byte {
	return c.MakeStatement(DomainSilenceReport, HashValue(DomainSilenceReport, &report.Silent), report.Height)
}

// Allows reports whether decision is applicable to s and changes it.
func (s *Standing) Allows(decision Decision) bool {
	switch decision.Kind {
	case VoidBatch:
		return decision.Height > s.KeptHeight && decision.Index < MaxBlockBatches && len(s.Voids) < MaxVoids &&
			!slices.Contains(s.Voids, Void{decision.Height, decision.Index})
	case KeepHeight:
		return decision.Height > s.KeptHeight && decision.Index == s.GetVoided(decision.Height).Count()
	case ConvictWrongResult:
		return decision.Index < MaxRoleSize && !s.ConvictedExecutors.Has(decision.Index)
	default:
		return decision.Index < MaxRoleSize && !s.ConvictedVerifiers.Has(decision.Index)
	}
}

// ApplyDecision returns s after decision, which s must allow.
func (s Standing) ApplyDecision(decision Decision) Standing {
	switch decision.Kind {
	case VoidBatch:
		s.Voids = append(slices.Clip(s.Voids), Void{decision.Height, decision.Index})
	case KeepHeight:
		s.KeptHeight = decision.Height
	case ConvictWrongResult:
		s.ConvictedExecutors = s.ConvictedExecutors.Clone()
		s.ConvictedExecutors.Set(decision.Index)
	default:
		s.ConvictedVerifiers = s.ConvictedVerifiers.Clone()
		s.ConvictedVerifiers.Set(decision.Index)
	}
	return s
}

// ApplySeal returns s after a seal of height, which must exceed SealedHeight.
func (s Standing) ApplySeal(height uint64) Standing {
	s.SealedHeight, s.KeptHeight = height, max(s.KeptHeight, height)
	s.Voids = slices.DeleteFunc(slices.Clone(s.Voids), func(void Void) bool { return void.Height <= height })
	return s
}

// ComputeStanding returns the Standing of the child of parent that has payload. It checks every
// rule except the signatures, which VerifyPayloadSignatures checks.
func (c *Committee) ComputeStanding(parent *BlockHeader, payload *Payload) (Standing, error) {
	standing := parent.Standing
	if payload.Seal != nil {
		height := payload.Seal.Header.Height
		if height <= standing.SealedHeight || height > parent.Height {
			return Standing{}, newInvalidError("seal height %d: expected %d to %d", height, standing.SealedHeight+1, parent.Height)
		}
		standing = standing.ApplySeal(height)
	}
	for _, certified := range payload.Decisions {
		if certified.Decision.Height > parent.Height || !standing.Allows(certified.Decision) {
			return Standing{}, newInvalidError("decision %+v after height %d", certified.Decision, parent.Height)
		}
		standing = standing.ApplyDecision(certified.Decision)
	}
	if len(payload.SilenceReports) > 0 {
		if len(payload.SilenceReports) < c.GetQuorum() {
			return Standing{}, newInvalidError("silence reports: found %d, expected %d", len(payload.SilenceReports), c.GetQuorum())
		}
		previous := -1
		for _, report := range payload.SilenceReports {
			if report.Signer.Index <= previous || report.Height > parent.Height || parent.Height-report.Height > MaxReportAge {
				return Standing{}, newInvalidError("silence report of node %d at height %d", report.Signer.Index, report.Height)
			}
			previous = report.Signer.Index
		}
		standing.Demoted = c.ComputeDemoted(payload.SilenceReports, standing.ConvictedVerifiers)
	}
	return standing, nil
}

// ComputeDemoted returns at most f verifiers: the convicted, then those that the most reports
// name. A verifier needs f+1 reports, so faulty consensus nodes alone cannot demote it.
func (c *Committee) ComputeDemoted(reports []SilenceReport, convicted bitmap.Bitmap) bitmap.Bitmap {
	counts := make([]int, len(c.Verifiers))
	var candidates []int
	for verifier := range counts {
		for _, report := range reports {
			if report.Silent.Has(verifier) {
				counts[verifier]++
			}
		}
		if convicted.Has(verifier) {
			counts[verifier] = len(c.Consensus) + 1
		}
		if counts[verifier] > c.GetFaultBound(peer.Consensus) {
			candidates = append(candidates, verifier)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(counts[b], counts[a]) })
	var demoted bitmap.Bitmap
	for _, verifier := range candidates[:min(len(candidates), c.GetFaultBound(peer.Verifier))] {
		demoted.Set(verifier)
	}
	return demoted
}

// VerifyPayloadSignatures verifies the decisions and silence reports of payload. The caller
// verifies the seal, which it usually has seen before.
func (c *Committee) VerifyPayloadSignatures(payload *Payload) error {
	for _, certified := range payload.Decisions {
		if err := c.VerifyQuorum(c.MakeDecisionStatement(certified.Decision), certified.Quorum); err != nil {
			return err
		}
	}
	var batch eddsa.Batch
	for _, report := range payload.SilenceReports {
		if err := c.addSignatures(&batch, peer.Consensus, c.MakeSilenceStatement(&report), []NodeSignature{report.Signer}); err != nil {
			return err
		}
	}
	if allValid, _ := batch.Verify(); !allValid {
		return newInvalidError("silence report signature")
	}
	return nil
}
