# The index acted on reads from a standby

**Found by** two model testers (B92).

**Symptoms.** Behind Pgpool-II, or with a standby among the URL's hosts, the indexer deleted rows of `drops`. After a restart it deleted committed history, whose webhooks were never sent.

**Cause.** It derived rows from `records` on a second connection, and deleted the history above a height that it had read outside any transaction. Nothing tied either read to the committed height.

**Fix.** One type, `session`, runs every statement. It connects only to a primary, and a writer's further sessions only to the one on which it holds its lock.
Each query has a condition that raises an error on a standby, so the result is right whichever server a pooler chooses. A comment that Pgpool-II honours keeps it working there.
The deletion takes its height from `progress` in the same statement, under the lock on that row.

`target_session_attrs` was rejected by reasoning, because it checks a connection and a pooler chooses for each statement.

**Tests.** `TestIndexRestartsBehindPgpoolWithALaggingStandby`, `TestQueryFailsOnAStandby`, `TestIndexPassesOverAStandbyInItsURL` and `TestFurtherSessionsReachOnlyTheSamePrimary`.

**Cost.** One more query for each commit. `BenchmarkIndex/market` with 100,000 events ran alternately with 832d8504 at a load average of 150 to 290:
35,847, 35,261 and 44,071 events a second before, and 33,772, 42,256 and 40,977 with all of the index's fixes. That machine could show only a large loss.
