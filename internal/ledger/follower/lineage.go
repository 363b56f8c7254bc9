package follower

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// noSupplier marks a confirmed ID: one that f+1 consensus nodes have named, or the epoch's first.
const noSupplier = -1

// link identifies a block or a result, and its parent.
type link struct {
	height     uint64
	id, parent protocol.Hash
	timeMs     uint64
}

func makeBlockLink(header *protocol.BlockHeader) link {
	return link{header.Height, header.ComputeID(), header.Parent, header.TimeMs}
}

func makeResultLink(header *protocol.ResultHeader) link {
	return link{header.Height, header.ComputeID(), header.Parent, header.TimeMs}
}

// adoptedID is an ID of a lineage, with the index of the consensus node that first sent it.
type adoptedID struct {
	id       protocol.Hash
	supplier int
	// timeMs is the time of the block, or 0 if only the ID is known.
	timeMs uint64
}

// lineage holds the recent IDs of the blocks or results that a follower has adopted.
type lineage struct {
	ids map[uint64]adoptedID
	// deferred holds the claims that are not admissible yet, oldest first.
	deferred []*claim
	// queries is keyed by height.
	queries map[uint64]*idQuery
	// earlyCheckCounts counts, by consensus node, the checks in progress of claims that were not admissible.
	earlyCheckCounts []int
}

// addLink records the IDs of item at the heights that have none.
func (l *lineage) addLink(item link, supplier int) {
	if adopted, exists := l.ids[item.height]; !exists {
		l.ids[item.height] = adoptedID{item.id, supplier, item.timeMs}
	} else if adopted.id == item.id {
		l.ids[item.height] = adoptedID{item.id, adopted.supplier, item.timeMs}
	}
	if _, exists := l.ids[item.height-1]; !exists && item.height > 0 {
		l.ids[item.height-1] = adoptedID{id: item.parent, supplier: supplier}
	}
}

func (l *lineage) isConfirmed(height uint64) bool { return l.ids[height].supplier == noSupplier }

func (l *lineage) hasID(height uint64, id protocol.Hash) bool {
	adopted, exists := l.ids[height]
	return exists && adopted.id == id
}

// findConflict returns an adopted ID that the chain of links contradicts.
func (l *lineage) findConflict(links []link) (adoptedID, bool) {
	for _, item := range links {
		if adopted, exists := l.ids[item.height]; exists && adopted.id != item.id {
			return adopted, true
		}
		if adopted, exists := l.ids[item.height-1]; exists && adopted.id != item.parent {
			return adopted, true
		}
	}
	return adoptedID{}, false
}

// pruneIDs keeps the IDs within maxBufferedHeights of one of heights.
func (l *lineage) pruneIDs(heights ...uint64) {
	maps.DeleteFunc(l.ids, func(height uint64, _ adoptedID) bool {
		return !slices.ContainsFunc(heights, func(kept uint64) bool { return max(height, kept)-min(height, kept) <= maxBufferedHeights })
	})
}

// resetLineage returns the tip or the seal to the start of the epoch.
func (f *Follower) resetLineage(k kind) {
	var first link
	if k == blockKind {
		f.tip, f.finalization = &f.config.Committee.MakeFirstBlock().Header, protocol.QuorumSignature{}
		first = makeBlockLink(f.tip)
		clear(f.blocks.buffer)
	} else {
		f.seal = f.config.Committee.GetBaseSeal()
		first = makeResultLink(&f.seal.Header)
		clear(f.seals.buffer)
	}
	f.lineages[k].ids = map[uint64]adoptedID{first.height: {first.id, noSupplier, first.timeMs}}
}

// isAdmissible reports whether c may be applied once its signatures are verified: if it ends at an adopted ID, whose
// ancestors it then holds, or continues one that is too recent for a clone.
func (f *Follower) isAdmissible(c *claim) bool {
	l, last := &f.lineages[c.key.kind], c.getLastLink()
	_, hasConflict := l.findConflict(c.links)
	if l.hasID(last.height, last.id) {
		return !hasConflict || l.isConfirmed(last.height)
	}
	return !hasConflict && !f.hasSentFork[f.getSenderIndex(c.sender)] && slices.ContainsFunc(c.links, func(item link) bool {
		return l.hasID(item.height-1, item.parent) && f.isLive(l.ids[item.height-1].timeMs)
	})
}

// IsTipConfirmed reports whether f+1 consensus nodes have named the ID of GetTip, or it is the epoch's first block. Only a tip that
// descends from a live block needs no such confirmation.
func (f *Follower) IsTipConfirmed() bool {
	l := &f.lineages[blockKind]
	return l.isConfirmed(f.tip.Height) && l.hasID(f.tip.Height, f.tip.ComputeID())
}

// HasResult reports whether the follower has adopted the sealed result with header, or its block while that is too recent for a clone.
func (f *Follower) HasResult(header *protocol.ResultHeader) bool {
	return f.lineages[sealKind].hasID(header.Height, header.ComputeID()) ||
		f.lineages[blockKind].hasID(header.Height, header.BlockID) && f.isLive(header.TimeMs)
}

func (f *Follower) isLive(timeMs uint64) bool { return f.config.Committee.IsLive(timeMs, f.env.Now()) }

// adoptLinks records the IDs of c, which is verified and admissible.
func (f *Follower) adoptLinks(c *claim) {
	l := &f.lineages[c.key.kind]
	if adopted, hasConflict := l.findConflict(c.links); hasConflict {
		f.abandonFork(c.key.kind, adopted)
	}
	for _, item := range c.links {
		l.addLink(item, f.getSenderIndex(c.sender))
	}
}

// abandonFork discards all adopted IDs of kind k, because f+1 consensus nodes contradict refuted.
func (f *Follower) abandonFork(k kind, refuted adoptedID) {
	f.env.Logger().Warn("a consensus node sent a block or seal of another ledger with this genesis", "index", refuted.supplier, "id", refuted.id)
	if refuted.supplier != noSupplier {
		f.hasSentFork[refuted.supplier] = true
	}
	f.resetLineage(k)
	if k == sealKind && f.config.OnSealsRevoked != nil {
		f.config.OnSealsRevoked()
	}
}
