package state

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/crypto/merkle"
)

// reference is a naive state that follows the package documentation and shares no code with Trie.
type reference map[Key]Leaf

func (r reference) applyWrites(entries []Entry) {
	for _, entry := range entries {
		if entry.Leaf.Exists() {
			r[entry.Key] = entry.Leaf
		} else {
			delete(r, entry.Key)
		}
	}
}

func (r reference) listKeys() []Key { return slices.SortedFunc(maps.Keys(r), CompareKeys) }

func (r reference) computeRoot() merkle.Hash { return r.hashKeys(r.listKeys()) }

func partitionKeys(keys []Key, bit int) (sides [2][]Key) {
	for _, key := range keys {
		side := key[bit/8] >> (7 - bit%8) & 1
		sides[side] = append(sides[side], key)
	}
	return sides
}

func findBranchBit(keys []Key) (bit int) {
	for first, last := keys[0], keys[len(keys)-1]; (first[bit/8]^last[bit/8])&(0x80>>(bit%8)) == 0; {
		bit++
	}
	return bit
}

func (r reference) hashKeys(keys []Key) merkle.Hash {
	switch len(keys) {
	case 0:
		return merkle.Hash{}
	case 1:
		leaf := r[keys[0]]
		return sha256.Sum256(slices.Concat([]byte{0x10}, keys[0][:], binary.BigEndian.AppendUint64(nil, leaf.Height), leaf.Value))
	}
	bit := findBranchBit(keys)
	sides := partitionKeys(keys, bit)
	left, right := r.hashKeys(sides[0]), r.hashKeys(sides[1])
	return sha256.Sum256(slices.Concat([]byte{0x11, byte(bit)}, left[:], right[:]))
}

func (r reference) proveKeys(requested []Key) []byte {
	if len(r) == 0 || len(requested) == 0 {
		root := r.computeRoot()
		return append([]byte{1, 0}, root[:]...)
	}
	return append([]byte{1}, r.encodeNode(r.listKeys(), requested, []int{-1})...)
}

// encodeNode encodes the subtree of keys. ancestorBits starts with -1.
func (r reference) encodeNode(keys, requested []Key, ancestorBits []int) []byte {
	if len(requested) == 0 {
		hash := r.hashKeys(keys)
		return hash[:]
	}
	if len(keys) == 1 {
		return encodeReferenceLeaf(keys[0], r[keys[0]], ancestorBits[1:])
	}
	bit := findBranchBit(keys)
	sides, requestedSides := partitionKeys(keys, bit), partitionKeys(requested, bit)
	header := 4*(bit-ancestorBits[len(ancestorBits)-1]-1) + min(len(requestedSides[0]), 1) + 2*min(len(requestedSides[1]), 1)
	ancestorBits = append(slices.Clone(ancestorBits), bit)
	return slices.Concat(binary.AppendUvarint(nil, uint64(header)),
		r.encodeNode(sides[0], requestedSides[0], ancestorBits), r.encodeNode(sides[1], requestedSides[1], ancestorBits))
}

func encodeReferenceLeaf(key Key, leaf Leaf, ancestorBits []int) []byte {
	for _, bit := range ancestorBits {
		key[bit/8] &^= 0x80 >> (bit % 8)
	}
	var mask uint64
	for index, value := range key {
		mask += uint64(min(value, 1)) << index
	}
	return slices.Concat(binary.AppendUvarint(nil, uint64(4*len(leaf.Value))), binary.AppendUvarint(nil, mask),
		bytes.ReplaceAll(key[:], []byte{0}, nil), binary.AppendUvarint(nil, leaf.Height), leaf.Value)
}

func makeKey(table byte, id uint64, field byte, subID uint64) (key Key) {
	key[0], key[9] = table, field
	binary.BigEndian.PutUint64(key[1:], id)
	binary.BigEndian.PutUint64(key[10:], subID)
	return key
}

// generator draws keys that mix dense IDs, consecutive sub-IDs, sparse IDs and single set bits.
type generator struct {
	*rand.Rand
	idCount     uint64
	sparseShare float64
}

func newGenerator(seed uint64) generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return generator{random, 1 << random.IntN(11), []float64{0, 0.002, 0.3}[seed%3]}
}

func (g generator) drawKey() (key Key) {
	switch share := g.Float64(); {
	case share < g.sparseShare/2:
		bit := g.IntN(keyBits)
		key[bit/8] = 0x80 >> (bit % 8)
		return key
	case share < g.sparseShare:
		return makeKey(byte(g.IntN(4)), g.Uint64()>>g.IntN(64), byte(g.IntN(2)), g.Uint64()>>g.IntN(64))
	case share < 0.8:
		return makeKey(1, g.Uint64N(g.idCount), byte(g.IntN(3)), 0)
	}
	return makeKey(2, 7, 1, g.Uint64N(g.idCount))
}

func (g generator) drawKeys(maxCount int) []Key {
	keys := make([]Key, g.IntN(maxCount+1))
	for index := range keys {
		keys[index] = g.drawKey()
	}
	slices.SortFunc(keys, CompareKeys)
	return slices.Compact(keys)
}

// drawWrites writes each of keys with probability share.
func (g generator) drawWrites(keys []Key, share float64) (writes []Entry) {
	for _, key := range keys {
		if g.Float64() >= share {
			continue
		}
		value := make([]byte, 1+g.IntN(48))
		if g.IntN(100) == 0 {
			value = make([]byte, MaxValueBytes-g.IntN(2))
		}
		for index := range value {
			value[index] = byte(g.Uint32())
		}
		writes = append(writes, Entry{key, Leaf{Value: value, Height: g.Uint64() >> g.IntN(65)}})
	}
	return writes
}

// drawStep reads and writes random keys. If deleteShare is positive, it also deletes that share of its writes, and
// sometimes a run of the ascending existing keys, which may empty a shard or the trie.
func (g generator) drawStep(keys, existing []Key, writeShare, deleteShare float64) Step {
	writes := map[Key]Leaf{}
	for _, entry := range g.drawWrites(keys, writeShare) {
		if writes[entry.Key] = entry.Leaf; deleteShare > 0 && g.Float64() < deleteShare {
			writes[entry.Key] = Leaf{}
		}
	}
	if deleteShare > 0 && g.IntN(2) == 0 {
		deleted := existing[g.IntN(len(existing)+1)*g.IntN(2):]
		deleted = deleted[:len(deleted)>>g.IntN(6)]
		for _, key := range deleted {
			writes[key] = Leaf{}
		}
		keys = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(keys, deleted)), CompareKeys))
	}
	step := Step{Keys: keys}
	for _, key := range reference(writes).listKeys() {
		step.Writes = append(step.Writes, Entry{key, writes[key]})
	}
	return step
}

func buildTrie(t testing.TB, entries []Entry) *Trie {
	t.Helper()
	builder := NewBuilder()
	for _, entry := range entries {
		if err := builder.Add(entry); err != nil {
			t.Fatal(err)
		}
	}
	return builder.Finish()
}

// drawState returns a trie and a reference with the same entries.
func (g generator) drawState(t testing.TB, maxCount int) (*Trie, reference) {
	entries, expected := g.drawWrites(g.drawKeys(maxCount), 1), reference{}
	expected.applyWrites(entries)
	return buildTrie(t, entries), expected
}

func requireLeaf(t testing.TB, key Key, actual, expected Leaf) {
	t.Helper()
	if actual.Height != expected.Height || !bytes.Equal(actual.Value, expected.Value) {
		t.Fatalf("key %x has leaf %x, expected %x", key, actual, expected)
	}
}
