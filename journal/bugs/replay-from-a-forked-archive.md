# A node that caught up from a forked archive panicked

**Found by** an independent model tester, with real processes.

**How it showed.** A copy of the network had written segments to the archive. An executor or a gateway was behind, and started while
the executors were down. It replayed from the archive, and panicked with `slice bounds out of range`.

**Cause.** The window kept the seal record that it had for a height, and attached the fetched block to it without comparing their
results. With equal chunk counts, the fork's block would have been stored under this ledger's seal.

**Fix.** Fetched blocks are compared with the window's seals first. A mismatch from the node's own archive marks the segment as
[forked](ready-with-a-forked-archive.md), so the node asks its peers. A mismatch from a peer pauses the requests to it without blame,
because peers serve their archives unverified. A mismatch on the node's own disk stops it with the cause.

**Limit.** Replay needs no seals from consensus nodes. A node that has none for a height follows the fork, and stops at the first
block of this ledger, whose parent differs.

**Test.** `TestReplayRefusesTheBlockOfAFork` panics without the fix. `TestForkedBlockOnTheDiskStopsTheReplay` covers the node's own disk.

**Cost.** One hash for each block that is replayed whole. Transactions are not affected.

**A missed epoch.** A further model tester let the node miss an epoch change, with the other executors down. It then knew no seal to compare, committed the fork's blocks,
and exited at every start with a wrong state root. [A later fix](fork-accepted-without-an-own-copy.md) makes it wait for an executor.
