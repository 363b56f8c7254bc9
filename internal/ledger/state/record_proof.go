package state

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// GetRecordValue returns the value of key at the end of the chunk of location. The caller verifies proof.Seal.
func GetRecordValue(proof *protocol.RecordProof, key Key, location protocol.Location) ([]byte, error) {
	proven := proof.GetLocation()
	if proof.NextWrite != nil && proven.Height == location.Height && proven.ChunkIndex+len(proof.Absences) == location.ChunkIndex {
		for offset := range proof.Absences {
			if err := proof.Absences[offset].Check(key, &proof.Seal.Header, proven.ChunkIndex+1+offset); err != nil {
				return nil, err
			}
		}
		return proof.GetWrittenValue(key, proven)
	}
	leaf, err := GetLeafAfter(&proof.ValueProof, key, location)
	// A leaf of the same height may be from a later chunk.
	if err == nil && (leaf.Height >= location.Height || len(proof.Absences) > 0) {
		return nil, fmt.Errorf("%w record proof: it does not show key %x after chunk %d at height %d",
			protocol.ErrInvalid, key, location.ChunkIndex, location.Height)
	}
	return leaf.Value, err
}
