# A predicted block of the next epoch stopped every executor

Found by an independent model tester, with one faulty consensus node.

**How it showed.** After an ordinary epoch change, all executors exited at every start with `the record for the same input`.

**Cause.** The first blocks of an epoch are predictable. The faulty node sent them as `VotedBlock`s before the change. The executors
checked only the `EndHeight` that those unfinalized blocks state themselves, so they executed and signed them under the old epoch. The
same input gives another result in the new epoch, and the guard against a second signature did not know epochs. An executor that
was late for the epoch could likewise take the sealed result for a conflict with its own.

**Fix.** An executor runs a block early only if the parent is known not to end the epoch: by the parent's own header, or for a sealed
parent by a finalized tip, whose signature names the epoch. The key of a signature record now ends with the epoch.

A stored record without an epoch still counts. If one conflicts, the executor runs the input again under each earlier epoch, and drops
the record only if one of them gives the recorded result. Rejected: ignoring such records near an epoch's start, which would
switch the guard off there.

**Tests.** `TestNoChildOfTheLastBlockIsExecutedEarly`, `TestRecordOfAnEarlierEpochStopsNoExecutor` and
`TestRecordWithoutEpochStillPreventsASecondSignature`.

**Cost.** Two more reads of a small store per block. If a seal overtakes its finalization, the next block waits for a later tip.
