package sealing

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// checkLineage returns an error if the sealed result with header, at a finalized height, contradicts the node's finalized chain
// or its latest seal. Within the fault bound, only a clone of the network has such a seal.
func (t *heightTable) checkLineage(header *protocol.ResultHeader) error {
	if header.Height == t.getSealedHeight()+1 && header.Parent != t.sealedID {
		return fmt.Errorf("the seal of height %d has parent %s, expected the sealed result %s", header.Height, header.Parent, t.sealedID)
	}
	block := t.readBlock(header.Height)
	if block == nil {
		return fmt.Errorf("block %d is unreadable", header.Height)
	}
	if id := block.Header.ComputeID(); header.BlockID != id {
		return fmt.Errorf("the seal of height %d is for block %s, expected the finalized block %s", header.Height, header.BlockID, id)
	}
	return nil
}

// findAdmissibleRecord is findNextRecord, but discards a seal that fails checkLineage, so that another can replace it.
func (t *heightTable) findAdmissibleRecord() *protocol.SealRecord {
	record := t.findNextRecord()
	if record == nil {
		return nil
	}
	header := &record.Approved.Result.Header
	if err := t.checkLineage(header); err != nil {
		t.env.Logger().Warn("refusing a seal of another ledger with this genesis", "error", err)
		state := t.heights[header.Height]
		state.seal, state.receivedSeals = nil, nil
		return nil
	}
	return record
}
