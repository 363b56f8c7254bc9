package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/remint/remint/internal/wire"
)

func makeLeaves(count int) []Hash {
	leaves := make([]Hash, count)
	for index := range leaves {
		leaves[index] = HashLeaf([]byte{byte(index)})
	}
	return leaves
}

func TestRootFollowsDocumentedFormat(t *testing.T) {
	hashParts := func(parts ...[]byte) []byte {
		hash := sha256.Sum256(slices.Concat(parts...))
		return hash[:]
	}
	first, second, third := hashParts([]byte{0, 0}), hashParts([]byte{0, 1}), hashParts([]byte{0, 2})
	pair := hashParts([]byte{1}, first, second)
	for count, top := range [][]byte{make([]byte, 32), first, pair, hashParts([]byte{1}, pair, third)} {
		expected := Hash(hashParts(binary.BigEndian.AppendUint64([]byte{2}, uint64(count)), top))
		if leaves := makeLeaves(count); ComputeRoot(leaves) != expected || NewTree(leaves).Root() != expected {
			t.Errorf("count=%d: roots are %s and %s, expected %s", count, ComputeRoot(leaves), NewTree(leaves).Root(), expected)
		}
	}
}

func TestPathProvesOnlyItsLeafIndexAndCount(t *testing.T) {
	for count := 1; count <= 70; count++ {
		leaves := makeLeaves(count)
		tree, expected := NewTree(leaves), ComputeRoot(leaves)
		for index, leaf := range leaves {
			original := tree.Prove(index)
			var path Path
			if err := wire.Decode(wire.Encode(&original), &path); err != nil {
				t.Fatal(err)
			}
			if root, err := path.ComputeRoot(leaf); err != nil || root != expected || tree.Root() != expected {
				t.Fatalf("index=%d, count=%d: root is %s with error %v, expected %s", index, count, root, err, expected)
			}
			if root, _ := path.ComputeRoot(Hash{}); root == expected {
				t.Fatalf("index=%d, count=%d: the path proves another leaf", index, count)
			}
			for other := -1; other <= 72; other++ {
				for _, forged := range []Path{{other, count, path.Siblings}, {index, other, path.Siblings}} {
					root, _ := forged.ComputeRoot(leaf)
					if root == expected && (forged.Index != index || forged.Count != count) {
						t.Fatalf("index=%d, count=%d: accepted as Index=%d, Count=%d", index, count, forged.Index, forged.Count)
					}
				}
			}
			path.Siblings = append(path.Siblings, Hash{})
			if _, err := path.ComputeRoot(leaf); !errors.Is(err, ErrInvalidPath) {
				t.Fatalf("index=%d, count=%d: an extra sibling returned %v, expected ErrInvalidPath", index, count, err)
			}
		}
	}
}

func TestHashTextRoundTrips(t *testing.T) {
	expected := HashLeaf(nil)
	text, err := expected.MarshalText()
	if err != nil || string(text) != expected.String() {
		t.Fatalf("text is %q with error %v, expected %s", text, err, expected)
	}
	var actual Hash
	if err := actual.UnmarshalText(text); err != nil || actual != expected {
		t.Fatalf("parsed %s with error %v, expected %s", actual, err, expected)
	}
	for _, invalid := range []string{"", string(text) + "00", strings.Repeat("g", 64)} {
		if actual.UnmarshalText([]byte(invalid)) == nil {
			t.Errorf("parsed %q, expected an error", invalid)
		}
	}
}

func FuzzPath(f *testing.F) {
	leaves := makeLeaves(11)
	tree := NewTree(leaves)
	expected := tree.Prove(9)
	f.Add(wire.Encode(&expected))
	f.Fuzz(func(t *testing.T, data []byte) {
		var path Path
		if wire.Decode(data, &path) != nil {
			return
		}
		if root, _ := path.ComputeRoot(leaves[9]); root == tree.Root() && !slices.Equal(data, wire.Encode(&expected)) {
			t.Fatalf("path %+v is accepted, expected only %+v", path, expected)
		}
	})
}

func BenchmarkPathComputeRoot(b *testing.B) {
	leaves := makeLeaves(128)
	path := NewTree(leaves).Prove(77)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := path.ComputeRoot(leaves[77]); err != nil {
			b.Fatal(err)
		}
	}
}
