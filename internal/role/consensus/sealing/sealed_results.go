package sealing

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// FindSealedID returns the ID of the sealed result at height, if the node has its record or the epoch begins with it.
func (s *Sealer) FindSealedID(height uint64) (id protocol.Hash, found bool) {
	if base := s.committee.GetBaseSeal(); height == base.Header.Height {
		return base.Header.ComputeID(), true
	}
	var record protocol.SealRecord
	data, found, err := s.store.Get(storage.MakeKey(tableSeals, height))
	if err == nil && found {
		err = decodeValue(slices.Clone(data), &record)
	}
	if err != nil {
		s.env.Fail(fmt.Errorf("read the seal record of height %d: %w", height, err))
	}
	return record.Approved.Result.Header.ComputeID(), found && err == nil
}
