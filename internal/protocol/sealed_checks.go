package protocol

import "errors"

// CheckHead checks that the record is of height and commits to the block. It verifies no signature.
func (s *SealedBlock) CheckHead(height uint64) error {
	result := &s.Record.Approved.Result
	if result.Header.Height != height {
		return newInvalidError("sealed block: it has height %d, expected %d", result.Header.Height, height)
	}
	return result.CheckBlock(&s.Block)
}

// CheckBlock checks that the header of r commits to its chunks and to all of block.
func (r *Result) CheckBlock(block *Block) error {
	if blockID := block.Header.ComputeID(); blockID != r.Header.BlockID {
		return newInvalidError("result: block ID is %s, expected %s", blockID, r.Header.BlockID)
	}
	return errors.Join(block.CheckPayloadHash(), r.CheckChunksRoot())
}

// CheckEffects checks that s has the effects of exactly the chunks of its record.
func (s *SealedBlock) CheckEffects() (checked []CheckedEffects, err error) {
	chunks := s.Record.Approved.Result.Chunks
	if len(s.Effects) != len(chunks) {
		return nil, newInvalidError("sealed block: it has the effects of %d chunks, expected %d", len(s.Effects), len(chunks))
	}
	checked = make([]CheckedEffects, len(chunks))
	for index := range chunks {
		if checked[index], err = chunks[index].CheckEffects(&s.Effects[index]); err != nil {
			return nil, err
		}
	}
	return checked, nil
}
