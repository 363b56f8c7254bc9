package replica

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// forkedTable has one key in the archive's store, which holds ledger.forked.
const forkedTable = 'f'

// ErrForkedArchive reports that the external archive is not known to hold the node's history. The node still serves.
var ErrForkedArchive = errors.New("the archive is not confirmed")

// CheckForks returns an ErrForkedArchive while the external archive has segments that are forked or not linked yet (I15).
func (c *core) CheckForks() error {
	if c.archiver != nil && len(c.ledger.forked) > 0 {
		return fmt.Errorf("%w: it has segments of another ledger with this genesis: heights %s", ErrForkedArchive, c.ledger.forked)
	}
	if unlinked := c.archiver.listUnlinkedHeights(); len(unlinked) > 0 {
		return fmt.Errorf("%w: linking heights %s to this node's chain", ErrForkedArchive, unlinked)
	}
	return nil
}

func (l *ledger) loadForkedHeights() error {
	if _, err := loadRecord(l.archive.store, forkedTable, &l.forked); err != nil {
		return fmt.Errorf("read the forked heights of the archive: %w", err)
	}
	return nil
}

func (l *ledger) storeForkedHeights(forked heights.Set) {
	if len(forked.RemoveRanges(l.forked...))+len(l.forked.RemoveRanges(forked...)) == 0 {
		return
	}
	var batch storage.Batch
	l.forked = forked
	batch.Set(storage.MakeKey(forkedTable), wire.Encode(&l.forked))
	l.env.Persist(l.archive.store, &batch, nil)
}

// checkResults returns the blocks that precede the first for whose height the window has the seal of another result, and
// then an error that wraps errForked. Every block must pass it before addBlock.
func (w *window) checkResults(blocks []*Sealed) ([]*Sealed, error) {
	for index, sealed := range blocks {
		header := &sealed.Block.Record.Approved.Result.Header
		if w.getRecord(header.Height) != nil && w.slots[header.Height].resultID != header.ComputeID() {
			return blocks[:index], fmt.Errorf("block %d: %w", header.Height, errForked)
		}
	}
	return blocks, nil
}

// listRecordedHeights returns the consecutive heights above the base for which the window has a seal.
func (w *window) listRecordedHeights() heights.Set {
	height := w.baseHeight
	for w.getRecord(height+1) != nil {
		height++
	}
	return heights.MakeSet(w.baseHeight+1, height)
}
