package state

import "runtime"

const (
	// interleavedKeyCount is the number of lookups that advance together. Even with three keys per ID,
	// they occupy every outstanding cache miss that a core supports.
	interleavedKeyCount = 128
	// idBits is the length of the table and the ID of a Key.
	idBits = 72
)

// findLeaf returns the leaf or the stub that the bits of key lead to from node, or noNode.
func (s *store) findLeaf(node nodeID, key *Key) nodeID {
	for node.isBranch() {
		current := s.getBranch(node)
		node = current.children[key.GetBit(current.bit)].load()
	}
	return node
}

// loadLeaf is findLeaf from top, but loads the pages on the path and so never returns a stub.
func (s *store) loadLeaf(top edge, key *Key) nodeID {
	node := s.findLeaf(top.node.load(), key)
	if !s.isStub(node) {
		return node
	}
	for node = s.resolveNode(top); node.isBranch(); {
		node = s.resolveNode(s.getChildEdge(node, key.GetBit(s.getBranch(node).bit)))
	}
	return node
}

// matchLeaf returns the state of key, given the result of loadLeaf.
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
			node := current.children[keys[index].GetBit(current.bit)].load()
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

// scanEntries visits the entries under the non-empty top that are not below start, and returns false
// if visit did.
func (s *store) scanEntries(top edge, start *Key, visit func(Entry) bool) bool {
	return s.scanResident(top, start, func(attachment edge, node nodeID) bool {
		if !s.isStub(node) {
			return visit(Entry{Key: *s.getKey(node), Leaf: s.getLeaf(node)})
		}
		page := subtree{node: s.resolveNode(attachment)}
		return s.scanEntries(page.getEdge(), start, visit)
	})
}

// residentVisitor receives a leaf or a stub with the edge to it, and returns false to end a scan.
type residentVisitor func(attachment edge, node nodeID) bool

// scanResident is scanEntries without loading pages: it visits the stubs that may have such entries.
func (s *store) scanResident(top edge, start *Key, visit residentVisitor) bool {
	return s.scanFrom(top, start, 0, visit)
}

// scanFrom implements scanResident. The keys under top share their first sharedBits with start.
func (s *store) scanFrom(top edge, start *Key, sharedBits uint8, visit residentVisitor) bool {
	node := top.node.load()
	prefixBits := s.getPrefixBits(node)
	if sharedBits < prefixBits {
		sharedBits = findCritBit(s.getKey(s.findLeaf(node, start)), start)
	}
	switch {
	case sharedBits < prefixBits:
		return start.GetBit(sharedBits) == 1 || s.scanAll(top, visit)
	case !node.isBranch():
		return visit(top, node)
	}
	side := start.GetBit(prefixBits)
	return s.scanFrom(s.getChildEdge(node, side), start, prefixBits+1, visit) && (side == 1 || s.scanAll(s.getChildEdge(node, 1), visit))
}

func (s *store) scanAll(top edge, visit residentVisitor) bool {
	node := top.node.load()
	if !node.isBranch() {
		return visit(top, node)
	}
	return s.scanAll(s.getChildEdge(node, 0), visit) && s.scanAll(s.getChildEdge(node, 1), visit)
}
