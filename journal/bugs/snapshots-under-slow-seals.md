# Slow seals prevented or repeated a snapshot

Found by an independent model tester.

**How it showed.** While seals lagged execution by over 3 s, a new gateway got no page at all. With a lag of 2 s and short retention,
it fetched one snapshot after another and never served.

**Cause.** A page waited at most 3 s for the seal of its root. After a snapshot, the node needs the heights that were sealed meanwhile.
If f+1 executors had moved those to their archives, it started another snapshot, which ended in the same position.

**Fix.** An overdue page is [proven against the sealed state](catch-up-during-a-halt.md). After a snapshot, the node replays from the
archives of peers, and takes another only if that has stalled for 10 s. A longer timeout for pages was rejected: no value covers a halt.

**Tests.** `TestSnapshotIsServedWhileSealsLag` and `TestSnapshotIsNotRepeatedIfItsNextHeightIsOnlyInArchives`.

The tests' `checkBackfill` took a node at height 0 for one with a complete archive. One test passed only because its snapshot was never
served. The test function now also waits for the sealed height.

**Cost.** The replay from archives begins after 3 s, and runs at the backfill's rate of 12 MiB/s.
