# An index of 832d8504 can hold wrong rows

**Found by** model testers (B89 and B91 to B93).

**Symptoms.** Drops and orders are missing, heights lack their events with or without a row in `gaps`, events have an old fee, and a resale whose log record was repeated has a price, buyer and seller of 0.

**Cause.** See [the standby](index-reads-from-a-standby.md), [the gaps](index-takes-backfill-for-pruning.md) and [the fee](index-misses-the-present.md). The indexer also took the amounts of a resale only from its block.

**Fix.** The indexer asks a gateway for the proof of amounts that a block lacks, and waits until it has one or [records a gap](index-stalls-at-a-repeated-record.md). The migration to schema version 2 runs under the writer's lock, so it waits for the earlier indexer.
It derives the drops and orders again from `records`, which no standby could affect, and corrects the fees of each epoch that began in a gap. It then marks all heights as unchecked,
and the repairer corrects the rows that differ from their blocks. Loading the state again was rejected by reasoning, because the index would not be ready for minutes.

With the binary of 832d8504, a gap of 1,193 heights was filled in 5 s after the upgrade, and the endpoint had each of 180,007 events once.
Behind Pgpool-II, that binary left 0 of 8 drops and 4 of 16 events. After the upgrade and four kills there, the index and the endpoint had everything.

**Limits.** Version 1 did not record where an endpoint began. An endpoint that was added after a gap therefore [also gets that gap's events](endpoint-start-is-wrong.md), unless the gap begins at the genesis.
A corrected event is not sent again. A height that no gateway has stays in `unchecked_heights`, and `--reconcile` reports a sale without amounts there.

**Tests.** `TestMigrationRepairsADamagedIndex`, `TestPrunedHistoryStaysUncheckedAndItsDamageIsReported`, `TestFeeChangesInAGap` and `TestIndexHasTheAmountsOfARepeatedRecord`.

**Cost.** The upgrade reads the whole history once, in the background. The derivation delays new heights.
