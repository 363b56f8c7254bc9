package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/remint/remint/internal/wire"
)

// runSeeds runs test with generators and sizes from empty tries to ones that are sharded.
func runSeeds(t *testing.T, test func(t *testing.T, random generator, maxCount int)) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			test(t, newGenerator(seed), []int{1, 4, 40, 300, 1500}[seed%5])
		})
	}
}

func requireState(t *testing.T, trie *Trie, expected reference) {
	t.Helper()
	if root := expected.computeRoot(); trie.Root() != root || trie.Len() != len(expected) {
		t.Fatalf("Root=%s, Len=%d, expected %s and %d", trie.Root(), trie.Len(), root, len(expected))
	}
}

func TestUpdateMatchesReference(t *testing.T) {
	runSeeds(t, func(t *testing.T, random generator, maxCount int) {
		trie, expected := random.drawState(t, maxCount)
		for range 6 {
			requireState(t, trie, expected)
			writes, deleteShare := random.drawWrites(random.drawKeys(maxCount), 1), random.Float64()
			for index := range writes {
				if random.Float64() < deleteShare {
					writes[index].Leaf = Leaf{}
				}
			}
			trie.Update(writes)
			expected.applyWrites(writes)
		}
		// Deleting long runs of keys empties whole shards, and finally the trie.
		for keys := expected.listKeys(); len(keys) > 0; keys = expected.listKeys() {
			var deletes []Entry
			for _, key := range keys[random.IntN(len(keys)):] {
				deletes = append(deletes, Entry{Key: key})
			}
			trie.Update(deletes)
			expected.applyWrites(deletes)
			requireState(t, trie, expected)
		}
	})
}

func TestReadsMatchReference(t *testing.T) {
	runSeeds(t, func(t *testing.T, random generator, maxCount int) {
		trie, expected := random.drawState(t, maxCount)
		random.sparseShare = 0.3
		keys, allKeys := random.drawKeys(200), expected.listKeys()
		random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		leaves := make([]Leaf, len(keys))
		trie.GetMany(keys, leaves)
		for index, key := range keys {
			requireLeaf(t, key, trie.Get(key), expected[key])
			requireLeaf(t, key, leaves[index], expected[key])
			var scanned []Key
			limit := 1 + random.IntN(maxCount)
			trie.Scan(key, func(entry Entry) bool {
				scanned = append(scanned, entry.Key)
				return len(scanned) < limit && bytes.Equal(entry.Leaf.Value, expected[entry.Key].Value)
			})
			first, _ := slices.BinarySearchFunc(allKeys, key, CompareKeys)
			if expectedKeys := allKeys[first:min(first+limit, len(allKeys))]; !slices.Equal(scanned, expectedKeys) {
				t.Fatalf("Scan from %x visited %x, expected %x", key, scanned, expectedKeys)
			}
		}
	})
}

func TestApplyStepsMatchesReference(t *testing.T) {
	runSeeds(t, func(t *testing.T, random generator, maxCount int) {
		trie, expected := random.drawState(t, maxCount)
		reader := random
		reader.sparseShare = 0.5 // Absent sparse keys are read across shard boundaries.
		for range 2 {
			steps := make([]Step, random.IntN(8))
			for index := range steps {
				keys := random.drawKeys(maxCount / (1 + random.IntN(4)))
				steps[index].Writes = random.drawWrites(keys, float64(random.IntN(3))/2)
				keys = append(keys, reader.drawKeys(maxCount/20)...)
				slices.SortFunc(keys, CompareKeys)
				steps[index].Keys = slices.Compact(keys)
			}
			proofs := make([][]byte, len(steps))
			roots := trie.ApplySteps(steps, func(index int, proof []byte) { proofs[index] = slices.Clone(proof) })
			for index, step := range steps {
				if proof := expected.proveKeys(step.Keys); !bytes.Equal(proofs[index], proof) {
					t.Fatalf("step %d has proof %x, expected %x", index, proofs[index], proof)
				}
				expected.applyWrites(step.Writes)
				if root := expected.computeRoot(); roots[index] != root {
					t.Fatalf("step %d has root %s, expected %s", index, roots[index], root)
				}
			}
			requireState(t, trie, expected)
		}
	})
}

// The entries fill full-size pages of records and hashes, and need several hash jobs.
func TestLargeBuildMatchesReference(t *testing.T) {
	entries, expected := make([]Entry, 1<<18+1000), reference{}
	for index := range entries {
		key := makeKey(1, uint64(index)*3, 0, 0)
		entries[index] = Entry{key, Leaf{Value: bytes.Repeat(key[1:9], 1+index%13), Height: uint64(index)}}
	}
	expected.applyWrites(entries)
	requireState(t, buildTrie(t, entries), expected)
}

func TestRollbackReusesSlots(t *testing.T) {
	random := generator{newGenerator(1).Rand, 1000, 0.1}
	trie, expected := random.drawState(t, 2000)
	writes := random.drawWrites(random.drawKeys(2000), 1)
	undo := make([]Entry, len(writes))
	for index, entry := range writes {
		undo[index] = Entry{entry.Key, expected[entry.Key]}
	}
	maxBranchSlots := trie.store.branchSlots.usedCount.Load() + int64(len(writes))
	maxRecordSlots := trie.store.recordSlots.usedCount.Load()
	for _, entry := range writes {
		maxRecordSlots += int64(countRecordSlots(entry.Leaf))
	}
	for range 20 {
		trie.Update(writes)
		trie.Update(undo)
	}
	requireState(t, trie, expected)
	branchSlots, recordSlots := trie.store.branchSlots.usedCount.Load(), trie.store.recordSlots.usedCount.Load()
	if branchSlots > maxBranchSlots || recordSlots > maxRecordSlots {
		t.Fatalf("branchSlots=%d, recordSlots=%d, expected at most %d and %d", branchSlots, recordSlots, maxBranchSlots, maxRecordSlots)
	}
}

func TestInvalidEntriesAreRefused(t *testing.T) {
	valid := Entry{Key{5}, Leaf{Value: []byte{1}}}
	for name, entry := range map[string]Entry{
		"duplicate":  valid,
		"descending": {Key{4}, valid.Leaf},
		"absent":     {Key: Key{6}},
		"oversized":  {Key{6}, Leaf{Value: make([]byte, MaxValueBytes+1)}},
	} {
		t.Run(name, func(t *testing.T) {
			builder := NewBuilder()
			if err := builder.Add(valid); err != nil {
				t.Fatal(err)
			}
			if err := builder.Add(entry); !errors.Is(err, ErrInvalidEntry) {
				t.Fatalf("Add returned %v, expected ErrInvalidEntry", err)
			}
			trie := builder.Finish()
			if !entry.Leaf.Exists() {
				return // A step deletes such a key.
			}
			defer func() {
				if recover() == nil {
					t.Error("ApplySteps returned, expected a panic")
				}
				requireState(t, trie, reference{valid.Key: valid.Leaf})
			}()
			trie.ApplySteps([]Step{{Keys: []Key{valid.Key, entry.Key}, Writes: []Entry{valid, entry}}}, func(int, []byte) {})
		})
	}
}

func TestEntryEncodingRoundTrips(t *testing.T) {
	for _, expected := range []Entry{{Key: Key{1}}, {Key{2}, Leaf{Value: []byte("value"), Height: 1 << 63}}} {
		var actual Entry
		if err := wire.Decode(wire.Encode(&expected), &actual); err != nil || actual.Key != expected.Key {
			t.Fatalf("decoded key %x with error %v, expected %x", actual.Key, err, expected.Key)
		}
		requireLeaf(t, actual.Key, actual.Leaf, expected.Leaf)
	}
}
