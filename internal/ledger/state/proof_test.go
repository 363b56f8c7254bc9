package state

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/remint/remint/internal/crypto/merkle"
)

var updateVectors = flag.Bool("update", false, "rewrite testdata/vectors.json")

func TestPartialMatchesTrie(t *testing.T) {
	runSeeds(t, func(t *testing.T, random generator, maxCount int) {
		trie, expected := random.drawState(t, maxCount)
		random.sparseShare = 0.2
		keys := random.drawKeys(maxCount)
		proof := trie.Prove(keys)
		if expectedProof := expected.proveKeys(keys); !bytes.Equal(proof, expectedProof) {
			t.Fatalf("proof is %x, expected %x", proof, expectedProof)
		}
		partial, err := OpenProof(trie.Root(), proof)
		if err != nil {
			t.Fatal(err)
		}
		// Any other key is either correct or missing.
		for index, key := range slices.Concat(keys, expected.listKeys(), random.drawKeys(100)) {
			if leaf, err := partial.Get(key); err == nil {
				requireLeaf(t, key, leaf, expected[key])
			} else if index < len(keys) || !errors.Is(err, ErrMissingProof) {
				t.Fatalf("Get(%x) returned %v", key, err)
			}
		}
		writes := random.drawWrites(keys, 0.7)
		trie.Update(writes)
		if encoded, root, err := partial.ApplyStep(Step{keys, writes}); err != nil || root != trie.Root() || !bytes.Equal(encoded, proof) {
			t.Fatalf("ApplyStep returned proof %x, root %s and %v, expected %x and %s", encoded, root, err, proof, trie.Root())
		}
	})
}

func TestPartialRefusesUncoveredAndInvalidWrites(t *testing.T) {
	entries := []Entry{{Key{1}, Leaf{Value: []byte{1}}}, {Key{2}, Leaf{Value: []byte{2}}}}
	trie := buildTrie(t, entries)
	for _, test := range []struct {
		keys     []Key
		write    Entry
		expected error
	}{
		{nil, entries[0], ErrMissingProof},
		{[]Key{{1}}, entries[1], ErrMissingProof},
		{[]Key{{1}}, Entry{Key: Key{2}}, ErrMissingProof},
		{[]Key{{1}}, Entry{Key{1}, Leaf{Value: make([]byte, MaxValueBytes+1)}}, ErrInvalidEntry},
	} {
		partial, err := OpenProof(trie.Root(), trie.Prove(test.keys))
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := partial.ApplyStep(Step{[]Key{test.write.Key}, []Entry{test.write}}); !errors.Is(err, test.expected) {
			t.Errorf("keys=%x, write=%x: error is %v, expected %v", test.keys, test.write.Key, err, test.expected)
		}
	}
}

func TestModifiedProofIsRejected(t *testing.T) {
	for seed := range uint64(12) {
		random := newGenerator(seed)
		trie, _ := random.drawState(t, int(seed)*4)
		proof := trie.Prove(random.drawKeys(3))
		requireRejection := func(modified []byte) {
			if _, err := OpenProof(trie.Root(), modified); !errors.Is(err, ErrInvalidProof) {
				t.Fatalf("seed=%d: proof %x modified to %x returned %v", seed, proof, modified, err)
			}
		}
		requireRejection(append(slices.Clone(proof), 0))
		for index, value := range proof {
			before, after := proof[:index], proof[index+1:]
			requireRejection(before)
			requireRejection(slices.Concat(before, after))
			requireRejection(slices.Concat(before, []byte{0, value}, after))
			requireRejection(slices.Concat(before, []byte{value | 0x80, 0}, after))
			for bit := range 8 {
				requireRejection(slices.Concat(before, []byte{value ^ 1<<bit}, after))
			}
		}
	}
}

// FuzzOpenProof trusts the root that the input hashes to, as a faulty executor can make a verifier
// do. An accepted proof must be the canonical one for its leaves, and must survive writes.
func FuzzOpenProof(f *testing.F) {
	for seed := range uint64(12) {
		random := newGenerator(seed)
		trie, _ := random.drawState(f, int(seed)*4)
		key := random.drawKey()
		f.Add(trie.Prove(random.drawKeys(4)), key[:])
	}
	f.Fuzz(func(t *testing.T, proof, keyBytes []byte) {
		decoder := proofDecoder{store: newStore(), byteReader: byteReader{remaining: proof, sentinel: ErrInvalidProof}}
		partial, err := OpenProof(decoder.decodeProof().hash, proof)
		if err != nil {
			return
		}
		keys := listRevealedKeys(partial.store, partial.root.node)
		// The keys of a forged trie need not be ascending, and the encoder requires that they are.
		if slices.IsSortedFunc(keys, CompareKeys) {
			if encoded := (&Trie{partial.store, partial.root}).Prove(keys); !bytes.Equal(encoded, proof) {
				t.Fatalf("proof %x re-encodes as %x", proof, encoded)
			}
		}
		var step Step
		for _, key := range keys {
			neighbor := key
			for index := range min(len(keyBytes), KeySize) {
				neighbor[index] ^= keyBytes[index]
			}
			for _, written := range []Key{key, neighbor} {
				if _, err := partial.Get(written); err == nil {
					step.Keys = append(step.Keys, written)
				}
			}
		}
		slices.SortFunc(step.Keys, CompareKeys)
		step.Keys = slices.Compact(step.Keys)
		for _, key := range step.Keys {
			step.Writes = append(step.Writes, Entry{key, Leaf{Value: []byte{1}}})
		}
		if _, _, err := partial.ApplyStep(step); err != nil {
			t.Fatal(err)
		}
	})
}

func listRevealedKeys(nodes *store, node nodeID) []Key {
	switch {
	case node == noNode:
		return nil
	case node.isBranch():
		children := nodes.getBranch(node).children
		return append(listRevealedKeys(nodes, children[0]), listRevealedKeys(nodes, children[1])...)
	}
	return []Key{*nodes.getKey(node)}
}

// vector is a proof with the lookups that it answers. Bytes are hexadecimal, and an absent key has
// an empty value.
type vector struct {
	Root    merkle.Hash    `json:"root"`
	Proof   string         `json:"proof"`
	Lookups []vectorLookup `json:"lookups"`
}

type vectorLookup struct {
	Key    string `json:"key"`
	Value  string `json:"value"`
	Height uint64 `json:"height,string"`
}

func TestGoldenVectors(t *testing.T) {
	entries := []Entry{
		{makeKey(1, 0, 0, 0), Leaf{Value: []byte("first"), Height: 0}},
		{makeKey(1, 5, 0, 0), Leaf{Value: bytes.Repeat([]byte{0xab}, 40), Height: 300}},
		{makeKey(1, 5, 1, 9), Leaf{Value: []byte("nonces"), Height: 300}},
		{makeKey(1, 1<<60, 0, 0), Leaf{Value: []byte("sparse"), Height: 1<<64 - 1}},
		{makeKey(2, 7, 1, 1000), Leaf{Value: []byte("item 1000"), Height: 2}},
		{makeKey(2, 7, 1, 1001), Leaf{Value: []byte("item 1001"), Height: 2}},
	}
	var vectors []vector
	for _, entryCount := range []int{0, 1, len(entries)} {
		trie := buildTrie(t, entries[:entryCount])
		for _, keys := range [][]Key{nil, {entries[1].Key}, {entries[0].Key, makeKey(1, 5, 1, 8), entries[3].Key, entries[5].Key}} {
			lookups := []vectorLookup{}
			for _, key := range keys {
				leaf := trie.Get(key)
				lookups = append(lookups, vectorLookup{hex.EncodeToString(key[:]), hex.EncodeToString(leaf.Value), leaf.Height})
			}
			vectors = append(vectors, vector{trie.Root(), hex.EncodeToString(trie.Prove(keys)), lookups})
		}
	}
	actual, err := json.MarshalIndent(vectors, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	const path = "testdata/vectors.json"
	if actual = append(actual, '\n'); *updateVectors {
		if err := os.WriteFile(path, actual, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("vectors differ from %s (read error %v):\n%s", path, err, actual)
	}
}
