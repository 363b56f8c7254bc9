package state

import (
	"cmp"

	"github.com/remint/remint/internal/crypto/merkle"
)

// The tables of a store that this package uses. The owner of the store may use all others.
const (
	// pageTable holds each page under its last key and its depth, so that a page follows those below it.
	pageTable = 't'
	// rootTable has one key, whose value is a record with the top item or with none.
	rootTable = 'r'
	// obsoleteTable has the prefix and the bit of each of the obsoletePages as a key, so that Open can finish their deletion.
	obsoleteTable = 'o'
)

// A weight is a size in units of weightUnitBytes.
const (
	weightUnitBytes = 16
	referenceWeight = 3
	// maxPageWeight fits 64 items of a drop, 32 accounts or 32 references, which can grow by half before
	// the page splits. The weights are part of the stored format. See journal/state-on-disk.md.
	maxPageWeight = 191
)

// pageID names a page by its top branch: the bit, and the prefix that all keys under it share.
type pageID struct {
	// prefix is zero from bit on, and so is the first possible key of the page.
	prefix Key
	bit    uint8
}

// makePageID returns the ID of a branch on bit above member.
func makePageID(member *Key, bit uint8) pageID {
	id := pageID{bit: bit}
	if copy(id.prefix[:bit/8], member[:]); bit < keyBits {
		id.prefix[bit/8] = member[bit/8] &^ (0xff >> (bit % 8))
	}
	return id
}

// getLastKey returns the last possible key of the page.
func (id pageID) getLastKey() Key {
	key := id.prefix
	for index, mask := id.bit/8, byte(0xff)>>(id.bit%8); index < KeySize; index, mask = index+1, 0xff {
		key[index] |= mask
	}
	return key
}

func (id pageID) appendStoreKey(buffer []byte) []byte {
	lastKey := id.getLastKey()
	return append(append(append(buffer, pageTable), lastKey[:]...), keyBits-id.bit)
}

// storeKeyBytes is the length that appendStoreKey appends.
const storeKeyBytes = KeySize + 2

// shape determines the division of the trie into pages. A branch is the top of a page if it is the root,
// or if its parent has a higher tier. The division therefore depends only on the entries.
type shape struct {
	// tier is 0 in a page without references, and otherwise exceeds the tiers of the referenced pages.
	tier uint8
	// weight is that of the leaves and references under the node in its own page.
	weight uint8
}

func makeLeafShape(leaf Leaf) shape {
	return shape{weight: uint8(1 + (len(leaf.Value)+weightUnitBytes-1)/weightUnitBytes)}
}

// summary is what the page of a node's parent needs to know of the node, apart from its hash.
type summary struct {
	shape
	// leafCount is 1 exactly if the node is a leaf.
	leafCount uint64
}

func (s summary) isLeaf() bool { return s.leafCount == 1 }

// isPageUnder reports whether the node is the top of a page if its parent has parentTier.
func (s summary) isPageUnder(parentTier uint8) bool { return !s.isLeaf() && s.tier < parentTier }

// joinSummaries returns the summary of a branch. It has the lowest tier at which it fits in a page.
func joinSummaries(children [2]summary) summary {
	for tier := max(children[0].tier, children[1].tier); ; tier++ {
		weight, hasInnerBranch := 0, false
		for _, child := range children {
			if child.isPageUnder(tier) {
				weight += referenceWeight
			} else {
				weight, hasInnerBranch = weight+int(child.weight), hasInnerBranch || !child.isLeaf()
			}
		}
		if weight <= maxPageWeight || !hasInnerBranch {
			return summary{shape{tier, uint8(weight)}, children[0].leafCount + children[1].leafCount}
		}
	}
}

// item is an element of a page: a leaf, or a reference to another page. A page is the list of its
// items in key order, from which its branches and their hashes follow.
type item struct {
	// id is the referenced page, or the key of a leaf with keyBits.
	id pageID
	summary
	leaf Leaf        // Set for a leaf.
	hash merkle.Hash // Set for a reference.
}

func makeLeafItem(key *Key, leaf Leaf) item {
	return item{id: pageID{*key, keyBits}, summary: summary{makeLeafShape(leaf), 1}, leaf: leaf}
}

func (i *item) computeHash() merkle.Hash {
	if i.isLeaf() {
		return hashLeaf(&i.id.prefix, i.leaf)
	}
	return i.hash
}

// precedes reports whether every key of i is below every key of next.
func (i *item) precedes(next *item) bool {
	critBit := findCritBit(&i.id.prefix, &next.id.prefix)
	return critBit < min(i.id.bit, next.id.bit) && next.id.prefix.GetBit(critBit) == 1
}

// splitItems returns the bit of the top branch of at least two ordered items, and the number on its left.
func splitItems(items []item) (bit uint8, leftCount int) {
	bit = findCritBit(&items[0].id.prefix, &items[len(items)-1].id.prefix)
	return bit, 1 + countLeftKeys(len(items)-2, bit, func(index int) *Key { return &items[1+index].id.prefix })
}

func comparePageIDs(a, b pageID) int {
	return cmp.Or(CompareKeys(a.prefix, b.prefix), cmp.Compare(a.bit, b.bit))
}
