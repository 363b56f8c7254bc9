package state

import "runtime"

// interleavedKeyCount is the number of lookups that advance together, enough to occupy every
// outstanding cache miss that a core supports.
const interleavedKeyCount = 64

// findLeaf returns the leaf that the bits of key lead to from node, or noNode.
func (s *store) findLeaf(node nodeID, key *Key) nodeID {
	for node.isBranch() {
		current := s.getBranch(node)
		node = current.children[key.getBit(current.bit)]
	}
	return node
}

// matchLeaf returns the state of key, given the result of findLeaf.
func (s *store) matchLeaf(nearest nodeID, key *Key) Leaf {
	if nearest == noNode || *s.getKey(nearest) != *key {
		return Leaf{}
	}
	return s.getLeaf(nearest)
}

// findLeaves is findLeaf for at most interleavedKeyCount keys. It advances them one level at a
// time, so that their cache misses overlap. With prefetchHashes, it also loads the hashes on the
// paths into the cache.
func (s *store) findLeaves(top nodeID, keys []Key, prefetchHashes bool) (nodes [interleavedKeyCount]nodeID) {
	var loaded byte // Go has no prefetch intrinsic, so a load whose result stays live serves as one.
	for index := range keys {
		nodes[index] = top
	}
	for active := true; active; {
		active = false
		for index := range keys {
			if node := nodes[index]; node.isBranch() {
				if prefetchHashes {
					loaded += s.getHashes(node)[0][0]
				}
				current := s.getBranch(node)
				nodes[index], active = current.children[keys[index].getBit(current.bit)], true
			}
		}
	}
	for _, node := range nodes[:len(keys)] {
		if node != noNode {
			loaded += s.getRecord(node)[0]
		}
	}
	runtime.KeepAlive(loaded)
	return nodes
}

// scanFrom visits the entries under node that are not below start, and returns false if visit
// did. critBit is where start differs from the leaf that it leads to.
func (s *store) scanFrom(node nodeID, start *Key, critBit uint8, visit func(Entry) bool) bool {
	if node.isBranch() {
		if current := s.getBranch(node); current.bit < critBit {
			side := start.getBit(current.bit)
			return s.scanFrom(current.children[side], start, critBit, visit) &&
				(side == 1 || s.scanAll(current.children[1], visit))
		}
	}
	if critBit < keyBits && start.getBit(critBit) == 1 {
		return true // Every key under node is below start.
	}
	return s.scanAll(node, visit)
}

func (s *store) scanAll(node nodeID, visit func(Entry) bool) bool {
	if !node.isBranch() {
		return visit(Entry{Key: *s.getKey(node), Leaf: s.getLeaf(node)})
	}
	children := s.getBranch(node).children
	return s.scanAll(children[0], visit) && s.scanAll(children[1], visit)
}
