package archive

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// forkedTable has one key in the block store, which holds Links.forked.
const forkedTable = 'f'

// ErrForkedArchive reports that the external archive is not known to hold the node's history. The node still serves.
var ErrForkedArchive = errors.New("the archive is not confirmed")

// CheckForks returns an ErrForkedArchive while the external archive has segments that are forked or not linked yet (I15).
// a may be nil.
func (a *Archiver) CheckForks() error {
	if a != nil && len(a.links.forked) > 0 {
		return fmt.Errorf("%w: it has segments of another ledger with this genesis: heights %s", ErrForkedArchive, a.links.forked)
	}
	if unlinked := a.ListUnlinkedHeights(); len(unlinked) > 0 {
		return fmt.Errorf("%w: linking heights %s to this node's chain", ErrForkedArchive, unlinked)
	}
	return nil
}

func (l *Links) loadForkedHeights() error {
	if _, err := storage.LoadRecord(l.store.Records, forkedTable, &l.forked); err != nil {
		return fmt.Errorf("read the forked heights of the archive: %w", err)
	}
	return nil
}

func (l *Links) storeForkedHeights(forked heights.Set) {
	if len(forked.RemoveRanges(l.forked...))+len(l.forked.RemoveRanges(forked...)) == 0 {
		return
	}
	var batch storage.Batch
	l.forked = forked
	batch.Set(storage.MakeKey(forkedTable), wire.Encode(&l.forked))
	l.env.Persist(l.store.Records, &batch, nil)
}

// GetForkedHeights returns the heights of the segments that were found to be of a fork.
func (l *Links) GetForkedHeights() heights.Set { return l.forked }
