package protocol

import (
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// Each draw is one chance for a wrong result (I9). From Rules6 on, these constants bound the draws that fail without
// a conviction. Package safety has the proof.
const (
	// MaxDrawnHeights is the number of heights above its sealed one at which a node shares draws.
	MaxDrawnHeights = 64
	// MaxSpentDraws is the size of a DrawBudget.
	MaxSpentDraws = 688
	// chargeLifetime is the number of blocks after which a DrawCharge can no longer be lowered.
	chargeLifetime = 256
)

// DrawBudget counts the draws that voids may have superseded since the operators last renewed it.
type DrawBudget struct {
	// Number is the number of renewals.
	Number int
	// SpentCount is at most MaxSpentDraws, and includes Charges.
	SpentCount int
	// Charges holds those that a SettleDraws decision can still lower, in ascending order of Height.
	Charges []DrawCharge
}

// DrawCharge is the cost of the voids in the block at Height.
type DrawCharge struct {
	Height uint64
	// HeightCount is the number of heights, from the lowest voided one on, that may have had a draw. It is positive.
	HeightCount int
}

// CountRemaining returns the draws that later voids may supersede.
func (b *DrawBudget) CountRemaining() int { return MaxSpentDraws - b.SpentCount }

// GetChargedHeights returns the HeightCount of the block at height, or 0 if it has no charge.
func (b *DrawBudget) GetChargedHeights(height uint64) int {
	for _, charge := range b.Charges {
		if charge.Height == height {
			return charge.HeightCount
		}
	}
	return 0
}

// replaceCharge returns b with charge instead of the one of the same Height.
func (b DrawBudget) replaceCharge(charge DrawCharge, drawsPerHeight int) DrawBudget {
	b.SpentCount += (charge.HeightCount - b.GetChargedHeights(charge.Height)) * drawsPerHeight
	b.Charges = slices.Clone(b.Charges)
	if index := slices.IndexFunc(b.Charges, func(other DrawCharge) bool { return other.Height == charge.Height }); index >= 0 {
		b.Charges[index] = charge
	} else {
		b.Charges = append(b.Charges, charge)
	}
	b.Charges = slices.DeleteFunc(b.Charges, func(other DrawCharge) bool { return other.HeightCount == 0 })
	return b
}

// expireCharges returns b as the block at height carries it forward.
func (b DrawBudget) expireCharges(height uint64) DrawBudget {
	for len(b.Charges) > 0 && b.Charges[0].Height+chargeLifetime <= height {
		b.Charges = b.Charges[1:]
	}
	return b
}

// ExceedsDrawnHeights reports whether the draw of height must wait for a seal above sealedHeight.
func (r ChainRules) ExceedsDrawnHeights(height, sealedHeight uint64) bool {
	return r.committee.Parameters.RulesVersion >= Rules6 && height > sealedHeight+MaxDrawnHeights
}

// CountDrawsPerInput returns the most results of one input that can have a draw. An honest node counts each executor toward
// one of them, and a draw needs the shares of all but f nodes, of which f may be faulty.
func (r ChainRules) CountDrawsPerInput() int {
	quorum := r.committee.GetQuorum()
	return len(r.committee.Executors) / r.committee.GetResultQuorum() * quorum / (quorum - r.committee.GetFaultBound(peer.Consensus))
}

// ApplyDecision returns s after decision in the block at height. It returns false if s does not allow decision, or if that
// is a void whose charge would exceed the DrawBudget.
func (r ChainRules) ApplyDecision(s ChainState, decision Decision, height uint64) (next ChainState, isAllowed bool) {
	if !s.Allows(decision) {
		return s, false
	}
	next = s.ApplyDecision(decision, height)
	switch {
	case r.committee.Parameters.RulesVersion < Rules6:
	case decision.Kind == VoidBatch:
		next = r.chargeVoid(next, decision.Height, height)
	case decision.Kind == SettleDraws:
		next.Draws = s.Draws.replaceCharge(DrawCharge{decision.Height, decision.Index}, r.CountDrawsPerInput())
	case decision.Kind == RenewDraws:
		next.Draws = DrawBudget{Number: decision.Index}
	}
	if next.Draws.CountRemaining() < 0 {
		return s, false
	}
	return next, true
}

// chargeVoid charges the block at height for all draws that its void at voidedHeight can supersede.
//
// The next epoch has none of the blocks after EndHeight. Each of those with a charge therefore also voids one more index at
// EndHeight, which has no batches, so that the epoch's last seal counts them.
func (r ChainRules) chargeVoid(s ChainState, voidedHeight, height uint64) ChainState {
	endHeight := height
	if s.EndHeight > 0 {
		endHeight = s.EndHeight
	}
	heightCount, chargedCount := countDrawnHeights(voidedHeight, endHeight), s.Draws.GetChargedHeights(height)
	if heightCount <= chargedCount {
		return s
	}
	s.Draws = s.Draws.replaceCharge(DrawCharge{height, heightCount}, r.CountDrawsPerInput())
	if index := s.GetVoided(endHeight).Count(); s.IsBeyondEnd(height) && chargedCount == 0 && index < MaxBlockBatches {
		s.Voids = append(slices.Clip(s.Voids), Void{endHeight, index})
	}
	return s
}

// countDrawnHeights returns how many heights from the unsealed firstHeight on, and below endHeight, can have a draw.
func countDrawnHeights(firstHeight, endHeight uint64) int {
	return int(min(endHeight-min(firstHeight, endHeight), MaxDrawnHeights))
}

// carryDrawBudget returns the budget with which the epoch after c begins. It has the highest charge for each block
// with voids after the last one.
func (r ChainRules) carryDrawBudget(transition *Transition) DrawBudget {
	last, blockCount := &transition.Block.Header, transition.Record.Approved.Result.Header.Voided.Count()
	if blockCount >= MaxBlockBatches {
		blockCount = MaxSpentDraws
	}
	lateCount := blockCount * countDrawnHeights(last.ChainState.KeptHeight+1, last.Height) * r.CountDrawsPerInput()
	return DrawBudget{Number: last.ChainState.Draws.Number, SpentCount: min(last.ChainState.Draws.SpentCount+lateCount, MaxSpentDraws)}
}

// A DrawBudget that is not zero is encoded as elements of ChainState.Voids, before the peaks. The first has Number as its
// Height, and budgetMarker plus SpentCount as its BatchIndex. Each charge follows, with budgetMarker plus HeightCount.
const (
	budgetMarker   = 1 << 12
	maxBudgetVoids = 1 + chargeLifetime
)

func appendBudgetVoids(voids []Void, budget *DrawBudget) []Void {
	if budget.Number > 0 || budget.SpentCount > 0 {
		voids = append(voids, Void{uint64(budget.Number), budgetMarker + budget.SpentCount})
	}
	for _, charge := range budget.Charges {
		voids = append(voids, Void{charge.Height, budgetMarker + charge.HeightCount})
	}
	return voids
}

// cutBudgetVoids reverses appendBudgetVoids.
func cutBudgetVoids(c *wire.Codec, voids []Void) (rest []Void, budget DrawBudget) {
	start := slices.IndexFunc(voids, func(void Void) bool { return void.BatchIndex >= budgetMarker })
	if start < 0 {
		return voids, budget
	}
	budget.Number, budget.SpentCount = int(voids[start].Height), voids[start].BatchIndex-budgetMarker
	for _, void := range voids[start+1:] {
		budget.Charges = append(budget.Charges, DrawCharge{void.Height, void.BatchIndex - budgetMarker})
	}
	if !slices.Equal(appendBudgetVoids(nil, &budget), voids[start:]) {
		c.Reject("the %d elements from void %d on do not encode a draw budget", len(voids)-start, start)
	}
	return voids[:start], budget
}
