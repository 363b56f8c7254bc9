package state

import "github.com/remint/remint/internal/protocol"

// GetProvenWriteHeight returns the height that wrote the value of GetProvenValue, or 0 for an absence. The caller verifies
// proof.Seal.
func GetProvenWriteHeight(proof *protocol.ValueProof, key Key) (uint64, error) {
	leaf, _, err := getProvenLeaf(proof, key)
	return leaf.Height, err
}
