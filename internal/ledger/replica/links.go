package replica

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// linkedTable has one key in the archive's store, which holds ledger.linked.
const linkedTable = 'l'

// errUnlinked refuses a valid block of the external archive, which may still be that of a fork.
var errUnlinked = fmt.Errorf("%w: this node has not yet linked the segment to its own chain", segments.ErrUnavailable)

// loadLinkedHeights must precede the first commit. In the store of an earlier binary, all past heights count as linked.
func (l *ledger) loadLinkedHeights() error {
	var linked heights.Set
	l.linked.Store(&linked)
	found, err := loadRecord(l.archive.store, linkedTable, &linked)
	if err != nil || found {
		return err
	}
	topHeight, err := l.archive.findTopHeight()
	if err != nil {
		return err
	}
	var batch storage.Batch
	linked = heights.MakeSet(1, topHeight)
	batch.Set(storage.MakeKey(linkedTable), wire.Encode(&linked))
	return l.archive.store.Apply(&batch)
}

// addLinkedHeights needs no sync, because a linker repeats what a crash has lost.
func (l *ledger) addLinkedHeights(added ...heights.Range) {
	linked := *l.linked.Load()
	for _, span := range added {
		linked = linked.AddRange(span)
	}
	l.linked.Store(&linked)
	var batch storage.Batch
	batch.Set(storage.MakeKey(linkedTable), wire.Encode(&linked))
	if err := l.archive.store.Apply(&batch); err != nil {
		l.env.Fail(fmt.Errorf("store the linked heights of the archive: %w", err))
	}
}

// removeLinkedHeights returns set without the heights that are linked, on the disk or still to be committed.
func (l *ledger) removeLinkedHeights(set heights.Set) heights.Set {
	return set.RemoveRanges(*l.linked.Load()...).RemoveRanges(l.extent.held...)
}

// listUnlinkedHeights returns the sealed heights that only unlinked segments hold. a may be nil.
func (a *archiver) listUnlinkedHeights() heights.Set {
	if a == nil {
		return nil
	}
	return a.ledger.removeLinkedHeights(a.stored.IntersectSet(heights.MakeSet(1, a.ledger.getHeight())))
}

// listLinkedHeights returns the available heights that are linked or need no read of the archive. a may be nil.
func (a *archiver) listLinkedHeights() heights.Set {
	available := a.listAvailableHeights()
	if len(available) == 0 {
		return nil
	}
	return available.RemoveRanges(a.ledger.removeLinkedHeights(available)...)
}

// listLinkingHeights returns the unlinked heights for which a backfill waits instead of asking its peers. a may be nil.
func (a *archiver) listLinkingHeights() heights.Set {
	if a == nil || a.isUnknown() || a.hasLinkFailed || len(a.ledger.forked) > 0 {
		return nil
	}
	return a.listUnlinkedHeights()
}

// linker checks the segments of the heights that a snapshot has skipped, from the newest down. A node writes a segment
// from one chain, so the segment is of this ledger if its last block is the parent of a block of this ledger.
//
// Below a forked or missing segment it waits for the backfill. If the peers lack a missing one too, or the backfill can add
// no further range, nothing can link the next older segment. It is accepted, so that a loss does not make all earlier history unreadable.
type linker struct {
	// archiver is nil without an external archive.
	archiver *archiver
	holders  *holders
	// getHead returns a block of this ledger, from the disk or from a linked segment.
	getHead func(height uint64) (*protocol.SealedBlock, error)
	// onLinked is called after each successful check.
	onLinked func()
	isBusy   bool
}

// startCheck starts the next check if one is possible.
func (k *linker) startCheck() {
	if k.isBusy || k.archiver == nil || k.archiver.isUnknown() {
		return
	}
	a, l := k.archiver, k.archiver.ledger
	for _, span := range slices.Backward(a.listUnlinkedHeights()) {
		span.First = max(span.First, a.remote.GetHeights(a.remote.FindSegment(span.Last)).First)
		next := heights.Range{First: span.Last + 1, Last: span.Last + 1}
		if l.extent.held.ContainsRange(next) || a.stored.ContainsRange(next) {
			k.checkLink(span)
			return
		}
		isBackfillFull := len(l.extent.held) >= maxHeldRanges/2
		isLost := k.holders.checkUnavailable(heights.Set{next}, getServed, k.holders.faultBound) == nil
		if !l.forked.ContainsRange(next) && (isLost || isBackfillFull) {
			l.addLinkedHeights(span)
		}
	}
}

// checkLink links span, which is within one segment, to the block above it or else to the ledger's seal.
func (k *linker) checkLink(span heights.Range) {
	a, seal := k.archiver, k.archiver.ledger.seal
	k.isBusy = true
	var headErr error
	a.runWork(func() error {
		expectedID := seal.Header.ComputeID()
		if span.Last < seal.Header.Height {
			var head *protocol.SealedBlock
			if head, headErr = k.getHead(span.Last + 1); headErr != nil {
				return headErr
			}
			expectedID = head.Record.Approved.Result.Header.Parent
		}
		return a.remote.checkResult(span.Last, expectedID)
	}, func(err error) {
		k.isBusy, a.hasLinkFailed = false, err != nil
		switch {
		case headErr != nil:
			a.reportFailure(span.Last+1, err)
		case err != nil:
			a.reportFailure(span.Last, err)
		default:
			a.ledger.addLinkedHeights(span)
			k.onLinked()
		}
	})
}
