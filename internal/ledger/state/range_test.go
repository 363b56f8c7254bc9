package state

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

const testLeafCount = 6

// makeRangeKey returns keys with long common prefixes, so that paths skip bits.
func makeRangeKey(random *rand.Rand) Key {
	return Key{0: byte(random.IntN(3)), 5: byte(random.IntN(40)), KeySize - 1: byte(random.IntN(4) << 6)}
}

func makeRangeTrie(random *rand.Rand, writeCount int) *Trie {
	trie := NewTrie()
	for height := range uint64(writeCount) {
		trie.Update([]Entry{{Key: makeRangeKey(random), Leaf: Leaf{Value: []byte{1}, Height: height}}})
	}
	return trie
}

func listRangeEntries(trie *Trie, keys KeyRange) (entries []Entry) {
	trie.Scan(keys.Start, func(entry Entry) bool {
		if !keys.isPastEnd(entry.Key) {
			entries = append(entries, entry)
		}
		return true
	})
	return entries
}

func TestRangePagesCoverTheRangeExactly(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		trie := makeRangeTrie(random, int(seed))
		var whole KeyRange
		if seed%3 > 0 {
			whole = KeyRange{Start: makeRangeKey(random), End: makeRangeKey(random)}
		}
		var actual []Entry
		for pending := []KeyRange{whole}; len(pending) > 0; {
			page, err := OpenRange(trie.Root(), trie.ProveRange(pending[0], testLeafCount), pending[0], testLeafCount)
			if err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			actual, pending = append(actual, page.Entries...), slices.Concat(page.Remainder, pending[1:])
		}
		if expected := listRangeEntries(trie, whole); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed=%d: pages have %d entries, expected the %d of the range", seed, len(actual), len(expected))
		}
	}
}

func TestRangeProofThatOmitsEntriesIsRejected(t *testing.T) {
	trie := makeRangeTrie(rand.New(rand.NewPCG(1, 0)), 200)
	var keys []Key
	for _, entry := range listRangeEntries(trie, KeyRange{}) {
		keys = append(keys, entry.Key)
	}
	for name, revealed := range map[string][]Key{
		"no leaf":           nil,
		"late start":        keys[21:40],
		"gap":               slices.Concat(keys[20:30], keys[31:40]),
		"early end":         keys[20:23],
		"before the range":  keys[5:21],
		"only the last key": keys[len(keys)-1:],
	} {
		if _, err := OpenRange(trie.Root(), trie.Prove(revealed), KeyRange{Start: keys[20]}, testLeafCount); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected ErrInvalidProof", name, err)
		}
	}
}

// FuzzOpenRange checks that an accepted page has exactly the entries of the keys that it covers.
func FuzzOpenRange(f *testing.F) {
	trie := makeRangeTrie(rand.New(rand.NewPCG(1, 0)), 200)
	for table := range byte(3) {
		f.Add(trie.ProveRange(KeyRange{Start: Key{table}}, 3*testLeafCount), table, byte(1))
	}
	f.Fuzz(func(t *testing.T, proof []byte, table, id byte) {
		keys := KeyRange{Start: Key{0: table, 5: id}}
		page, err := OpenRange(trie.Root(), proof, keys, testLeafCount)
		if err != nil {
			return
		}
		if len(page.Remainder) > 0 {
			keys.End = page.Remainder[0].Start
		}
		if expected := listRangeEntries(trie, keys); len(page.Entries)+len(expected) > 0 && !reflect.DeepEqual(page.Entries, expected) {
			t.Fatalf("page has %d entries, expected the %d of the range", len(page.Entries), len(expected))
		}
	})
}
