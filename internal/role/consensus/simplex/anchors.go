package simplex

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// anchor names a sealed block of a node's chain, which not even a recovery replaces. It needs no proof, because a false one only
// makes its sender count as silent, and one of more than f senders is honest.
type anchor struct {
	Height, TimeMs uint64
	BlockID        protocol.Hash
}

func (a *anchor) Code(c *wire.Codec) {
	wire.Uint(c, &a.Height)
	wire.Uint(c, &a.TimeMs)
	a.BlockID.Code(c)
}

// readAnchor returns that of the block at height, or of the lowest one if the chain begins above height.
func (j *rejoiner) readAnchor(height uint64) anchor {
	block, err := j.Chain.GetBlock(max(height, j.Chain.GetLowestHeight(), j.Committee.GetBaseHeight()))
	if err != nil {
		j.env.Fail(err)
		return anchor{}
	}
	return anchor{block.Header.Height, block.Header.TimeMs, block.Header.ComputeID()}
}

func (j *rejoiner) getAnchor() anchor { return j.readAnchor(j.Chain.GetTip().ChainState.SealedHeight) }

// isOfAnotherLedger reports whether the sealed part of the chain contradicts the anchor of sender. Both ends of a rejoin
// check the other's anchor, so the one with the higher seal finds a fork below both.
func (j *rejoiner) isOfAnotherLedger(sender peer.ID, other anchor) bool {
	if other.Height <= j.Committee.GetBaseHeight() || other.Height > j.Chain.GetTip().ChainState.SealedHeight {
		return false
	}
	// Times rise along a chain, which also covers a deleted height.
	own := j.readAnchor(other.Height)
	if own == other || own.Height > other.Height && own.TimeMs >= other.TimeMs {
		return false
	}
	j.cloneLog.Do(func() {
		j.env.Logger().Warn("ignoring a node with the disk of another ledger with this genesis", "sender", sender, "height", other.Height)
	})
	return true
}

// failIfGivenUp stops the node once more than f others have an anchor that contradicts its chain, as other does, and is later than its tip.
// Heights are given up before others replace them, so a node that has itself kept given-up heights does not count.
func (j *rejoiner) failIfGivenUp(sender peer.ID, other anchor) {
	if other.TimeMs <= j.Chain.GetTip().TimeMs {
		return
	}
	if j.diverged.Set(sender.Index); j.diverged.Count() > j.getFaultBound() {
		j.env.Fail(fmt.Errorf("the node's sealed block at height %d is of another ledger with this genesis: empty its data directory: "+
			"more than f consensus nodes have sealed that height or a lower one at a later time", j.Chain.GetTip().ChainState.SealedHeight))
	}
}
