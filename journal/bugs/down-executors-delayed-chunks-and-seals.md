# Executors that were down delayed a chunk or seal past the clients' timeout

**Found by:** An independent model tester, in the fix of [a slow gateway's denials](slow-gateway-denied-chunks.md).

**How it showed:** With three adjacent executors of ten down, 3 of 26 fetches on real processes took 7 s. Clients wait 4.4 s,
so those reads needed a retry. With the fix, each of 200 fetches took under 0.5 s.

**Cause:** A fetch began at a random executor and asked them in order, with a timeout that doubles. It ignored both the links and earlier timeouts.

**Fix:** A fetch asks the executors without a link last, and before them those with a timeout, the most recent one last. A reply within 1 s clears a timeout.
Once all but f have replied, the others are asked together and share one timeout.
Rejected (reasoned): omitting executors without a link, because a saturated link can appear down. A constant timeout fills a slow link with copies again.

**Test:** `gateway.TestFaultyExecutorsDoNotDelayFetchesPastTheTimeoutOfClients`, with 3 of 10 and 10 of 31 executors down, silent or late.

**Cost:** An executor that keeps its link and is silent still delays the fetches that begin before its first timeout.
After a timeout, an executor serves no fetch until the others fail or are busy. Transactions are not affected.
