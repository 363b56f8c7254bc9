# One address took all requests to executors

**Found by:** An independent model tester.

**How it showed:** While one address called `GetChunkData` 2,000 times per second, the calls of another were refused and its audit failed. Old seals for raffles have the same budget.

**Cause:** The gateway's 50 fetches per second went to whoever asked first, and the others were refused.

**Fix:** Requests wait instead, and only one of each address waits for the shared limits, so addresses take turns.
A fixed share for each address was rejected, because a single auditor needs most of the budget.

**Test:** `gateway.TestOneAddressDoesNotTakeAllFetches`.

**Cost:** A request above the budget is slow instead of refused.
