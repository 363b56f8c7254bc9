# Each rejected read of a burst opened a connection

**Found by** a model tester, in the [fix for split batches](splitting-a-batch-flooded-the-gateways.md). No release had it.

**Symptom.** With three gateways and a round trip of 100 ms, 2,000 past reads of absent auctions opened 4,000 to 8,600 connections, and 44 to 956 of them timed out.

**Cause.** Each rejection made the SDK close the connections of the next 2 s, to reach another backend of a TCP balancer. So each read that was repeated alone paid for a handshake.

**Partial fix.** While such reads are open at a gateway, the SDK closes at most 32 of its connections in 2 s. The 2,000 reads give `UnavailableError` after 21 to 24 s, on 1,100 to 1,250 connections.

**Still open.** The release needed 4 s and 38 connections, though it failed the valid reads of a batch too. Each read still goes alone to every gateway, 16 at a time, so a larger burst or a longer round trip times out.

**Test.** `bursts.test.ts`, which also has the expected failure, in simulated time.

**Cost.** During such a burst, a client changes its backend behind a TCP balancer less often.
