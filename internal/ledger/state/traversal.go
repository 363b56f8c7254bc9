package state

import (
	"fmt"
	"sort"

	"github.com/remint/remint/internal/crypto/merkle"
)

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
}

// insertion is a new key, and the bit in which it differs from the leaf that it leads to.
type insertion struct {
	entry   *Entry
	critBit uint8
}

// appendProof appends the encoding of root, revealing the paths of at least one ascending key.
func (s *store) appendProof(proof []byte, root subtree, keys []Key) []byte {
	t := traversal{store: s, proof: proof}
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

// visitNode reports whether the subtree at top has changed.
func (t *traversal) visitNode(top edge, keys []Key) (isChanged bool) {
	firstBit, firstInsertion := t.path.firstBit, len(t.insertions)
	node := top.node.load()
	if t.isStub(node) {
		node = t.resolveNode(top)
	}
	if node.isBranch() {
		current, hashes := t.getBranch(node), t.getHashes(node)
		left, right := splitKeys(keys, current.bit)
		t.proof = appendBranchHeader(t.proof, current.bit-firstBit, len(left), len(right))
		if len(left) == 0 {
			t.proof = append(t.proof, hashes[0][:]...)
		} else {
			t.path.descend(current.bit, 0)
			if isChanged = t.visitNode(edge{&current.children[0], &hashes[0]}, left); isChanged {
				current.flags |= isLeftDirty
			}
		}
		if len(right) == 0 {
			t.proof = append(t.proof, hashes[1][:]...)
		} else {
			t.path.descend(current.bit, 1)
			if t.visitNode(edge{&current.children[1], &hashes[1]}, right) {
				isChanged, current.flags = true, current.flags|isRightDirty
			}
		}
		if t.path.ascend(current.bit); isChanged {
			*top.hash = merkle.Hash{}
		}
	} else {
		isChanged = t.visitLeaf(top, keys)
	}
	return len(t.insertions) > firstInsertion && t.insertKeys(top, firstBit, firstInsertion) || isChanged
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
