# A recovery forgot a void, and sealed its height twice

**Found by** an independent model tester, from a limit that [an earlier reading](../consensus-review.md) had noted.

**How it showed.** A batch was voided 340 heights after it was ordered, and its height was sealed without it. All consensus nodes then lost
their disks, and `--intact-nodes 0` resumed from the executors' copies. The batch was available again, and 32 heights got a second seal.

**Cause.** A seal waited until f+1 executors had synced its own block. Its result also depends on the later block that decided the void.
Executors learn a void from any status, which they do not store, and fetched only the blocks near their executed height.

**Fix.**

- A node votes for a result that skips a batch only once f+1 executors have synced the chain through the tip at which the result became
  live. Later results need the vote for their parent, so they wait too. The combiner could not wait instead, because it may lack that block.
- An executor's copy of the chain requests its own next blocks, however far they are above the execution. Without that, the wait had no end.
- If the executors were restored too, a collector's later tip made the nodes wait only for a seal above the executors' blocks. They now wait
  for any seal that the executors' chain does not record.

Storing only the header with the void was rejected by reasoning: a recovery needs every block up to it.

**Tests.** `system.TestNoVoidIsSealedBeforeExecutorsHaveSyncedItsBlock` fails without either of the first two, and
`simplex.TestRejoinWaitsForASealThatOnlyACollectorsChainRecords` without the third.

**Cost.** The seal of a height with a void can take 400 ms longer, the interval of the executors' notices to all nodes. Other seals are
not affected. An executor whose copy has a gap sends one more request in that interval.

If those executors were restored too, no other role revealed the void for about 3 s, until [a later fix](restored-disks-seal-an-empty-height-twice.md).
