package state

import (
	"fmt"
	"slices"
	"sort"

	"github.com/remint/remint/internal/crypto/merkle"
)

// typicalDepth exceeds the depth of nearly all leaves.
const typicalDepth = 40

// traversal encodes the proof of a Step and applies its writes in one visit of the paths. A node is
// encoded on the way down, before any write under it, and its hash is zeroed on the way up.
type traversal struct {
	*store
	proof  []byte
	path   keyPath
	writes []Entry
	// appliedCount counts the elements of writes that have reached a leaf.
	appliedCount int
	// insertions holds the new keys whose branch belongs above the current node.
	insertions []insertion
	// deletions are applied last, because a collapsed branch could lead an insertion into a subtree that a proof left out.
	deletions []Entry
	// ancestors holds the branches above the current node of which only one child is visited.
	ancestors []ancestor
}

// ancestor is a branch at top whose child on side is visited. firstBit is that of its keyPath.
type ancestor struct {
	top            edge
	branch         *branch
	hashes         *hashPair
	firstBit, side uint8
}

// insertion is a new key, and the bit in which it differs from the leaf that it leads to.
type insertion struct {
	entry   *Entry
	critBit uint8
}

// appendProof appends the encoding of root, revealing the paths of at least one ascending key.
func (s *store) appendProof(proof []byte, root subtree, keys []Key) []byte {
	t := traversal{store: s, proof: proof, ancestors: make([]ancestor, 0, typicalDepth)}
	t.applyStep(root.getEdge(), keyPath{}, Step{Keys: keys})
	return t.proof
}

// applyStep appends the encoding of the non-empty subtree at top to proof, and applies the writes.
// step has at least one key, no write may insert a branch above top, and the caller must have
// reserved the nodes.
func (t *traversal) applyStep(top edge, path keyPath, step Step) {
	t.path, t.writes, t.appliedCount = path, step.Writes, 0
	if t.visitNode(top, step.Keys); t.appliedCount != len(step.Writes) {
		panic(fmt.Sprintf("apply step: Keys has %d of the %d keys of Writes", t.appliedCount, len(step.Writes)))
	}
	if len(step.Writes) > 0 {
		t.writeEntries(top, t.deletions) // It also rehashes the other writes.
		t.deletions = t.deletions[:0]
	}
}

// visitNode reports whether the subtree at top has changed. Most branches lead all of keys to one child. It passes
// those in a loop without a conditional jump on the side, which the processor could not predict.
func (t *traversal) visitNode(top edge, keys []Key) (isChanged bool) {
	firstInsertion, firstAncestor, path := len(t.insertions), len(t.ancestors), t.path
	key, critBit := &keys[0], findCritBit(&keys[0], &keys[len(keys)-1])
	node := t.resolveNode(top)
	for ; node.isBranch(); node = t.resolveNode(top) {
		current := t.getBranch(node)
		if current.bit >= critBit {
			break
		}
		hashes, side := t.getHashes(node), key.GetBit(current.bit)&1
		t.ancestors = append(t.ancestors, ancestor{top, current, hashes, t.path.firstBit, side})
		t.proof = appendBranchHeader(t.proof, current.bit-t.path.firstBit, int(1-side), int(side))
		t.proof = appendHashTimes(t.proof, &hashes[0], side)
		t.path.descend(current.bit, side)
		top = edge{&current.children[side], &hashes[side]}
	}
	firstBit := t.path.firstBit
	if node.isBranch() {
		isChanged = t.visitChildren(top, node, keys)
	} else {
		isChanged = t.visitLeaf(top, keys)
	}
	isChanged = len(t.insertions) > firstInsertion && t.insertKeys(top, firstBit, firstInsertion) || isChanged
	for index := len(t.ancestors) - 1; index >= firstAncestor; index-- {
		parent := &t.ancestors[index]
		if t.proof = appendHashTimes(t.proof, &parent.hashes[1], 1-parent.side); isChanged {
			parent.branch.markDirty(parent.side)
			*parent.top.hash = merkle.Hash{}
		}
		isChanged = len(t.insertions) > firstInsertion && t.insertKeys(parent.top, parent.firstBit, firstInsertion) || isChanged
	}
	t.ancestors, t.path = t.ancestors[:firstAncestor], path
	return isChanged
}

// visitChildren is visitNode for node, the branch at top, without the insertions that belong there.
func (t *traversal) visitChildren(top edge, node nodeID, keys []Key) (isChanged bool) {
	current, hashes, path := t.getBranch(node), t.getHashes(node), t.path
	left, right := splitKeys(keys, current.bit)
	t.proof = appendBranchHeader(t.proof, current.bit-path.firstBit, len(left), len(right))
	for side, sideKeys := range [...][]Key{left, right} {
		if len(sideKeys) == 0 {
			t.proof = append(t.proof, hashes[side][:]...)
			continue
		}
		t.path.descend(current.bit, uint8(side))
		if t.visitNode(edge{&current.children[side], &hashes[side]}, sideKeys) {
			current.markDirty(uint8(side))
			isChanged, *top.hash = true, merkle.Hash{}
		}
		t.path = path
	}
	return isChanged
}

// appendHashTimes appends hash count times, which is 0 or 1.
func appendHashTimes(proof []byte, hash *merkle.Hash, count uint8) []byte {
	length := len(proof)
	proof = slices.Grow(proof, len(hash))[:length+len(hash)]
	*(*merkle.Hash)(proof[length:]) = *hash
	return proof[:length+int(count)*len(hash)]
}

// visitLeaf reports whether it has replaced the leaf at top. The other written keys become insertions
// or deletions.
func (t *traversal) visitLeaf(top edge, keys []Key) (isChanged bool) {
	leafKey := *t.getKey(*top.node)
	t.proof = appendLeaf(t.proof, &t.path, &leafKey, t.getLeaf(*top.node))
	for index := range keys {
		entry := t.findWrite(&keys[index])
		if entry == nil {
			continue
		}
		if t.appliedCount++; !entry.Leaf.Exists() {
			t.deletions = append(t.deletions, *entry)
			continue
		}
		if critBit := findCritBit(&leafKey, &entry.Key); critBit < keyBits {
			t.insertions = append(t.insertions, insertion{entry, critBit})
			continue
		}
		top.storeSubtree(subtree{node: t.replaceLeaf(*top.node, entry)})
		isChanged = true
	}
	return isChanged
}

// findWrite returns the write of key, or nil. Most keys reach the leaves in ascending order.
func (t *traversal) findWrite(key *Key) *Entry {
	index := t.appliedCount
	if index == len(t.writes) {
		return nil
	}
	if !t.writes[index].Key.Equal(key) {
		index = sort.Search(len(t.writes)-1, func(index int) bool { return !isBelow(&t.writes[index].Key, key) })
	}
	if !t.writes[index].Key.Equal(key) {
		return nil
	}
	return &t.writes[index]
}

// insertKeys applies those of insertions[firstInsertion:] whose branch belongs at top, where the
// lowest possible bit is firstBit, and reports whether there were any.
func (t *traversal) insertKeys(top edge, firstBit uint8, firstInsertion int) bool {
	count, remaining := len(t.insertions), t.insertions[:firstInsertion]
	for _, next := range t.insertions[firstInsertion:] {
		if next.critBit < firstBit {
			remaining = append(remaining, next)
		} else {
			t.putEntry(top, next.entry)
		}
	}
	t.insertions = remaining
	return len(remaining) < count
}
