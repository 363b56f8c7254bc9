package merkle

import (
	"fmt"
	"slices"
)

// ProveRange returns the siblings that ComputeRangeRoot needs for the leaves from start to below end. The range
// must be in the tree and not empty.
func (t *Tree) ProveRange(start, end int) (siblings []Hash) {
	for level, count := t.nodes, t.leafCount; count > 1; level, count = level[count:], (count+1)/2 {
		if start%2 == 1 {
			siblings = append(siblings, level[start-1])
		}
		if end%2 == 1 && end < count {
			siblings = append(siblings, level[end])
		}
		start, end = start/2, (end+1)/2
	}
	return siblings
}

// ComputeRangeRoot returns the root of a list of count leaves that has leaves from index start on, or ErrInvalidPath.
// It takes the result of ProveRange from the front of siblings, and returns the others.
func ComputeRangeRoot(leaves []Hash, start, count int, siblings []Hash) (root Hash, remaining []Hash, err error) {
	if len(leaves) == 0 || start < 0 || start > count-len(leaves) {
		return root, nil, fmt.Errorf("%w: %d leaves from start=%d, count=%d", ErrInvalidPath, len(leaves), start, count)
	}
	level := leaves
	for levelCount := count; levelCount > 1; start, levelCount = start/2, (levelCount+1)/2 {
		leftCount, rightCount := start%2, 0
		if end := start + len(level); end < levelCount {
			rightCount = end % 2
		}
		if len(siblings) < leftCount+rightCount {
			return root, nil, fmt.Errorf("%w: too few siblings for %d of %d leaves", ErrInvalidPath, len(leaves), count)
		}
		level = slices.Concat(siblings[:leftCount], level, siblings[leftCount:leftCount+rightCount])
		level, siblings = appendParents(level[:0], level), siblings[leftCount+rightCount:]
	}
	return hashRoot(count, level[0]), siblings, nil
}
