package parallel

import (
	"runtime"
	"sync"
	"testing"
)

func TestForEachRunsEachIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 2, 1000} {
		callCounts := make([]int, count)
		ForEach(count, func(index int) { callCounts[index]++ })
		for index, callCount := range callCounts {
			if callCount != 1 {
				t.Fatalf("count=%d: index %d ran %d times, expected 1", count, index, callCount)
			}
		}
	}
}

// Each call waits for all others, so a sequential ForEach deadlocks.
func TestForEachUsesAllProcessors(t *testing.T) {
	count := runtime.GOMAXPROCS(0)
	var started sync.WaitGroup
	started.Add(count)
	ForEach(count, func(int) {
		started.Done()
		started.Wait()
	})
}
