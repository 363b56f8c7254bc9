package state

import (
	"runtime"
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/parallel"
)

const (
	// shardsPerCore is large enough that the last shard to finish leaves the other cores idle briefly.
	shardsPerCore = 2
	// minShardKeyCount keeps the work of a shard well above the cost of starting a goroutine.
	minShardKeyCount = 128
	// minStepKeyCount keys of a step in a shard have enough paths to fill the lanes of a merkle.Hasher.
	minStepKeyCount = 128
)

// scratchBuffers holds the *[]byte buffers in which shards encode their proof fragments.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// shard is a subtree with the part of every step that leads into it.
//
// A shard is split at its top branch only if no write inserts a node above that branch and no step
// empties one of its children, so the split shards keep their structure throughout. Each unsplit shard runs all
// steps on one core, with no barrier between steps; the hashes and proofs of the split shards are derived afterwards.
type shard struct {
	top      subtree
	path     keyPath
	steps    []Step
	keyCount int // The sum over steps.
	// deletionCount is the sum over steps, or 0 without proofs: joinShard handles a child that the last step empties.
	deletionCount int

	children []shard // Two if the shard is split.
	bit      uint8   // The bit of the top branch, if the shard is split.
	member   Key     // A key with the prefix of the top branch, if the shard is split.

	hashes    []merkle.Hash // The hash before each step and after the last one.
	fragments [][]byte      // The encoding of the top node for each step, if the shard is unsplit.
	scratch   *[]byte       // The pooled buffer that holds fragments.
}

// applyInShards applies steps and returns the root after each. useProof, if not nil, is as in
// ApplySteps and requires more entries than deletionCount, that of steps.
func (t *Trie) applyInShards(steps []Step, deletionCount int, useProof func(stepIndex int, proof []byte)) []merkle.Hash {
	withProofs := useProof != nil
	root := &shard{top: t.root, steps: steps, deletionCount: deletionCount}
	writes := make([][]Entry, len(steps))
	for index, step := range steps {
		writes[index] = step.Writes
		root.keyCount += len(step.Keys)
	}
	t.store.reserveWrites(writes...)
	maxKeyCount := max(root.keyCount/(shardsPerCore*runtime.GOMAXPROCS(0)), minShardKeyCount, minStepKeyCount*len(steps))
	unsplit := t.store.splitShard(nil, root, maxKeyCount)
	slices.SortFunc(unsplit, func(a, b *shard) int { return b.keyCount - a.keyCount })
	parallel.ForEach(len(unsplit), func(index int) { t.store.runShard(unsplit[index], withProofs) })
	t.store.joinShard(root)
	t.root = root.top
	t.store.resolveNode(t.root.getEdge()) // Readers copy the root, so it is never a stub.
	if withProofs {
		root.assembleProofs(useProof)
	}
	for _, finished := range unsplit {
		scratchBuffers.Put(finished.scratch)
	}
	return root.hashes[1:]
}

// splitShard splits parent recursively, towards maxKeyCount keys, and appends the unsplit shards.
func (s *store) splitShard(unsplit []*shard, parent *shard, maxKeyCount int) []*shard {
	if parent.keyCount <= maxKeyCount || !s.isSplittable(parent) {
		return append(unsplit, parent)
	}
	parent.bit, parent.children = s.getBranch(parent.top.node).bit, make([]shard, 2)
	for side := range uint8(2) {
		child := &parent.children[side]
		child.top = s.getChildEdge(parent.top.node, side).loadSubtree()
		child.path, child.steps = parent.path, make([]Step, len(parent.steps))
		child.path.descend(parent.bit, side)
	}
	left, right := &parent.children[0], &parent.children[1]
	for index, step := range parent.steps {
		left.steps[index].Keys, right.steps[index].Keys = splitKeys(step.Keys, parent.bit)
		leftCount := countLeftKeys(len(step.Writes), parent.bit, func(index int) *Key { return &step.Writes[index].Key })
		left.steps[index].Writes, right.steps[index].Writes = step.Writes[:leftCount], step.Writes[leftCount:]
		if left.keyCount += len(left.steps[index].Keys); parent.deletionCount > 0 {
			left.deletionCount += countDeletions(left.steps[index].Writes)
		}
	}
	right.keyCount, right.deletionCount = parent.keyCount-left.keyCount, parent.deletionCount-left.deletionCount
	if s.mayBecomeEmpty(left.top.node, left.deletionCount) || s.mayBecomeEmpty(right.top.node, right.deletionCount) {
		parent.children = nil
		return append(unsplit, parent)
	}
	return s.splitShard(s.splitShard(unsplit, left, maxKeyCount), right, maxKeyCount)
}

// isSplittable reports whether the top node is a branch whose prefix every written key shares.
// A write that prevents a split adds a branch on a bit that the trie skipped so far. Without deletions that
// happens at most keyBits times on any path, so chosen keys cannot keep a large subtree unsplit. The deletable keys
// share a subtree with a permanent one (protocol.ActivationTable), so they can do that only to each other.
func (s *store) isSplittable(target *shard) bool {
	if !target.top.node.isBranch() {
		return false
	}
	target.member = *s.getKey(s.findLeaf(target.top.node, &Key{}))
	bit, member := s.getBranch(target.top.node).bit, &target.member
	for _, step := range target.steps {
		if last := len(step.Writes) - 1; last >= 0 &&
			min(findCritBit(member, &step.Writes[0].Key), findCritBit(member, &step.Writes[last].Key)) < bit {
			return false
		}
	}
	return true
}

// mayBecomeEmpty reports whether the subtree at node has at most deletionCount entries. It loads no page.
func (s *store) mayBecomeEmpty(node nodeID, deletionCount int) bool {
	if node == noNode || deletionCount == 0 {
		return node == noNode
	}
	top := subtree{node: node}
	return s.scanAll(top.getEdge(), func(_ edge, node nodeID) bool {
		deletionCount -= int(s.getSummary(node).leafCount)
		return deletionCount >= 0
	})
}

// runShard proves and applies every step in an unsplit shard.
func (s *store) runShard(target *shard, withProofs bool) {
	target.scratch = scratchBuffers.Get().(*[]byte)
	visitor := traversal{store: s, proof: (*target.scratch)[:0], ancestors: make([]ancestor, 0, typicalDepth)}
	top := target.top // A local copy shares no cache line with the sibling shard.
	target.hashes = append(make([]merkle.Hash, 0, len(target.steps)+1), top.hash)
	target.fragments = make([][]byte, len(target.steps))
	prefetchedCount := 0
	for index, step := range target.steps {
		if index == prefetchedCount {
			prefetchedCount += s.prefetchSteps(top.node, target.steps[index:])
		}
		if start := len(visitor.proof); withProofs && len(step.Keys) > 0 {
			visitor.applyStep(top.getEdge(), target.path, step)
			target.fragments[index] = visitor.proof[start:]
		} else {
			s.writeEntries(top.getEdge(), step.Writes)
		}
		target.hashes = append(target.hashes, top.hash)
	}
	target.top, *target.scratch = top, visitor.proof
}

// prefetchSteps loads the paths of the first steps into the cache and returns the number of those
// steps, at least one. It combines small steps to have enough cache misses to overlap.
func (s *store) prefetchSteps(top nodeID, steps []Step) (stepCount int) {
	keys := make([]Key, 0, 2*interleavedKeyCount)
	for ; stepCount < len(steps) && len(keys) < interleavedKeyCount*3/4; stepCount++ {
		keys = append(keys, steps[stepCount].Keys...)
	}
	for start := 0; start < len(keys); start += interleavedKeyCount {
		s.findLeaves(top, keys[start:min(start+interleavedKeyCount, len(keys))], true)
	}
	return stepCount
}

// joinShard derives the hashes of the split shards and attaches their children again.
func (s *store) joinShard(parent *shard) {
	if parent.children == nil {
		return
	}
	left, right := &parent.children[0], &parent.children[1]
	s.joinShard(left)
	s.joinShard(right)
	parent.hashes = append(make([]merkle.Hash, 0, len(parent.steps)+1), parent.top.hash)
	for index, step := range parent.steps {
		if len(step.Writes) > 0 {
			parent.top.hash = hashBranch(parent.bit, &hashPair{left.hashes[index+1], right.hashes[index+1]})
		}
		parent.hashes = append(parent.hashes, parent.top.hash)
	}
	for side := range uint8(2) {
		child := &parent.children[side]
		s.getChildEdge(parent.top.node, side).storeSubtree(child.top)
		if slices.ContainsFunc(child.steps, func(step Step) bool { return len(step.Writes) > 0 }) {
			s.getBranch(parent.top.node).flags |= isLeftDirty << side
		}
	}
	// Only the single step of Update can have emptied a child.
	if emptySide := slices.Index(s.getBranch(parent.top.node).children[:], noNode); emptySide >= 0 {
		s.collapseBranch(parent.top.getEdge(), uint8(emptySide), &parent.member)
		parent.hashes[len(parent.steps)] = parent.top.hash
	}
}

// assembleProofs passes the proofs of the top shard to useProof.
func (s *shard) assembleProofs(useProof func(stepIndex int, proof []byte)) {
	jobCount := min(len(s.steps), 1+s.keyCount/(2*minShardKeyCount))
	parallel.ForEach(jobCount, func(job int) {
		scratch := scratchBuffers.Get().(*[]byte)
		defer scratchBuffers.Put(scratch)
		for index := job; index < len(s.steps); index += jobCount {
			keyCount := len(s.steps[index].Keys)
			*scratch = appendProofHeader((*scratch)[:0], subtree{s.top.node, s.hashes[index]}, keyCount)
			if keyCount > 0 {
				*scratch = s.appendFragments(*scratch, index)
			}
			useProof(index, *scratch)
		}
	})
}

// appendFragments appends the encoding of the shard in the proof of the step at stepIndex.
func (s *shard) appendFragments(proof []byte, stepIndex int) []byte {
	switch {
	case len(s.steps[stepIndex].Keys) == 0:
		return append(proof, s.hashes[stepIndex][:]...)
	case s.children == nil:
		return append(proof, s.fragments[stepIndex]...)
	}
	left, right := &s.children[0], &s.children[1]
	proof = appendBranchHeader(proof, s.bit-s.path.firstBit, len(left.steps[stepIndex].Keys), len(right.steps[stepIndex].Keys))
	return right.appendFragments(left.appendFragments(proof, stepIndex), stepIndex)
}
