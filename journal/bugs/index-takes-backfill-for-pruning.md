# The index gave up heights that a gateway had, or was about to have

**Found by** two model testers (B91, and B122 behind a load balancer).

**Symptoms.** `remint index` recorded a gap while its gateway was backfilling, or after three connections of a balancer had reached pruning gateways.
The history and its webhooks were lost for good, while `is_ready` was true and `--reconcile` exited with 0.

**Cause.** A gateway gave `failed_precondition` for "not yet" and for "never". The indexer took three such answers for all gateways', and never asked again.
Its bisection also passed over a served range between two missing ones, which a test confirmed. `--reconcile` looked only at 10,000 heights after the last gap.

**Fix.**

- `StreamBlocks` answers `unavailable` for a height that the gateway expects. Installed clients already retry that, so no client changed. Any other rejection names the next height.
- The indexer asks for 10 s before it gives a height up. It does not repeat that for the height after a gap, because pruning could outrun it.
- A repairer asks for the gaps every 15 s and fills them. Each endpoint that began before those heights and has passed them gets their events late.
  Moving its cursor back was rejected by reasoning: it would repeat every event since the gap.
- `--reconcile` compares the whole history in windows, and reports a gap that a gateway serves.

**Limits.** A balancer can only be sampled, about 28 times in 10 s. With one full gateway in four, a gap is recorded with a chance of about 3 in 10,000, and then filled.
The same holds for a gateway of an earlier release during its backfill, and for a height that at most f executors have. Such a gateway names no next height, so the bisection remains for it.

**Tests.** `TestBlockThatAwaitsItsBackfillIsUnavailable`, `TestPrunedBlockNamesTheNextHeight`, `TestBackfillLeavesNoGap`, `TestNoGapBehindABalancerWithOneFullGateway`,
`TestGapsHaveExactlyTheMissingHeights`, `TestFilledGapReachesOnlyTheEndpointsThatPrecedeIt` and `TestGapIsNotFilledFromAClone`.

**Cost.** Schema version 2, a fifth connection, and 10 s for each gap and each reconciliation that meets one. A reconciliation reads the whole history by default. Late events break the order of webhooks.
