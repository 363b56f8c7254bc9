# Each rejected read of a burst opened a connection

**Found by** a model tester, in the [fix for split batches](splitting-a-batch-flooded-the-gateways.md). No release had it.

**Symptom.** With three gateways and a round trip of 100 ms, 2,000 past reads of absent auctions opened 4,000 to 8,600 connections, and 44 to 956 of them timed out.

**Cause.** Each rejection made the SDK close the connections of the next 2 s, to reach another backend of a TCP balancer. So each read that was repeated alone paid for a handshake.

**Partial fix.** While such reads are open at a gateway, the SDK closes at most 32 of its connections in 2 s. The 2,000 reads give `UnavailableError` after 21 to 24 s, on 1,100 to 1,250 connections.

**Second cause.** The release needed 4 s and 38 connections, though it failed the valid reads of a batch too. A rejection did not say which reads had caused it, so each went alone to every gateway,
16 at a time. The Go client did the same. No client can do better with such an answer: one valid read among n rejected ones is found only by asking for it alone.

**Fix.** A gateway tries every key of a `Read`, and names the rejected queries in the header `Remint-Rejected-Queries`, which earlier clients ignore. The named reads count as rejected at once.
The others get one more batch, apart from those. If that fails too they go alone, so a false header holds no read. The header is a bit set, because 1,024 indexes would exceed nginx's default buffer.

| 2,000 absent auctions, 3 real gateways, round trip of 100 ms, one run each | Before | After |
|---|---|---|
| SDK | 23.2 s, 1,242 connections | 2.6 s, 25 |
| Go | 19.2 s, 756 connections | 1.0 s, 19 |

**What stays.** A gateway of an earlier release, or a proxy that removes the header, still gets each read alone. So does a batch that fails for a record to which an answer only refers.

**Tests.** `TestNamedRejectionsNeedNoSingleReads`, `TestGatewayThatNamesAbsentQueriesHoldsNoRead`, `read-isolation.test.ts` on real gateways, and `bursts.test.ts`, which has the expected failure without the header.

**Cost.** A rejected request costs a gateway as much as an answered one. During a burst of single reads, a client changes its backend behind a TCP balancer less often.
