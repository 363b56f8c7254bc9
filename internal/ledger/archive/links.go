package archive

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// linkedTable has one key in the block store, which holds Links.linked.
const linkedTable = 'l'

// errUnlinked refuses a valid block of the external archive, which may still be that of a fork.
var errUnlinked = fmt.Errorf("%w: this node has not yet linked the segment to its own chain", segments.ErrUnavailable)

// Links records which heights of the archive belong to the node's chain. It outlives the epoch.
type Links struct {
	env   node.Env
	store *blockstore.Store
	// forked holds the heights of the segments that were found to be of a fork.
	forked heights.Set
	// linked holds the heights whose blocks in the archive were found to be of this ledger.
	linked atomic.Pointer[heights.Set]
}

// LoadLinks must precede the first commit to store, also on a node without an archive.
func LoadLinks(env node.Env, store *blockstore.Store) (*Links, error) {
	l := &Links{env: env, store: store}
	if err := l.loadForkedHeights(); err != nil {
		return nil, err
	}
	if err := l.loadLinkedHeights(); err != nil {
		return nil, fmt.Errorf("load the linked heights of the archive: %w", err)
	}
	return l, nil
}

// loadLinkedHeights reads the linked heights. In the store of an earlier binary, all past heights count as linked.
func (l *Links) loadLinkedHeights() error {
	var linked heights.Set
	l.linked.Store(&linked)
	found, err := storage.LoadRecord(l.store.Records, linkedTable, &linked)
	if err != nil || found {
		return err
	}
	topHeight, err := l.store.FindTopHeight()
	if err != nil {
		return err
	}
	var batch storage.Batch
	linked = heights.MakeSet(1, topHeight)
	batch.Set(storage.MakeKey(linkedTable), wire.Encode(&linked))
	return l.store.Records.Apply(&batch)
}

// addLinkedHeights needs no sync, because a linker repeats what a crash has lost.
func (l *Links) addLinkedHeights(added ...heights.Range) {
	linked := *l.linked.Load()
	for _, span := range added {
		linked = linked.AddRange(span)
	}
	l.linked.Store(&linked)
	var batch storage.Batch
	batch.Set(storage.MakeKey(linkedTable), wire.Encode(&linked))
	if err := l.store.Records.Apply(&batch); err != nil {
		l.env.Fail(fmt.Errorf("store the linked heights of the archive: %w", err))
	}
}

// removeLinkedHeights returns set without the heights that are linked, on the disk or still to be committed.
func (l *Links) removeLinkedHeights(set heights.Set) heights.Set {
	return set.RemoveRanges(*l.linked.Load()...).RemoveRanges(l.store.GetHeld()...)
}

// ListUnlinkedHeights returns the sealed heights that only unlinked segments hold. a may be nil.
func (a *Archiver) ListUnlinkedHeights() heights.Set {
	if a == nil {
		return nil
	}
	return a.links.removeLinkedHeights(a.stored.IntersectSet(heights.MakeSet(1, a.store.GetHeight())))
}

// ListLinkedHeights returns the available heights that are linked or need no read of the archive. a may be nil.
func (a *Archiver) ListLinkedHeights() heights.Set {
	available := a.ListAvailableHeights()
	if len(available) == 0 {
		return nil
	}
	return available.RemoveRanges(a.links.removeLinkedHeights(available)...)
}

// ListLinkingHeights returns the unlinked heights for which a backfill waits instead of asking its peers. a may be nil.
func (a *Archiver) ListLinkingHeights() heights.Set {
	if a == nil || a.IsUnknown() || a.hasLinkFailed || len(a.links.forked) > 0 {
		return nil
	}
	return a.ListUnlinkedHeights()
}

// Linker checks the segments of the heights that a snapshot has skipped, from the newest down. A node writes a segment
// from one chain, so the segment is of this ledger if its last block is the parent of a block of this ledger.
//
// Below a forked or missing segment it waits for the backfill. If the peers lack a missing one too, or the backfill can add
// no further range, nothing can link the next older segment. It is accepted, so that a loss does not make all earlier history unreadable.
type Linker struct {
	// Archiver is nil without an external archive.
	Archiver *Archiver
	// IsLost reports whether the backfill cannot expect any of missing from the peers.
	IsLost func(missing heights.Set) bool
	// GetSeal returns the seal of the node's sealed height.
	GetSeal func() protocol.Seal
	// GetHead returns a block of this ledger, from the disk or from a linked segment.
	GetHead func(height uint64) (*protocol.SealedBlock, error)
	// OnLinked is called after each successful check.
	OnLinked func()
	isBusy   bool
}

// StartCheck starts the next check if one is possible.
func (k *Linker) StartCheck() {
	if k.isBusy || k.Archiver == nil || k.Archiver.IsUnknown() {
		return
	}
	a, l := k.Archiver, k.Archiver.links
	for _, span := range slices.Backward(a.ListUnlinkedHeights()) {
		span.First = max(span.First, a.bucket.GetHeights(a.bucket.FindSegment(span.Last)).First)
		next := heights.Range{First: span.Last + 1, Last: span.Last + 1}
		if l.store.GetHeld().ContainsRange(next) || a.stored.ContainsRange(next) {
			k.checkLink(span)
			return
		}
		isBackfillFull := len(l.store.GetHeld()) >= blockstore.MaxBackfillRanges
		isLost := k.IsLost(heights.Set{next})
		if !l.forked.ContainsRange(next) && (isLost || isBackfillFull) {
			l.addLinkedHeights(span)
		}
	}
}

// checkLink links span, which is within one segment, to the block above it or else to the ledger's seal.
func (k *Linker) checkLink(span heights.Range) {
	a, seal := k.Archiver, k.GetSeal()
	k.isBusy = true
	var headErr error
	a.runWork(func() error {
		expectedID := seal.Header.ComputeID()
		if span.Last < seal.Header.Height {
			var head *protocol.SealedBlock
			if head, headErr = k.GetHead(span.Last + 1); headErr != nil {
				return headErr
			}
			expectedID = head.Record.Approved.Result.Header.Parent
		}
		return a.bucket.checkResult(span.Last, expectedID)
	}, func(err error) {
		k.isBusy, a.hasLinkFailed = false, err != nil
		switch {
		case headErr != nil:
			a.ReportFailure(span.Last+1, err)
		case err != nil:
			a.ReportFailure(span.Last, err)
		default:
			a.links.addLinkedHeights(span)
			k.OnLinked()
		}
	})
}
