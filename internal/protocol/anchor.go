package protocol

import (
	"slices"

	"github.com/remint/remint/internal/wire"
)

// A Receipt and a ValueProof begin with their version and their seal. Between gateways and clients, that seal has three forms:
//
//	signed     header, signature                  the encoding of a Seal
//	reference  referenceMarker, height            only in a response whose Anchor proves that height
//	anchored   header, anchorMarker, Anchor       what a client makes of a reference; the Anchor has a length prefix
//
// No header begins with referenceMarker, and no signature with anchorMarker.
const (
	referenceMarker = 0
	anchorMarker    = "\x01"
	maxAnchorBytes  = 1 << 20
)

// Anchor is a seal with the proof of some of its ancestors.
type Anchor struct {
	Seal     Seal
	Ancestry AncestryProof
}

// Code implements wire.Coder.
func (a *Anchor) Code(c *wire.Codec) {
	a.Seal.Code(c)
	a.Ancestry.Code(c)
}

// ProofSeal is a signed or an anchored seal. An anchored one has EncodedAnchor in place of Signature.
type ProofSeal struct {
	Seal
	EncodedAnchor []byte
}

// Code implements wire.Coder.
func (s *ProofSeal) Code(c *wire.Codec) {
	if s.Header.Code(c); c.Marker(anchorMarker, len(s.EncodedAnchor) > 0) {
		if c.Bytes(&s.EncodedAnchor, maxAnchorBytes); len(s.EncodedAnchor) == 0 {
			c.Reject("the anchor of height %d is empty", s.Header.Height)
		}
	} else {
		s.Signature.Code(c)
	}
}

// FindSignedSeal returns the seal whose signature proves s.Header. The caller verifies it.
func (s *ProofSeal) FindSignedSeal() (*Seal, error) {
	if len(s.EncodedAnchor) == 0 {
		return &s.Seal, nil
	}
	var anchor Anchor
	if err := wire.Decode(s.EncodedAnchor, &anchor); err != nil {
		return nil, err
	}
	if results := anchor.Ancestry.Results; len(results) == 0 || results[len(results)-1].ComputeID() != s.Header.ComputeID() {
		return nil, newInvalidError("anchor: its last result is not that of height %d", s.Header.Height)
	}
	return &anchor.Seal, anchor.Ancestry.verifySubtrees(&anchor.Seal.Header, subtreeHashes{})
}

// SealReference is the reference form of the seal of a height.
type SealReference uint64

// Code implements wire.Coder.
func (r *SealReference) Code(c *wire.Codec) {
	c.Version("seal reference", referenceMarker)
	wire.Uint(c, r)
}

// CutSeal decodes the seal of proof, which is a Receipt or a ValueProof, and returns the bytes after it.
func CutSeal(proof []byte, seal wire.Coder) (rest []byte, err error) {
	err = wire.Decode(proof, wire.Func(func(c *wire.Codec) {
		c.Version("proof", Version)
		seal.Code(c)
		c.Remainder(&rest, 0)
	}))
	return rest, err
}

// JoinSeal reverses CutSeal.
func JoinSeal(seal wire.Coder, rest []byte) []byte {
	return append(wire.Append(append(make([]byte, 0, 256+len(rest)), Version), seal), rest...)
}

// DecodeProof decodes data, whose seal may be anchored, into a Receipt or a ValueProof. The caller verifies the returned seal.
func DecodeProof(data []byte, proof wire.Coder) (*ProofSeal, error) {
	seal := new(ProofSeal)
	rest, err := CutSeal(data, seal)
	if err != nil {
		return nil, err
	}
	if len(seal.EncodedAnchor) > 0 {
		data = JoinSeal(&seal.Seal, rest)
	}
	return seal, wire.Decode(data, proof)
}

// AnchorProofs returns the Anchor with seal for the heights of proofs and for extraHeight, unless that is 0 or above seal. It
// replaces each seal that the Anchor proves by a reference, and reports whether any other above height 0 remains. After an error,
// proofs is unchanged. proveAncestors may leave out heights.
func AnchorProofs(
	seal Seal, proofs []*[]byte, extraHeight uint64, proveAncestors func(sealedHeight uint64, heights []uint64) (*AncestryProof, error),
) (_ *Anchor, hasOlderHeights bool, err error) {
	seals, rests, heights := make([]Seal, len(proofs)), make([][]byte, len(proofs)), make([]uint64, len(proofs))
	for index, proof := range proofs {
		if rests[index], err = CutSeal(*proof, &seals[index]); err != nil {
			return nil, false, err
		}
		if heights[index] = seals[index].Header.Height; heights[index] > seal.Header.Height {
			return nil, false, newInvalidError("anchor: a proof has height %d, expected at most %d", heights[index], seal.Header.Height)
		}
	}
	heights = slices.DeleteFunc(append(heights, extraHeight), func(height uint64) bool { return height == 0 || height >= seal.Header.Height })
	ancestry := new(AncestryProof)
	if len(heights) > 0 {
		if ancestry, err = proveAncestors(seal.Header.Height, heights); err != nil {
			return nil, false, err
		}
	}
	proven := map[uint64]bool{seal.Header.Height: true}
	for index := range ancestry.Results {
		proven[ancestry.Results[index].Height] = true
	}
	for index, proof := range proofs {
		if height := seals[index].Header.Height; proven[height] {
			*proof = JoinSeal(new(SealReference(height)), rests[index])
		}
	}
	return &Anchor{seal, *ancestry}, slices.ContainsFunc(heights, func(height uint64) bool { return !proven[height] }), nil
}

// ProvenChain holds the results that an Anchor proves.
type ProvenChain struct {
	anchor *Anchor
	hashes subtreeHashes
	// indexes maps heights to indexes of Results.
	indexes map[uint64]int
}

// VerifyChain checks a.Ancestry. The caller verifies a.Seal.
func (a *Anchor) VerifyChain() (*ProvenChain, error) {
	chain := &ProvenChain{anchor: a, hashes: subtreeHashes{}, indexes: map[uint64]int{}}
	for index := range a.Ancestry.Results {
		chain.indexes[a.Ancestry.Results[index].Height] = index
	}
	return chain, a.Ancestry.verifySubtrees(&a.Seal.Header, chain.hashes)
}

// ExtractSeal returns a seal of height that can be verified alone, or nil if c lacks that height.
func (c *ProvenChain) ExtractSeal(height uint64) *ProofSeal {
	seal, ancestry := c.anchor.Seal, &c.anchor.Ancestry
	if height == seal.Header.Height {
		return &ProofSeal{Seal: seal}
	}
	index, isProven := c.indexes[height]
	if !isProven {
		return nil
	}
	single, err := ancestry.extractResult(&seal.Header, index, c.hashes)
	if err != nil {
		return nil
	}
	return &ProofSeal{Seal{Header: ancestry.Results[index]}, wire.Encode(&Anchor{seal, single})}
}
