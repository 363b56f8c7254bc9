package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// maxCachedChunks bounds the memory of one proofFinder.
const maxCachedChunks = 32

// proofFinder builds proofs from the archive, over the heights up to height. It serves one
// goroutine off the loop, and does no work until it is first used.
type proofFinder struct {
	ledger *sealedLedger
	height uint64
	// isLocal makes a lookup return replica.ErrRemote instead of reading the external archive.
	isLocal bool
	view    IndexView
	chunks  map[protocol.Location]*sealedChunk
}

func (f *proofFinder) openView() (err error) {
	if f.view == nil {
		f.chunks = map[protocol.Location]*sealedChunk{}
		f.view, err = f.ledger.index.OpenView(f.height, f.isLocal)
	}
	return err
}

func (f *proofFinder) dropChunks() { clear(f.chunks) }

func (f *proofFinder) loadChunk(location protocol.Location) (*sealedChunk, error) {
	location.Index = 0
	if chunk := f.chunks[location]; chunk != nil {
		return chunk, nil
	}
	if f.isLocal && f.ledger.replica.IsRemote(location.Height) {
		return nil, replica.ErrRemote
	}
	record, effects, err := f.ledger.replica.GetChunk(location.Height, location.ChunkIndex)
	if err != nil {
		return nil, err
	}
	if len(f.chunks) >= maxCachedChunks {
		f.dropChunks()
	}
	chunk := newSealedChunk(record, record.Approved.Result.BuildChunkTree(), location.ChunkIndex, effects)
	if err := f.ledger.checkStoredChunk(chunk, location); err != nil {
		return nil, err
	}
	f.chunks[location] = chunk
	return chunk, nil
}

// findReceipt returns the receipt of the executed copy of a transaction above baseHeight, or ErrNotFound.
func (f *proofFinder) findReceipt(id protocol.Hash, baseHeight uint64) (Update, error) {
	chunk, location, err := f.findTransaction(id, baseHeight)
	if err != nil {
		return Update{}, err
	}
	return chunk.makeUpdate(location.Index), nil
}

// findTransaction is findReceipt, but returns the location and its checked chunk.
func (f *proofFinder) findTransaction(id protocol.Hash, baseHeight uint64) (chunk *sealedChunk, location protocol.Location, err error) {
	if err := f.openView(); err != nil {
		return nil, location, err
	}
	found, err := f.view.FindTransaction(id, baseHeight, func(candidate protocol.Location) (_ bool, err error) {
		location = candidate
		chunk, err = f.loadChunk(location)
		return err == nil && location.Index < len(chunk.checked.TransactionIDs) &&
			chunk.effects.Outcomes[location.Index].Reason.Status() != protocol.StatusSkipped && chunk.checked.TransactionIDs[location.Index] == id, err
	})
	if err == nil && !found {
		err = fmt.Errorf("%w: transaction %s has not executed up to height %d", ErrNotFound, id, f.height)
	}
	return chunk, location, err
}

// findFirstAnswer is findReceipt for a submission. It returns nil if the transaction has not
// executed, and a retryable refusal if that cannot be determined without waiting for the external archive.
func (f *proofFinder) findFirstAnswer(id protocol.Hash) *Update {
	f.isLocal = true
	update, err := f.findReceipt(id, 0)
	if errors.Is(err, replica.ErrRemote) {
		if lookup := f.ledger.archiveLookups.requestLookup(id); lookup != nil && lookup.update != nil {
			update, err = *lookup.update, nil
		} else if lookup != nil {
			update, err = f.findReceipt(id, lookup.height)
			if errors.Is(err, replica.ErrRemote) {
				f.ledger.archiveLookups.results.Remove(id)
			}
		}
	}
	return convertLookup(update, err, RefusalUnavailable)
}

// findRecentAnswer is findFirstAnswer for p, which has ended. It searches every height after the screening of p. After a
// snapshot, the gateway may lack some of them or have them only in the external archive.
func (f *proofFinder) findRecentAnswer(p *pendingTransaction) *Update {
	f.isLocal = true
	update, err := f.findReceipt(p.id, p.screenedHeight)
	return convertLookup(update, err, RefusalOutcomeUnknown)
}

// convertLookup returns the answer for a result of findReceipt, which is refusal if the lookup failed.
func convertLookup(update Update, err error, refusal string) *Update {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil {
		return &Update{Refusal: refusal, RetryDelay: minRetryDelay}
	}
	return &update
}

// proveOldValue proves the value of key at height by the next write, which must exist unless key is deletable (I13).
func (f *proofFinder) proveOldValue(key state.Key, height uint64) (ProvenValue, error) {
	if err := f.openView(); err != nil {
		return ProvenValue{}, err
	}
	var chunk *sealedChunk
	var writeIndex int
	found, err := f.view.FindNextWrite(key, height, func(location protocol.Location) (found bool, err error) {
		if chunk, err = f.loadChunk(location); err == nil {
			writeIndex, found = protocol.SearchWrites(chunk.effects.Writes, key)
		}
		// A later chunk of the same height also has the key, but not its value at height.
		return found && chunk.effects.Writes[writeIndex].Old.Height <= height, err
	})
	if err != nil {
		return ProvenValue{}, err
	}
	if key.IsDeletable() && (!found || !chunk.effects.Writes[writeIndex].Old.Exists()) {
		return ProvenValue{}, fmt.Errorf("%w: key %x is absent at height=%d, and sealed_height=%d", ErrPastAbsence, key, height, f.height)
	}
	if !found {
		return ProvenValue{}, fmt.Errorf("the index has no write of key %x above height %d", key, height)
	}
	return ProvenValue{Value: slices.Clone(chunk.effects.Writes[writeIndex].Old.Value), Proof: chunk.proveWrite(writeIndex)}, nil
}

// checkStoredChunk sets chunk.checked. It stops the node if the archived effects at location differ from
// their sealed hashes. It is safe for concurrent use.
func (l *sealedLedger) checkStoredChunk(chunk *sealedChunk, location protocol.Location) (err error) {
	if chunk.checked, err = chunk.proof.Chunk.CheckEffects(chunk.effects); err != nil {
		err = fmt.Errorf("store archive: corrupt record of chunk %d at height %d: %w", location.ChunkIndex, location.Height, err)
		l.env.Fail(err)
	}
	return err
}
