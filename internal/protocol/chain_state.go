package protocol

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// MaxBlockDecisions bounds the decisions of a block, each of which costs a voter one pairing.
	MaxBlockDecisions = 8
	// MaxVoids bounds ChainState.Voids.
	MaxVoids = 4096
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

// ChainState is the state that blocks carry forward. It is immutable.
type ChainState struct {
	// SealedHeight is the height of the latest seal in the chain.
	SealedHeight uint64
	// KeptHeight is the highest height that can no longer lose a batch. It is at least SealedHeight.
	KeptHeight uint64
	// Voids holds the voided batches above SealedHeight, in order of decision.
	Voids []Void
	// Demoted encodes the verifiers that come last in the samples of this block's result, and those that belong to none.
	// SamplingRules.DecodePopulation reads it.
	Demoted                                bitmap.Bitmap
	ConvictedExecutors, ConvictedVerifiers bitmap.Bitmap
	// EndHeight is 0, or the height of the block with the EndEpoch decision. From there on blocks have
	// no batches. Later ones serve only to decide voids: they are never sealed.
	EndHeight uint64
	// ResultPeaks holds the peaks of GetAccumulator. It is nil before Rules6.
	ResultPeaks []Hash
	// Draws is zero before Rules6.
	Draws DrawBudget
}

// endMarker is the BatchIndex of a last element of the encoded Voids whose Height is EndHeight.
const endMarker = MaxBlockBatches

// Code implements wire.Coder.
func (s *ChainState) Code(c *wire.Codec) {
	wire.Uint(c, &s.SealedHeight)
	wire.Uint(c, &s.KeptHeight)
	voids := appendPeakVoids(appendBudgetVoids(slices.Clip(s.Voids), &s.Draws), s.ResultPeaks)
	if s.EndHeight > 0 {
		voids = append(voids, Void{s.EndHeight, endMarker})
	}
	if wire.List(c, &voids, MaxVoids+maxBudgetVoids+maxPeakVoids+1); c.IsDecoding() {
		if last := len(voids) - 1; last >= 0 && voids[last].BatchIndex == endMarker && voids[last].Height > 0 {
			s.EndHeight, voids = voids[last].Height, voids[:last]
		}
		voids, s.ResultPeaks = cutPeakVoids(c, voids)
		voids, s.Draws = cutBudgetVoids(c, voids)
		s.Voids = append(s.Voids, voids...)
	}
	s.Demoted.Code(c)
	s.ConvictedExecutors.Code(c)
	s.ConvictedVerifiers.Code(c)
}

// GetConvicted returns the convicted nodes of role.
func (s *ChainState) GetConvicted(role peer.Role) bitmap.Bitmap {
	switch role {
	case peer.Executor:
		return s.ConvictedExecutors
	case peer.Verifier:
		return s.ConvictedVerifiers
	}
	return nil
}

// IsBeyondEnd reports whether height is above the last of the epoch.
func (s *ChainState) IsBeyondEnd(height uint64) bool { return s.EndHeight > 0 && height > s.EndHeight }

// GetVoided returns the indexes of the voided batches of height, which must exceed SealedHeight.
func (s *ChainState) GetVoided(height uint64) bitmap.Bitmap {
	var voided bitmap.Bitmap
	for _, void := range s.Voids {
		if void.Height == height {
			voided.Set(void.BatchIndex)
		}
	}
	return voided
}

// Allows reports whether decision is applicable to s and changes it. A void may still have to wait for the DrawBudget.
func (s *ChainState) Allows(decision Decision) bool {
	switch decision.Kind {
	case VoidBatch:
		// Clients of earlier releases count the peaks as voids.
		hasSpace := len(s.Voids) < MaxVoids-maxPeakVoids || len(s.ResultPeaks) == 0 && len(s.Voids) < MaxVoids
		return decision.Height > s.KeptHeight && decision.Index < MaxBlockBatches && hasSpace &&
			!slices.Contains(s.Voids, Void{decision.Height, decision.Index})
	case KeepHeight:
		return decision.Height > s.KeptHeight && decision.Index == s.GetVoided(decision.Height).Count()
	case EndEpoch:
		return s.EndHeight == 0 && decision.Height == 0 && decision.Index == 0
	case SettleDraws:
		return decision.Index < s.Draws.GetChargedHeights(decision.Height)
	case RenewDraws:
		return decision.Height == 0 && decision.Index == s.Draws.Number+1
	case ConvictWrongResult:
		return decision.Index < MaxRoleSize && !s.ConvictedExecutors.Has(decision.Index)
	default:
		return decision.Index < MaxRoleSize && !s.ConvictedVerifiers.Has(decision.Index)
	}
}

// ApplyDecision returns s after decision, which s must allow, in the block at height. It leaves Draws to
// ChainRules.ApplyDecision.
func (s ChainState) ApplyDecision(decision Decision, height uint64) ChainState {
	switch decision.Kind {
	case VoidBatch:
		s.Voids = append(slices.Clip(s.Voids), Void{decision.Height, decision.Index})
	case KeepHeight:
		s.KeptHeight = decision.Height
	case EndEpoch:
		s.EndHeight = height
	case ConvictWrongResult:
		s.ConvictedExecutors = s.ConvictedExecutors.Clone()
		s.ConvictedExecutors.Set(decision.Index)
	case ConvictFalseChallenge, ConvictWrongApproval:
		s.ConvictedVerifiers = s.ConvictedVerifiers.Clone()
		s.ConvictedVerifiers.Set(decision.Index)
	}
	return s
}

// ApplySeal returns s after a seal of height, which must exceed SealedHeight. It leaves ResultPeaks to ComputeResultPeaks.
func (s ChainState) ApplySeal(height uint64) ChainState {
	s.SealedHeight, s.KeptHeight = height, max(s.KeptHeight, height)
	s.Voids = slices.DeleteFunc(slices.Clone(s.Voids), func(void Void) bool { return void.Height <= height })
	return s
}

// ComputeChainState returns the ChainState of the child of parent that has payload, except for ResultPeaks. It checks every
// rule except the signatures, which SignatureChecker.VerifyPayload checks.
func (r ChainRules) ComputeChainState(parent *BlockHeader, payload *Payload) (ChainState, error) {
	chainState := parent.ChainState
	if payload.Seal != nil {
		height := payload.Seal.Header.Height
		if height <= chainState.SealedHeight || height > parent.Height || chainState.IsBeyondEnd(height) {
			return ChainState{}, newInvalidError("seal height %d: expected %d to %d", height, chainState.SealedHeight+1, parent.Height)
		}
		chainState = chainState.ApplySeal(height)
	}
	for _, certified := range payload.Decisions {
		next, isAllowed := r.ApplyDecision(chainState, certified.Decision, parent.Height+1)
		if certified.Decision.Height > parent.Height || !isAllowed {
			return ChainState{}, newInvalidError("decision %+v after height %d", certified.Decision, parent.Height)
		}
		chainState = next
	}
	chainState.Draws = chainState.Draws.expireCharges(parent.Height + 1)
	if len(payload.DemotionReports) > 0 {
		err := r.checkDemotionReports(payload.DemotionReports, parent.Height)
		if err != nil {
			return ChainState{}, err
		}
		chainState.Demoted = r.ComputeDemoted(payload.DemotionReports, chainState.ConvictedVerifiers, parent.Height+1)
	} else {
		chainState.Demoted = r.committee.Sampling().updateExcluded(chainState.Demoted, chainState.ConvictedVerifiers)
	}
	return chainState, nil
}

// VerifyPayload verifies the decisions and demotion reports of a proposed payload. The caller
// verifies the seal, which it usually has seen before.
func (s SignatureChecker) VerifyPayload(payload *Payload) error {
	return cmp.Or(s.verifyDecisions(payload), s.verifyDemotionReports(payload.DemotionReports))
}

func (s SignatureChecker) verifyDecisions(payload *Payload) error {
	for _, certified := range payload.Decisions {
		if err := s.VerifyQuorum(s.committee.Statements().EncodeDecision(certified.Decision), certified.Quorum); err != nil {
			return err
		}
	}
	return nil
}
