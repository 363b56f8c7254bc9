# An endpoint got too few or too many events of a filled gap

**Found by** a model tester, in the unreleased schema version 2.

**Symptoms.** An endpoint that replayed across a gap never got its events when it was filled. After the migration, an endpoint got the events of a gap from before its start.

**Cause.** A replay left `start_height` unchanged. Schema version 1 did not record the start, and the migration saw only the first of several adjacent gaps from the genesis.

**Fix.** Each change of an endpoint's row lowers `start_height` to its cursor. The migration merges adjacent gaps.

**Open.** In version 1, an endpoint that began after a later gap has the same row as one that began before it, so no migration can tell them apart. The migration prefers extra events to lost ones, and the manual has the statement that sets the start.

**Tests.** `TestReplayGetsTheEventsOfAGapThatIsFilledLater`, `TestMigratedEndpointGetsNoEventOfAdjacentGapsFromTheGenesis`, and the expected failure `TestMigratedEndpointGetsNoEventOfAnEarlierGap`.

**Cost.** None.
