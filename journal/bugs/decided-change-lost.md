# An epoch never ended after its approvers were restored

**Found by:** An independent model tester.

**How it showed:** The block that ends the epoch was finalized but unsealed when the three approvers lost their directories. After the manual's procedure, nothing was sealed.

**Cause:** The block has only the hash of the change, and only the approvers stored the change. With a resharing, the new shares were lost in the same way.

**Fix:** A node votes only after f+1 executors have synced the change and its encrypted shares. That is the assumption on which `--intact-nodes` already rests.
A consensus node fetches a decided change by its hash, and a missing share, from them. Executors keep the copies of the latest resharing, so stale backups of all consensus nodes now restore too.
Copies on the other consensus nodes were rejected, because the procedure allows all of those to be lost. Putting the change in the block was rejected, because it changes a signed format.

**Test:** `membership.TestExecutorsRestoreADecidedChangeAndItsShares`, `TestVoteWaitsForTheCopyOfAnHonestExecutor`.

**Cost:** Three messages of peer protocol 5, and one or two ticks of 250 ms before each vote for a change. By calculation, a resharing among 64 nodes stores about 12 MB on each executor.
