package state

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// GetProvenValue returns the value of key at height, or nil for a proven absence. Its errors wrap
// protocol.ErrInvalid. The caller verifies proof.Seal. Only a state proof at height shows that a deletable key is absent.
func GetProvenValue(proof *protocol.ValueProof, key Key, height uint64) ([]byte, error) {
	leaf, limit, err := getProvenLeaf(proof, key)
	if err != nil {
		return nil, err
	}
	if height < leaf.Height || height >= limit {
		return nil, fmt.Errorf("%w value proof: it covers heights %d to below %d, expected %d",
			protocol.ErrInvalid, leaf.Height, limit, height)
	}
	if !leaf.Exists() && key.IsDeletable() && height != proof.Seal.Header.Height {
		return nil, fmt.Errorf("%w value proof: key %x is deletable, so its absence needs a state proof at height %d",
			protocol.ErrInvalid, key, height)
	}
	return leaf.Value, nil
}

// getProvenLeaf returns the leaf of key and the first height for which it is not proven.
func getProvenLeaf(proof *protocol.ValueProof, key Key) (leaf Leaf, limit uint64, err error) {
	header, next := &proof.Seal.Header, proof.NextWrite
	if next != nil {
		return next.Write.Old, header.Height, next.Check(key, header)
	}
	partial, err := OpenProof(header.StateRoot, proof.StateProof)
	if err == nil {
		leaf, err = partial.Get(key)
	}
	if err != nil {
		return leaf, 0, fmt.Errorf("%w state proof: %s", protocol.ErrInvalid, err.Error())
	}
	return leaf, header.Height + 1, nil
}
