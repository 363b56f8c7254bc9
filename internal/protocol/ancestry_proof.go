package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// MaxAncestryResults bounds the Results of an AncestryProof.
	MaxAncestryResults  = 4096
	maxAncestrySiblings = 32 * MaxAncestryResults
)

// AncestryProof proves that results are ancestors of one sealed result, so that they need no seals of their own (I21).
type AncestryProof struct {
	// Results is in descending order of height.
	Results []ResultHeader
	// Leaves holds the indexes of the Results that are leaves of the accumulator of Block. Every other one is the Parent of
	// the one before it or, as the first, of the sealed result.
	Leaves bitmap.Bitmap
	// Block is the header of the sealed result's block. It is nil if no result is a leaf.
	Block *BlockHeader
	// Siblings is the multiproof of the leaves, in the order of merkle.Accumulator.CheckLeaves.
	Siblings []Hash
}

// Code implements wire.Coder.
func (p *AncestryProof) Code(c *wire.Codec) {
	c.Version("ancestry proof", Version)
	wire.List(c, &p.Results, MaxAncestryResults)
	p.Leaves.Code(c)
	wire.Optional(c, &p.Block)
	wire.List(c, &p.Siblings, maxAncestrySiblings)
}

// Verify returns sealed and the Results by height, after it has checked that those are ancestors of sealed. The caller verifies
// the seal of sealed.
func (p *AncestryProof) Verify(sealed *ResultHeader) (map[uint64]*ResultHeader, error) {
	if err := p.verifySubtrees(sealed, subtreeHashes{}); err != nil {
		return nil, err
	}
	proven := map[uint64]*ResultHeader{sealed.Height: sealed}
	for index := range p.Results {
		proven[p.Results[index].Height] = &p.Results[index]
	}
	return proven, nil
}

// subtreeHashes holds hashes of an accumulator.
type subtreeHashes map[merkle.Subtree]Hash

// getHash requires that s covers subtree.
func (s subtreeHashes) getHash(subtree merkle.Subtree) Hash {
	hash, isKnown := s[subtree]
	if !isKnown {
		left, right := subtree.GetChildren()
		hash = merkle.HashChildren(s.getHash(left), s.getHash(right))
		s[subtree] = hash
	}
	return hash
}

// verifySubtrees checks p, and adds its leaves and siblings to hashes.
func (p *AncestryProof) verifySubtrees(sealed *ResultHeader, hashes subtreeHashes) error {
	leaves, err := p.checkParents(sealed)
	if err != nil {
		return err
	}
	for _, leaf := range leaves {
		hashes[merkle.Subtree{Index: leaf.Index}] = leaf.Hash
	}
	usedCount := 0
	err = p.checkLeaves(sealed, leaves, func(subtree merkle.Subtree) (Hash, error) {
		if usedCount == len(p.Siblings) {
			return Hash{}, newInvalidError("ancestry proof: it has %d siblings, expected more", usedCount)
		}
		hashes[subtree] = p.Siblings[usedCount]
		usedCount++
		return hashes[subtree], nil
	})
	if err == nil && usedCount < len(p.Siblings) {
		return newInvalidError("ancestry proof: it has %d siblings, expected %d", len(p.Siblings), usedCount)
	}
	return err
}

// NewAncestryProof returns the valid proof with results for sealed, whose block has the header block. getSubtree returns
// the hashes of that block's accumulator. Each result that the accumulator holds becomes a leaf, so that its own proof is short.
func NewAncestryProof(
	sealed *ResultHeader, block *BlockHeader, results []ResultHeader, getSubtree func(merkle.Subtree) (Hash, error),
) (*AncestryProof, error) {
	p := &AncestryProof{Results: results}
	for index := range results {
		if height := results[index].Height; height > 0 && height <= block.ChainState.SealedHeight {
			leaf, err := getSubtree(merkle.Subtree{Index: height - 1})
			if err != nil {
				return nil, err
			}
			if leaf != (Hash{}) {
				p.Leaves.Set(index)
				p.Block = block
			}
		}
	}
	return p, p.addSiblings(sealed, getSubtree)
}

func (p *AncestryProof) addSiblings(sealed *ResultHeader, getSubtree func(merkle.Subtree) (Hash, error)) error {
	leaves, err := p.checkParents(sealed)
	if err != nil {
		return err
	}
	return p.checkLeaves(sealed, leaves, func(subtree merkle.Subtree) (Hash, error) {
		sibling, err := getSubtree(subtree)
		p.Siblings = append(p.Siblings, sibling)
		return sibling, err
	})
}

// checkParents checks the order of the Results, and those that are no leaves. It returns the leaves in ascending order.
func (p *AncestryProof) checkParents(sealed *ResultHeader) (leaves []merkle.Leaf, _ error) {
	child := sealed
	for index := range p.Results {
		result := &p.Results[index]
		switch resultID := result.ComputeID(); {
		case result.Height == 0 || result.Height >= child.Height:
			return nil, newInvalidError("ancestry proof: result %d has height %d, expected 1 to %d", index, result.Height, max(child.Height, 1)-1)
		case p.Leaves.Has(index):
			leaves = append(leaves, merkle.Leaf{Index: result.Height - 1, Hash: resultID})
		case resultID != child.Parent:
			return nil, newInvalidError("ancestry proof: the result of height %d is %s, expected %s", result.Height, resultID, child.Parent)
		}
		child = result
	}
	slices.Reverse(leaves)
	return leaves, nil
}

func (p *AncestryProof) checkLeaves(sealed *ResultHeader, leaves []merkle.Leaf, getSibling func(merkle.Subtree) (Hash, error)) error {
	if len(leaves) == 0 {
		return nil
	}
	if p.Block == nil || p.Block.ComputeID() != sealed.BlockID {
		return newInvalidError("ancestry proof: it lacks the header of block %s", sealed.BlockID)
	}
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

// extractResult returns the proof of only Results[index]. hashes is that of verifySubtrees.
func (p *AncestryProof) extractResult(sealed *ResultHeader, index int, hashes subtreeHashes) (AncestryProof, error) {
	first := index
	for first > 0 && !p.Leaves.Has(first) {
		first--
	}
	single := AncestryProof{Results: p.Results[first : index+1]}
	if p.Leaves.Has(first) {
		single.Leaves, single.Block = bitmap.New(0), p.Block
	}
	err := single.addSiblings(sealed, func(subtree merkle.Subtree) (Hash, error) { return hashes.getHash(subtree), nil })
	return single, err
}
