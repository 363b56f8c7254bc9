# A test gave up on PostgreSQL's recovery on a busy machine

**Found by** a run of `TestIndexSurvivesKillsUnderLoad` at a load average of 100 to 300, which kept no log of the server.

**Symptoms.** The test timed out while it waited for the killed server, before the indexer was involved.

**Cause.** Most likely the disk. After a crash PostgreSQL syncs each file of its directory in turn, which took 1,022 calls of `fsync`. With 100 ms added to each, the wait failed after its 90 s.
About 650 kills and restarts at a load average of about 180 took under 1 s each. None showed the other guess, that a killed process still held the shared memory.

**Fix.** The 90 s now count only while the server does not answer that it is starting. With the same delay, the wait then ended after 104 s. A failed test prints the end of the server's log.
No limit on the indexer has changed.

**Test.** None in the repository, because the delay needs `strace` and over 90 s.

**Cost.** A server that starts for ever is reported only by the timeout of `go test`.
