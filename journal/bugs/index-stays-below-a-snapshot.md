# A gateway that rebuilt its state during a halt was ready, but found no receipt

Found by an independent model tester, with real processes.

**How it showed.** A pruning gateway lost `data/checkpoint` while sealing was halted, and took a snapshot. `/readyz` answered 200, but
`GetReceipt`, `GetTransaction` and the lists failed with `the index is catching up: it is at height 64 of 194` until sealing resumed.

**Cause.** Nothing told the index of a snapshot. It inferred the sealed height from the first height on the disk, which is right only
if the disk lacks the block of the snapshot. Here the disk still had the recent blocks, so the index took itself to be current far below
the seal. The next seal corrected that.

**Fix.** The gateway passes the height of each snapshot to `Index.SkipTo`, as the replica's `OnSkipped` reports it. It also publishes
its readiness and wakes the requests that wait for a seal, as it does after a commit.

Rejected (reasoned): reading the replica's seal in each flush. That seal rises before the loop calls `Add`, so the index would
briefly count as lagging after ordinary commits.

**Test.** `TestGatewayThatRebuildsItsStateDuringAHaltFindsItsReceipts`.

**Cost.** None.
