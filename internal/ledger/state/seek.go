package state

import "fmt"

// Seek returns the lowest key at or above start. A proof of start and of that key suffices for Partial.Seek.
func (t *Trie) Seek(start Key) (key Key, isFound bool) {
	key, isFound, _ = t.store.seekKey(&t.root, start) // A Trie hides no node.
	return key, isFound
}

// Seek is Trie.Seek, or returns ErrMissingProof.
func (p *Partial) Seek(start Key) (key Key, isFound bool, err error) {
	return p.store.seekKey(&p.root, start)
}

func (s *store) seekKey(root *subtree, start Key) (key Key, isFound bool, err error) {
	if root.hash == (subtree{}).hash {
		return key, false, nil
	}
	top := root.getEdge()
	nearest := s.loadLeaf(top, &start)
	if nearest == noNode {
		return key, false, fmt.Errorf("%w: key %x", ErrMissingProof, start)
	}
	// successor is the lowest subtree on the path of start that has only keys at or above it.
	var successor edge
	critBit := findCritBit(s.getKey(nearest), &start)
	for node := s.resolveNode(top); node.isBranch() && s.getBranch(node).bit < critBit; node = s.resolveNode(top) {
		side := start.GetBit(s.getBranch(node).bit)
		if top = s.getChildEdge(node, side); side == 0 {
			successor = s.getChildEdge(node, 1)
		}
	}
	if critBit == keyBits || start.GetBit(critBit) == 0 {
		successor = top
	}
	if successor.node == nil {
		return key, false, nil
	}
	lowest := s.loadLeaf(successor, &Key{})
	if lowest == noNode {
		return key, false, fmt.Errorf("%w: the successor of key %x", ErrMissingProof, start)
	}
	return *s.getKey(lowest), true, nil
}
