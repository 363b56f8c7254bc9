package state

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// runJobs calls runJob for every index below jobCount, on all cores and starting in ascending
// order. The calling goroutine takes part, so a single job starts no goroutine.
func runJobs(jobCount int, runJob func(index int)) {
	var startedCount atomic.Int64
	runWorker := func() {
		for index := int(startedCount.Add(1)) - 1; index < jobCount; index = int(startedCount.Add(1)) - 1 {
			runJob(index)
		}
	}
	var workers sync.WaitGroup
	for range min(jobCount, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}
