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
	var expected []protocol.Hash
	if committee.Accumulator().IsEnabled() {
		for height := uint64(len(c.accumulators)); height <= header.ChainState.SealedHeight; height++ {
			// A first block seals the heights that the previous epoch left open, and has only the last of their IDs.
			leaf := c.sealed[height]
			if height < committee.GetBaseHeight() {
				leaf = protocol.Hash{}
			}
			c.accumulators = append(c.accumulators, c.accumulators[height-1].AppendLeaf(leaf))
		}
		expected = c.accumulators[header.ChainState.SealedHeight].Peaks
	}
	if !slices.Equal(header.ChainState.ResultPeaks, expected) {
		c.reportViolation("wrong accumulator: block %d has the peaks %v, expected %v", header.Height, header.ChainState.ResultPeaks, expected)
	}
}
