package state

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol"
)

// ClientRangeLeafCount is the leafCount of the range proofs that a gateway gives to clients.
const ClientRangeLeafCount = 2048

// KeyRange holds the keys from Start to below End. A zero End is unbounded, so the zero KeyRange
// holds every key.
type KeyRange struct {
	Start, End Key
}

// isPastEnd reports whether key is at or above r.End.
func (r *KeyRange) isPastEnd(key Key) bool { return r.End != Key{} && CompareKeys(key, r.End) >= 0 }

// RangePage is the verified content of the beginning of a KeyRange.
type RangePage struct {
	// Keys is the part of the range before Remainder, and Entries holds all of its entries, ascending.
	Keys    KeyRange
	Entries []Entry
	// Remainder partitions the rest of the range, in ascending order, at the boundaries of subtrees.
	// Later ranges tend to be larger. It is empty if Entries completes the range.
	Remainder []KeyRange
}

// SelectDeletable returns the deletable keys of r, if it has any.
func (r *KeyRange) SelectDeletable() (deletable KeyRange, isFound bool) {
	deletable = KeyRange{Start: Key{protocol.ActivationTable + 1}, End: Key{protocol.LastDeletableTable + 1}}
	if CompareKeys(r.Start, deletable.Start) > 0 {
		deletable.Start = r.Start
	}
	if r.isPastEnd(deletable.End) {
		deletable.End = r.End
	}
	return deletable, !deletable.isPastEnd(deletable.Start)
}

// ListDeletions examines up to entryCount entries from the start of keys, and returns the deletions of those that the
// ascending entries lack. If it has not examined all of keys, it also returns the remaining range.
func (t *Trie) ListDeletions(keys KeyRange, entries []Entry, entryCount int) (deletions []Entry, remainder KeyRange, hasMore bool) {
	t.Scan(keys.Start, func(entry Entry) bool {
		if keys.isPastEnd(entry.Key) {
			return false
		}
		if entryCount--; entryCount < 0 {
			remainder, hasMore = KeyRange{Start: entry.Key, End: keys.End}, true
		} else if _, isKept := slices.BinarySearchFunc(entries, entry.Key, compareEntryKey); !isKept {
			deletions = append(deletions, Entry{Key: entry.Key})
		}
		return !hasMore
	})
	return deletions, remainder, hasMore
}

// ProveRange returns a proof for OpenRange. It reveals at most leafCount consecutive leaves, from
// the last one at or below keys.Start to the first one at or above keys.End. A branch does not
// commit to its key prefix, so only those two can show that the proof omits nothing.
func (t *Trie) ProveRange(keys KeyRange, leafCount int) []byte {
	revealed := make([]Key, 0, leafCount)
	t.Scan(t.findFloor(keys.Start), func(entry Entry) bool {
		revealed = append(revealed, entry.Key)
		return len(revealed) < leafCount && !keys.isPastEnd(entry.Key)
	})
	return t.Prove(revealed)
}

// findFloor returns the highest key at or below key, or key itself if there is none.
func (t *Trie) findFloor(key Key) Key {
	nodes, node, top := t.store, t.root.node, t.root.getEdge()
	if node == noNode {
		return key
	}
	var floor edge
	critBit := findCritBit(nodes.getKey(nodes.loadLeaf(top, &key)), &key)
	for ; node.isBranch() && nodes.getBranch(node).bit < critBit; node = nodes.resolveNode(top) {
		side := key.GetBit(nodes.getBranch(node).bit)
		if top = nodes.getChildEdge(node, side); side == 1 {
			floor = nodes.getChildEdge(node, 0)
		}
	}
	if critBit == keyBits || key.GetBit(critBit) == 1 {
		floor = top
	}
	if floor.node == nil {
		return key
	}
	lastKey := pageID{}.getLastKey()
	return *nodes.getKey(nodes.loadLeaf(floor, &lastKey))
}

// OpenRange verifies proof, a result of ProveRange with the same keys and a leafCount of at least
// 3, against root. It returns ErrInvalidProof if the proof omits an entry or ends early.
func OpenRange(root merkle.Hash, proof []byte, keys KeyRange, leafCount int) (*RangePage, error) {
	partial, err := OpenProof(root, proof)
	if err != nil {
		return nil, err
	}
	if partial.root == (subtree{}) {
		return &RangePage{Keys: keys}, nil
	}
	run := leafRun{entries: make([]Entry, 0, leafCount)}
	run.visitNode(partial.store, partial.root.node, 0)
	if run.hasGap || len(run.entries) == 0 {
		return nil, fmt.Errorf("%w: expected one run of consecutive leaves", ErrInvalidProof)
	}
	firstKey, lastKey := run.entries[0].Key, run.entries[len(run.entries)-1].Key
	if run.hasPrefix && CompareKeys(firstKey, keys.Start) > 0 {
		return nil, fmt.Errorf("%w: the first key is %x, expected at most %x", ErrInvalidProof, firstKey, keys.Start)
	}
	isComplete, revealedCount := len(run.suffixBits) == 0 || keys.isPastEnd(lastKey), len(run.entries)
	page := &RangePage{Keys: keys, Entries: slices.DeleteFunc(run.entries, func(entry Entry) bool {
		return CompareKeys(entry.Key, keys.Start) < 0 || keys.isPastEnd(entry.Key) || (!isComplete && entry.Key == lastKey)
	})}
	if isComplete {
		return page, nil
	}
	if len(page.Entries) < leafCount-2 {
		return nil, fmt.Errorf("%w: %d of %d leaves are in the range, expected %d", ErrInvalidProof, len(page.Entries), revealedCount, leafCount-2)
	}
	page.Keys.End, page.Remainder = lastKey, splitRange(KeyRange{Start: lastKey, End: keys.End}, run.suffixBits)
	return page, nil
}

// leafRun is what an in-order traversal of a Partial finds.
type leafRun struct {
	entries []Entry
	// hasPrefix and hasGap report a hidden subtree before and between the entries.
	hasPrefix, hasGap bool
	// suffixBits holds the parent's bit of each hidden subtree after the entries.
	suffixBits []uint8
}

func (r *leafRun) visitNode(nodes *store, node nodeID, parentBit uint8) {
	switch {
	case node.isBranch():
		current := nodes.getBranch(node)
		r.visitNode(nodes, current.children[0], current.bit)
		r.visitNode(nodes, current.children[1], current.bit)
	case node != noNode:
		r.hasGap = r.hasGap || len(r.suffixBits) > 0
		r.entries = append(r.entries, Entry{Key: *nodes.getKey(node), Leaf: nodes.getLeaf(node)})
	case len(r.entries) == 0:
		r.hasPrefix = true
	default:
		r.suffixBits = append(r.suffixBits, parentBit)
	}
}

// splitRange splits keys before each subtree that leaves the path of keys.Start, to the right, at
// one of the descending branchBits.
func splitRange(keys KeyRange, branchBits []uint8) (ranges []KeyRange) {
	pathKey := keys.Start
	for _, bit := range branchBits {
		var boundary Key
		copy(boundary[:bit/8], pathKey[:])
		mask := byte(0x80) >> (bit % 8)
		boundary[bit/8] = pathKey[bit/8]&^(mask-1) | mask
		if keys.isPastEnd(boundary) {
			break
		}
		ranges = append(ranges, KeyRange{Start: keys.Start, End: boundary})
		keys.Start = boundary
	}
	return append(ranges, keys)
}
