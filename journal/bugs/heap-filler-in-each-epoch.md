# An executor started another heap filler in each epoch

Found by an independent model tester. The cause was confirmed by reading.

**How it showed.** An executor kept one more `keepHeapResident` goroutine after each change of epoch. Each fills the heap at its
start, and wakes every 50 s.

**Cause.** The goroutine starts when the state's cache is preloaded, and lives as long as the process. An executor opens a new
replica in each epoch, and each reports its preload.

**Fix.** The callback runs once for the process.

**Test.** `launch.TestOnlyTheFirstPreloadStartsAHeapFiller`.

**Cost.** None.
