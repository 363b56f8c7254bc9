package system

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// drawRecord tracks the draws that anyone could compute from the sent shares and the faulty nodes' keys.
type drawRecord struct {
	faulty bitmap.Bitmap
	// sharers holds the consensus nodes that sent a share, by result ID.
	sharers map[protocol.Hash]bitmap.Bitmap
	// heights holds the height of each drawn result, by ID.
	heights map[protocol.Hash]uint64
	// blockIDs holds the block of the drawn results, by height.
	blockIDs map[uint64]protocol.Hash
}

func (c *checker) recordDrawShare(sender peer.ID, share *protocol.DrawShare) {
	sharers, result := c.draws.sharers[share.ResultID], c.results[share.ResultID]
	if result == nil {
		c.reportViolation("unknown result: %s shared the draw of %s", sender, share.ResultID)
		return
	}
	sharers.Set(sender.Index)
	c.draws.sharers[share.ResultID] = sharers
	committee, shareCount := c.committee.FindByHeight(result.Header.Height), 0
	for _, entry := range committee.Consensus {
		if index := c.idsByKey[entry.NodeKey].Index; sharers.Has(index) || c.draws.faulty.Has(index) {
			shareCount++
		}
	}
	if shareCount < committee.GetQuorum() {
		return
	}
	height, blockID := result.Header.Height, result.Header.BlockID
	previous, found := c.draws.blockIDs[height]
	if found && previous != blockID {
		c.reportViolation("abandoned draw: blocks %s and %s both have a draw at height %d", previous, blockID, height)
	}
	if !found && height >= uint64(len(c.chain)) {
		c.counts["draw before finalization"]++
	}
	c.draws.blockIDs[height], c.draws.heights[share.ResultID] = blockID, height
	c.checkDrawnBlock(height)
}

// checkDrawBudget compares the drawn results that lost their height under Rules6 with what the chain has charged. All drawn
// results are correct unless the executors collude, so only a void makes one lose, and each input has one.
func (c *checker) checkDrawBudget() {
	failedCount, maxDrawCount := 0, 0
	for resultID, height := range c.draws.heights {
		committee := c.committee.FindByHeight(height)
		// A recovery may have replaced the block.
		isFailed := height <= c.getSealedHeight() && c.sealed[height] != resultID && c.results[resultID].Header.BlockID == c.chain[height]
		if isFailed && committee.Parameters.RulesVersion >= protocol.Rules6 {
			failedCount, maxDrawCount = failedCount+1, maxDrawCount+committee.Chain().CountDrawsPerInput()
		}
	}
	c.counts["failed draw"] = failedCount
	chainState := c.getChainState()
	if chargedCount := chainState.Draws.Number*protocol.MaxSpentDraws + chainState.Draws.SpentCount; maxDrawCount > chargedCount && chainState.EndHeight == 0 {
		c.reportViolation("uncharged draws: voids superseded %d drawn inputs, which allow %d draws, but the chain has charged %d", failedCount, maxDrawCount, chargedCount)
	}
}

// checkDrawnBlock compares the drawn and the finalized block of height, if both exist (I9).
func (c *checker) checkDrawnBlock(height uint64) {
	if drawnID, found := c.draws.blockIDs[height]; found && height < uint64(len(c.chain)) && drawnID != c.chain[height] {
		c.reportViolation("abandoned draw: block %s has a draw, but %s is finalized at height %d", drawnID, c.chain[height], height)
	}
}
