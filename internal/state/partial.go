package state

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/merkle"
)

// MaxProofBytes is the length of the longest proof that OpenProof accepts. It bounds the memory of
// a Partial, and allows 2,800 keys at the greatest depth and value length.
const MaxProofBytes = 16 << 20

var (
	// ErrInvalidProof reports a proof that is malformed or does not hash to the given root.
	ErrInvalidProof = errors.New("invalid state proof")
	// ErrMissingProof reports a key of which a valid proof shows neither presence nor absence.
	ErrMissingProof = errors.New("key is not covered by the state proof")
)

// Partial is the verified part of a trie that a proof reveals. It is immutable.
type Partial struct {
	store *store
	root  subtree
}

// OpenProof verifies proof against root, or returns ErrInvalidProof. The result does not alias proof.
func OpenProof(root merkle.Hash, proof []byte) (*Partial, error) {
	decoder := proofDecoder{store: newStore(), remaining: proof}
	top := decoder.decodeProof()
	if decoder.err != nil {
		return nil, decoder.err
	}
	if top.hash != root {
		return nil, fmt.Errorf("%w: root is %s, expected %s", ErrInvalidProof, top.hash, root)
	}
	return &Partial{store: decoder.store, root: top}, nil
}

// Get returns the read-only leaf of key, the zero Leaf if key is proven absent, or ErrMissingProof.
func (p *Partial) Get(key Key) (Leaf, error) {
	nearest := p.store.findLeaf(p.root.node, &key)
	if nearest == noNode && p.root != (subtree{}) {
		return Leaf{}, fmt.Errorf("%w: key %x", ErrMissingProof, key)
	}
	return p.store.matchLeaf(nearest, &key), nil
}

// ComputeRoot returns the root that the complete trie has after writes, which are applied in order.
// It returns ErrMissingProof for a key that the proof does not cover, and ErrInvalidEntry for an
// absent or oversized value.
func (p *Partial) ComputeRoot(writes []Entry) (merkle.Hash, error) {
	for index := range writes {
		if err := checkValue(&writes[index], false); err != nil {
			return merkle.Hash{}, err
		}
		if _, err := p.Get(writes[index].Key); err != nil {
			return merkle.Hash{}, err
		}
	}
	modified, root := p.store.clone(), p.root
	modified.reserveWrites(writes)
	modified.writeEntries(root.getEdge(), writes)
	return root.hash, nil
}
