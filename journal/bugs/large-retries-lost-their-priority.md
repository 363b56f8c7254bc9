# Large retries lost their priority in an overload

**Found by** a model, in a failed run of `TestPromiseRandomFaults` on a machine with a load average of 600 on 32 cores.

**How it showed.** A minute of faults left about 9,000 transactions in doubt, and the ledger then sealed less than the clients offered.
2,268 of them timed out after 90 s, many of them long sealed, while newer retries and new transactions got receipts.

**Cause.** A resubmission needs admission, and the Go client repeats up to 1,024 transactions in one request. An overloaded gateway bounds the length
of its queue by removing whole requests in the order of arrival, every 25 to 50 ms. A retry above that length was thus refused before the next seal freed a slot,
whatever its `Remint-Retry-Age`. In the test pipeline, one such retry got 3 to 10% of the admissions.

**Fix.** The length bound neither counts nor removes the oldest retry of each address, and the retry delays omit it. The timeout and the window still apply.

| Test pipeline at twice its capacity, with a block every 250 ms | Oldest retry admitted, before and after | All admitted |
|---|---|---|
| 100 tx/s, one retry of 1,000 | 342 s, 43 s | The same |
| 100 tx/s, 6 retries of 500 | 134 s, 17 s | 154 s, 59 s |
| 300 tx/s, 8 retries of 1,024 | 71 s, 14 s | 106 s, 43 s |
| 1,000 tx/s, 30 retries of 1,024 | 12 s, 5 s | 45 s, 47 s |

Exempting every retry was measured too. It raised the retry delay to 5 s, and the oldest of 6 retries took 47 s. A longer timeout for retries was rejected by reasoning,
because clients hedge a request after 4 s.

**Test.** `admission.TestLargeRetryKeepsItsPriorityUntilTheTimeout`, `TestLargeRetryDoesNotDisplaceOrPostponeOtherRequests` and `TestWindowBoundsTheRetriesOfAllClients`.
Confined to two cores, the scenario with seed 63 had 3,091 timeouts in one run without the fix, and none in three runs with it.

**Cost.** Each trim visits the queued addresses twice more. A retry has priority only while it is queued, so transactions in doubt can still time out
if the capacity stays below the load.
