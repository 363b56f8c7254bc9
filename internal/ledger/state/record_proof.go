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
	leaf, _, err := getProvenLeaf(&proof.ValueProof, key)
	if err != nil {
		return nil, err
	}
	// A leaf of the same height may be from a later chunk.
	if !location.GetChunkStart().IsBefore(proven) || leaf.Height >= location.Height || len(proof.Absences) > 0 {
		return nil, fmt.Errorf("%w record proof: expected a write of chunk %d at height %d, or the value that it has kept",
			protocol.ErrInvalid, location.ChunkIndex, location.Height)
	}
	return leaf.Value, nil
}
