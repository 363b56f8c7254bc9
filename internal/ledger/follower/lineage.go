package follower

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// noSupplier marks an ID that no single consensus node has supplied.
const noSupplier = -1

// link identifies a block or a result, and its parent.
type link struct {
	height     uint64
	id, parent protocol.Hash
}

func makeBlockLink(header *protocol.BlockHeader) link {
	return link{header.Height, header.ComputeID(), header.Parent}
}

func makeResultLink(header *protocol.ResultHeader) link {
	return link{header.Height, header.ComputeID(), header.Parent}
}

// adoptedID is an ID of a lineage, with the index of the consensus node that first sent it.
type adoptedID struct {
	id       protocol.Hash
	supplier int
}

// lineage holds the recent IDs of the blocks or results that a follower has adopted. A clone of the network has valid
// signatures too, so a claim must also extend these IDs, or contain one that f+1 consensus nodes have named.
type lineage struct {
	ids map[uint64]adoptedID
	// confirmed has the height and ID on which f+1 consensus nodes last agreed.
	confirmed link
	// deferred holds the claims that are not admissible yet, oldest first.
	deferred []*claim
	query    idQuery
}

// addLink records the IDs of item at the heights that have none.
func (l *lineage) addLink(item link, supplier int) {
	for offset, id := range []protocol.Hash{item.id, item.parent} {
		height := item.height - uint64(offset)
		if _, exists := l.ids[height]; !exists && height <= item.height {
			l.ids[height] = adoptedID{id, supplier}
		}
	}
}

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

// trimToConfirmed returns links up to the confirmed one, or nothing if they lack it.
func (l *lineage) trimToConfirmed(links []link) []link {
	return links[:1+slices.IndexFunc(links, func(item link) bool { return item.id == l.confirmed.id })]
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
	f.lineages[k].ids = map[uint64]adoptedID{first.height: {first.id, noSupplier}}
}

// isAdmissible reports whether c may be applied once its signatures are verified.
func (f *Follower) isAdmissible(c *claim) bool {
	if f.isStatusOnly() {
		return true
	}
	l, last := &f.lineages[c.key.kind], c.links[len(c.links)-1]
	confirmedCount := len(l.trimToConfirmed(c.links))
	committed := f.getCommittedLink(c.key.kind)
	// After a restart, l.ids lacks the committed height, and a clone's chain extends the start of the epoch too.
	contradictsCommitted := slices.ContainsFunc(c.links[confirmedCount:], func(item link) bool {
		return item.height == committed.height && item.id != committed.id || item.height == committed.height+1 && item.parent != committed.id
	})
	if _, hasConflict := l.findConflict(c.links[confirmedCount:]); hasConflict || contradictsCommitted {
		return false
	}
	if f.hasSentFork[c.sender.Index] {
		return l.hasID(last.height, last.id)
	}
	return confirmedCount > 0 || slices.ContainsFunc(c.links, func(item link) bool {
		return l.hasID(item.height, item.id) || l.hasID(item.height-1, item.parent) || item.parent == committed.id
	})
}

// getCommittedLink returns the height and ID of the block or result at the node's sealed height.
func (f *Follower) getCommittedLink(k kind) link {
	seal := f.config.Committee.GetBaseSeal()
	if f.config.GetCommittedSeal != nil {
		seal = f.config.GetCommittedSeal()
	}
	if k == blockKind {
		return link{height: seal.Header.Height, id: seal.Header.BlockID}
	}
	return makeResultLink(&seal.Header)
}

// adoptLinks records the IDs of c, which is verified and admissible.
func (f *Follower) adoptLinks(c *claim) {
	if f.isStatusOnly() {
		return
	}
	l := &f.lineages[c.key.kind]
	if adopted, hasConflict := l.findConflict(c.links); hasConflict {
		f.abandonFork(c.key.kind, adopted)
	}
	for _, item := range c.links {
		l.addLink(item, c.sender.Index)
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
