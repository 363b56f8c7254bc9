// Package parallel distributes independent CPU-bound calls over the available cores, and shares buffers among them.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls run once for each index in [0, count) and returns when all calls have finished.
// It uses at most GOMAXPROCS goroutines, the caller's included, so a count of 1 runs inline.
// Calls start in index order.
func ForEach(count int, run func(index int)) { ForEachLimited(count, runtime.GOMAXPROCS(0), run) }

// ForEachLimited is ForEach on at most goroutineCount goroutines, for calls that wait for a disk.
func ForEachLimited(count, goroutineCount int, run func(index int)) {
	var cursor atomic.Int64
	// The caller waits for the calls and not for the goroutines, one of which may be queued on a descheduled thread.
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	runRemaining := func() {
		for index := cursor.Add(1) - 1; index < int64(count); index = cursor.Add(1) - 1 {
			run(int(index))
			unfinished.Done()
		}
	}
	for range min(count, goroutineCount) - 1 {
		go runRemaining()
	}
	runRemaining()
	unfinished.Wait()
}
