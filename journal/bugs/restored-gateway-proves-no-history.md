# A restored gateway never proves a history again

**Found by** a model tester on commit 832d8504. The documented backup lacks `epochs/`, so a restored gateway starts in epoch 0 with later data. One client resumed a stream before the
gateway had fetched the later epochs. It then was ready, and answered every history with `unavailable`, also after restarts.

**Cause.** A subtree of the accumulator depends on the heights that the epochs omit. Under the stale epoch the store computed wrong subtrees or none, and recorded their heights as done.

**Fix.** The subtrees are derived, so the store computes them again from its headers, latest first, and is not ready meanwhile. It does so if it has accumulated heights beyond the end of an epoch
that it leaves, if a peak differs from that of the epoch's first commit, or if a proof fails. The last two recover a store that 832d8504 damaged. A repair waits for a commit, which shows that the epoch is current.

**Options.** Refusing to write under a stale epoch is not possible, because neither a result nor a block names its epoch. The check of the peaks alone failed its test: a snapshot stores right peaks above missing subtrees.
Recomputing every store at the upgrade would keep each gateway unready for a time that grows with the ledger's age (reasoned).

**Tests.** `ancestry.TestTreeOfAStaleEpochIsRepairedAtTheFirstCommit`, `TestWrongPeakIsRepairedAfterARestart`, `TestFailedProofRepairsASubtreeBelowThePeaks` and `TestIntactTreeNeedsNoRepair`.
