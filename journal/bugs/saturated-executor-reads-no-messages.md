# A saturated executor read no messages

**Found by:** A model tester, with each executor on one core and three times the capacity offered.

**How it showed:** Single seconds sealed 3% to 410% of the mean, and the admitted p99 was 5 to 7.6 s. An executor's trace had no message for 400 ms, and then four blocks at once.

**Cause:** A finished slice of runs woke the event loop, which started the next slice. Go runs the most recently woken goroutine first, so those two kept the thread, and the readers and writers
of all connections waited. A worker has the same runner, and occupies all its threads with it.

**Fix:** Each slice yields before it starts. [overload-loops](../overload-loops.md) has the figures.

**Test:** `TestSlicesDoNotStarveOtherGoroutines`.

**Cost:** An overloaded executor with one core seals 9 to 14% less on average, because it gets more blocks.
