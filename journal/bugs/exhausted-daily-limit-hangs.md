# Go retried the submissions of a key that had used up its daily limit

**Found by** an independent model tester, in the fix that checks refusals against proven state.

**Symptom.** A sponsor's key had used up its `daily_limit`, and a server submitted 200 transactions per second. 1,655 of 2,000 calls ended with
their timeout of 10 s. Before that fix, all had reported `sponsor_over_limit` within a second.

**Cause.** The client retries a refusal that reads do not bear out, and no query proves what a key has spent. Only the receipt of a skipped copy
ended such a call, and gateways order few of those.

**Fix.** For `over_key_limit` and `sponsor_over_limit`, the client runs the admission check as if the named key had spent everything. So it
reports the refusal only if that key provably has a daily limit, nothing else skips the transaction first, and its nonces are unused. The result is
not `IsProven`, which says that the outcome is open. A new query for the spending was rejected, because released gateways do not serve it.

**Tests.** `TestRefusalForADailyLimitIsReportedWithoutProof`. `TestFalseRefusalOfTheOnlyGatewayIsNotReported` shows that both codes are
still retried for a key without a limit.

**Cost.** None for other transactions.
