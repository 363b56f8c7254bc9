# After a power loss, an old store passed as intact

**Found by** an independent model tester, on loop devices whose power was cut. The manual had admitted a window of 30 s.

**How it showed.** A consensus node lost power, and its `sealing` store was replaced by a copy that was 5 s old. The node logged
nothing and did not abstain, although it had forgotten seal votes.

**Cause.** Each sync of a store raises a count, which is copied to a [witness file](../lost-stores.md). That file was left to the kernel's
writeback, so a power loss reverted it to a count below the copy's.

**Fix.** The witness is synced after the store, and before any callback that depends on the store. Its directory entry is synced when it is
opened. The record is overwritten in place, so `fdatasync` commits no metadata. The simulator's witness does the same, its fault that
restores one store now includes a power loss, and the checker no longer excuses a conflicting signature after one.

Rejected, by reasoning:

- Both syncs at once. A power loss between them leaves an intact store below its witness. More than f such false alarms would stop
  ordering, and tolerating a difference of one would miss the last signature.
- A sync in the background. It only shortens the window, for the same number of syncs.
- Only the stores of consensus nodes. Holders and replicas also act on a loss, and the promise is for every store.

**Tests.** `host.TestWitnessRecordSurvivesAPowerLoss` and `system.TestNodeWithLostStoreDoesNotVoteAgain`.

**Cost.** Every sync of a store is now two in a row, on each step of a transaction's path that syncs. On a heavily loaded
machine, `host.BenchmarkSync` took 2.2 to 2.9 ms without a witness and 4.4 to 7.4 ms with it, in four runs each. A fifth run of each
met a stall of 100 ms. Before, the witness cost nothing measurable. The simulator does not model the second delay.
