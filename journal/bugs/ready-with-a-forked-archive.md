# Nodes that had found a fork's segment were ready

**Found by** an independent model tester, with real processes.

**How it showed.** All executors logged `another ledger with this genesis` and kept the only copies of about 400 heights, but were
ready. Emptied one at a time, each took the fork's segments for its history. A confirmed payment was then lost.

**Cause.** A [forked segment](segment-of-a-fork.md) counted only as damage, which readiness ignores if the node has the blocks.

**Fix.** The node records the heights of such segments in its `archive` store, and serves but is not ready while there are any. A
segment leaves the record when a listing lacks it, or when it matches the local blocks. Finding the segments again after each start
was rejected, by reasoning: the node would be ready meanwhile, or every node would have to wait for its backlog of deletions.

**Limit.** Nodes compare a listed segment only when they delete its heights, so they are ready until then. The first node that is
emptied [finds the fork](fork-accepted-without-an-own-copy.md), and is not ready.

**Tests.** `TestForkIsReportedUntilItsSegmentIsRemoved` and `launch.TestNodeWithAForkedArchiveServesButIsNotReady`.

**Cost.** One new key, written only after a fork. Transactions are not affected.

**Replaced.** A node now [stores its own segment beside the fork's](../accumulator.md), so the record and its tests are gone.
