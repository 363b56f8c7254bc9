# The indexer waited for minutes on a dead database or webhook connection

**Found by** model testers (B110).

**Symptoms.** After a failover without a TCP reset, the indexer resumed after 943 s. Retries of a webhook reused a dead HTTP/2 connection for 526 s. A webhook that was answered with 101 was never retried.

**Cause.** No statement had a deadline. An HTTP/2 timeout resets only its stream, and no timeout covers the body of a 101 response.

**Fix.** Every statement has a deadline of 30 s, or of an hour if it covers a whole table, whose expiry closes its connection. A sender replaces its transport after an attempt without a response, and reads no body after 101.

Two suspicions were confirmed by tests beside this. A database that is too slow for a full batch failed on each one, so the size of a batch now follows the duration of the last transaction.
A standby indexer ended a frozen `COPY` only of its own role, and now of any role of which it is a member.

**Tests.** `TestIndexLeavesASilentPrimary`, `TestBatchesShrinkForASlowDatabase`, `TestStandbyReplacesAFrozenIndexer`, `TestRetryLeavesADeadHTTP2Connection` and `TestStatus101IsAFailure`.

A first test of the batches used a slow trigger and a deadline of 2 s. It failed without the fix, but also with it at a load average of 400, so only the limit itself is tested.

**Cost.** A statement that waits 30 s for a lock restarts the session.
