# The index kept an old fee, gave a new endpoint old events, and emptied a reader's tables

**Found by** model testers (B93).

**Symptoms.** After a gap with a change of the fee, every later event had the old fee. A new endpoint got thousands of old events if its gateway was catching up.
During a reload of the state, a transaction that had read `is_ready` saw empty tables.

**Cause.** The indexer learned of an epoch only from the block that ends the previous one. A test showed that it missed unknown rules in the same way.
It took any gateway's height for the present, and for an endpoint that was added to a lagging index, its own. `TRUNCATE` is not MVCC-safe.

**Fix.** It reads the epochs again whenever a block does not follow the last one. A snapshot and an endpoint begin at the height of a ready gateway,
or an endpoint at that of the index if it lags by at most 10 s. A reload uses `DELETE`.

**Tests.** `TestFeeChangesInAGap`, `TestUnknownRulesBeginInAGap`, `TestEndpointBeginsAtThePresent` and `TestReadyTransactionKeepsItsTablesDuringAReload`.

**Cost.** A new index, a reload and an indexer with a new endpoint wait while no gateway is ready. A reload leaves dead rows to autovacuum.
