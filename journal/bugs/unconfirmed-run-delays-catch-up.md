# A node that the quorum needed caught up by one block for each round trip

**Found by** seed 62 of `system.TestOrderingResumesAfterAnyOrderOfCrashes`, in which ordering resumed after 4.06 s. The limit is 4 s.

**How it showed.** Three of four nodes returned, and one of them was 32 blocks behind and 80 ms away.

**Cause.** That node got all missing blocks in one run, four times. Only the sender held the run's finalization, and its confirmation needed a second holder or the node's own
Finalize vote. That vote needed the blocks, which the node meanwhile fetched by their IDs, one at a time.

**Fix.** The node takes the missing block and its ancestors from a verified run, also before the confirmation. They are pending, like those of a `fetchReply`, and nothing becomes final by that.
That round of the seed now takes 1.97 s.

**Test.** `simplex.TestUnconfirmedRunSuppliesTheNotarizedBranch`.

**Cost.** One more hash of each header whenever an unconfirmed run is tried.
