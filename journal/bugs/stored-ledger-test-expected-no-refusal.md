# The test of a stored ledger's activation failed on a busy machine

**Found by** a model, while fixing the clients.

**Symptom.** `TestStoredLedgerActivatesRules2` once failed with `overloaded` and `cannot_pay_fee` refusals, at a load average above 200.

**Cause.** The test was wrong, and no recent change was involved. Its workload draws senders from all 200 accounts, but the stored ledger has
emptied three. A gateway orders such a transaction, which is then skipped, only while its queue is empty. Otherwise
it refuses it. The activation also lowers `chunk_transactions` to 5, so a late burst fills that queue, and `remint load` does not retry `overloaded` by
default. Pausing the load generator for 5 s reproduced the failure in 1 of 2 runs of the released commit, and in 2 of 2 of the current one.
Pausing the executors for 3 or 8 s did not, in 10 runs.

**Fix.** The workload retries `overloaded`. Every transaction must now execute, except that one of those three accounts may be skipped or refused with
`cannot_pay_fee`. The earlier assertion accepted a skip of any transaction. Rate, duration and parameters are unchanged.

**Test.** `TestStoredLedgerActivatesRules2`, which also passes with the paused load generator.

**Cost.** None.
