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
	// The first activeCount elements are the unfinished lookups: the index in keys, and the branch.
	var indexes [interleavedKeyCount]uint8
	var branches [interleavedKeyCount]*branch
	var addresses [2 * interleavedKeyCount]*byte
	activeCount := 0
	for index := range keys {
		if nodes[index] = top; top.isBranch() {
			indexes[index], branches[index], activeCount = uint8(index), s.getBranch(top), activeCount+1
		}
	}
	for activeCount > 0 {
		nextCount, pending := 0, addresses[:0]
		for position, index := range indexes[:activeCount] {
			current := branches[position]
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
	return nodes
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
