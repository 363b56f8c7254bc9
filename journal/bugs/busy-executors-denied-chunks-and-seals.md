# A gateway denied chunks and seals that busy executors had

**Found by:** A model, by reading the code while fixing [a slow gateway's denials](slow-gateway-denied-chunks.md).

**How it showed:** In the simulator, a gateway that fetched 32 old seals at once answered 16 with `failed_precondition`, although every executor had them.
For a chunk the answer was `not_found`. A sole holder that needed over 1 s was overruled in the same way.

**Cause:** An executor sent the same empty reply for data that it lacks, for a gateway over its quota, and for a failed read of its archive.
The gateway counted each as a refusal. It also ended a fetch with the last executor's refusal, while an earlier executor's reply was on its way.

**Fix:** `ChunkReply` and `OldSealReply` have the field `IsBusy`. A fetch without data that had one such reply ends as `unavailable`, which clients retry.
A fetch ends without data only once all executors have replied, or at least 3 s after its last request.
Rejected (reasoned): treating a busy executor like a silent one, with which the refusals of the others overrule a sole holder.

The first version kept a fetch's counts across a change of epoch. An independent model tester showed that two refusals then counted as four, and denied a seal that exists.

**Test:** `gateway.TestRestartedFetchCountsNoRefusalTwice`,
`gateway.TestOldSealIsUnavailableWhileExecutorsLimitTheGateway`, `TestBusyExecutorsDoNotDenyAChunk`, `TestOnlyHolderOfAChunkIsNotOverruled`,
`executor.TestChunkReplyDistinguishesTheRateLimitFromAbsence`, `replica.TestOldSealReplyDistinguishesAnOutageOfTheArchiveFromAbsence`.

**Cost:** One byte in each of the two replies, in peer protocol 5. A faulty executor can turn the error for absent data into `unavailable`.
`audit --sample` therefore falls back to the genesis state after that error too (`TestSampleIsExecutedFromTheStateIfProofsStayUnavailable`).
While an executor is down, that error takes 3 s instead of 1 s. A sole holder that is silent for 3 s is still overruled, because it may be faulty.
