package state

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// GetLeafAfter returns the leaf that key has at the end of the chunk of location, or at some later point. Its errors
// wrap protocol.ErrInvalid. The caller verifies proof.Seal.
func GetLeafAfter(proof *protocol.ValueProof, key Key, location protocol.Location) (Leaf, error) {
	leaf, _, err := getProvenLeaf(proof, key)
	if err != nil {
		return Leaf{}, err
	}
	proven := proof.GetLocation()
	switch {
	case proven.IsBefore(location.GetChunkStart()):
		return Leaf{}, fmt.Errorf("%w value proof: it ends at %s, expected at least %s", protocol.ErrInvalid, proven.FormatCursor(), location.FormatCursor())
	case proof.NextWrite != nil && proven == location.GetChunkStart():
		return Leaf{Value: proof.NextWrite.Write.Value, Height: proven.Height}, nil
	}
	return leaf, nil
}
