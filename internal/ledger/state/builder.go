package state

import "github.com/remint/remint/internal/parallel"

// hashJobBranchCount is the size of the subtrees that Finish distributes over the cores.
const hashJobBranchCount = 1 << 14

// Builder makes a Trie from ascending entries in linear time.
type Builder struct {
	trie     *Trie
	lastKey  Key
	lastPath []nodeID // The branches from the root to lastKey.
}

// NewBuilder returns a builder without entries.
func NewBuilder() *Builder { return &Builder{trie: NewTrie()} }

// Add copies entry. It returns ErrInvalidEntry, and changes nothing, if the key is not above the
// previous one or the value is absent or oversized.
func (b *Builder) Add(entry Entry) error {
	if err := checkValue(&entry, false); err != nil {
		return err
	}
	nodes := b.trie.store
	nodes.reserveNodes(1, countRecordSlots(entry.Leaf))
	if b.trie.root.node == noNode {
		nodes.putEntry(b.trie.root.getEdge(), &entry)
		b.lastKey = entry.Key
		return nil
	}
	if err := checkKeyOrder(&b.lastKey, &entry.Key); err != nil {
		return err
	}
	critBit, target := findCritBit(&b.lastKey, &entry.Key), b.trie.root.getEdge()
	for ; len(b.lastPath) > 0; b.lastPath = b.lastPath[:len(b.lastPath)-1] {
		if parent := b.lastPath[len(b.lastPath)-1]; nodes.getBranch(parent).bit < critBit {
			target = nodes.getChildEdge(parent, 1)
			break
		}
	}
	nodes.insertLeaf(target, critBit, &entry)
	b.lastKey, b.lastPath = entry.Key, append(b.lastPath, *target.node)
	return nil
}

// Finish hashes the entries on all cores and returns the trie. The builder is empty afterwards.
func (b *Builder) Finish() *Trie {
	trie := b.trie
	*b = *NewBuilder()
	jobs := trie.store.appendHashJobs(nil, trie.root.getEdge(), 1, nodeID(trie.store.countBranches()))
	parallel.ForEach(len(jobs), func(index int) { trie.store.rehashSubtree(jobs[index]) })
	trie.store.rehashSubtree(trie.root.getEdge())
	return trie
}

// appendHashJobs splits a subtree into small ones. A Builder allocates branches in key order, so
// the subtree at top consists of the branches first to last.
func (s *store) appendHashJobs(jobs []edge, top edge, first, last nodeID) []edge {
	if last-first < hashJobBranchCount {
		return append(jobs, top)
	}
	node := *top.node
	jobs = s.appendHashJobs(jobs, s.getChildEdge(node, 0), first, node-1)
	return s.appendHashJobs(jobs, s.getChildEdge(node, 1), node+1, last)
}
