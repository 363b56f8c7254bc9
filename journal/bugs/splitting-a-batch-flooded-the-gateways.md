# Splitting a rejected batch flooded the gateways and outlasted the timeout

**Found by** a model tester, in the first fix of [B114](one-read-failed-its-batch.md). No release had it.

**Symptom.** 3,000 past reads of absent auctions made up to 20,000 requests on 2,500 sockets, timed out, and delayed a payment by up to 30 s.
A gateway that rejected each past read after 6 s made 64 of 64 reads time out in both clients, beside an honest gateway.

**Cause.** The halves of a rejected batch went to the same gateway, each with a new timeout, outside the limit on open requests, and again in each round.

**Fix.** A rejected batch ends the attempt, so the next gateway is asked at once. A read goes alone only in the next round, through a bounded queue of its own.
On loopback without latency, the 3,000 reads gave `UnavailableError` after 6,700 requests on 36 sockets, and the payment took 1.1 s. The 64 reads take 6 s.
That understated the cost: with latency, the SDK [opened thousands of connections and timed out](rejected-reads-each-opened-a-connection.md).

**Test.** `TestRejectedBatchMovesToTheNextGateway`, `TestReadsOfARejectedBatchGetTheirOwnResults` and `read-isolation.test.ts`.

**Cost.** The 3,000 errors took 17 s on a busy machine, against 3.7 s in the release, which failed the valid reads of a batch too. A larger burst of rejected reads, or a longer round trip, still times out.
