package state

// proofDecoder parses a proof into a store and hashes it. After the first error, every read yields
// zeros, which decode as an invalid leaf and so end the recursion.
type proofDecoder struct {
	byteReader
	store *store
}

func (d *proofDecoder) decodeProof() (top subtree) {
	if len(d.remaining) > MaxProofBytes {
		d.reject("length %d exceeds MaxProofBytes=%d", len(d.remaining), MaxProofBytes)
	}
	if version := d.readVarint(); version != proofVersion {
		d.reject("version is %d, expected %d", version, proofVersion)
	}
	if header := d.readVarint(); header == rootOnlyHeader {
		top.hash = d.readHash()
	} else {
		top = d.decodeNode(header, &keyPath{})
	}
	if len(d.remaining) > 0 {
		d.reject("%d trailing bytes", len(d.remaining))
	}
	if d.err == nil {
		d.store.rehashSubtree(top.getEdge())
	}
	return top
}

// decodeNode recurses at most keyBits deep, because the bits on a path are strictly ascending.
func (d *proofDecoder) decodeNode(header uint64, path *keyPath) subtree {
	kind, number := header&kindMask, header>>kindBits
	if kind == leafKind {
		return d.decodeLeaf(number, path)
	}
	if number += uint64(path.firstBit); number >= keyBits {
		d.reject("branch bit is %d, expected less than %d", number, keyBits)
		return subtree{}
	}
	current, hashes := branch{bit: uint8(number)}, hashPair{}
	for side := range uint8(2) {
		if kind>>side&1 == 0 {
			hashes[side] = d.readHash()
			continue
		}
		path.descend(current.bit, side)
		child := d.decodeNode(d.readVarint(), path)
		current.children[side], hashes[side] = child.node, child.hash
	}
	path.ascend(current.bit)
	d.store.reserveNodes(1, 0)
	node := d.store.allocateBranch()
	*d.store.getBranch(node), *d.store.getHashes(node) = current, hashes
	return subtree{node: node}
}

func (d *proofDecoder) decodeLeaf(length uint64, path *keyPath) subtree {
	if length == 0 || length > MaxValueBytes {
		d.reject("value has %d bytes, expected 1 to %d", length, MaxValueBytes)
		return subtree{}
	}
	entry := Entry{Key: d.decodeKey(path)}
	entry.Leaf.Height = d.readVarint()
	entry.Leaf.Value = d.readBytes(int(length))
	d.store.reserveNodes(0, countRecordSlots(entry.Leaf))
	return subtree{node: d.store.allocateLeaf(&entry)}
}

func (d *proofDecoder) decodeKey(path *keyPath) Key {
	key, mask := path.rightBits, d.readVarint()
	if mask >= 1<<KeySize {
		d.reject("key mask %#x has more than %d bits", mask, KeySize)
	}
	for index := range key {
		if mask>>index&1 == 0 {
			continue
		}
		residual := d.readBytes(1)[0]
		if residual == 0 || residual&path.branchBits[index] != 0 {
			d.reject("residual %#x of key byte %d is zero or contains a branch bit", residual, index)
		}
		key[index] |= residual
	}
	return key
}
