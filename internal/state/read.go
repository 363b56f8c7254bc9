package state

import "runtime"

const (
	// interleavedKeyCount is the number of lookups that advance together. Even with three keys per ID,
	// they occupy every outstanding cache miss that a core supports.
	interleavedKeyCount = 128
	// idBits is the length of the table and the ID of a Key.
	idBits = 72
)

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

// findLeaves is findLeaf for at most interleavedKeyCount keys. Consecutive keys with the same table
// and ID share the lookup of those bits. With prefetchHashes, it also loads the hashes on the paths
// into the cache.
func (s *store) findLeaves(top nodeID, keys []Key, prefetchHashes bool) (nodes [interleavedKeyCount]nodeID) {
	var isFirst [interleavedKeyCount]bool
	for index := range keys {
		if isFirst[index] = index == 0 || findCritBit(&keys[index-1], &keys[index]) < idBits; isFirst[index] {
			nodes[index] = top
		}
	}
	s.advanceLookups(&nodes, keys, idBits, prefetchHashes)
	for index := range keys {
		if !isFirst[index] {
			nodes[index] = nodes[index-1]
		}
	}
	s.advanceLookups(&nodes, keys, keyBits, prefetchHashes)
	return nodes
}

// advanceLookups moves each of nodes along its key while it is a branch on a bit below endBit. The
// lookups advance one level at a time, so that their cache misses overlap.
func (s *store) advanceLookups(nodes *[interleavedKeyCount]nodeID, keys []Key, endBit uint8, prefetchHashes bool) {
	// The first activeCount elements are the unfinished lookups: the index in keys, and the branch.
	var indexes [interleavedKeyCount]uint8
	var branches [interleavedKeyCount]*branch
	var addresses [2 * interleavedKeyCount]*byte
	activeCount := 0
	for index := range keys {
		if nodes[index].isBranch() {
			indexes[activeCount], branches[activeCount], activeCount = uint8(index), s.getBranch(nodes[index]), activeCount+1
		}
	}
	for activeCount > 0 {
		nextCount, pending := 0, addresses[:0]
		for position, index := range indexes[:activeCount] {
			current := branches[position]
			if current.bit >= endBit {
				continue
			}
			node := current.children[keys[index].getBit(current.bit)]
			if nodes[index] = node; node.isBranch() {
				next := s.getBranch(node)
				indexes[nextCount], branches[nextCount], nextCount = index, next, nextCount+1
				if pending = append(pending, &next.bit); prefetchHashes {
					pending = append(pending, &s.getHashes(node)[0][0])
				}
			} else if node != noNode {
				pending = append(pending, &s.getRecord(node)[0])
			}
		}
		loadAddresses(pending)
		activeCount = nextCount
	}
}

// loadAddresses brings addresses into the cache. Go has no prefetch intrinsic, so a load whose result
// stays live serves as one. The loop does nothing else, so that the reorder buffer holds many loads.
func loadAddresses(addresses []*byte) {
	var sum byte
	for _, address := range addresses {
		sum += *address
	}
	runtime.KeepAlive(sum)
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
