package system

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// checkAccumulator compares the peaks of the next finalized block, whose seal is recorded, with the sealed results.
func (c *checker) checkAccumulator(block *protocol.Block) {
	header, committee := &block.Header, c.committee.FindByHeight(block.Header.Height)
	if c.err != nil {
		return
	}
	for committee.HasAccumulator() && c.accumulator.LeafCount < header.ChainState.SealedHeight {
		// A first block seals the heights that the previous epoch left open, and has only the last of their IDs.
		height := c.accumulator.LeafCount + 1
		if height < committee.GetBaseHeight() {
			c.accumulator = c.accumulator.AppendLeaf(protocol.Hash{})
		} else {
			c.accumulator = c.accumulator.AppendLeaf(c.sealed[height])
		}
	}
	if !slices.Equal(header.ChainState.ResultPeaks, c.accumulator.Peaks) {
		c.reportViolation("wrong accumulator: block %d has the peaks %v, expected %v", header.Height, header.ChainState.ResultPeaks, c.accumulator.Peaks)
	}
}
