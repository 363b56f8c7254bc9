package outsideseal

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// Chain is what a starting consensus node knows of the chain that it would resume.
type Chain struct {
	// Tip is the node's own, and LowestHeight that of its first block.
	Tip          *protocol.BlockHeader
	LowestHeight uint64
	// GetHeader returns the header at a height from LowestHeight to that of Tip.
	GetHeader func(height uint64) *protocol.BlockHeader
	// FindResultID returns the ID of the node's own sealed result at height, if it has one.
	FindResultID func(height uint64) (id protocol.Hash, found bool)
	// NotarizedIDs holds the blocks from the child of Tip to the highest notarized one, as far as the node has them.
	NotarizedIDs []protocol.Hash
	// ExecutorTip is the executors' highest finalized header, or nil. PeerHeight is the highest tip that a consensus node claims.
	ExecutorTip *protocol.BlockHeader
	PeerHeight  uint64
	// PeerState holds the SealedHeight and the Voids that are claimed for that tip.
	PeerState protocol.ChainState
}

// relation is that of a seal to a Chain.
type relation uint8

const (
	// onChain includes a seal that the node will catch up to.
	onChain relation = iota
	beyondChain
	againstChain
)

// compareSeal returns the relation of the sealed result with header to c. After an ordinary crash it is onChain, because f+1
// executors have synced the result's block, and the blocks that voided its batches.
func (c *Chain) compareSeal(header *protocol.ResultHeader) relation {
	highest := c.Tip
	if c.ExecutorTip != nil && c.ExecutorTip.Height > highest.Height {
		highest = c.ExecutorTip
	}
	nearest := c.GetHeader(min(max(header.Height, c.LowestHeight), c.Tip.Height))
	resultID, isSealed := c.FindResultID(header.Height)
	switch {
	case highest.ChainState.IsBeyondEnd(header.Height):
		return beyondChain
	case contradictsBlock(header, nearest), contradictsBlock(header, highest), isSealed && resultID != header.ComputeID():
		return againstChain
	case header.Height <= highest.ChainState.SealedHeight:
		return onChain
	case c.PeerHeight > highest.Height && header.Height <= c.PeerHeight && hasVoids(&c.PeerState, header):
		return onChain
	case header.Height > highest.Height && !slices.Contains(c.NotarizedIDs, header.BlockID), !hasVoids(&highest.ChainState, header):
		return beyondChain
	}
	return onChain
}

// hasVoids reports whether the chain with state has decided every void of header, or has sealed its height.
func hasVoids(state *protocol.ChainState, header *protocol.ResultHeader) bool {
	return header.Height <= state.SealedHeight || header.Voided.Without(state.GetVoided(header.Height)).Count() == 0
}

// contradictsBlock reports whether no chain has both result and block. Times never fall along a chain.
func contradictsBlock(result *protocol.ResultHeader, block *protocol.BlockHeader) bool {
	switch {
	case result.Height < block.Height:
		return result.TimeMs > block.TimeMs
	case result.Height > block.Height:
		return result.TimeMs < block.TimeMs
	}
	return result.BlockID != block.ComputeID()
}
