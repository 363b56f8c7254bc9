package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/parallel"
)

// MaxProofBytes is the length of the longest proof that OpenProof accepts. It bounds the memory of
// a Partial, and allows 2,800 keys at the greatest depth and value length.
const MaxProofBytes = 16 << 20

// proofBytesPerBranch is below the usual ratio, about 33, which leaves room for a step's insertions.
const proofBytesPerBranch = 26

// maxReusedProofBytes keeps the memory of an unusually large proof out of releasedStores.
const maxReusedProofBytes = 256 << 10

var (
	// ErrInvalidProof reports a proof that is malformed or does not hash to the given root.
	ErrInvalidProof = errors.New("invalid state proof")
	// ErrMissingProof reports a key of which a valid proof shows neither presence nor absence.
	ErrMissingProof = errors.New("key is not covered by the state proof")
)

// Partial is the verified part of a trie that a proof reveals. Only ApplyStep modifies it.
type Partial struct {
	store *store
	root  subtree
	// proofBytes is the length of the opened proof.
	proofBytes int
}

// partialBuffers is the temporary memory of a Partial.
type partialBuffers struct {
	rehasher rehasher
	// proof holds the proof of ApplyStep.
	proof []byte
}

// releasedStores holds the empty stores of Partial.Release.
var releasedStores = parallel.FreeList[store]{New: func() *store {
	s := newStore()
	s.buffers = new(partialBuffers)
	return s
}}

// OpenProof verifies proof against root, or returns ErrInvalidProof. The result does not alias proof.
func OpenProof(root merkle.Hash, proof []byte) (*Partial, error) {
	decoder := proofDecoder{byteReader{remaining: proof, sentinel: ErrInvalidProof}, releasedStores.Get()}
	decoder.store.reserveNodes(min(len(proof), MaxProofBytes)/proofBytesPerBranch, 0)
	top := decoder.decodeProof()
	if decoder.err != nil {
		return nil, decoder.err
	}
	if top.hash != root {
		return nil, fmt.Errorf("%w: root is %s, expected %s", ErrInvalidProof, top.hash, root)
	}
	return &Partial{store: decoder.store, root: top, proofBytes: len(proof)}, nil
}

// Get returns the read-only leaf of key, the zero Leaf if key is proven absent, or ErrMissingProof.
func (p *Partial) Get(key Key) (Leaf, error) {
	nearest := p.store.findLeaf(p.root.node, &key)
	if nearest == noNode && p.root != (subtree{}) {
		return Leaf{}, fmt.Errorf("%w: key %x", ErrMissingProof, key)
	}
	return p.store.matchLeaf(nearest, &key), nil
}

// GetMany is Trie.GetMany, with the zero Leaf for a key that p does not cover.
func (p *Partial) GetMany(keys []Key, leaves []Leaf) { (&Trie{p.store, p.root}).GetMany(keys, leaves) }

// Release lets a later OpenProof reuse the memory of p. Neither p, its leaves nor the proof of ApplyStep may
// be used afterwards.
func (p *Partial) Release() {
	if released := p.store; p.proofBytes <= maxReusedProofBytes {
		*released = store{branches: released.branches, hashes: released.hashes, records: released.records, buffers: released.buffers}
		releasedStores.Put(released)
	}
	p.store = nil
}

// checkCoverage returns the first error of Get for keys.
func (p *Partial) checkCoverage(keys []Key) error {
	for group := range slices.Chunk(keys, interleavedKeyCount) {
		nodes := p.store.findLeaves(p.root.node, group, false)
		if index := slices.Index(nodes[:len(group)], noNode); index >= 0 {
			_, err := p.Get(group[index]) // It is nil only for the empty trie, which covers every key.
			return err
		}
	}
	return nil
}

// ApplyStep returns the proof and the root that Trie.ApplySteps gives for step, and afterwards p holds
// the writes. The proof equals the opened one exactly if that reveals nothing but step.Keys. It returns
// ErrMissingProof for a key that p does not cover, and ErrInvalidEntry for an oversized value.
func (p *Partial) ApplyStep(step Step) (proof []byte, root merkle.Hash, err error) {
	if err := p.checkCoverage(step.Keys); err != nil {
		return nil, root, err
	}
	for index := range step.Writes {
		if err := checkValue(&step.Writes[index], true); err != nil {
			return nil, root, err
		}
	}
	p.store.reserveWrites(step.Writes)
	buffers := p.store.buffers
	buffers.proof = slices.Grow(buffers.proof[:0], p.proofBytes)
	visitor := traversal{store: p.store, proof: appendProofHeader(buffers.proof, p.root, len(step.Keys))}
	if len(step.Keys) == 0 || p.root.node == noNode {
		p.store.writeEntries(p.root.getEdge(), step.Writes)
	} else {
		visitor.applyStep(p.root.getEdge(), keyPath{}, step)
	}
	return visitor.proof, p.root.hash, nil
}
