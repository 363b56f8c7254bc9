package state

import (
	"bytes"
	"testing"
)

func TestSlabKeepsRunsAcrossGrowth(t *testing.T) {
	const runLength, runCount = 7, 200
	records := slab[byte]{minShift: 2, maxShift: 7, padding: runLength}
	for count := 1; count <= runCount; count++ {
		records.grow(count * runLength)
		copy(records.getRun((count-1)*runLength), bytes.Repeat([]byte{byte(count)}, runLength))
		for index := range count {
			expected := bytes.Repeat([]byte{byte(index + 1)}, runLength)
			if actual := records.getRun(index * runLength)[:runLength]; !bytes.Equal(actual, expected) {
				t.Fatalf("count=%d: run %d is %x, expected %x", count, index, actual, expected)
			}
		}
	}
}
