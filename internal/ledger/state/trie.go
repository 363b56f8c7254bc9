package state

import (
	"fmt"

	"github.com/remint/remint/internal/crypto/merkle"
)

// Trie is a complete state. Its read methods may run concurrently with each other, but not with
// Update or ApplySteps. Leaves that it returns alias its storage: they are read-only and valid
// until the next Update or ApplySteps call, to which they must not be passed without a copy.
//
// The trie of a Database loads pages as it needs them, and its leaves are valid only under its lock.
//
// Keys and entries come from the caller's own code, so a method panics if they violate its contract.
type Trie struct {
	store *store
	root  subtree
}

// NewTrie returns an empty trie.
func NewTrie() *Trie { return &Trie{store: newStore()} }

// Root returns the hash that commits to every entry.
func (t *Trie) Root() merkle.Hash { return t.root.hash }

// Len returns the number of entries.
func (t *Trie) Len() int { return int(t.store.leafCount.Load()) }

// Get returns the leaf of key, or the zero Leaf if key is absent.
func (t *Trie) Get(key Key) Leaf {
	return t.store.matchLeaf(t.store.loadLeaf(t.root.getEdge(), &key), &key)
}

// GetMany sets leaves[i] to Get(keys[i]), about twice as fast on a large trie. keys may be in any
// order and may repeat.
func (t *Trie) GetMany(keys []Key, leaves []Leaf) {
	if len(keys) == 1 {
		leaves[0] = t.Get(keys[0])
		return
	}
	for start := 0; start < len(keys); start += interleavedKeyCount {
		group := keys[start:min(start+interleavedKeyCount, len(keys))]
		nodes := t.store.findLeaves(t.root.node, group, false)
		for index := range group {
			if t.store.isStub(nodes[index]) {
				nodes[index] = t.store.loadLeaf(t.root.getEdge(), &group[index])
			}
			leaves[start+index] = t.store.matchLeaf(nodes[index], &group[index])
		}
	}
}

// Scan visits the entries from start inclusive in ascending order, until visit returns false.
func (t *Trie) Scan(start Key, visit func(Entry) bool) {
	if t.root.node != noNode {
		t.store.scanEntries(t.root.getEdge(), &start, visit)
	}
}

// Prove returns the canonical proof of the presence or absence of keys, which must be strictly
// ascending. The proof also suffices to write any of them.
func (t *Trie) Prove(keys []Key) []byte {
	requireAscendingKeys(keys)
	proof := appendProofHeader(nil, t.root, len(keys))
	if len(keys) == 0 || t.root.node == noNode {
		return proof
	}
	return t.store.appendProof(proof, t.root, keys)
}

// Update writes copies of entries, whose keys must be strictly ascending. An absent Leaf deletes
// its key. A large update uses several cores.
func (t *Trie) Update(entries []Entry) {
	requireValidWrites(entries)
	keys := make([]Key, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	t.applyInShards([]Step{{Keys: keys, Writes: entries}}, 0, nil)
}

// Step is one state transition to prove. Both lists are strictly ascending.
type Step struct {
	Keys   []Key   // Every key that the step reads or writes.
	Writes []Entry // Updates, insertions and deletions of some of Keys.
}

// ApplySteps has the effect of Prove and then Update for each step in turn, but uses several cores.
// It returns the root after each step. It calls useProof, possibly concurrently, with the proof of
// each step's Keys against the root before the step. proof is valid only during that call.
func (t *Trie) ApplySteps(steps []Step, useProof func(stepIndex int, proof []byte)) []merkle.Hash {
	deletionCount := 0
	for _, step := range steps {
		requireAscendingKeys(step.Keys)
		requireValidWrites(step.Writes)
		deletionCount += countDeletions(step.Writes)
	}
	roots := make([]merkle.Hash, 0, len(steps))
	// An empty trie has no node to prove, so the steps that may find one run one at a time.
	for ; len(steps) > 0 && t.store.mayBecomeEmpty(t.root.node, deletionCount); steps = steps[1:] {
		useProof(len(roots), t.Prove(steps[0].Keys))
		t.Update(steps[0].Writes)
		roots, deletionCount = append(roots, t.Root()), deletionCount-countDeletions(steps[0].Writes)
	}
	laterRoots := t.applyInShards(steps, deletionCount, func(index int, proof []byte) { useProof(len(roots)+index, proof) })
	return append(roots, laterRoots...)
}

func requireAscendingKeys(keys []Key) {
	for index := 1; index < len(keys); index++ {
		if err := checkKeyOrder(&keys[index-1], &keys[index]); err != nil {
			panic(fmt.Sprintf("keys[%d]: %v", index, err))
		}
	}
}

func countDeletions(entries []Entry) (count int) {
	for index := range entries {
		if !entries[index].Leaf.Exists() {
			count++
		}
	}
	return count
}

func requireValidWrites(entries []Entry) {
	for index := range entries {
		err := checkValue(&entries[index], true)
		if err == nil && index > 0 {
			err = checkKeyOrder(&entries[index-1].Key, &entries[index].Key)
		}
		if err != nil {
			panic(fmt.Sprintf("writes[%d]: %v", index, err))
		}
	}
}
