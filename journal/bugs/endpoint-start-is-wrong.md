# An endpoint got too few or too many events of a filled gap

**Found by** a model tester, in the unreleased schema version 2.

**Symptoms.** An endpoint that replayed across a gap never got its events when it was filled. After the migration, an endpoint got the events of a gap from before its start.

**Cause.** A replay left `start_height` unchanged. Schema version 1 did not record the start, and the migration saw only the first of several adjacent gaps from the genesis.

**Fix.** Each change of an endpoint's row lowers `start_height` to its cursor. The migration merges adjacent gaps.

**Why the rest has no fix.** Let an index of version 1 skip the heights 100 to 200, and reach height 300. Its endpoint was added at height 50 in one case, and at 250 in the other.
Version 1 stores only the cursor, which is 300 in both, and no other table depends on the endpoint. The filled gap's events are due in the first case and not in the second, so every migration is wrong in one.
`progress.base_height` is equal too, and each acknowledgement replaces the row's transaction ID. These options were only reasoned about:

| Option | Result |
|---|---|
| Begin each endpoint at its cursor, or at `base_height` | It never gets the events that version 1 lost by a false gap or behind a standby. |
| Hold the events until the operator states the start | It is never wrong, but no damaged index repairs its webhooks by itself. |
| **Send them** | The extra events are true, and the endpoint has never had them. |

The manual's statement for the start ran after the migration, which left no time for it if a gateway already had the gap's heights. The migration now keeps a `start_height` that the operator has added before it.

**Tests.** `TestReplayGetsTheEventsOfAGapThatIsFilledLater`, `TestMigratedEndpointGetsNoEventOfAdjacentGapsFromTheGenesis`, `TestMigrationKeepsAStatedStartHeight`, and the expected failure `TestMigratedEndpointGetsNoEventOfAnEarlierGap`.

**Cost.** None.
