package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxAncestryResults bounds the Results of an AncestryProof.
	MaxAncestryResults  = 4096
	maxAncestrySiblings = 32 * MaxAncestryResults
)

// AncestryProof proves that results are ancestors of one sealed result, so that they need no seals of their own (I21).
type AncestryProof struct {
	// Results is in descending order of height. One that follows its child, or the sealed result's parent as the first, is
	// proven by that Parent ID. Every other one is a leaf of the accumulator of Block.
	Results []ResultHeader
	// Block is the header of the sealed result's block. It is nil if no result is a leaf.
	Block *BlockHeader
	// Siblings is the multiproof of the leaves, in the order of merkle.Accumulator.CheckLeaves.
	Siblings []Hash
}

// Code implements wire.Coder.
func (p *AncestryProof) Code(c *wire.Codec) {
	c.Version("ancestry proof", Version)
	wire.List(c, &p.Results, MaxAncestryResults)
	wire.Optional(c, &p.Block)
	wire.List(c, &p.Siblings, maxAncestrySiblings)
}

// Verify returns sealed and the Results by height, after it has checked that those are ancestors of sealed. The caller verifies
// the seal of sealed.
func (p *AncestryProof) Verify(sealed *ResultHeader) (map[uint64]*ResultHeader, error) {
	siblings := p.Siblings
	err := p.checkResults(sealed, func(merkle.Subtree) (sibling Hash, err error) {
		if len(siblings) == 0 {
			return Hash{}, newInvalidError("ancestry proof: it has %d siblings, expected more", len(p.Siblings))
		}
		sibling, siblings = siblings[0], siblings[1:]
		return sibling, nil
	})
	if err != nil {
		return nil, err
	}
	if len(siblings) > 0 {
		return nil, newInvalidError("ancestry proof: it has %d siblings, expected %d", len(p.Siblings), len(p.Siblings)-len(siblings))
	}
	proven := map[uint64]*ResultHeader{sealed.Height: sealed}
	for index := range p.Results {
		proven[p.Results[index].Height] = &p.Results[index]
	}
	return proven, nil
}

// NewAncestryProof returns the valid proof with results for sealed, whose block has the header block. getSubtree returns
// the hashes of that block's accumulator.
func NewAncestryProof(
	sealed *ResultHeader, block *BlockHeader, results []ResultHeader, getSubtree func(merkle.Subtree) (Hash, error),
) (*AncestryProof, error) {
	p := &AncestryProof{Results: results}
	if len(results) > 0 && results[len(results)-1].Height+uint64(len(results)) != sealed.Height {
		p.Block = block
	}
	return p, p.checkResults(sealed, func(subtree merkle.Subtree) (Hash, error) {
		sibling, err := getSubtree(subtree)
		p.Siblings = append(p.Siblings, sibling)
		return sibling, err
	})
}

func (p *AncestryProof) checkResults(sealed *ResultHeader, getSibling func(merkle.Subtree) (Hash, error)) error {
	var leaves []merkle.Leaf
	child := sealed
	for index := range p.Results {
		result := &p.Results[index]
		switch resultID := result.ComputeID(); {
		case result.Height == 0 || result.Height >= child.Height:
			return newInvalidError("ancestry proof: result %d has height %d, expected 1 to %d", index, result.Height, max(child.Height, 1)-1)
		case result.Height+1 < child.Height:
			leaves = append(leaves, merkle.Leaf{Index: result.Height - 1, Hash: resultID})
		case resultID != child.Parent:
			return newInvalidError("ancestry proof: the result of height %d is %s, expected %s", result.Height, resultID, child.Parent)
		}
		child = result
	}
	if len(leaves) == 0 {
		return nil
	}
	if p.Block == nil || p.Block.ComputeID() != sealed.BlockID {
		return newInvalidError("ancestry proof: it lacks the header of block %s", sealed.BlockID)
	}
	slices.Reverse(leaves)
	var siblingErr error
	err := p.Block.ChainState.GetAccumulator().CheckLeaves(leaves, func(subtree merkle.Subtree) (sibling Hash, _ error) {
		sibling, siblingErr = getSibling(subtree)
		return sibling, siblingErr
	})
	if err != nil && siblingErr == nil {
		return newInvalidError("ancestry proof: %v", err)
	}
	return err
}
