# Restored disks sealed an empty or voided height twice

**Found by** a model, while fixing [the reverted receipt](restored-disks-revert-a-receipt.md). An independent model tester proposed the rule.

**How it showed.** A quorum of consensus nodes and all but f executors were restored from copies of the last 3 s, and the intact ones were down.
If only empty blocks or a void had been sealed since, the copies resumed and sealed those heights again, although every verifier was intact.

**Cause.** Verifiers learned of a block only through its draw. An empty block has none, and a draw does not show the later block that decided a void.

**Fix.** A node casts no seal vote before the result's block, and the blocks that voided its batches, are known to two other roles.

- f+1 executors have synced the blocks. That wait moved from the combiner to the vote, so a faulty combiner cannot skip it, and the combiner's copy of it is gone.
- Verifiers have approved a result at that height or above, or f+1 of them have synced such a finalization. Executors offer their tip to all verifiers
  after an empty block and every 400 ms without a seal. Consensus nodes take the height that f+1 executors report, so they need no connection to a verifier.
- A start without a running quorum hears all but f verifiers, and so one of those f+1. It treats that tip like a draw.
- A node now signs in sealing only once its tip has reached the highest notarization of its rejoin. It could otherwise vote without a void that is about to be finalized again.

Rejected, by reasoning: collectors, because a start asks only 16, so nearly all would have to sync. A sample of verifiers halts if it is down. Waiting for all
but f verifiers would also tolerate f liars beside f silent ones, but puts the slowest running verifier before each empty seal, and is more than a draw gives.

**Tests.** `system.TestRestoredDisksSignNothingRightAfterAnEmptySeal`, `TestRestoredDisksForgetNoSealedVoid`, `TestNoVoidIsSealedBeforeVerifiersHaveSyncedItsBlock`
and `TestNoSealVoteIsSentBeforeExecutorsHaveSyncedItsBlock` each fail in 6 of 6 seeds without the fix.

**Cost.** An empty block, 4 per second when idle, costs each verifier a pairing and a sync, and each executor a message to and from each verifier. Its seal takes one more round trip.
Executors notify all consensus nodes of each block instead of 9. In the drop-day model (R and W, seeds 1 to 3), the median wait changed by -3 to +5 ms. On A, with 900 nodes, p50 / p99 went from 385 / 541 and 380 / 536 ms
to 380 / 538 and 391 / 683 ms (two runs of 4 s). At 50 tx/s there, a verifier used 0.018 cores instead of 0.005, an executor 0.58 instead of 0.29, and the mean of about 15 waits rose from 332 to 351 ms.
With fewer than f+1 verifiers, empty blocks are no longer sealed. `--intact-nodes` on every node lifts that, so lost verifiers can still be replaced.

**What no rule can detect.** If every node that answers, in every role, was restored or lies, each disk equals one after a crash at the time of the copies.
A network must resume from that state with f nodes of each role down, so it also resumes here. The rule is certain while at most f verifiers are down, faulty or restored.
That includes copies of an earlier epoch's members, who do not know the later ones. A [gateway or an archive](../outside-seals.md) now reveals such a restore
(`TestNetworkRestoredFromCopiesSignsNothingAgainstALaterSeal`), and `TestNetworkRestoredWithoutAnyEvidenceResumesAsAfterACrash` keeps the case without either.
