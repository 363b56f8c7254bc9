// Package state is the authenticated key-value store of the ledger: a binary crit-bit
// (path-compressed) SHA-256 Merkle trie, with multiproofs of presence and absence.
//
// Executors and replicas hold a [Trie]. Verifiers and clients hold a [Partial], the part of a trie
// that a proof reveals. Both use the same node store and the same insertion and hashing code.
//
// A [Database] keeps a Trie in a store, as pages of which it caches some. [Import] creates one. The
// division into pages (page.go) and their encoding (page_codec.go) affect no root and no proof.
//
// # Structure
//
// The bits of a key are numbered from 0, the most significant bit of byte 0, to 143. A set of one
// key is a leaf. A larger set is a branch, whose bit is the first one in which its keys differ: the
// keys with a 0 there form the left child and the others the right child. The structure therefore
// depends only on the set of keys, and not on the order of the writes.
//
//	leaf hash   = SHA-256(0x10 || key (18 bytes) || height (8 bytes, big-endian) || value)
//	branch hash = SHA-256(0x11 || bit (1 byte) || left hash || right hash)
//
// The root is the hash of the top node, or 32 zero bytes if the trie is empty.
//
// A lookup starts at the top and, at each branch, follows the bit of the key: 0 left, 1 right. The
// key is present if the leaf that it reaches has that key, and absent if the leaf has another key
// or the trie is empty. If it reaches a child that the proof gives only as a hash, the proof says
// nothing about the key. An insertion adds one branch on the path of that lookup, so a proof of
// absence also suffices to compute the root after the insertion. A deletion replaces the leaf's parent
// with the leaf's sibling, whose hash stays the same, so a proof of presence suffices for that.
//
// # Proof format
//
// A proof reveals exactly the nodes on the lookup paths of its keys, in pre-order. Every varint is
// unsigned LEB128 of at most 64 bits in its shortest form, and a hash has 32 bytes.
//
//	proof = 0x01 node        version 1
//	      | 0x01 0x00 root   no key was requested, or the trie is empty
//	node  = header:varint body, with kind = header mod 4 and number = header div 4
//
//	kind  body                                  number
//	0     mask:varint residual height:varint    length of the value, 1 to 1024
//	      value
//	1     left:node right:hash                  bit - firstBit
//	2     left:hash right:node                  bit - firstBit
//	3     left:node right:node                  bit - firstBit
//
// firstBit is 0 for the top node and the bit of the parent plus 1 for any other node. A bit must
// be below 144.
//
// The path to a leaf already gives most non-zero bits of its key. To decode the key, start with 18
// zero bytes and set the bit of each ancestor whose right child is on the path. Then, for i from 0
// to 17, if mask has the bit of value 2^i, read one residual byte and OR it into byte i of the key.
// mask must be below 2^18, and a residual byte must not be zero or contain the bit of any ancestor.
//
// A verifier rejects a proof that breaks one of these rules, is truncated, has trailing bytes,
// exceeds [MaxProofBytes] or does not hash to the trusted root. A set of revealed nodes has exactly
// one encoding. The file testdata/vectors.json holds test vectors.
package state
