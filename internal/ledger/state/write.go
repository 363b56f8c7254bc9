package state

import "github.com/remint/remint/internal/crypto/merkle"

// subtree is a node with its hash. The zero subtree is empty.
type subtree struct {
	node nodeID
	hash merkle.Hash
}

// edge points to where a subtree is attached: in a branch, or in a subtree variable.
type edge struct {
	node *nodeID
	hash *merkle.Hash
}

func (s *subtree) getEdge() edge { return edge{&s.node, &s.hash} }

func (e edge) loadSubtree() subtree { return subtree{*e.node, *e.hash} }

func (e edge) storeSubtree(value subtree) { *e.node, *e.hash = value.node, value.hash }

func (s *store) getChildEdge(node nodeID, side uint8) edge {
	return edge{&s.getBranch(node).children[side], &s.getHashes(node)[side]}
}

// writeEntries applies entries to the subtree at top and rehashes it. The lookup of no key may
// reach a subtree that a proof left out, and the caller must have reserved the nodes.
func (s *store) writeEntries(top edge, entries []Entry) {
	for index := range entries {
		if entry := &entries[index]; entry.Leaf.Exists() {
			s.putEntry(top, entry)
		} else {
			s.deleteKey(top, &entry.Key)
		}
	}
	s.rehashSubtree(top)
}

func (s *store) putEntry(top edge, entry *Entry) {
	nearest := s.loadLeaf(top, &entry.Key)
	if nearest == noNode {
		top.storeSubtree(subtree{node: s.allocateLeaf(entry)})
		s.leafCount.Add(1)
		return
	}
	critBit := findCritBit(s.getKey(nearest), &entry.Key)
	target, _ := s.invalidatePath(top, &entry.Key, critBit)
	if critBit == keyBits {
		target.storeSubtree(subtree{node: s.replaceLeaf(nearest, entry)})
	} else {
		s.insertLeaf(target, critBit, entry)
	}
}

// insertLeaf puts a branch at target, whose children are entry and the subtree that was there.
func (s *store) insertLeaf(target edge, critBit uint8, entry *Entry) {
	node, side := s.allocateBranch(), entry.Key.GetBit(critBit)
	*s.getBranch(node) = branch{bit: critBit, flags: isDirty}
	s.leafCount.Add(1)
	s.getChildEdge(node, side).storeSubtree(subtree{node: s.allocateLeaf(entry)})
	s.getChildEdge(node, 1-side).storeSubtree(target.loadSubtree())
	target.storeSubtree(subtree{node: node})
}

func (s *store) deleteKey(top edge, key *Key) {
	nearest := s.loadLeaf(top, key)
	// The path of an absent key is rehashed too: after a crash, its stored hashes may include the key.
	target, parent := s.invalidatePath(top, key, keyBits)
	if nearest == noNode || *s.getKey(nearest) != *key {
		return
	}
	s.freeLeaf(nearest)
	s.leafCount.Add(-1)
	target.storeSubtree(subtree{})
	if parent.node != nil {
		s.collapseBranch(parent, key.GetBit(s.getBranch(*parent.node).bit), key)
	}
}

// collapseBranch replaces the branch at top, whose child on emptySide is empty, with the other child. No hash
// depends on a node's position, so that child may be a subtree that a proof left out. member is a key that was
// under the branch.
func (s *store) collapseBranch(top edge, emptySide uint8, member *Key) {
	node := *top.node
	current := s.getBranch(node)
	if top.storeSubtree(s.getChildEdge(node, 1-emptySide).loadSubtree()); top.node.isBranch() {
		s.getBranch(*top.node).flags |= isMoved
	}
	if current.flags&isPageTop != 0 {
		s.database.obsoletePages.addPage(makePageID(member, current.bit))
	}
	s.freeBranch(node)
}

// invalidatePath zeroes the hashes of the branches on the path of key whose bit is below endBit.
// It returns the edge after the last of them, and the edge to that branch if there is one.
func (s *store) invalidatePath(top edge, key *Key, endBit uint8) (target, parent edge) {
	for target = top; target.node.isBranch(); {
		current := s.getBranch(*target.node)
		if current.bit >= endBit {
			break
		}
		*target.hash = merkle.Hash{}
		side := key.GetBit(current.bit)
		current.flags |= isLeftDirty << side
		parent, target = target, edge{&current.children[side], &s.getHashes(*target.node)[side]}
	}
	return target, parent
}
