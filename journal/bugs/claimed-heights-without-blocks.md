# A node claimed heights that its disk lacked

Found by an independent model tester.

**How it showed.** A node started once without `data/checkpoint`, which was then put back. An executor was ready while it lacked
3,000 heights, and never fetched them. A pruned gateway exited at every start, because its index read a block that was claimed and absent.

**Cause.** The stored extent ended in an open range that meant "every height from here on, as it is sealed". That is true only for
the state that wrote it. The start without a checkpoint had height 0 and stored "everything from 1", and the next start believed it.
A snapshot also removed the blocks of a lost state from the extent without deleting them, so they were never pruned.

**Fix.** The extent (version 3) names only blocks that were written before it, and each sync of the archive stores it. The open
range exists in memory only. Blocks above a lost state stay in the extent, and count again once a snapshot passes them.
An extent of an earlier version may be wrong, so the first start looks up each of its heights: the highest 16,384 at once, and the rest
in the background. No node claims unchecked heights, and an executor is not ready until the check ends. A gateway keeps serving,
because all of them upgrade at once.

Rejected: deleting the blocks above a lost state, which may be the last copies, and sampling the old extent, which misses small gaps.

**Tests.** `TestStartWithoutTheCheckpointAddsNoClaim`, `TestBlocksAboveALostCheckpointAreHeldAfterASnapshot`,
`TestOpenExtentThatNamesAbsentBlocksIsCorrected` and `TestUncheckedHeightsAreNotClaimedAndTheirCheckSurvivesARestart`.

**Cost.** About 20 bytes in each sync of the archive, five times a second, and once one point read per stored height.
