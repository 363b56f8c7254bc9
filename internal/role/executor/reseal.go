package executor

import (
	"time"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// lostRecordTimeout is the time for which the record of a sealed height may be missing before it counts as lost.
const lostRecordTimeout = 2 * time.Second

// watchForLostRecords makes the executor execute and sign the sealed heights whose records nobody serves. That
// happens if all consensus nodes lose them before any executor has synced its archive. The heights then pass through
// verification again, and get the same seals.
func (e *Executor) watchForLostRecords() {
	sealedHeight, networkHeight := e.primary.GetSealedHeight(), uint64(0)
	node.Repeat(e.env, lostRecordTimeout, func() {
		isStalled := e.primary.GetSealedHeight() == sealedHeight && sealedHeight < networkHeight
		sealedHeight, networkHeight = e.primary.GetSealedHeight(), e.primary.GetNetworkHeight()
		if !isStalled {
			return
		}
		e.primary.MarkRecordsLost()
		for _, r := range e.results.results {
			if r.signed == nil {
				e.signer.signResult(r)
			}
		}
		e.advancePipeline()
	})
}

// getVoided is that of the primary. For a height whose record is lost, it returns the voids of the last pending
// block that precedes the seal.
func (e *Executor) getVoided(height uint64) (voided bitmap.Bitmap, isKnown bool) {
	voided, isKnown = e.primary.GetVoided(height)
	if isKnown || height <= e.primary.GetSettledHeight() {
		return voided, isKnown
	}
	for laterHeight := height; e.blocks.blocks[laterHeight] != nil; laterHeight++ {
		chainState := &e.blocks.blocks[laterHeight].block.Header.ChainState
		if chainState.SealedHeight >= height {
			break
		}
		voided = chainState.GetVoided(height)
	}
	return voided, true
}
