# A running indexer led PostgreSQL to the wraparound stop

**Found by** a model tester (B109).

**Symptoms.** No `VACUUM` advanced `datfrozenxid` while an indexer's session lasted. After about 2^31 transactions, the cluster refused every write in every database.

**Cause.** The staging tables are temporary, so only their own session can freeze them, and `ON COMMIT DELETE ROWS` leaves `relfrozenxid` unchanged.

**Fix.** The writer truncates them every 10 s, also while it is idle. Creating them in each transaction was rejected by reasoning, because 20 commits a second would bloat the catalog.

**Test.** `TestRunningIndexLetsVacuumFreezeTheDatabase`.

**Cost.** One statement in 10 s.
