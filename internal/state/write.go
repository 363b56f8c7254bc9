package state

import "github.com/remint/remint/internal/merkle"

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
	nearest := s.findLeaf(*top.node, &entry.Key)
	if nearest == noNode {
		top.storeSubtree(subtree{node: s.allocateLeaf(entry)})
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
	node, side := s.allocateBranch(), entry.Key.getBit(critBit)
	s.getBranch(node).bit = critBit
	s.getChildEdge(node, side).storeSubtree(subtree{node: s.allocateLeaf(entry)})
	s.getChildEdge(node, 1-side).storeSubtree(target.loadSubtree())
	target.storeSubtree(subtree{node: node})
}

func (s *store) deleteKey(top edge, key *Key) {
	nearest := s.findLeaf(*top.node, key)
	if nearest == noNode || *s.getKey(nearest) != *key {
		return
	}
	target, parent := s.invalidatePath(top, key, keyBits)
	s.freeLeaf(nearest)
	target.storeSubtree(subtree{})
	if parent.node != nil {
		s.collapseBranch(parent)
	}
}

// collapseBranch replaces the branch at top with one child if the other is empty.
func (s *store) collapseBranch(top edge) {
	node := *top.node
	for side, child := range s.getBranch(node).children {
		if child == noNode {
			top.storeSubtree(s.getChildEdge(node, uint8(1-side)).loadSubtree())
			s.freeBranch(node)
			return
		}
	}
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
		side := key.getBit(current.bit)
		parent, target = target, edge{&current.children[side], &s.getHashes(*target.node)[side]}
	}
	return target, parent
}
