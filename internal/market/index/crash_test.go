package index

import "testing"

// A start that finds its stored height far behind builds the lists from the whole state again.
func TestCrashKeepsFullSegmentsAndCompleteLists(t *testing.T) {
	f := newFixture(t)
	for _, blockCount := range []int{1, maxSegmentHeights, maxSegmentHeights} {
		f.sealBlocks(blockCount)
		f.flushIndex()
		expectedHeight := f.index.segment.baseHeight
		if f.node.Restart(); f.index.indexedHeight != expectedHeight || !f.index.build.isComplete {
			t.Fatalf("indexedHeight=%d and isComplete=%t after a crash, expected %d and true", f.index.indexedHeight, f.index.build.isComplete, expectedHeight)
		}
	}
}
